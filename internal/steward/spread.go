package steward

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// leastDepth has a steward look in 32 places, in case the ring has split since its last checkpoint.
const leastDepth = 5

// DrawPeers finds voters at even steps round the ring, for the cards that the steward is about to sign. Otherwise
// every new client would begin at the few peers that she remembers. If it finds none, cards get only those.
func (s *Steward) DrawPeers(ctx context.Context, access Access) {
	v, err := s.visit(access)
	if err != nil {
		return
	}
	var drawn []courier.Entry
	var lastAnswer time.Duration
	arcs, taken := map[ring.Arc]bool{}, map[wire.Key]bool{}
	start := ring.Position(rand.Uint64())
	places := ring.Divide(min(max(v.trust.AnchorAt(start).Arc.Depth+1, leastDepth), uint8(bits.Len(courier.EntryPlaces-1))))
	waiting := len(places)
	v.loop.Call(func() {
		v.Directory().NeedsLineage = lineage.NeverHolds
		for _, place := range places {
			v.Locate(start+place.Start, true, func(d courier.Delivery) {
				waiting, lastAnswer, arcs[d.Cohort.Arc.Arc] = waiting-1, v.loop.Elapsed(), true
				for _, voter := range d.Cohort.Voters {
					if addr := v.Addr(voter.ID).Dial; voter.Public && addr != "" && !host.Relayed(addr) && !v.trust.Revoked(voter.ID) && !taken[voter.ID] {
						drawn, taken[voter.ID] = append(drawn, courier.Entry{Hint: wire.Hint{ID: voter.ID, Addr: addr}, Position: voter.Position}), true
					}
				}
			})
		}
	})
	v.until(ctx, access.patience(), func() bool { return waiting == 0 || len(drawn) > 0 && v.loop.Elapsed() > lastAnswer+lastAnswerWait })
	v.loop.Close()
	s.drawn, s.entries = nil, nil
	for _, entry := range drawn {
		s.drawn = append(s.drawn, entry.Hint)
	}
	if len(arcs) >= courier.EntryArcs {
		s.entries = courier.EntriesOf(drawn)
	}
}

// peersForCard gives half of the places to drawn peers, whose addresses are one holder's word, and the rest to those that have answered her.
func (s *Steward) peersForCard() []wire.Hint {
	rand.Shuffle(len(s.drawn), func(i, j int) { s.drawn[i], s.drawn[j] = s.drawn[j], s.drawn[i] })
	known := slices.Clone(s.known.Peers)
	drawn := slices.DeleteFunc(slices.Clone(s.drawn), func(h wire.Hint) bool {
		return slices.ContainsFunc(known, func(k wire.Hint) bool { return k.ID == h.ID })
	})
	if len(drawn) == 0 {
		return known
	}
	drawn = drawn[:min(len(drawn), maxRemembered/2)]
	rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
	return append(known[:min(len(known), maxRemembered-len(drawn))], drawn...)
}
