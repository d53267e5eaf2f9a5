package liars_test

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func dialsOut(p *simring.Peer) bool { return p.Addr().Dial == "" }

func seatOf(p *simring.Peer) wire.Member {
	return wire.Member{ID: p.ID(), Position: identity.Position(&p.Card), Public: !dialsOut(p)}
}

func (w *world) nearest(arc ring.Arc) []*simring.Peer {
	return slices.SortedFunc(slices.Values(w.Peers), func(a, b *simring.Peer) int {
		return arc.Centre().Compare(seatOf(a).Position, seatOf(b).Position)
	})
}

// addNear admits a peer that is due a vote in the only arc, and does not start it.
func (w *world) addNear() *simring.Peer {
	for {
		if p := w.Add(simring.PeerConfig{}); ring.Position(1<<63).Distance(seatOf(p).Position) < 1<<58 {
			return p
		}
	}
}

// repeatEvery calls act now and at every gap, for as long as the peer's present process runs.
func repeatEvery(p *simring.Peer, gap time.Duration, act func()) {
	process := p.Process()
	var again func()
	again = func() {
		act()
		process.After(gap, again)
	}
	again()
}
