package steward

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// part is one of the arcs that an anchor's has become.
type part struct {
	arc ring.Arc
	// cohort is nil if no holder answered.
	cohort *lineage.Proved
	// named is the cohort that a checkpoint can name, or nil if the arc does not serve.
	named *lineage.Proved
}

type surveyor struct {
	*visit
	surveyPlan
	slots chan struct{}
	began time.Time
	// answered is when any arc last did, in nanoseconds since began, so that setting the clock changes no wait.
	answered atomic.Int64
}

func (v *visit) surveyor(plan surveyPlan) *surveyor {
	return &surveyor{visit: v, surveyPlan: plan, slots: make(chan struct{}, arcsAtOnce), began: time.Now()}
}

// partsOf lists the arcs that one has split into.
func (s *surveyor) partsOf(ctx context.Context, whole ring.Arc) []part {
	return s.explore(whole, func(arc ring.Arc) part { return s.ask(ctx, arc) })
}

// explore gives as silent whatever lies too deep, or among too many silent arcs. A narrower stretch may have
// fewer of those, by more than are asked at once, so a captured one leaves the rest to be asked.
func (s *surveyor) explore(whole ring.Arc, ask func(ring.Arc) part) (parts []part) {
	var mu sync.Mutex
	var all sync.WaitGroup
	silent := map[ring.Arc]int{}
	worthAsking := func(arc ring.Arc) bool {
		mu.Lock()
		defer mu.Unlock()
		for splits := range arc.Depth - whole.Depth + 1 {
			if silent[ring.ArcAt(arc.Start, whole.Depth+splits)] >= maxSilent-int(splits)*(arcsAtOnce+1) {
				return false
			}
		}
		return true
	}
	var explore func(arc ring.Arc)
	explore = func(arc ring.Arc) {
		s.slots <- struct{}{}
		defer func() { <-s.slots }()
		p, asked := part{arc: arc}, worthAsking(arc)
		if asked {
			p = ask(arc)
		}
		if p.arc.Depth > whole.Depth+maxSplits {
			p = part{arc: ring.ArcAt(p.arc.Start, whole.Depth+maxSplits)}
		}
		mu.Lock()
		defer mu.Unlock()
		parts = append(parts, p)
		for depth := whole.Depth; asked && p.named == nil && depth <= p.arc.Depth; depth++ {
			silent[ring.ArcAt(p.arc.Start, depth)]++
		}
		for arc != p.arc {
			halves := arc.Halves()
			if halves[1].Covers(p.arc) {
				halves[0], halves[1] = halves[1], halves[0]
			}
			arc = halves[0]
			all.Go(func() { explore(halves[1]) })
		}
	}
	explore(whole)
	all.Wait()
	return parts
}

// ask finds one part of an arc. It tries both ends, since the arc may have split and one half be silent.
func (s *surveyor) ask(ctx context.Context, arc ring.Arc) part {
	places := []ring.Position{arc.Start, arc.Last()}
	if plan := s.revivalIn(arc); plan != nil {
		places = []ring.Position{plan.Lost.Arc.Start}
	}
	for _, at := range places {
		d, err := s.patiently(ctx, func(done func(courier.Delivery)) *courier.Errand { return s.Locate(at, true, done) })
		if err != nil && !s.heard.Load() {
			break
		}
		if err != nil {
			continue
		}
		p := part{cohort: d.Cohort}
		if !s.isLost(p.cohort) && s.concern.includes(p.cohort.Arc.Arc, p.cohort) {
			if served, signedAt, err := s.attest(ctx, p.cohort.Arc.Arc); err == nil {
				p.cohort, p.named = served, served.Lasting(min(signedAt, wire.TimeOf(time.Now())))
			}
		}
		if p.arc = p.cohort.Arc.Arc; arc.Covers(p.arc) {
			return p
		}
	}
	return part{arc: arc}
}

// attest has an arc commit a transaction that changes nothing. Unlike a read, that gets a dead coordinator
// replaced, and the cohort signs the time. An arc that takes none may answer a read, with no time.
func (s *surveyor) attest(ctx context.Context, arc ring.Arc) (*lineage.Proved, wire.Time, error) {
	name, ok := nameIn(arc)
	if !ok {
		return s.attestByRead(ctx, arc)
	}
	d, err := s.patiently(ctx, func(done func(courier.Delivery)) *courier.Errand {
		now := wire.TimeOf(time.Now())
		body := wire.Txn{ID: host.NewID(s.loop), Attempt: 1, Born: now, Deadline: now.Add(time.Minute), Ops: []wire.Op{{Kind: wire.OpGet, Name: name}}}
		signed := txn.Sign(s.trust, identity.Ed25519.Signer(s.app.Signing), &s.app.Grant, body)
		return s.Submit(name.Position(wire.ID{}), wire.Entry{Step: wire.StepVote, Signed: signed}, done)
	})
	if err != nil {
		return nil, 0, err
	}
	if commit := d.Receipt.Cert.Vote.Commit; commit != nil {
		return d.Cohort, commit.Time, nil
	}
	return s.attestByRead(ctx, arc)
}

// commits reports whether an arc attests that it serves.
func (v *visit) commits(ctx context.Context, patience time.Duration, arc ring.Arc) bool {
	_, _, err := v.surveyor(surveyPlan{patience: patience}).attest(ctx, arc)
	return err == nil
}

func (s *surveyor) attestByRead(ctx context.Context, arc ring.Arc) (*lineage.Proved, wire.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	cohort, err := s.read(ctx, arc)
	return cohort, 0, err
}

// nameIn draws a name that lies in an arc, unless the arc is narrower than any that a real ring has.
func nameIn(arc ring.Arc) (name wire.Name, ok bool) {
	const deepest = 16
	for arc.Depth <= deepest && !ok {
		_, _ = rand.Read(name.Group[:]) // crypto/rand never fails
		ok = arc.Contains(name.Position(wire.ID{}))
	}
	return name, ok
}

// patiently runs an errand until no arc has answered for the survey's patience. Many arcs share one line
// and one core, so an arc's turn may come late.
func (s *surveyor) patiently(ctx context.Context, start func(done func(courier.Delivery)) *courier.Errand) (courier.Delivery, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for left := s.patience; left > 0; left = s.patience - time.Since(s.began.Add(time.Duration(s.answered.Load()))) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(left):
			}
		}
	}()
	d, err := s.await(ctx, start)
	if err == nil {
		s.answered.Store(int64(time.Since(s.began)))
	}
	return d, err
}
