package courier

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxWaits = 8192
	// longWait is how long an entry may be told to wait before other voters get it too.
	longWait = time.Second
)

// waits remembers the entries whose last result was "wait", which their owners will send again.
// That receipt stays valid, so a coordinator could answer with it for ever and never be timed.
// Only a later block's counts, and since a coordinator can save up many, other voters are soon
// asked as well.
type waits struct {
	entries *simplelru.LRU[waitKey, wait]
}

type waitKey struct {
	ticket wire.Ticket
	cohort wire.Hash
}

type wait struct {
	height uint64
	since  time.Duration
	times  int
}

func (w *waits) find(key waitKey) (wait, bool) {
	if w.entries == nil {
		return wait{}, false
	}
	return w.entries.Peek(key)
}

func (w *waits) replayed(vote *wire.Vote, result *wire.Result) bool {
	if result.Verdict != wire.VerdictWait {
		return false
	}
	last, ok := w.find(waitKey{result.Ticket, vote.Cohort})
	return ok && vote.Height <= last.height
}

// note takes in a verified result.
func (w *waits) note(vote *wire.Vote, result *wire.Result, now time.Duration) {
	key := waitKey{result.Ticket, vote.Cohort}
	if result.Verdict != wire.VerdictWait {
		if w.entries != nil {
			w.entries.Remove(key)
		}
		return
	}
	w.add(key, vote.Height, now)
}

func (w *waits) add(key waitKey, height uint64, now time.Duration) {
	if w.entries == nil {
		w.entries, _ = simplelru.NewLRU[waitKey, wait](maxWaits, nil) // fails only for a size below 1
	}
	last, ok := w.find(key)
	if !ok {
		last.since = now
	}
	w.entries.Add(key, wait{height: height, since: last.since, times: last.times + 1})
}

func (w *waits) toldToWait(e *Errand, cohort wire.Hash, now time.Duration) (times int, long bool) {
	last, ok := w.find(waitKey{wire.Ticket{Body: e.hash, Step: e.entry.Step}, cohort})
	return last.times, ok && now-last.since > longWait
}

func (c *Courier) takeAskLast(from wire.Key, m *wire.AskLast) {
	for i := range m.Requests {
		request := &m.Requests[i]
		e := c.waiting[request.Body]
		for e != nil && (e.route == nil || !e.route.cohort.Arc.Contains(request.At)) {
			e = e.twin // the same vote goes to each of its arcs
		}
		if e == nil || e.kind != kindSubmit || e.Insists || e.route.seatOf(from)&e.asked == 0 {
			continue
		}
		if isVote := e.entry.Step == wire.StepVote; isVote && !e.entry.ShowsVotes() || !isVote && e.settlesFor() != 0 {
			delivery := e.route.delivery(e.cohort)
			delivery.Postponed, delivery.Shown = request, !isVote
			e.finish(delivery)
		}
	}
}
