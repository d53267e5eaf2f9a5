package search

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/placement"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// RaisedSeats is Seats while a checkpoint raises the number of standbys. A change of council may have missed it, so that only f voters ever have it.
var RaisedSeats = &Game{
	Name: "raised-seats", phrases: Seats.phrases, lies: Seats.lies, found: foundRaised, finish: finishRaised,
	moves: slices.Concat(Seats.moves, []move{{"miscount", miscount, 8}}),
}

const foundingPlaces, raisedPlaces = 2, 5

func foundRaised(w *world, d dice) {
	foundGang(w, d, gang{voters: 7, standbys: foundingPlaces, raise: raisedPlaces - foundingPlaces, phones: []int{0, 45}, waiting: []int{0, 0, 1}})
	raise, change := *w.honest[0].Trust.Charter(), *w.honest[0].Trust.Charter()
	raise.Serial, raise.Settings.Standbys, change.Serial = 1, raisedPlaces, 100
	heir := wire.Steward{Root: w.Genesis.Scheme.Signer(w.NewSeed()).Key()}
	identity.ChangeCouncil(&change, wire.Council{Threshold: 2, Stewards: append([]wire.Steward{heir}, change.Council.Stewards...)})
	have, missed := w.seated(w.latest().Cohort, w.honest)[d.IntN(2):][:w.latest().Faults()], d.IntN(2) == 0
	for _, p := range w.Peers {
		var chain []wire.SignedCharter
		if slices.Contains(have, p) {
			chain = append(chain, w.Genesis.Sign(raise))
		}
		if missed {
			chain = append(chain, w.Genesis.Sign(change))
		}
		if err := p.Trust.AdoptAll(chain); err != nil {
			panic(err) // the council has signed both
		}
	}
	w.note("%v have a checkpoint that raises the standbys, and a change of council has missed it: %v", have, missed)
	w.Run(anyOf(d, []time.Duration{0, 20 * time.Second, 3 * time.Minute}))
}

// miscount has the liars try to end the epoch with any number of places.
func miscount(w *world, d dice) {
	w.pretended = w.Peers[0].Trust.Charter().Settings
	w.pretended.Standbys = anyOf(d, []uint8{0, foundingPlaces - 1, foundingPlaces, raisedPlaces - 1, raisedPlaces, raisedPlaces + 2})
	w.note("the liars go by %d standbys", w.pretended.Standbys)
	w.loseVoter(d) // so that honest voters report
	seize(w, d)
}

// finishRaised wants each ending to follow from its reports, by a number of places that the stewards allowed and that drops no standby.
func finishRaised(w *world, d dice) {
	finishSeats(w, d)
	for _, e := range w.epochs {
		for _, cert := range e.certs {
			if block := e.blocks[cert.Vote.Block]; block != nil && len(block.Record().Next) == 1 && !w.allowsPlaces(e, block.Record()) {
				w.fail(Captured, "an ending of epoch %d has %d standbys, after %d", e.Epoch, len(block.Record().Next[0].Standbys), len(e.Standbys))
			}
		}
	}
}

func (w *world) allowsPlaces(e *epoch, ending *wire.Block) bool {
	settings := w.Peers[0].Trust.Charter().Settings
	for settings.Standbys = uint8(max(foundingPlaces, len(e.Standbys))); settings.Standbys <= raisedPlaces; settings.Standbys++ {
		if next := placement.Decide(settings, e.Cohort, ending.Reports); next != nil && slices.Equal(next[0].Standbys, ending.Next[0].Standbys) {
			return true
		}
	}
	return false
}
