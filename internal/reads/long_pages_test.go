package reads_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Each page reads just over 4 MiB of another app, in an arc whose index is not built.
func TestAVoterRefusesARoundThatGoesOnPastTwiceItsReading(t *testing.T) {
	v := cohort(t)[1]
	for i := range 40 {
		v.Disk.Write(v.Add(v.Log.Root(), wire.Round{Step: uint64(i + 1)}, v.Put(i, 1<<20)).Layer.Changes())
	}
	var heads []kv.Change // as earlier rules stored them
	v.Disk.Scan(kv.Prefixed([]byte("dv")), func(key, value []byte) bool {
		heads = append(heads, kv.Change{Key: slices.Concat([]byte("dk"), key[2:]), Value: wire.Bytes(&wire.Head{Kind: wire.KindValue, Value: value})})
		return true
	})
	v.Disk.Write(heads)
	v.Ring.Become(wire.ID{8}, 0)
	v.Disk.Write(v.Add(v.Log.Root(), wire.Round{Step: 41}, v.Put(0, 1)).Layer.Changes())
	v.Disk.Write([]kv.Change{{Key: slices.Concat([]byte("du"), make([]byte, 8), []byte("i"), make([]byte, 15))}})
	signs := func(pages int) bool {
		scans := slices.Repeat([]wire.Query{{App: wire.ID{8}, Ops: []wire.Op{{Kind: wire.OpScan}}}}, pages)
		v.server.OnRound(v.ID(0), &wire.ReadRound{Cohort: v.Cohort.ID, Queries: scans})
		ballots, _ := rostertest.Take[*wire.ReadBallot](v.Holder)
		return len(ballots) > 0
	}
	require.True(t, signs(8))
	require.False(t, signs(9))
}
