package spread_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/spread"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestABlockShowsOnlyWhatItsUplinkCarried(t *testing.T) {
	h, random := rostertest.New(t, 0), rand.NewChaCha8([32]byte{})
	sender := spread.NewSender(spread.Config{Roster: h.Roster, Line: &line{pace: 1e9}, Lateness: func() time.Duration { return 0 }})
	propose := func(valueBytes int) (size, shown int) {
		p := &wire.Proposal{Block: wire.Block{Entries: make([]wire.Entry, 40)}}
		for i := range p.Block.Entries {
			signed, value := &p.Block.Entries[i].Signed, make([]byte, valueBytes)
			_, _ = random.Read(value)
			_, _ = random.Read(signed.Signature[:])
			signed.Txns = []wire.Txn{{Ops: []wire.Op{{Kind: wire.OpPut, Value: value}}}}
		}
		return sender.Propose(p, p.Block.Msgsize(), func() *wire.ReadRound { return nil })
	}
	size, shown := propose(1000)
	require.Equal(t, size, shown, "values")
	size, shown = propose(0)
	require.Less(t, shown, size/3, "entries that are compressed away")
}
