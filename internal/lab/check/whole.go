package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// checkWhole looks for a transaction of which only a part remains at the end, and for a read of
// several accounts that saw one side of a transfer between them.
func checkWhole(h *history, p *Promise) {
	losses, ledgers := map[*keyHistory]func(*facet) bool{}, map[*keyHistory]*ledger{}
	for _, r := range h.requests {
		if !r.applied() || len(r.facets) < 2 {
			continue
		}
		switch counters := !slices.ContainsFunc(r.facets, func(f *facet) bool { return f.key.Kind != scenario.Counter }); {
		case counters && !r.writes():
			checkAudit(r, ledgers, p)
		case !counters && r.writes():
			h.checkRemains(r, losses, p)
		}
	}
}

func (h *history) checkRemains(r *request, losses map[*keyHistory]func(*facet) bool, p *Promise) {
	var kept, gone *keyHistory
	for _, f := range r.facets {
		if !f.key.readBack() || r.end >= f.key.pages[0].start {
			p.skip()
			return
		}
		if losses[f.key] == nil {
			losses[f.key] = h.losses(f.key)
		}
		if f.changes && losses[f.key](f) {
			gone = f.key
		} else if len(f.sightings()) > 0 {
			kept = f.key
		}
	}
	if kept != nil && gone != nil {
		p.fail("%v changed %v and not %v", r, kept, gone)
	} else if kept != nil {
		p.pass()
	} else {
		p.skip() // all of it was overwritten unread
	}
}

// ledger is a counter's adds, arranged to find those that precede or overlap a read.
type ledger struct {
	// certain is in order of end, and sums has the total of each prefix.
	certain, doubtful []*facet
	sums              []int64
	longest           time.Duration
}

func newLedger(k *keyHistory) *ledger {
	l := &ledger{sums: []int64{0}}
	for _, f := range k.facets {
		if f.changes && f.applied() {
			l.certain, l.longest = append(l.certain, f), max(l.longest, f.end-f.start)
		} else if f.possible() {
			l.doubtful = append(l.doubtful, f)
		}
	}
	slices.SortFunc(l.certain, func(a, b *facet) int { return cmp.Compare(a.end, b.end) })
	for i, f := range l.certain {
		l.sums = append(l.sums, l.sums[i]+f.delta)
	}
	return l
}

// checkAudit bounds the sum of the balances that one read found. A transfer between two of its
// accounts adds nothing to that, whether it came before the read or not.
func checkAudit(audit *request, ledgers map[*keyHistory]*ledger, p *Promise) {
	var total int64
	var sum bounds
	overlapping := map[*request]int64{}
	for _, read := range audit.facets {
		if !read.key.Sampled {
			p.skip()
			return
		}
		if ledgers[read.key] == nil {
			ledgers[read.key] = newLedger(read.key)
		}
		l := ledgers[read.key]
		from := sort.Search(len(l.certain), func(i int) bool { return l.certain[i].end >= audit.start })
		to := sort.Search(len(l.certain), func(i int) bool { return l.certain[i].end > audit.end+l.longest })
		total += read.results[0].Number
		sum.add(l.sums[from], true)
		for _, f := range slices.Concat(l.certain[from:to], l.doubtful) {
			if f.start <= audit.end {
				overlapping[f.request] += f.delta
			}
		}
	}
	for _, net := range overlapping {
		sum.add(net, false)
	}
	if sum.has(total) {
		p.pass()
	} else {
		p.fail("%v found %d in %d accounts, and whole transfers allow %v", audit, total, len(audit.facets), sum)
	}
}
