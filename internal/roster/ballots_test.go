package roster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestFalseAndRepeatedSignaturesMakeNoQuorum(t *testing.T) {
	h, statement := rostertest.New(t, 0), &wire.ReadVote{Count: 1}
	digest := h.Trust.Digest("read", statement)
	var ballots roster.Ballots
	add := func(seat, signer int) bool {
		ballots.Add(h.Roster, seat, digest, h.Keys.Sign(signer, "read", statement))
		quorum, ok := ballots.Verified(h.Roster, roster.AllSeats)
		if ok {
			require.NoError(t, h.Cohort.CheckQuorum(h.Trust, &quorum, h.Cohort.Quorum(), func(int) wire.Hash { return digest }))
		}
		return ok
	}
	for _, seat := range []int{0, 1, 2, 3, 3} {
		require.False(t, add(seat, seat))
	}
	require.False(t, add(4, 3))
	require.False(t, add(4, 4), "a voter has one say")
	require.True(t, add(5, 5))
	_, ok := ballots.Verified(h.Roster, roster.AllSeats&^2)
	require.False(t, ok)
}

func TestVotersThatAreDownAreSkippedOnlyIfTheRestSuffice(t *testing.T) {
	h := rostertest.New(t, 0)
	h.Gone[h.ID(1)], h.Gone[h.ID(2)] = true, true
	require.EqualValues(t, 0b110, h.Absent())
	require.False(t, h.QuorumLost())
	h.Gone[h.ID(3)] = true
	require.Zero(t, h.Absent())
	require.True(t, h.QuorumLost())
}
