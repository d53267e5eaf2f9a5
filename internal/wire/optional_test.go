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
