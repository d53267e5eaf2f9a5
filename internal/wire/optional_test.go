package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"
)

func TestACommitOfTheParentHasTheFirstReleasesBytes(t *testing.T) {
	for between, fields := range []uint32{6, 7} {
		vote := Vote{Height: 9, Commit: &Commit{Bytes: 5, Between: uint8(between)}}
		count, _, err := msgp.ReadArrayHeaderBytes(Bytes(vote.Commit))
		require.NoError(t, err)
		require.Equal(t, fields, count)
		parsed := Vote{Commit: &Commit{Between: 3}}
		require.NoError(t, Parse(Bytes(&vote), &parsed))
		require.Equal(t, vote, parsed)
		require.EqualValues(t, 8-between, parsed.Committed())
	}
}

func TestAMilestoneIsReadWithOrWithoutItsTimes(t *testing.T) {
	bare := Milestone{Since: 1 << 60, Height: 1 << 61, Block: 1 << 62}
	dated := bare
	dated.Earliest, dated.Latest = 1<<60, 1<<61
	for fields, m := range map[uint32]Milestone{3: bare, 5: dated} {
		count, _, err := msgp.ReadArrayHeaderBytes(Bytes(&m))
		require.NoError(t, err)
		require.Equal(t, fields, count)
		parsed := dated
		require.NoError(t, Parse(Bytes(&m), &parsed))
		require.Equal(t, m, parsed)
	}
	require.Len(t, Bytes(&dated), dated.Msgsize(), "a holder passes on no answer whose bound is too large")
}
