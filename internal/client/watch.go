package client

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/watch"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A watch learns a key's state only from proved reads, one after another, so it never goes back and no hint can
// mislead it. Hints decide only when it reads. Its lease also has it check the version at each renewal, which
// bounds what withheld hints can delay.

const (
	// readGap is the least time between a watch's reads. It doubles with each that was hinted in vain, up to
	// maxVain times, and with each that failed, up to maxFailures times.
	readGap     = 50 * time.Millisecond
	maxVain     = 3
	maxFailures = 6
	// maxTorn is how often a list that is too large to read at once is read again, when it is edited between its pages.
	maxTorn = 6
)

// keyWatch follows one key for all of a client's watchers of it.
type keyWatch struct {
	client *Client
	key    string
	// records is whether that may be a record.
	records bool
	// id is its name among the client's watches. A member learns the one on the ring with its grant.
	id, name wire.Name
	timeout  time.Duration
	watchers []*Watcher
	lease    *lease

	// state is nil until the first read. history is its arc's, since a recovery may give a version out again.
	state   *Result
	history uint32

	due           prompt
	alarm, expiry *host.Alarm
	// stopRead is nil unless a read is under way, and began is when the last began.
	stopRead             func()
	began                time.Duration
	vain, failures, torn int
	pages                pageSize
	// unhinted is whether it has found a change that no voter has mentioned since.
	unhinted bool
	// asleep is whether it waits for the client's rest to end.
	asleep bool
}

// prompt is why a watch should read.
type prompt struct {
	// check is set if the key may have changed unannounced.
	check bool
	// height is the block by which hinter says that it has.
	height uint64
	hinter wire.Key
}

// Watcher is one of those who share a key's watch.
type Watcher struct {
	of *keyWatch
	// tell is nil once it has ended, and told is the last state that it was given.
	tell func(Result, error)
	told *Result
	// waiting is whether it has asked for a state, and served whether a read has begun since. An earlier read may be
	// older than what it has seen or written by other means.
	waiting, served bool
	// group is nil for a key's watcher.
	group *groupReader
}

// VersionOf is a get that leaves out the key's value and items.
func VersionOf(key string) Txn { return Txn{Ops: []Op{{Kind: OpGet, Key: key}}, brief: true} }

// Watch calls tell with a key's whole state, and after each Next, with a later one. It waits out an arc that is
// unavailable, and any other error is its last call. Watchers share the results, and must not change them.
func (c *Client) Watch(key string, timeout time.Duration, tell func(Result, error)) *Watcher {
	return c.watch(key, c.keys.watchName(key), timeout, tell)
}

// WatchRecord is Watch, for a record.
func (c *Client) WatchRecord(key string, timeout time.Duration, tell func(Result, error)) *Watcher {
	one := c.watch(key, c.keys.name(key), timeout, tell)
	one.of.records = true
	return one
}

func (c *Client) watch(key string, name wire.Name, timeout time.Duration, tell func(Result, error)) *Watcher {
	w := c.watching.keys[name]
	if w == nil {
		w = &keyWatch{client: c, key: key, id: name, name: name, began: c.host.Elapsed() - readGap}
		w.alarm, w.expiry = host.NewAlarm(c.host, w.read), host.NewAlarm(c.host, w.check)
		c.watching.keys[name] = w
	}
	one := &Watcher{of: w, tell: tell, waiting: true}
	w.watchers, w.timeout = append(w.watchers, one), max(w.timeout, timeout)
	w.check()
	return one
}

// Next asks for a state that differs from the last, and that the key has at some time after this call.
func (one *Watcher) Next() {
	if one.waiting = true; one.told != one.of.state {
		one.of.check()
	}
}

// Cancel stops the calls.
func (one *Watcher) Cancel() {
	if one.tell == nil {
		return
	}
	one.tell = nil
	w := one.of
	if w.watchers = slices.DeleteFunc(w.watchers, func(other *Watcher) bool { return other == one }); len(w.watchers) == 0 {
		w.end()
	}
}

func (w *keyWatch) end() {
	delete(w.client.watching.keys, w.id)
	w.client.rest.asleep = slices.DeleteFunc(w.client.rest.asleep, func(other *keyWatch) bool { return other == w })
	w.alarm.Close()
	w.expiry.Close()
	if w.stopRead != nil {
		w.stopRead()
	}
	if w.lease != nil {
		w.lease.remove(w)
	}
}

func (w *keyWatch) cohort() *lineage.Proved {
	return w.client.courier.Directory().At(w.name.Position(w.client.keys.app))
}

func (w *keyWatch) check() {
	w.due.check = true
	w.schedule(w.vain)
}

func (w *keyWatch) hint(from wire.Key, height uint64) {
	if w.unhinted = false; w.isNews(height) {
		w.due.height, w.due.hinter = max(w.due.height, height), from
		w.schedule(w.vain)
	}
}

// isNews goes by the proved version alone, so that a false hint cannot hide a true one.
func (w *keyWatch) isNews(height uint64) bool {
	return height > 0 && (w.state == nil || height > txn.HeightOf(w.state.Version))
}

func (w *keyWatch) schedule(doublings int) {
	if w.stopRead == nil && (w.due.check || w.isNews(w.due.height)) {
		w.alarm.Within(max(w.began+readGap<<doublings-w.client.host.Elapsed(), 0))
	}
}

// read asks for the contents at once after a hint, which saves a round trip, unless they are large and the last hint was in vain.
func (w *keyWatch) read() {
	if r := &w.client.rest; r.resting() {
		if !w.asleep {
			w.asleep, r.asleep = true, append(r.asleep, w)
		}
		return
	}
	why := w.due
	if !w.isNews(why.height) {
		why.height = 0
	}
	w.due, w.began = prompt{}, w.client.host.Elapsed()
	for _, one := range w.watchers {
		one.served = one.waiting
	}
	if w.watchers[0].group != nil {
		w.readChanges(why)
		return
	}
	if w.state == nil || why.height > 0 && (w.vain == 0 || len(w.state.Value) <= bulkyBytes) {
		w.fetch(why, w.state)
		return
	}
	w.ask(VersionOf(w.key), func(got Result) {
		if w.isAt(got.Version) {
			w.settle(why, got)
		} else {
			w.fetch(why, w.state)
		}
	})
}

func (w *keyWatch) isAt(version uint64) bool {
	return w.state != nil && w.state.Version == version && w.history == w.newestHistory()
}

func (w *keyWatch) newestHistory() uint32 {
	if cohort := w.cohort(); cohort != nil {
		return w.client.historyOf(cohort, w.name.Position(w.client.keys.app))
	}
	return w.history
}

// readTimeout doubles with each failure, since the line may be too slow to carry the answer in time.
func (w *keyWatch) readTimeout() time.Duration { return w.timeout << w.failures }

func (w *keyWatch) ask(get Txn, then func(Result)) {
	asked := w.client.host.Elapsed()
	get.records = w.records
	w.stopRead = w.client.Do(get, w.readTimeout(), func(reply Reply, err error) {
		w.pages.fit(w.client.host.Elapsed()-asked, w.timeout, err == nil && reply.Results[0].More && len(reply.Results[0].Items) > 0)
		if w.stopRead = nil; err != nil {
			w.fail(err)
		} else {
			then(reply.Results[0])
		}
	})
}

func (w *keyWatch) askAfter(list *Result, then func(Result)) {
	w.ask(Txn{Ops: []Op{{Kind: OpGet, Key: w.key, Item: list.lastID(), Limit: w.pages.limit()}}}, then)
}

// fetch reads the key's contents. Of a list that has only grown since had, which may be nil, it reads the new items alone.
func (w *keyWatch) fetch(why prompt, had *Result) {
	w.askAfter(had, func(got Result) {
		if got.Kind.HasItems() && had.lastID() != 0 {
			if !OnlyGrew(*had, got) || !w.isAt(w.state.Version) {
				w.fetch(why, nil)
				return
			}
			got.Items = append(had.Items, got.Items...) //nolint:gocritic // nobody has been shown what lies past had's end
			if got.More {
				w.fetch(why, &got)
				return
			}
			got.Items = got.Items[max(len(got.Items)-int(max(got.Number, 0)), 0):] // a cap has dropped the rest
		}
		w.readOn(why, got, true)
	})
}

func (w *keyWatch) readOn(why prompt, list Result, steady bool) {
	switch {
	case list.More && len(list.Items) > 0:
		w.askAfter(&list, func(page Result) {
			steady = list.extend(page) && steady
			w.readOn(why, list, steady)
		})
	case steady:
		w.settle(why, list)
	default:
		w.readAtOnce(why, AllPages(w.key, list))
	}
}

// readAtOnce is for a list that was edited between its pages. One that is too large for that needs a lull, or else ends the watch.
func (w *keyWatch) readAtOnce(why prompt, pages Txn) {
	w.stopRead = w.client.Do(pages, w.readTimeout(), func(reply Reply, err error) {
		w.stopRead = nil
		if errors.Is(err, &Error{Code: CodeTooLarge}) {
			w.torn++
		}
		switch list, whole := JoinPages(reply); {
		case whole:
			w.settle(why, list)
		case w.torn > maxTorn:
			w.fail(Errorf(CodeTooLarge, "the list %.100q is over 4 MiB, and keeps being edited between its pages: read it a page at a time", w.key))
		default:
			w.retry()
		}
	})
}

// settle ends a read.
func (w *keyWatch) settle(why prompt, got Result) {
	changed := !w.isAt(got.Version)
	switch {
	case changed && w.state != nil && sameState(w.state, &got): // a recovery has kept it
		*w.state, w.history = got, w.newestHistory()
	case changed:
		w.judgeHint(why, true)
		w.state, w.history = &got, w.newestHistory()
		if len(got.Value) > bulkyBytes && w.isNews(w.due.height) { // it may be the other voter's word of the same change
			w.due = prompt{check: true}
		}
	default:
		w.judgeHint(why, false)
	}
	w.failures, w.torn, w.name = 0, 0, w.client.keys.name(w.key)
	w.place()
	w.awaitExpiry()
	for _, one := range slices.Clone(w.watchers) {
		switch {
		case one.tell == nil || !one.waiting || one.told == w.state:
		case one.served:
			one.told, one.waiting, one.served = w.state, false, false
			one.tell(*w.state, nil)
		default:
			w.due.check = true
		}
	}
	w.schedule(w.vain)
}

// judgeHint notes whether a read found a change, and whether a hint had said so.
func (w *keyWatch) judgeHint(why prompt, changed bool) {
	switch {
	case changed:
		w.unhinted, w.vain = w.state != nil && why.height == 0 && w.due.height == 0, 0
	case why.height == 0:
	case w.vain < maxVain:
		w.vain++
	case w.lease != nil:
		w.lease.suspect(why.hinter)
	}
}

func sameState(a, b *Result) bool {
	return a.Version == b.Version && a.Kind == b.Kind && a.Number == b.Number && a.ExpiresAt.Equal(b.ExpiresAt) && bytes.Equal(a.Value, b.Value) &&
		slices.EqualFunc(a.Items, b.Items, func(x, y Item) bool { return x.ID == y.ID && bytes.Equal(x.Value, y.Value) })
}

// awaitExpiry reads when the key is due, which has it deleted. The arc's own search may come seconds later.
func (w *keyWatch) awaitExpiry() {
	now, _ := w.client.driver.RingTime()
	if left := w.state.ExpiresAt.Sub(time.UnixMilli(int64(now))); left > 0 && left < 2*watch.RenewEvery {
		w.expiry.Within(left + txn.ClockGrain/4)
	}
}

func (w *keyWatch) retry() {
	w.due.check, w.failures = true, min(w.failures+1, maxFailures)
	w.schedule(w.failures)
}

func (w *keyWatch) fail(err error) {
	if failure, ok := errors.AsType[*Error](err); ok && failure.Code == CodeUnavailable {
		w.client.restIfSilent(w.began)
		w.retry()
		return
	}
	w.end()
	var tells []func(Result, error)
	for _, one := range w.watchers {
		tells, one.tell = append(tells, one.tell), nil
	}
	for _, tell := range tells {
		tell(Result{}, err)
	}
}
