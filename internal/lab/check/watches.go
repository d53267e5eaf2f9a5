package check

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// newsLimit is how long a watch may take to tell of a change, even if it gets no hint.
const newsLimit = 30 * time.Second

// checkWatches requires each wait of a watch to end within newsLimit of its key's next change, if the arc is well for that long.
func (w *world) checkWatches(h *history, p *Promise) {
	for _, r := range h.requests {
		if r.Phase != record.Watched {
			continue
		}
		if r.End-r.Start <= newsLimit {
			p.pass()
			continue
		}
		k, limit := r.facets[0].key, newsLimit+grace(w.Runner)
		switch due := h.newsDue(r); {
		case due >= r.End-limit:
			p.pass()
		case !w.wellFor(r, limit, span{due, r.End}) || w.behindLock(r):
			p.skip()
		default:
			p.fail("a watch of %v had news due at %v, and was still silent at %v", k, due, r.End)
		}
	}
}

// newsDue is when a watch's key surely had a state that it had not told of, and never again the one that it had.
func (h *history) newsDue(wait *request) time.Duration {
	k := wait.facets[0].key
	switch {
	case !wait.Told:
		return wait.Start
	case wait.ToldVersion == 0 && h.streams(k.Data, scenario.Delete):
		return never // it may miss a key that came and went
	}
	due := never
	for _, f := range k.facets {
		wrote := f.start > wait.Start && f.does("put", "add", "append", "insert", "delete")
		gone := wait.ToldVersion > 0 && f.start > wait.Start && slices.ContainsFunc(f.results, func(got *record.Result) bool { return !got.Found })
		if f.request != wait && f.applied() && (f.stamp > wait.ToldVersion || wrote || gone) {
			due = min(due, max(f.end, wait.Start))
		}
	}
	return due
}
