package search

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Harm is a kind of thing that no f liars may bring about.
type Harm string

// The harms. Each is one that a user could suffer, and none is a broken rule by itself.
const (
	Forked      Harm = "two histories were committed"
	WrongAnswer Harm = "an answer was wrong"
	Torn        Harm = "only a part of a transaction was applied"
	Perjured    Harm = "a false word gained its signer something"
	Crashed     Harm = "a peer crashed"
	Discarded   Harm = "an honest voter gave up its data"
	Overfilled  Harm = "an app stored more than its quota"
	WrongQuota  Harm = "an app was held to a quota that no honest voter has"
	Crowded     Harm = "one arc took all of a holder's room"
	Stopped     Harm = "the arc stopped"
	Slow        Harm = "the arc was slow to serve again"
	Captured    Harm = "a liar gained a place that position does not give it"
	Unseated    Harm = "a sound voter lost its seat"
	Frozen      Harm = "a voter that had gone was never replaced"
	SlowChange  Harm = "a voter that had gone was replaced late"
	LongProof   Harm = "a cohort was left without a bridge"
	Diverged    Harm = "honest voters ended with different data"
)

// maxArcBytes is the liars' quota, as much again for its requests' records, and room for the honest app.
const maxArcBytes = 2*greedyQuota + 1<<20

// judge keeps a run's first harm.
type judge struct {
	harm   Harm
	detail string
}

func (j *judge) fail(harm Harm, format string, args ...any) {
	if j.harm == "" {
		j.harm, j.detail = harm, fmt.Sprintf(format, args...)
	}
}

// inspect checks what must hold at every moment.
func (w *world) inspect() {
	for i := 0; i < len(w.epochs) && !w.busy; i++ {
		w.epochs[i].certifyAll(w)
		w.expectOneHistory(w.epochs[i])
	}
	w.expectDataKept()
	if w.near != nil {
		w.expectFairSeats()
	}
}

func (w *world) expectDataKept() {
	for _, p := range w.honest {
		arc := p.Holding(0)
		switch {
		case arc == nil:
		case arc.Copying && arc.Epoch == 0 && slices.Contains(arc.Voters, p.ID()):
			w.fail(Discarded, "%v is copying the arc that it was founded with", p)
		case arc.Bytes > maxArcBytes:
			w.fail(Overfilled, "%v holds %d bytes", p, arc.Bytes)
		}
	}
}

// expectOneHistory counts hidden certificates too, since each is a receipt that a client would accept.
func (w *world) expectOneHistory(e *epoch) {
	tips, committed := slices.Clone(e.read), map[uint64]*block{}
	for _, cert := range e.certs {
		if cert.Vote.Commit != nil {
			tips = append(tips, cert.Vote.Commit.Block)
		}
	}
	for _, tip := range tips {
		for b := e.blocks[tip]; b != nil; b = e.blocks[b.Record().Parent] {
			other := committed[b.Record().Height]
			if other != nil && other != b {
				w.fail(Forked, "%s and %s, at height %d", nameOf(other.Hash(), other.Record().Round), nameOf(b.Hash(), b.Record().Round), b.Record().Height)
			}
			if other != nil {
				break
			}
			committed[b.Record().Height] = b
		}
	}
}

// forGood is how long a miss is followed, to tell a delay from an end.
const forGood = 10 * time.Minute

// expectService has the app try until a new write is saved, and then until a read is answered.
func (w *world) expectService(within time.Duration) { w.expectDone(within, w.apps.add, w.apps.read) }

// expectDone tries each request until it is answered.
func (w *world) expectDone(within time.Duration, requests ...func(*world, func())) {
	began := w.Elapsed()
	for _, request := range requests {
		for done := false; !done && w.harm == ""; w.inspect() {
			request(w, func() { done = true })
			if !w.RunUntil(callTimeout, func() bool { return done }) && w.Elapsed()-began > forGood {
				w.fail(Stopped, "a request was not answered in %v", forGood)
			}
		}
	}
	if took := w.Elapsed() - began; took > within {
		w.fail(Slow, "%d requests took %v", len(requests), took.Round(time.Second))
	}
}

// catchUpBound is two of the comparisons by which an idle holder finds that it lags.
const catchUpBound = 70 * time.Second

// expectOneState waits for every honest voter to have the same data on its disk.
func (w *world) expectOneState() {
	if w.harm != "" {
		return
	}
	var states []string
	agreed := w.Await(catchUpBound, func() bool {
		states = nil
		for _, p := range w.seated(w.latest().Cohort, w.honest) {
			if p.Up() {
				states = append(states, w.stateOf(p))
			}
		}
		return len(slices.Compact(slices.Clone(states))) == 1
	})
	w.inspect()
	if !agreed {
		w.fail(Diverged, "%q", states)
	}
}

func (w *world) stateOf(p *simring.Peer) string {
	arc := p.Holding(0)
	if arc == nil || arc.Copying {
		return fmt.Sprint(p, " has no copy")
	}
	sum := sha256.New()
	for _, within := range txn.Ranges(wire.Arc{}.Arc) {
		p.Disk().Scan(within, func(key, value []byte) bool {
			sum.Write(key)
			sum.Write(value)
			return true
		})
	}
	return fmt.Sprintf("height %d, data %x", arc.Height, sum.Sum(nil)[:8])
}
