package steward

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// DrawPeers finds voters at places that are drawn by lot, for the cards that the steward is about to sign. Otherwise
// every new client would begin at the few peers that she remembers. If it finds none, cards get only those.
func (s *Steward) DrawPeers(ctx context.Context, access Access) {
	v, err := s.visit(access)
	if err != nil {
		return
	}
	var drawn []wire.Hint
	waiting := maxRemembered / 2
	v.loop.Call(func() {
		v.Directory().NeedsLineage = lineage.NeverHolds
		for range waiting {
			v.Locate(ring.Position(v.loop.Rand().Uint64()), true, func(d courier.Delivery) {
				waiting--
				for _, id := range d.Cohort.Coordinators() {
					hint := wire.Hint{ID: id, Addr: v.Addr(id).Dial}
					if d.Cohort.Voters[d.Cohort.Seat(id)].Public && hint.Addr != "" && !v.trust.Revoked(id) && !slices.Contains(drawn, hint) {
						drawn = append(drawn, hint)
					}
				}
			})
		}
	})
	v.until(ctx, access.patience(), func() bool { return waiting == 0 || len(drawn) > 0 && v.loop.Elapsed() > lastAnswerWait })
	v.loop.Close()
	s.drawn = drawn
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
