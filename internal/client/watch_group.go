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

// cursorsAtOnce is how many are read together. Those that are answered at one height become one.
const cursorsAtOnce = 64

// groupRound serves the watchers that were waiting when it began, with one read for each cursor among them.
type groupRound struct {
	*keyWatch
	why     prompt
	news    bool
	reached uint64
	// stops has the reads that are under way, and nil for those that have ended.
	stops []func()
}

func (w *keyWatch) readChanges(why prompt) {
	if err := w.client.permit(w.key, w.id.Group, false); err != nil {
		w.fail(err)
		return
	}
	w.state = &Result{Version: w.version()}
	idle := !slices.ContainsFunc(w.watchers, func(one *Watcher) bool { return one.served })
	r := &groupRound{keyWatch: w, why: why, news: idle, reached: math.MaxUint64}
	w.stopRead = r.stop
	r.readSome()
}

func (r *groupRound) stop() {
	for _, stop := range r.stops {
		if stop != nil {
			stop()
		}
	}
	r.stops, r.stopRead = nil, nil
}

func (r *groupRound) readSome() {
	var cursors []logCursor
	r.stops = nil
	for _, one := range r.watchers {
		if g := one.group; one.served && len(cursors) < cursorsAtOnce && !slices.Contains(cursors, g.from) {
			read := r.client.changes
			if g.current && r.why.height == 0 {
				read = r.client.changesIfAny
			}
			i, from, asked := len(cursors), g.from, r.client.host.Elapsed()
			cursors = append(cursors, from)
			r.stops = append(r.stops, read(r.key, from, r.pages.limit(), true, r.readTimeout(), func(page changed, err error) {
				r.stops[i] = nil
				r.pages.fit(r.client.host.Elapsed()-asked, r.timeout, page.More)
				r.take(from, page, err)
			}))
		}
	}
	if len(cursors) == 0 {
		r.stop()
		r.settleGroup(r.why, r.news)
	}
}

func (r *groupRound) take(from logCursor, page changed, err error) {
	if err != nil {
		r.stop()
		r.fail(err)
		return
	}
	if !page.More {
		r.reached = min(r.reached, txn.LastVersionBefore(page.next.Height))
		r.state.Version = r.reached
	}
	for _, one := range slices.Clone(r.watchers) {
		if one.tell != nil && one.served && one.group.from == from {
			r.news = r.news || one.group.current && !page.empty()
			one.give(page)
		}
	}
	if len(r.watchers) > 0 && !slices.ContainsFunc(r.stops, func(stop func()) bool { return stop != nil }) {
		r.readSome()
	}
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
