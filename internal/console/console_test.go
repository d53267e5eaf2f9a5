package console

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStalledReaderBlocksNothingAndLearnsWhatItMissed(t *testing.T) {
	reader, pipe := io.Pipe()
	w := NewWriter(pipe)
	for i := range 3 * queuedLines {
		fmt.Fprintln(w, "line", i)
	}
	w.Flush()
	lines := bufio.NewScanner(reader)
	require.True(t, lines.Scan())
	require.Equal(t, "line 0", lines.Text())
	require.True(t, lines.Scan())
	require.Contains(t, lines.Text(), "lines were dropped")
}
