package client

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A group's watchers share a keyWatch for its hints and timing, but each reads from its own cursor. The watch's state
// only stands for its last round of reads, and has the height that they all reached as its version.

// groupReader is what a Watcher of a group adds.
type groupReader struct {
	from logCursor
	tell func(Changes, error)
	// current is whether its last page had no sequel, so that an empty one would be no news.
	current bool
}

// WatchGroup calls tell with the first page of a group's changes since a cursor, and after each Next, with the next that
// has any. It waits out an arc that is unavailable, and any other error is its last call. Watchers must not change the pages.
func (c *Client) WatchGroup(group, since string, timeout time.Duration, tell func(Changes, error)) *Watcher {
	from, err := c.parseLogCursor(group, since)
	if err != nil {
		later(c, tell, err)
		return &Watcher{}
	}
	one := c.watch(group, wire.WholeGroup(from.Group), timeout, func(_ Result, err error) { tell(Changes{}, err) })
	one.group = &groupReader{from: from, tell: tell}
	return one
}

// readChanges serves the watchers that were waiting when the round began, with one read for each cursor among them.
func (w *keyWatch) readChanges(why prompt) {
	w.state = &Result{Version: w.version()}
	round, news := w.state, !slices.ContainsFunc(w.watchers, func(one *Watcher) bool { return one.served })
	reached := uint64(math.MaxUint64)
	var serve func()
	serve = func() {
		i := slices.IndexFunc(w.watchers, func(one *Watcher) bool { return one.served })
		if i < 0 {
			w.settleGroup(why, news)
			return
		}
		from, asked := w.watchers[i].group.from, w.client.host.Elapsed()
		w.stopRead = w.client.changes(w.key, from, MaxPageItems>>w.halvings, true, w.readTimeout(), func(page changed, err error) {
			w.fitPages(w.client.host.Elapsed()-asked, page.More)
			if w.stopRead = nil; err != nil {
				w.fail(err)
				return
			}
			if !page.More {
				reached = min(reached, txn.LastVersionBefore(page.next.Height))
				round.Version = reached
			}
			for _, one := range slices.Clone(w.watchers) {
				if one.tell != nil && one.served && one.group.from == from {
					news = news || one.group.current && !page.empty()
					one.give(page)
				}
			}
			if len(w.watchers) > 0 {
				serve()
			}
		})
	}
	serve()
}

func (w *keyWatch) version() uint64 {
	if w.state == nil || w.history != w.newestHistory() {
		return 0
	}
	return w.state.Version
}

func (one *Watcher) give(page changed) {
	g := one.group
	if g.from, one.served = page.next, false; !page.More {
		one.told = one.of.state
	}
	if !g.current || !page.empty() {
		g.current, one.waiting = !page.More, false
		g.tell(page.Changes, nil)
	}
}

func (w *keyWatch) settleGroup(why prompt, news bool) {
	w.judgeHint(why, news)
	w.history, w.failures = w.newestHistory(), 0
	w.place()
	w.schedule(w.vain)
}
