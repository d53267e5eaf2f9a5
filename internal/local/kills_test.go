package local

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
)

// hostileWorld kills tabs before and after each step, freezes them, loses answers, and keeps any sending to play it later.
type hostileWorld struct {
	*modelRing
	store *memoryStore
	calm  atomic.Bool

	chance sync.Mutex
	random *rand.Rand
	kept   []client.Txn
}

func (w *hostileWorld) draw(n int) int {
	w.chance.Lock()
	defer w.chance.Unlock()
	return w.random.IntN(n)
}

func (w *hostileWorld) sometimes(n int) bool { return !w.calm.Load() && w.draw(n) == 0 }

func (w *hostileWorld) replayOne() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.kept) > 0 {
		_, _ = w.run(w.kept[max(0, len(w.kept)-1-w.draw(4)*w.draw(4))])
	}
}

// mortalTab does nothing more once it is dead.
type mortalTab struct {
	*memoryStore
	world *hostileWorld
	copy  *Copy
	dead  atomic.Bool
}

func (m *mortalTab) dies() bool {
	if m.world.sometimes(25) {
		m.dead.Store(true)
	}
	return m.dead.Load()
}

func (m *mortalTab) Append(last uint64, r Record, replaces bool) (bool, error) {
	if m.dies() {
		return false, errKilled
	}
	appended, _ := m.memoryStore.Append(last, r, replaces)
	if m.dies() {
		return false, errKilled
	}
	return appended, nil
}

func (m *mortalTab) lag() {
	wait := time.Duration(m.world.draw(300)) * time.Millisecond
	if m.world.sometimes(20) {
		wait *= 1000 // frozen
	}
	time.Sleep(wait)
}

func (m *mortalTab) do(ctx context.Context, txn client.Txn) (client.Reply, error) {
	w := m.world
	if m.lag(); m.dies() {
		return client.Reply{}, errOffline
	}
	if txn.Writes() && w.sometimes(5) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.kept = append(w.kept, txn)
		return client.Reply{}, errLost
	}
	reply, err := w.do(ctx, txn)
	if m.lag(); m.dies() || w.sometimes(6) {
		return client.Reply{}, errLost
	}
	if err != nil && w.sometimes(2) { // what failed may now pass
		w.mu.Lock()
		_, _ = w.run(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: "{g}stock", Amount: 1}}})
		w.applied["restocked"]++
		w.mu.Unlock()
		w.replayOne()
	}
	return reply, err
}

func (m *mortalTab) changes(ctx context.Context, cursor string) (client.Changes, error) {
	m.lag()
	defer m.lag()
	return m.world.changes(ctx, cursor)
}

func (w *hostileWorld) openTab(t *testing.T) *mortalTab {
	for {
		m, ring := &mortalTab{memoryStore: w.store, world: w}, w.ring()
		ring.Do, ring.Changes = m.do, m.changes
		var err error
		if m.copy, err = Open(ring, testPlace, m); err == nil {
			t.Cleanup(m.copy.Close)
			return m
		}
		require.ErrorIs(t, err, errKilled)
	}
}

func TestTwoTabsThatAreKilledAtEachStepLandEveryEditOnceOrReportIt(t *testing.T) {
	landed, reported := 0, 0
	for seed := range uint64(24) {
		synctest.Test(t, func(t *testing.T) {
			w := &hostileWorld{modelRing: newModelRing(), store: new(memoryStore), random: rand.New(rand.NewPCG(seed, 0))}
			w.pageKeys = 1 + w.draw(4)
			ids, seen := w.edit(t)
			w.calm.Store(true)
			w.refuse(nil)
			last := w.openTab(t).copy
			require.NoError(t, last.Sync(t.Context()))
			for range 3 * len(w.kept) {
				w.replayOne()
			}
			clashes := synced(t, last)
			require.Equal(t, w.contents(), contentsOf(t, last), "seed %d", seed)
			w.mu.Lock()
			defer w.mu.Unlock()
			for edit, id := range ids {
				switch code, clashed := clashes[id]; {
				case id == 0: // its tab died in the call
					require.LessOrEqual(t, w.applied[edit], 1, "seed %d, %s", seed, edit)
				case clashed:
					reported++
					require.Equal(t, client.CodeCheckFailed, code, "seed %d, %s", seed, edit)
					require.Zero(t, w.applied[edit], "seed %d, %s", seed, edit)
				default:
					landed++
					require.Equal(t, 1, w.applied[edit], "seed %d, %s", seed, edit)
					require.Equal(t, seen[edit], w.replaced[edit], "seed %d, %s", seed, edit)
				}
			}
		})
	}
	require.Greater(t, min(landed, reported), 200)
}

// edit has spells online, and of two hours offline. It gives each edit's id, and for a put what its tab showed, by its value.
func (w *hostileWorld) edit(t *testing.T) (map[string]uint64, map[string]string) {
	ids, seen, tabs := map[string]uint64{}, map[string]string{}, []*mortalTab{w.openTab(t), w.openTab(t)}
	for n := range 80 {
		pause := time.Duration(w.draw(3000)) * time.Millisecond
		if w.refuse(nil); n%40 >= 10 && n%40 < 25 {
			w.refuse(errOffline)
			pause = 8 * time.Minute
		}
		time.Sleep(pause)
		i := w.draw(2)
		if tabs[i].dead.Load() {
			tabs[i].copy.stop()
			tabs[i] = w.openTab(t)
		}
		edit, key := fmt.Sprint("edit ", n), fmt.Sprint(w.draw(6))
		ops := []client.Op{{Kind: client.OpAppend, Key: "{g}diary", Value: []byte(edit)}}
		var checks []client.Check
		switch w.draw(6) {
		case 0:
			ops = append(ops, client.Op{Kind: client.OpAdd, Key: "{g}stock", Amount: -1, Min: new(int64)})
		case 1:
			ops = append(ops, client.Op{Kind: client.OpDelete, Key: "{g}" + []string{key, key, "stock"}[w.draw(3)]})
		case 2, 3:
			shown, _, _ := tabs[i].copy.Get("{g}" + key)
			ops, seen[edit] = []client.Op{put(key, edit)}, string(shown.Value)
			checks = []client.Check{{Key: ops[0].Key, Version: &shown.Version}}
		case 4:
			w.other(t, put(key, "another's "+edit))
		}
		ids[edit], _ = tabs[i].copy.Queue(client.Txn{Checks: checks, Ops: ops})
		if diary, _, err := tabs[i].copy.Get("{g}diary"); err == nil {
			require.LessOrEqual(t, diary.Number, int64(n+1))
		}
		if w.replayOne(); w.draw(10) == 0 {
			c := tabs[i].copy
			c.peek(func() { c.log.eventsBytes += minEventsBytes })
			c.tidy()
		}
	}
	return ids, seen
}
