package steward

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An anchor that holders have no path from puts its arc out of reach. So a checkpoint names only what
// no path may skip: the first or last cohort of a stretch, as of a cohort that has just signed something
// new, or the first cohort of an arc. No one holder's word, and no steward's clock, can move an anchor.

const (
	// movesAtOnce is how many anchors are being moved at a time, each with its lineages in memory.
	movesAtOnce = 24
	// anchorsAtOnce is how many are asked about before the visit forgets all that it has been sent.
	anchorsAtOnce = 256
	// A captured arc can split without end. So a survey looks maxSplits below an anchor, and asks about
	// maxSilent arcs there that do not answer.
	maxSplits = 13
	maxSilent = (maxSplits + 1) * (arcsAtOnce + 1)
)

// surveyPlan says what a survey is for. It asks no arc that none of this needs.
type surveyPlan struct {
	patience time.Duration
	// everyArc asks for all cohorts in office.
	everyArc bool
	// seatsOnly says that nothing else is wanted, and concern which arcs must then show that they serve.
	seatsOnly bool
	concern   *concern
	// renew is how many anchors to bring up to date, oldest first.
	renew int
	// revivals replace cohorts, and move their anchors in any case.
	revivals []*revival.Plan
}

// revivalIn gives the first revival within an arc, or nil.
func (p *surveyPlan) revivalIn(arc ring.Arc) *revival.Plan {
	for _, plan := range p.revivals {
		if arc.Covers(plan.Lost.Arc.Arc) {
			return plan
		}
	}
	return nil
}

// finding is what lies under one anchor.
type finding struct {
	// anchors replace it, and lineages lead to those that are new, until they are packed as proofs.
	anchors  []wire.Anchor
	lineages []wire.Lineage
	proofs   []Proof
	// renewed is when the survey began, if every part got a cohort that served then.
	renewed wire.Time
	// cohorts are the newest known, without their links, and silent the arcs that did not prove that they serve.
	cohorts []*lineage.Proved
	silent  []ring.Arc
	// unconcerned are the arcs that did not have to.
	unconcerned               []ring.Arc
	serves, deferred, resumed bool
}

func inOffice(found []finding) (cohorts []*lineage.Proved) {
	for _, f := range found {
		cohorts = append(cohorts, f.cohorts...)
	}
	return cohorts
}

func silentArcs(found []finding) (arcs []ring.Arc) {
	for _, f := range found {
		arcs = append(arcs, f.silent...)
	}
	return arcs
}

func allSilent(found []finding) bool {
	return !slices.ContainsFunc(found, func(f finding) bool { return f.serves })
}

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

// eachAnchor runs a job for each of some arcs, so many at once, until one fails. A job leaves the arc that it has asked.
func (v *visit) eachAnchor(ctx context.Context, jobs, atOnce int, job func(ctx context.Context, i int) error) error {
	v.loop.Call(func() { v.left = map[ring.Arc]bool{} })
	defer v.loop.Call(func() { v.left = nil })
	for first := 0; first < jobs; first += anchorsAtOnce {
		if first > 0 {
			v.loop.Call(v.forgetCohorts)
		}
		arcs, running := errgroup.WithContext(ctx)
		arcs.SetLimit(atOnce)
		for i := first; i < min(first+anchorsAtOnce, jobs) && running.Err() == nil; i++ {
			arcs.Go(func() error { return job(running, i) })
		}
		if err := arcs.Wait(); err != nil || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
	}
	return ctx.Err()
}

// oldestFirst orders the indexes of a checkpoint's anchors.
func oldestFirst(charter *wire.Charter) []int {
	dates, order := identity.Renewed(charter), make([]int, len(charter.Anchors))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(dates[a], dates[b]) })
	return order
}

// survey gives the newest checkpoint, and a finding for each of its anchors.
func (s *Steward) survey(ctx context.Context, v *visit, plan surveyPlan) (*wire.Charter, []finding, error) {
	atOnce := arcsAtOnce
	if plan.renew > 0 {
		atOnce = movesAtOnce
	}
	for {
		var trust *identity.Trust
		var charter *wire.Charter
		v.loop.Call(func() { trust, charter = v.trust.Fork(), v.trust.Charter() })
		surveyor, digest, order := v.surveyor(plan), identity.CharterDigest(charter), oldestFirst(charter)
		found, done, room := make([]finding, len(order)), s.counter("surveyed", "arcs", len(order)), newRoom(plan.renew)
		var asked atomic.Bool
		err := v.eachAnchor(ctx, len(order), atOnce, func(ctx context.Context, turn int) error {
			defer done()
			f, anchor := &found[order[turn]], charter.Anchors[order[turn]]
			arc, renews := anchor.Arc.Arc, room.take(turn)
			if renews {
				defer func() { room.settle(f.renewed != 0) }()
			}
			if renews && !plan.everyArc { // a census needs today's cohorts
				if saved, ok := s.resumeFinding(trust, digest, anchor); ok {
					*f = saved
					return nil
				}
			}
			defer v.leave(arc)
			moves := renews || plan.revivalIn(arc) != nil
			if plan.seatsOnly {
				asked.Store(true)
				*f = surveyor.sight(surveyor.partsOf(ctx, arc))
			} else if moves || plan.everyArc {
				asked.Store(true)
				*f = surveyor.find(anchor, surveyor.partsOf(ctx, arc))
			}
			if !moves {
				f.anchors, f.lineages, f.renewed, f.deferred = []wire.Anchor{anchor}, nil, 0, plan.renew > 0
				return nil
			}
			if f.proofs, f.lineages = Pack(f.lineages...), nil; !renews {
				return nil
			}
			return s.saveFinding(ctx, anchor, f)
		})
		switch {
		case err != nil:
			return nil, nil, err
		case asked.Load() && !v.heard.Load():
			return nil, nil, v.unanswered()
		case v.trust.Charter() == charter: // or the ring had a newer checkpoint, perhaps with other anchors
			return charter, found, nil
		}
	}
}

// room lets so many anchors be renewed, strictly in turn. One that cannot be leaves its place to the next.
type room struct {
	changed            sync.Cond
	turn, left, trying int
}

func newRoom(anchors int) *room { return &room{changed: sync.Cond{L: new(sync.Mutex)}, left: anchors} }

// take reports whether there is a place for the anchor with this turn. If so, settle must follow.
func (r *room) take(turn int) bool {
	r.changed.L.Lock()
	defer r.changed.L.Unlock()
	for r.turn != turn || r.left > 0 && r.trying == r.left {
		r.changed.Wait()
	}
	if r.turn++; r.left > 0 {
		r.trying++
	}
	r.changed.Broadcast()
	return r.left > 0
}

func (r *room) settle(renewed bool) {
	r.changed.L.Lock()
	defer r.changed.L.Unlock()
	if r.trying--; renewed {
		r.left--
	}
	r.changed.Broadcast()
}

// find picks the anchors that replace one. A part that does not serve gets its arc's first cohort.
func (s *surveyor) find(old wire.Anchor, parts []part) (f finding) {
	var firsts []wire.Anchor
	var proofs []*lineage.Proved
	most := mostAnchors(s.trust.Charter().Anchors, old.Arc.Arc)
	for _, p := range parts {
		if p.cohort != nil {
			f.cohorts = append(f.cohorts, &lineage.Proved{Cohort: p.cohort.Cohort})
		}
		var anchor wire.Anchor
		proved := p.named
		switch {
		case s.isLost(p.cohort):
			anchor, proved, most = s.revivalIn(p.cohort.Arc.Arc).Revived.Anchor(), p.cohort, math.MaxInt
		case p.named != nil:
			anchor = p.named.Anchor()
		default:
			f.silent = append(f.silent, p.arc)
			continue
		}
		f.serves, f.anchors, firsts = true, append(f.anchors, anchor), append(firsts, halvesOnPath(proved)...)
		if p.named != nil && anchor != old || p.arc != old.Arc.Arc {
			proofs = append(proofs, proved)
		}
	}
	served := f.anchors
	// A captured arc's path may leave a gap. It then keeps its own first cohort, and holds back no other.
	if f.anchors = cover(old.Arc.Arc, f.anchors, firsts); f.anchors == nil {
		f.anchors, proofs = []wire.Anchor{old}, nil
	}
	if len(f.anchors) > most {
		f.anchors = thin(old.Arc.Arc, f.anchors, append(firsts, old), most)
		proofs = proofsOf(slices.DeleteFunc(slices.Clone(f.anchors), func(a wire.Anchor) bool { return a == old }), proofs)
	}
	for _, proved := range proofs {
		f.lineages = append(f.lineages, *proved.Proof(s.trust, s.trust.Charter().Serial, wire.Hash{}))
	}
	if !slices.ContainsFunc(f.anchors, func(a wire.Anchor) bool { return !slices.Contains(served, a) }) {
		f.renewed = wire.TimeOf(s.began)
	}
	return f
}

func (s *surveyor) isLost(cohort *lineage.Proved) bool {
	return cohort != nil && slices.ContainsFunc(s.revivals, func(plan *revival.Plan) bool {
		return cohort.Arc == plan.Lost.Arc && cohort.Generation == plan.Lost.Generation
	})
}

// cover gives anchors, in order, that cover an arc exactly once, or nil. It takes the first cohort of a part
// where those that serve will not do.
func cover(arc ring.Arc, served, firsts []wire.Anchor) []wire.Anchor {
	outside := func(a wire.Anchor) bool { return !arc.Covers(a.Arc.Arc) }
	exact := func(a wire.Anchor) bool { return a.Arc.Arc == arc }
	served, firsts = slices.DeleteFunc(slices.Clone(served), outside), slices.DeleteFunc(slices.Clone(firsts), outside)
	if i := slices.IndexFunc(served, exact); i >= 0 {
		return served[i : i+1]
	}
	if len(served) > 0 {
		halves := arc.Halves()
		if lower, upper := cover(halves[0], served, firsts), cover(halves[1], served, firsts); lower != nil && upper != nil {
			return slices.Concat(lower, upper)
		}
	}
	if i := slices.IndexFunc(firsts, exact); i >= 0 {
		return firsts[i : i+1]
	}
	return nil
}

// halvesOnPath names both cohorts that each split on the way to a cohort began.
func halvesOnPath(cohort *lineage.Proved) (firsts []wire.Anchor) {
	for i := range cohort.Links {
		parent, next := &cohort.Links[i].Cohort, cohort.Links[i].End.Vote.Commit.Next
		if halves := parent.Arc.Halves(); len(next) == len(halves) && halves[0].Valid() {
			for j, half := range halves {
				firsts = append(firsts, wire.Anchor{Arc: wire.Arc{Arc: half}, Generation: parent.Generation, Epoch: parent.Epoch + 1, Cohort: next[j]})
			}
		}
	}
	return firsts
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

// checkProvable refuses a draft if an arc's holders prove their cohort by a path that passes its new anchor by.
func (s *Steward) checkProvable(ctx context.Context, v *visit, patience time.Duration, draft *Draft) error {
	followed, err := s.followed(draft)
	if err != nil {
		return err
	}
	surveyor, done := v.surveyor(surveyPlan{patience: patience}), s.counter("asked for a path from", "anchors", len(draft.Proofs))
	return v.eachAnchor(ctx, len(draft.Proofs), movesAtOnce, func(ctx context.Context, i int) error {
		defer done()
		named, err := draft.Proofs[i].check(followed)
		if err != nil {
			return err
		}
		id, arc := named.ID, named.Arc.Arc
		if !slices.Contains(draft.Checkpoint.Charter.Anchors, named.Anchor()) {
			return nil
		}
		defer v.leave(arc)
		d, err := surveyor.patiently(ctx, func(done func(courier.Delivery)) *courier.Errand {
			v.Directory().Add(named) // so that holders begin from it if they can
			return v.Locate(arc.Start, true, done)
		})
		if err != nil || d.Cohort.ID == id || slices.ContainsFunc(d.Cohort.Links, func(l wire.Link) bool { return l.End.Vote.Cohort == id }) {
			return nil
		}
		return fmt.Errorf("the holders of arc %s have no path from the cohort that the draft names: draft a new one", arc)
	})
}
