package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Such an entry would get a certified wait, which voters would take for service.
func TestVotersRefuseABlockWithAnEntryBehindAllTheResultsThatItMayHold(t *testing.T) {
	a := newArc(t, ring.Arc{})
	x := a.NameIn(ring.Arc{}, 0)
	a.do(put(x, megabyte))
	var entries []wire.Entry
	for range 4 {
		entries = append(entries, a.Vote(a.request(get(x))))
	}
	require.NoError(t, a.check(entries...))
	entries = append(entries, a.Vote(a.request(put(a.NameIn(ring.Arc{}, 1), "crowded out"))))
	require.ErrorIs(t, a.check(entries...), txn.ErrTooMuchWork)
}

func TestOneSendersUnsignedStepsDoNotBacklogAnothers(t *testing.T) {
	pool, greedy, other := txn.NewPool(), wire.ID{1}, wire.ID{2}
	probe := txn.Unsigned(wire.StepProbe, wire.Txn{})
	require.NoError(t, pool.AddFrom(greedy, probe, 0))
	require.True(t, pool.Backlogged(greedy, &probe, 2*time.Second))
	require.False(t, pool.Backlogged(other, &probe, 2*time.Second))
}
