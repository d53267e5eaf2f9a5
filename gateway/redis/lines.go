package redis

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// Transactions that would read and then write the same keys share one draft, whatever their connections. Otherwise a hot
// rate limit would pass one hit for each read and commit, and the others would run again.

// draftWork is what one script may take. A draft that ran for much longer would lose to any other gateway's writes.
const draftWork = 100 * time.Millisecond

var errKeysKept = txnjson.Errorf("unavailable", "nothing was changed: earlier writes kept these keys until the timeout")

// lines has those that wait, by their keys. There is an entry for as long as some with those keys are running.
type lines struct {
	mu      sync.Mutex
	waiting map[string][]*waiter
}

type waiter struct {
	calls []call
	due   time.Time
	// reply gets those of the calls, or an error.
	reply chan any
}

// lineOf names the line for a transaction, or is empty for one that is better run by itself.
func lineOf(calls []call) string {
	var keys []string
	conflicts := false
	for _, c := range calls {
		if c.run == nil { // it needs its own session
			return ""
		}
		keys, conflicts = append(keys, c.keys(c.args)...), conflicts || c.writes && !c.overwrites()
	}
	if !conflicts || len(keys) == 0 || len(calls) == 1 && calls[0].bestAlone {
		return ""
	}
	return fmt.Sprintf("%q", slices.Compact(slices.Sorted(slices.Values(keys))))
}

func (s *session) runInLine(ctx context.Context, name string, calls []call) any {
	due, _ := ctx.Deadline()
	server, w := s.Server, &waiter{calls, due, make(chan any, 1)}
	if s.lines.join(name, w) {
		s.working.Go(func() {
			for some := server.lines.take(name); len(some) > 0; some = server.lines.take(name) {
				server.runTogether(context.WithoutCancel(ctx), some)
			}
		})
	}
	select {
	case reply := <-w.reply:
		return reply
	case <-time.After(time.Until(s.lastStart(due))):
	}
	if s.lines.leave(name, w) {
		return errKeysKept
	}
	return <-w.reply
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
		if len(waiters) > 1 && !errors.Is(reply, ringcohort.ErrUnavailable) && !inDoubt(reply) { // nothing was changed, and some are to blame
			s.runTogether(ctx, waiters[:len(waiters)/2])
			s.runTogether(ctx, waiters[len(waiters)/2:])
			return
		}
		for _, w := range waiters {
			w.reply <- reply
		}
	}
}

func (l *lines) join(name string, w *waiter) (first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	others, running := l.waiting[name]
	l.waiting[name] = append(others, w)
	return !running
}

func (l *lines) take(name string) []*waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := l.waiting[name]
	count := min(len(all), batchCommands)
	if l.waiting[name] = all[count:]; count == 0 {
		delete(l.waiting, name)
	}
	return all[:count]
}

func (l *lines) leave(name string, w *waiter) (left bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.waiting[name], w)
	if i >= 0 {
		l.waiting[name] = slices.Delete(l.waiting[name], i, i+1)
	}
	return i >= 0
}
