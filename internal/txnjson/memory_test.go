package txnjson

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The body is a sixth of what the gateway accepts, to keep the test small.
func TestTooManyOpsAreRefusedBeforeTheyAreAllKept(t *testing.T) {
	body := []byte(`{"ops":[` + strings.Repeat("{},", 4<<20/3) + `{}]}`)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := ParseTxn(body)
	runtime.ReadMemStats(&after)
	require.Error(t, err)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)>>20, uint64(64), "MiB allocated for 4 MiB of JSON")
}
