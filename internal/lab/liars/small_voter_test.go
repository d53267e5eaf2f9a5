package liars_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// withOneSmallVoter gives the first arc's voters, from its coordinator on. No peer could take the small one's seat.
func withOneSmallVoter(t *testing.T, small int) (*lopsidedRing, []*simring.Peer) {
	r := newLopsidedRing(t, 1, 16, 2)
	first := r.Genesis.Founding.Cohorts[0]
	var voters []*simring.Peer
	for i := range first.Voters {
		voters = append(voters, r.Peer(first.Voters[(int(first.First)+i)%len(first.Voters)].ID))
	}
	limited := []*simring.Peer{voters[small]}
	for _, p := range r.Peers {
		if !slices.Contains(voters, p) {
			limited = append(limited, p)
		}
	}
	r.limit(limited...)
	return r, voters
}

// growTenfold takes the first arc to over ten times a small budget.
func (r *lopsidedRing) growTenfold() {
	for range 44 {
		key := r.newKey(r.Genesis.Founding.Cohorts[0])
		require.NoError(r.t, r.app.Put(key, string(make([]byte, 1<<20))))
		r.keys = append(r.keys, key)
	}
}

func (r *lopsidedRing) requireReadAndDelete() {
	got, err := r.app.Get(r.keys[0])
	require.NoError(r.t, err)
	require.Equal(r.t, 1<<20, len(got.Value))
	_, err = r.app.Do(client.Op{Kind: client.OpDelete, Key: r.keys[0]})
	require.NoError(r.t, err)
	r.keys = r.keys[1:]
}

func TestAnArcWithASmallVoterThatNobodyRelievesBearsAnAbsence(t *testing.T) {
	t.Parallel()
	for name, small := range map[string]int{"the coordinator": 0, "another voter": 1} {
		t.Run(name, func(t *testing.T) {
			r, voters := withOneSmallVoter(t, small)
			r.growTenfold()
			voters[3].Kill()
			r.requireReadAndDelete()
		})
	}
}

func TestAnArcThatNeedsItsSmallVoterGrowsUntilASecondHasNoRoom(t *testing.T) {
	t.Parallel()
	r, voters := withOneSmallVoter(t, 1)
	voters[3].Kill()
	r.growTenfold()

	r.limit(voters[2])
	r.Run(2 * time.Minute)
	err := r.app.Put(r.newKey(r.Genesis.Founding.Cohorts[0]), "value")
	require.ErrorContains(t, err, "the arc's holders have no room")
	r.requireReadAndDelete()
}
