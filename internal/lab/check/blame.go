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

// checkBlame requires that a peer is barred only once it has lied. An honest peer is put to the test by a restart,
// after which it may have forgotten what it signed.
func (w *world) checkBlame(p *Promise, _ *Verdict) {
	restarted, firstLie := map[int]bool{}, map[int]time.Duration{}
	for _, e := range w.Events {
		restarted[e.Peer] = restarted[e.Peer] || e.Action == plan.Start
		if _, lied := firstLie[e.Peer]; !lied && e.Action == plan.Lie {
			firstLie[e.Peer] = e.At
		}
	}
	for peer := range w.Peers {
		began, lied := firstLie[peer]
		switch at, barred := w.barred[peer]; {
		case lied && barred && at < began:
			p.fail("peer%d was barred at %v, and first lied at %v", peer, at, began)
		case lied:
		case barred:
			p.fail("peer%d never lied, and was barred at %v", peer, at)
		case restarted[peer]:
			p.pass()
		}
	}
}
