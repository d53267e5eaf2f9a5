package client

import (
	"math/rand/v2"
	"slices"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// seeds are where a client's lookups begin. Each list is shuffled, so that no peer is everyone's first.
type seeds struct {
	remembered, peers []wire.Hint
	entries           courier.Entries
	lot               uint64
}

func (a *App) seeds(random *rand.Rand) seeds {
	s := seeds{remembered: slices.DeleteFunc(slices.Clone(a.seen), func(h wire.Hint) bool { return slices.Contains(a.Peers, h) }), peers: slices.Clone(a.Peers), entries: a.Entries}
	for _, list := range [][]wire.Hint{s.remembered, s.peers} {
		random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	}
	if len(s.entries) > 0 {
		s.lot = random.Uint64()
	}
	return s
}

// toward takes the remembered peers and the file's in turn, since either may be stale.
func (s *seeds) toward(arc ring.Arc, at ring.Position) []wire.Hint {
	near, far := s.entries.Near(arc, at, s.lot)
	return inTurn(s.remembered, append(near, inTurn(s.peers, far)...))
}

func inTurn(a, b []wire.Hint) []wire.Hint {
	both := min(len(a), len(b))
	all := make([]wire.Hint, 0, len(a)+len(b))
	for i := range both {
		all = append(all, a[i], b[i])
	}
	return append(append(all, a[both:]...), b[both:]...)
}
