package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestKindsAreTalliedFromASample(t *testing.T) {
	var kinds Kinds
	m := &wire.Posts{Mark: 1}
	for range 1 << 18 {
		kinds.Note(m)
	}
	posts := kinds.Take()["Posts"]
	require.InEpsilon(t, 1<<18, posts.Messages, 0.2) // a dozen standard deviations
	require.Equal(t, posts.Messages*wire.EncodedBytes(m), posts.Bytes)
	require.Empty(t, kinds.Take())
	require.Equal(t, "Chain=0.5/60.0kB Ping=5.0/0.1kB", DescribeKinds(map[string]Tally{"Ping": {10, 200}, "Chain": {1, 120_000}}, 2))
}
