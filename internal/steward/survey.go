package steward

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/ring"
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
