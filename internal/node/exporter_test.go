package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/backup"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/snapshot"
)

// inBubble lets a test have exporters.
func inBubble(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that goroutines are numbered in the order of their making
	synctest.Test(t, test)
}

// bubbleTick is how often the world stops for the exporters' goroutines, and moves their clock.
const bubbleTick = 10 * time.Millisecond

// exporter is a Go client on a simulated host, for the real export's goroutines.
type exporter struct {
	snapshot.Source
	app   *simring.App
	spool *os.File
	// Until dozesUntil its clock stands still, and it sends a request a second. So its holds end without its knowing.
	dozesUntil, lastSent time.Duration

	mu     sync.Mutex
	posted []posting
}

// posting is a request that waits for the next tick. The scheduler picks the order in which a crowd
// of goroutines post theirs, so they are sent in the order in which those were made.
type posting struct {
	goroutine int
	send      func()
}

func goroutineNumber() (number int) {
	var stack [64]byte
	_, _ = fmt.Sscanf(string(stack[:runtime.Stack(stack[:], false)]), "goroutine %d", &number) // every trace begins so
	return number
}

func (w *world) exporters(t *testing.T, apps ...*simring.App) (all []*exporter) {
	for _, app := range apps {
		spool, err := os.CreateTemp(t.TempDir(), "")
		require.NoError(t, err)
		t.Cleanup(func() { spool.Close() })
		e := &exporter{app: app, spool: spool}
		e.Source = snapshot.NewSource(app.Client, e.run)
		all = append(all, e)
	}
	var tick func()
	tick = func() {
		dozes := func(e *exporter) bool { return w.Elapsed() < e.dozesUntil }
		if !slices.ContainsFunc(all, dozes) {
			time.Sleep(bubbleTick)
		}
		synctest.Wait()
		for _, e := range all {
			slices.SortFunc(e.posted, func(a, b posting) int { return a.goroutine - b.goroutine })
			for len(e.posted) > 0 && (!dozes(e) || w.Elapsed() > e.lastSent+time.Second) {
				request := e.posted[0]
				e.posted, e.lastSent = e.posted[1:], w.Elapsed()
				request.send()
			}
		}
		w.After(bubbleTick, tick)
	}
	w.After(0, tick)
	return all
}

func (e *exporter) run(ctx context.Context, begin snapshot.Request) (value any, err error) {
	timeout := e.app.Timeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = time.Until(deadline)
	}
	if ctx.Err() != nil || timeout <= 0 { // timers of one instant fire in any order
		return nil, client.Errorf(client.CodeUnavailable, "the context has ended")
	}
	done := make(chan struct{})
	e.mu.Lock()
	e.posted = append(e.posted, posting{goroutineNumber(), func() {
		begin(timeout, func(v any, failed error) {
			value, err = v, failed
			close(done)
			synctest.Wait() // so that answers are taken one at a time
		})
	}})
	e.mu.Unlock()
	<-done
	return value, err
}

func (e *exporter) Do(ctx context.Context, txn client.Txn) (client.Reply, error) {
	value, err := e.run(ctx, func(timeout time.Duration, done func(any, error)) func() {
		return e.app.Client.Do(txn, timeout, func(r client.Reply, err error) { done(r, err) })
	})
	reply, _ := value.(client.Reply)
	return reply, err
}

func (e *exporter) Scan(ctx context.Context, cursor string, limit int) (client.Page, error) {
	value, err := e.run(ctx, func(timeout time.Duration, done func(any, error)) func() {
		return e.app.Client.Scan(cursor, limit, timeout, func(p client.Page, err error) { done(p, err) })
	})
	page, _ := value.(client.Page)
	return page, err
}

// exported is one run of an export. Its times are the bubble's.
type exported struct {
	got   contents
	err   error
	began time.Time
}

// export resumes from what the last one read.
func (e *exporter) export(ctx context.Context) exported {
	var out strings.Builder
	began := time.Now()
	_, err := e.spool.Seek(0, 0)
	if err == nil {
		_, err = backup.Export{Client: e, App: e.app.File, Spool: e.spool, Progress: func(int, int) {}}.Run(ctx, &out)
	}
	got := contents{}
	for line := range strings.Lines(out.String()) {
		var r struct {
			Key string
			content
		}
		err = errors.Join(err, json.Unmarshal([]byte(line), &r))
		got[r.Key] = r.content
	}
	return exported{got, err, began}
}

// glance reads some keys from a snapshot all at once, so it takes many more in a run than an export does.
func (e *exporter) glance(ctx context.Context, keys []string) exported {
	export, results := exported{got: contents{}, began: time.Now()}, make([]client.Result, len(keys))
	export.err = snapshot.View(ctx, e, func(s snapshot.Reader) error {
		var group errgroup.Group
		for i, key := range keys {
			group.Go(func() (err error) {
				results[i], err = s.Get(ctx, key)
				return err
			})
		}
		return group.Wait()
	})
	for i, r := range results {
		c := content{Value: string(r.Value)}
		if r.Kind == client.KindCounter {
			c.Number = r.Number
		}
		for _, item := range r.Items {
			c.Items = append(c.Items, listItem{Value: string(item.Value)})
		}
		if r.Found {
			export.got[keys[i]] = c
		}
	}
	return export
}

// await runs the world until some work in a goroutine has ended.
func (w *world) await(limit time.Duration, work func()) {
	done := make(chan struct{}, 1)
	go func() {
		work()
		done <- struct{}{}
	}()
	synctest.Wait()
	require.True(w.t, w.Await(limit, func() bool { return len(done) > 0 }), "it hangs")
}
