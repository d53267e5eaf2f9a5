package check

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

func (w *world) findBarred() map[int]time.Duration {
	barred := map[int]time.Duration{}
	for i := range w.Samples {
		sample := &w.Samples[i]
		for _, id := range sample.Barred {
			peer := slices.IndexFunc(w.Peers, func(p record.Peer) bool { return p.ID == id })
			if _, known := barred[peer]; !known && peer >= 0 && !w.plan.Members[sample.Peer].Liar {
				barred[peer] = sample.At
			}
		}
	}
	return barred
}

func (w *world) isBarred(peer int, now time.Duration) bool {
	since, barred := w.barred[peer]
	return barred && since <= now
}

// checkBlame requires that only liars are barred. An honest peer is put to the test by a restart,
// after which it may have forgotten what it signed.
func (w *world) checkBlame(p *Promise, _ *Verdict) {
	restarted, liars := map[int]bool{}, map[int]bool{}
	for _, e := range w.Events {
		restarted[e.Peer] = restarted[e.Peer] || e.Action == plan.Start
		liars[e.Peer] = liars[e.Peer] || e.Action == plan.Lie
	}
	for peer := range w.Peers {
		switch at, barred := w.barred[peer]; {
		case liars[peer]:
		case barred:
			p.fail("peer%d never lied, and was barred at %v", peer, at)
		case restarted[peer]:
			p.pass()
		}
	}
}
