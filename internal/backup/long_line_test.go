package backup

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// tripwire hands text over in short pieces, and plants a line's end in each once the next is asked for.
// Only a reader that searches the same bytes again finds one.
type tripwire struct {
	text io.Reader
	last []byte
}

func (w *tripwire) Read(into []byte) (int, error) {
	if len(w.last) > 0 {
		w.last[0] = '\n'
	}
	n, err := w.text.Read(into[:min(len(into), 1000)])
	w.last = into[:n]
	return n, err
}

func TestNoByteOfALongLineIsSearchedTwice(t *testing.T) {
	var lengths []int
	require.NoError(t, splitLines(&tripwire{text: strings.NewReader(strings.Repeat("x", 1<<20))}, func(_ int, line []byte) error {
		lengths = append(lengths, len(line))
		return nil
	}))
	require.Equal(t, []int{1 << 20}, lengths)
}

// The list is a quarter of the largest that an app may have.
func TestOneLongListTakesNoMoreCopyingThanManyKeys(t *testing.T) {
	const count = 64_000
	value := strings.Repeat("x", 1000)
	var keys strings.Builder
	for i := range count {
		fmt.Fprintf(&keys, `{"key":"%d","value":"%s"}`+"\n", i, value)
	}
	item := `{"value":"` + value + `"}`
	list := `{"key":"history","items":[` + strings.Repeat(item+",", count-1) + item + "]}\n"
	allocated := func(file string) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := eachRecord(t.Context(), strings.NewReader(file), func(*entry) error { return nil })
		require.NoError(t, err)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	asKeys, asList := allocated(keys.String()), allocated(list)
	t.Logf("%d MB as keys, %d MB as a list", asKeys>>20, asList>>20)
	require.Less(t, asList, 2*asKeys)
}
