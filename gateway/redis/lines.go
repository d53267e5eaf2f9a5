package redis

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/callers"
	core "github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// Transactions that would read and then write a key in common share one draft, whatever their connections. Otherwise a hot
// rate limit would pass one hit for each read and commit, and the others would run again.

// draftWork is what one script may take. A draft that ran for much longer would lose to any other gateway's writes.
const draftWork = 100 * time.Millisecond

var errKeysKept = txnjson.Errorf("unavailable", "nothing was changed: earlier writes kept these keys until the timeout")

// lines gives each key the line that is using it, and counts that line's waiters who name it.
type lines struct {
	mu      sync.Mutex
	byKey   map[string]*line
	holders map[string]int
}

// line is served by one goroutine, until nobody waits.
type line struct{ waiting []*waiter }

type waiter struct {
	calls []call
	// holds are those of its keys that no other line had.
	keys, holds []string
	due         time.Time
	// reply gets those of the calls, or an error.
	reply chan any
}

// lineOf gives the keys by which a transaction joins a line, or nil for one that is better run by itself.
func lineOf(calls []call) []string {
	var keys []string
	conflicts := false
	for _, c := range calls {
		if c.run == nil { // it needs its own session
			return nil
		}
		keys, conflicts = append(keys, c.keys(c.args)...), conflicts || c.writes && !c.overwrites()
	}
	if !conflicts || len(keys) == 0 || len(calls) == 1 && calls[0].bestAlone {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

func (s *session) runInLine(ctx context.Context, keys []string, calls []call) any {
	if err := s.reach(ctx, keys); err != nil {
		return err
	}
	due, _ := ctx.Deadline()
	server, w := s.Server, &waiter{calls: calls, keys: keys, due: due, reply: make(chan any, 1)}
	joined, isNew := s.lines.join(w)
	if isNew {
		s.working.Go(func() {
			held := server.limits.NewAccount()
			for some := server.lines.take(joined, nil); len(some) > 0; some = server.lines.take(joined, some) {
				server.runTogether(callers.With(context.WithoutCancel(ctx), held), some)
				held.Release()
			}
		})
	}
	select {
	case reply := <-w.reply:
		return reply
	case <-time.After(time.Until(s.lastStart(due))):
	}
	if s.lines.leave(joined, w) {
		return errKeysKept
	}
	return <-w.reply
}

// reach tries each group of a transaction that has several, so that an arc which is out holds up and fails no line on sound keys.
func (s *Server) reach(ctx context.Context, keys []string) error {
	groups := map[string]string{}
	for _, key := range keys {
		groups[core.GroupOf(key)] = key
	}
	if len(groups) == 1 || len(keys) > ringcohort.MaxTxnKeys {
		return nil
	}
	var tries errgroup.Group
	for _, key := range groups {
		tries.Go(func() error {
			if _, err := s.client.Do(ctx, core.VersionOf(key)); errors.Is(err, ringcohort.ErrUnavailable) {
				return err
			}
			return nil // the draft meets any other error
		})
	}
	return tries.Wait()
}

// runTogether answers each waiter by the time that it is due.
func (s *Server) runTogether(ctx context.Context, waiters []*waiter) {
	slices.SortStableFunc(waiters, func(a, b *waiter) int { return a.due.Compare(b.due) })
	for len(waiters) > 0 && time.Now().After(s.lastStart(waiters[0].due)) {
		waiters[0].reply <- errKeysKept
		waiters = waiters[1:]
	}
	if len(waiters) == 0 {
		return
	}
	var calls []call
	var ends []int
	for _, w := range waiters {
		calls = append(calls, w.calls...)
		ends = append(ends, len(calls))
	}
	// The draft takes no further waiter once it is time to commit for the first, or it has run for draftWork.
	var began time.Time
	stopsBefore := func(i int) bool {
		if i == 0 {
			began = time.Now()
		}
		return slices.Contains(ends, i) && (time.Since(began) > draftWork || time.Now().After(s.lastStart(waiters[0].due)))
	}
	bounded, cancel := context.WithDeadline(ctx, waiters[0].due)
	defer cancel()
	switch reply := (&session{Server: s, stopsBefore: stopsBefore}).transact(bounded, calls, nil).(type) {
	case []any:
		for i, w := range waiters {
			if len(reply) == 0 {
				s.runTogether(ctx, waiters[i:])
				return
			}
			w.reply <- reply[:len(w.calls)]
			reply = reply[len(w.calls):]
		}
	case error:
		differ := slices.ContainsFunc(waiters, func(w *waiter) bool { return !slices.Equal(w.keys, waiters[0].keys) })
		if len(waiters) > 1 && (differ || !errors.Is(reply, ringcohort.ErrUnavailable)) && !inDoubt(reply) { // nothing was changed, and some are to blame
			s.runTogether(ctx, waiters[:len(waiters)/2])
			s.runTogether(ctx, waiters[len(waiters)/2:])
			return
		}
		for _, w := range waiters {
			w.reply <- reply
		}
	}
}

// join adds a waiter to the line of any of its keys, or to a new one, which the caller must then serve.
func (l *lines) join(w *waiter) (joined *line, isNew bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, key := range w.keys {
		joined = cmp.Or(joined, l.byKey[key])
	}
	if isNew = joined == nil; isNew {
		joined = new(line)
	}
	joined.waiting = append(joined.waiting, w)
	for _, key := range w.keys {
		if l.byKey[key] == nil {
			l.byKey[key] = joined
		}
		if l.byKey[key] == joined {
			w.holds = append(w.holds, key)
			l.holders[key]++
		}
	}
	return joined, isNew
}

// take ends the turn of those that it gave last, and gives as many more as one transaction has keys for.
func (l *lines) take(from *line, served []*waiter) (next []*waiter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range served {
		l.release(w)
	}
	keys := map[string]bool{}
	for _, w := range from.waiting[:min(len(from.waiting), batchCommands)] {
		for _, key := range w.keys {
			keys[key] = true
		}
		if len(keys) > ringcohort.MaxTxnKeys && next != nil {
			break
		}
		next = append(next, w)
	}
	from.waiting = slices.Delete(from.waiting, 0, len(next))
	return next
}

func (l *lines) leave(from *line, w *waiter) (left bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(from.waiting, w)
	if i >= 0 {
		from.waiting = slices.Delete(from.waiting, i, i+1)
		l.release(w)
	}
	return i >= 0
}

func (l *lines) release(w *waiter) {
	for _, key := range w.holds {
		if l.holders[key]--; l.holders[key] == 0 {
			delete(l.holders, key)
			delete(l.byKey, key)
		}
	}
}
