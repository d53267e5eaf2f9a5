package backup

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// slowLink carries one request's values after another's, at 10 Mbit/s of a test's own time.
type slowLink struct {
	*wholetest.Memory
	mu   sync.Mutex
	free time.Time
}

func (l *slowLink) Do(ctx context.Context, txn ringcohort.Txn) (ringcohort.Reply, error) {
	reply, err := l.Memory.Do(ctx, txn)
	var bytes int64
	for i := range reply.Results {
		if bytes += int64(len(txn.Ops[i].Value)); txn.Ops[i].Kind == ringcohort.OpGet {
			bytes += bytesOf(reply.Results[i])
		}
	}
	l.mu.Lock()
	wait := max(time.Until(l.free), 0) + time.Duration(bytes)*800*time.Nanosecond
	l.free = time.Now().Add(wait)
	l.mu.Unlock()
	if wait > ringcohort.DefaultTimeout {
		return ringcohort.Reply{}, ringcohort.ErrUnavailable
	}
	time.Sleep(wait)
	return reply, err
}

func TestLargeValuesAndListsCrossASlowLink(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // as synctest needs under the race detector
	for _, line := range []string{`{"key":"%02d","value":"%s"}`, `{"key":"%02d","items":[{"value":"%s"}]}`} {
		var file strings.Builder
		for i := range 16 {
			fmt.Fprintf(&file, line+"\n", i, strings.Repeat("x", 500_000))
		}
		synctest.Test(t, func(t *testing.T) {
			link := &slowLink{Memory: &wholetest.Memory{}}
			_, err := Import{Client: link, Progress: quiet}.Run(t.Context(), strings.NewReader(file.String()))
			require.NoError(t, err)
			require.True(t, file.String() == exportRing(t, link))
		})
	}
}

// A request's size is guessed from the file's value, or from the lists that were read before.
func TestUnexpectedlyLargeValuesCrossASlowLink(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	lists := func(prefix string, itemBytes int) (file string) {
		for i := range 32 {
			file += fmt.Sprintf(`{"key":"%s/%02d","items":[{"value":"%s"}]}`+"\n", prefix, i, strings.Repeat("x", itemBytes))
		}
		return file
	}
	for name, cross := range map[string]func(*testing.T, *slowLink){
		"an export": func(t *testing.T, link *slowLink) { exportRing(t, link) },
		"an import over them": func(t *testing.T, link *slowLink) {
			_, err := Import{Client: link, Overwrite: true, Progress: quiet}.Run(t.Context(), strings.NewReader(lists("photos", 1)))
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := &slowLink{Memory: &wholetest.Memory{}}
				_, err := Import{Client: link, Progress: quiet}.Run(t.Context(), strings.NewReader(lists("notes", 10)+lists("photos", 500_000)))
				require.NoError(t, err)
				cross(t, link)
			})
		})
	}
}
