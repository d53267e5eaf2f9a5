//go:build unix

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"

	"github.com/lanternfield/ringcohort"
)

// note records a put of a value, or a get if that is "".
func (t *trial) note(key, put, got string, call, end int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.history[key] = append(t.history[key], porcupine.Operation{Input: put, Output: got, Call: call, Return: end})
}

var register = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, put, got any) (bool, any) {
		if put != "" {
			return true, put
		}
		return got == state, state
	},
}

// useValue leaves a refused put out of the history, so that no order explains a read of it.
func (t *trial) useValue(name string, via front, key string) {
	t.repeat(name+" gets "+key, func() error {
		call := t.now()
		got, err := via.get(key)
		if err == nil {
			t.note(key, "", got, call, t.now())
		}
		return err
	})
	t.repeat(name+" puts "+key, func() error {
		call := t.now()
		value := fmt.Sprint(name, call)
		err := via.put(key, value)
		if err == nil {
			t.note(key, value, "", call, t.now())
		} else if errors.Is(err, ringcohort.ErrOutcomeUnknown) {
			t.note(key, value, "", call, math.MaxInt64)
		}
		return err
	})
}

// linearizable first drops the unanswered puts that nobody read, which can always be ordered last.
func linearizable(history []porcupine.Operation) porcupine.CheckResult {
	read := map[any]bool{}
	for _, op := range history {
		read[op.Output] = true
	}
	history = slices.DeleteFunc(history, func(op porcupine.Operation) bool { return op.Return == math.MaxInt64 && !read[op.Input] })
	return porcupine.CheckOperationsTimeout(register, history, comeback)
}

// watcher requires rising versions, and no value twice.
type watcher struct {
	version uint64
	seen    []string
	latest  atomic.Value
}

func (w *watcher) saw(t *trial, version uint64, value string) {
	if len(w.seen) > 0 {
		assert.Greater(t, version, w.version, "a watch went back")
		assert.NotContains(t, w.seen, value, "a watch gave a value twice")
	}
	w.version, w.seen = version, append(w.seen, value)
	w.latest.Store(value)
}

// watch follows a key by Go and by HTTP. Go reads only after its last yield, so its states join the history.
func (t *trial) watch(db goFront, web httpFront, key string) (watchers [2]*watcher, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	watchers = [2]*watcher{{}, {}}
	running.Go(func() {
		call := t.now()
		for got, err := range db.Watch(ctx, key) {
			if ctx.Err() == nil && assert.NoError(t, err) {
				watchers[0].saw(t, got.Version, string(got.Value))
				t.note(key, "", string(got.Value), call, t.now())
				call = t.now()
			}
		}
	})
	running.Go(func() {
		assert.NoError(t, web.watch(ctx, key, func(version uint64, value string) { watchers[1].saw(t, version, value) }))
	})
	return watchers, func() {
		cancel()
		running.Wait()
	}
}

// bank moves money within a group, and counts each move both there and at keys of other groups.
type bank struct {
	*trial
	begun, saved atomic.Int64
}

var tallies = []string{"tally0", "tally1", "tally2"}

// move sends one transaction to one gateway after another, under one id, until it is answered.
func (b *bank) move(gateways []httpFront) (err error) {
	id, amount := fmt.Sprint("move", b.begun.Add(1)), 1+rand.N(100)
	add := func(key string, n int) string { return fmt.Sprintf(`{"op":"add","key":%q,"amount":%d}`, key, n) }
	ops := []string{add(fmt.Sprint("{bank}", rand.N(3)), -amount), add(fmt.Sprint("{bank}", 3+rand.N(3)), amount), add("{bank}moves", 1)}
	for _, key := range tallies {
		ops = append(ops, add(key, 1))
	}
	for began := time.Now(); time.Since(began) < comeback && b.Context().Err() == nil; time.Sleep(thinkTime) {
		_, err = gateways[rand.N(len(gateways))].call("POST", "txn", id, `{"ops":[`+strings.Join(ops, ",")+`]}`)
		if err == nil {
			b.saved.Add(1)
		}
		if !errors.Is(err, ringcohort.ErrUnavailable) && !errors.Is(err, ringcohort.ErrOutcomeUnknown) {
			break
		}
	}
	return err
}

// audit requires a page of the group to be of one instant, which lies within the request.
func (b *bank) audit(page func() ([]ringcohort.Entry, error)) error {
	least := b.saved.Load()
	entries, err := page()
	if err != nil {
		return err
	}
	var sum, moves int64
	for _, entry := range entries {
		if entry.Key == "{bank}moves" {
			moves = entry.Number
		} else {
			sum += entry.Number
		}
	}
	assert.Zero(b, sum, "a page saw half a move")
	assert.GreaterOrEqual(b, moves, least, "a page was stale")
	assert.LessOrEqual(b, moves, b.begun.Load(), "a move was applied twice")
	return nil
}

// recount requires every tally to show the moves that were saved, though their intents may remain.
func (b *bank) recount(via front) error {
	least := b.saved.Load()
	for _, i := range rand.Perm(len(tallies)) {
		got, err := via.get(tallies[i])
		if err != nil {
			return err
		}
		count, _ := strconv.ParseInt(got, 10, 64)
		assert.GreaterOrEqual(b, count, least, "a tally was stale")
	}
	return nil
}

func (t *trial) useBank(db goFront, resp redisFront, gateways []httpFront) *bank {
	b := &bank{trial: t}
	for i, reader := range []front{resp, gateways[0]} {
		t.repeat(fmt.Sprint("moves ", i), func() error {
			if err := b.move(gateways); err != nil {
				return err
			}
			return b.recount(reader)
		})
	}
	t.repeat("Go pages", func() error {
		return b.audit(func() ([]ringcohort.Entry, error) {
			page, err := db.List(context.Background(), "bank", "", 0)
			return page.Entries, err
		})
	})
	t.repeat("HTTP pages", func() error {
		return b.audit(func() ([]ringcohort.Entry, error) {
			body, err := gateways[0].call("GET", "groups/bank", "", "")
			if err != nil {
				return nil, err
			}
			var page struct {
				Keys []struct {
					Key    string
					Number int64
				}
			}
			err = json.Unmarshal([]byte(body), &page)
			var entries []ringcohort.Entry
			for _, key := range page.Keys {
				entries = append(entries, ringcohort.Entry{Key: key.Key, Result: ringcohort.Result{Number: key.Number}})
			}
			return entries, err
		})
	})
	return b
}

// useScans requires each scan, carried on through refusals, to give every tally once.
func (t *trial) useScans(db goFront) {
	cursor, found := "", []string{}
	t.repeat("scans", func() error {
		for {
			page, err := db.Scan(context.Background(), cursor, 4)
			if err != nil {
				return err
			}
			for _, entry := range page.Entries {
				if slices.Contains(tallies, entry.Key) {
					found = append(found, entry.Key)
				}
			}
			if cursor = page.Next; cursor == "" {
				assert.ElementsMatch(t, tallies, found)
				found = nil
				return nil
			}
		}
	})
}

// useTriplets requires MGET to see all of an MSET or none.
func (t *trial) useTriplets(via redisFront) {
	t.repeat("MSET", func() error {
		value := fmt.Sprint(t.now())
		_, err := via.say("MSET", "x", value, "y", value, "z", value)
		return err
	})
	t.repeat("MGET", func() error {
		got, err := via.say("MGET", "x", "y", "z")
		if err == nil {
			assert.Equal(t, slices.Repeat(got[:1], 3), got)
		}
		return err
	})
}
