package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer with no arc asks one of its gaugePeers nearest neighbours every gaugeGap, and believes the median of gaugeAnswers.
const (
	gaugeGap     = time.Minute
	gaugePeers   = 24
	gaugeAnswers = 5
)

// gauge tells a peer that holds nothing when the arcs near it have shrunk or split. A false answer can only
// change its offer: it copies an arc on the sizes that voters give.
type gauge struct {
	asked   wire.Key
	askedAt time.Duration
	nonce   uint64
	answers []wire.ArcSize
}

// askSize puts the next question, if it is due.
func (o *offer) askSize() {
	g, now := &o.gauge, o.host.Elapsed()
	if now-g.askedAt < gaugeGap {
		return
	}
	g.askedAt = now
	near := slices.DeleteFunc(o.overlay.Around(o.position), func(p overlay.Peer) bool {
		return p.ID == o.self || !p.Live || !p.Public || p.Reach <= o.reach()
	})
	if len(near) > 0 {
		g.asked, g.nonce = near[o.host.Rand().IntN(min(len(near), gaugePeers))].ID, o.host.Rand().Uint64()
		o.send(g.asked, &wire.SizeAsk{Nonce: g.nonce})
	}
}

func (o *offer) onSizeAsk(from host.Sender, m *wire.SizeAsk) {
	if seats := o.holdings.Seats(); len(seats) > 0 {
		nearest := slices.MinFunc(seats, func(a, b Seat) int { return o.position.Compare(a.Cohort().Arc.Centre(), b.Cohort().Arc.Centre()) })
		o.host.Send(from.Addr, &wire.ArcSize{Nonce: m.Nonce, Arc: nearest.Cohort().Arc, Bytes: nearest.Base().Tally.Bytes})
	}
}

func (o *offer) onArcSize(from wire.Key, m *wire.ArcSize) {
	g := &o.gauge
	if from != g.asked || m.Nonce != g.nonce || !m.Arc.Valid() || len(o.holdings.Seats()) > 0 {
		return
	}
	g.asked, g.answers = wire.Key{}, append(g.answers, *m)
	if len(g.answers) < gaugeAnswers {
		return
	}
	median := func(of func(wire.ArcSize) float64) float64 {
		slices.SortFunc(g.answers, func(a, b wire.ArcSize) int { return cmp.Compare(of(a), of(b)) })
		return of(g.answers[gaugeAnswers/2])
	}
	share := median(func(s wire.ArcSize) float64 { return s.Arc.Share() })
	unique := max(median(func(s wire.ArcSize) float64 { return float64(s.Bytes) / s.Arc.Share() }), 1)
	g.answers = nil

	// The budget that it was short of is the one that counts, or a budget that swings would take the arc back each time.
	afford := affordable(o.damping, float64(o.steadyBudget()), unique)
	if o.control.Tight > 0 {
		o.control.Tight *= o.UniqueBytes / unique
		afford = min(afford, o.control.Tight)
	}
	o.UniqueBytes = unique
	if reach := min(afford, reachCap(o.settings(), o.overlay.Size().Peers)); afford >= share && reach > o.control.Reach {
		o.control.Reach = reach
	}
	o.publish()
}
