package backup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
)

// The list is a quarter of the largest that an app may have.
func TestOneLongListIsReadAsFastAsManyKeys(t *testing.T) {
	const count = 64_000
	value := strings.Repeat("x", 1000)
	var keys strings.Builder
	for i := range count {
		fmt.Fprintf(&keys, `{"key":"%d","value":"%s"}`+"\n", i, value)
	}
	item := `{"value":"` + value + `"}`
	list := `{"key":"history","items":[` + strings.Repeat(item+",", count-1) + item + "]}\n"
	read := func(file string) time.Duration {
		began := time.Now()
		_, err := eachRecord(t.Context(), strings.NewReader(file), func(int, string, ringcohort.Result) error { return nil })
		require.NoError(t, err)
		return time.Since(began)
	}
	asKeys, asList := read(keys.String()), read(list)
	require.Less(t, asList, 5*asKeys+2*time.Second, "the same 64 MB took %v as separate keys", asKeys)
}
