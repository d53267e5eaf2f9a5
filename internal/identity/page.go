package identity

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// MaxCheckpointBytes leaves room beside a checkpoint in one message.
	MaxCheckpointBytes = wire.MaxMessageBytes * 3 / 4
	// pageBytes is as much of a chain as one message carries, unless one checkpoint is larger.
	pageBytes = 2 << 20
)

// Page is the start of a chain that goes in one message. Whoever adopts it can ask for the rest.
func Page(chain []wire.SignedCharter) []wire.SignedCharter {
	bytes := 0
	for i := range chain {
		if bytes += chain[i].Msgsize(); bytes > pageBytes && i > 0 {
			return chain[:i]
		}
	}
	return chain
}

// Lacking is the first Page of the checkpoints that are not among the given Digests.
func (t *Trust) Lacking(have []wire.Hash) (chain []wire.SignedCharter) {
	a := t.current.Load()
	for i := 1; i < len(a.chain); i++ {
		if !slices.Contains(have, a.digests[i]) {
			chain = append(chain, a.chain[i])
		}
	}
	return Page(chain)
}
