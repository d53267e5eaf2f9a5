package steward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// recoveriesAtOnce is how many arcs are counted or halted at a time. Each takes two visits, with their connections.
const recoveriesAtOnce = 16

var errServes = errors.New("answers with proof, and needs no recovery")

func eachArc(count int, do func(i int)) {
	var arcs errgroup.Group
	arcs.SetLimit(recoveriesAtOnce)
	for i := range count {
		arcs.Go(func() error { do(i); return nil })
	}
	_ = arcs.Wait() // none fails
}

// recovery is a steward's contact with the survivors of one arc.
type recovery struct {
	visit    *visit
	look     *lookout
	patience time.Duration
	lost     *lineage.Proved
	canvass  *revival.Canvass
	rivals   []wire.Cohort
}

func (s *Steward) beginRecovery(ctx context.Context, access Access, arc ring.Arc) (*recovery, error) {
	v, err := s.visit(access)
	if err != nil {
		return nil, err
	}
	r := &recovery{visit: v, patience: access.patience()}
	if r.look, err = s.lookOut(s.trust, access, arc); err != nil {
		v.loop.Close()
		return nil, err
	}
	if r.lost, r.canvass, err = s.muster(ctx, v, r.patience, arc); err != nil {
		r.close()
		return nil, err
	}
	r.rivals = s.rivalsAt(arc, r.lost.Generation+1)
	return r, nil
}

func (r *recovery) close() {
	r.visit.loop.Close()
	r.look.loop.Close()
}

// checkCount gives every reason not to halt the survivors.
func (r *recovery) checkCount(ctx context.Context, acceptLoss bool) (survivors int, err error) {
	var count revival.Headcount
	var public bool
	enough := func() bool {
		count, public = r.canvass.Headcount(r.rivals...), r.canvass.CanCoordinate()
		count.Unfenced = cmp.Or(r.canvass.CheckLapsed(), count.Unfenced) // the wait comes first, since a write-off is for good
		return public && (count.Bears >= 0 && !count.Rivalled || acceptLoss && count.Unfenced == nil)
	}
	r.visit.until(ctx, r.patience, enough)
	r.visit.until(ctx, haltWait, func() bool { return enough() || count.Syncing == 0 })
	err = cmp.Or(ctx.Err(), r.look.checkNewest(r.lost.Cohort))
	r.visit.loop.Call(func() { enough() }) // more have answered meanwhile
	switch {
	case err != nil:
	case count.Present+count.Outdated == 0:
		err = noneAnswered(r.lost.Arc.Arc)
	case count.Forked != nil && !acceptLoss:
		err = fmt.Errorf("this run has halted nobody: %w", twoHistories(count.Forked))
	case count.Bears < 0 && !acceptLoss:
		err = fmt.Errorf("%d of %d voters survive, and this run has halted none: %w", count.Survivors, len(r.lost.Voters), tooFew(count.Bears))
	case count.Rivalled && !acceptLoss:
		err = fmt.Errorf("this run has halted nobody: %w", ErrRival)
	case count.Unfenced != nil:
		err = fmt.Errorf("this run has halted nobody: %w", count.Unfenced)
	case !public:
		err = fmt.Errorf("this run has halted nobody: %w", revival.NonePublic(r.lost.Cohort))
	}
	if err != nil {
		err = errors.Join(err, count.Uncounted())
	}
	return count.Survivors, err
}

// halt cannot be undone. The Revival still lacks the proof of the lost cohort.
func (r *recovery) halt(ctx context.Context, order *wire.SignedHalt, acceptLoss bool) (*Revival, *revival.Plan, error) {
	if _, err := r.checkCount(ctx, acceptLoss); err != nil {
		return nil, nil, err
	}
	defer r.visit.loop.Call(r.canvass.Stop)
	plan, peers, err := r.visit.canvass(ctx, r.patience, r.canvass, order, r.lost.Cohort)
	if err != nil {
		return nil, nil, fmt.Errorf("%w; survivors may have halted, so run `ringcohort recover` again", err)
	}
	if !acceptLoss { // a nominee would hold up later drafts, so none is stored in vain
		if plan, err = r.lossless(plan); err != nil {
			return nil, nil, fmt.Errorf("the survivors have halted, but %w", err)
		}
	}
	draft := &Revival{Statements: plan.Statements, Revived: plan.Revived.Cohort, Peers: peers, Order: *order}
	if err := r.nominate(ctx, draft, *plan, acceptLoss); err != nil {
		return nil, nil, fmt.Errorf("the survivors have halted, but %w", err)
	}
	return draft, plan, nil
}

// lossless gives a plan that keeps every saved write. If an earlier draft could serve beside the best one, it tries that draft again.
func (r *recovery) lossless(best *revival.Plan) (*revival.Plan, error) {
	var statements []wire.Final
	var rivals []wire.Cohort
	r.visit.loop.Call(func() {
		_, stored := r.canvass.Testimony()
		statements, rivals = r.canvass.Statements(), slices.Concat(r.rivals, stored)
	})
	if best.Beside(rivals); !best.Rivalled {
		return best, CheckLossless(best)
	}
	for _, record := range rivals {
		rival := &lineage.Cohort{Cohort: record}
		its := slices.DeleteFunc(slices.Clone(statements), func(f wire.Final) bool { return !rival.Has(f.Member) })
		if plan, err := revival.NewPlan(r.visit.trust, r.lost.Cohort, its); err == nil && plan.Tip.Hash() == best.Tip.Hash() {
			if plan.Beside(rivals); plan.Bears >= 0 {
				return plan, nil
			}
		}
	}
	return nil, ErrRival
}

// nominate has the survivors store a plan's cohort, and adds their testimony to its draft.
func (r *recovery) nominate(ctx context.Context, draft *Revival, plan revival.Plan, acceptLoss bool) (err error) {
	r.visit.loop.Call(func() { r.canvass.Nominate(plan.Revived) })
	r.visit.until(ctx, r.patience, r.canvass.AllStored)
	r.visit.until(ctx, haltWait, func() bool {
		testimony, stored := r.canvass.Testimony()
		draft.Testimony, draft.Rivals = testimony, revival.Without(slices.Concat(r.rivals, stored), plan.Revived.ID)
		weighed := plan
		if err = weighed.Weigh(r.visit.trust, draft.Testimony, draft.Rivals); err == nil && !acceptLoss {
			err = CheckLossless(&weighed)
		}
		return err == nil || r.canvass.AllStored()
	})
	return cmp.Or(ctx.Err(), err)
}

// halted is what became of one arc of an order.
type halted struct {
	*recovery
	revival *Revival
	plan    *revival.Plan
	err     error
}

// haltAll leaves each recovery open, unless there are many.
func (s *Steward) haltAll(ctx context.Context, access Access, order *Order, acceptLoss bool) []halted {
	halts := order.Halts()
	arcs := make([]halted, len(halts))
	eachArc(len(halts), func(i int) {
		h := &arcs[i]
		if h.recovery, h.err = s.beginRecovery(ctx, access, halts[i].Halt.Arc.Arc); h.err != nil {
			return
		}
		if h.err = h.mayHalt(halts[i]); h.err == nil {
			h.revival, h.plan, h.err = h.halt(ctx, halts[i], acceptLoss)
		}
		if h.err == nil && len(halts) > 1 { // or one arc would keep the others' checkpoint from being signed
			h.err = h.look.checkNewest(h.lost.Cohort)
		}
		if len(halts) > recoveriesAtOnce {
			h.close()
		}
	})
	return arcs
}

// DraftRevival halts the survivors of an order's arcs for good, and drafts the checkpoint that revives them. In each arc it
// first looks for every reason to refuse, and then halts nobody there. Such arcs are left out, unless all are.
func (s *Steward) DraftRevival(ctx context.Context, access Access, order *Order, acceptLoss bool) (draft *Draft, err error) {
	if acceptLoss && len(order.More) > 0 {
		return nil, ErrLossOneByOne
	}
	arcs := s.haltAll(ctx, access, order, acceptLoss)
	open := len(arcs) <= recoveriesAtOnce
	var plans []*revival.Plan
	var leftOut []Prospect
	for i, h := range arcs {
		if h.recovery != nil && open {
			defer h.close()
		}
		if h.err != nil {
			leftOut = append(leftOut, Prospect{Arc: order.Halts()[i].Halt.Arc.Arc, Err: h.err})
		} else {
			plans = append(plans, h.plan)
		}
	}
	if len(plans) == 0 {
		return nil, fmt.Errorf("arc %s: %w", leftOut[0].Arc, leftOut[0].Err)
	}
	if draft, _, err = s.DraftCheckpoint(ctx, access, Changes{revivals: plans}); err != nil {
		return nil, err
	}
	var revivals []*Revival
	for _, h := range slices.DeleteFunc(arcs, func(h halted) bool { return h.err != nil }) {
		if open {
			if err := h.look.checkNewest(h.lost.Cohort); err != nil {
				return nil, err
			}
		}
		if !slices.Contains(draft.Checkpoint.Charter.Anchors, h.plan.Revived.Anchor()) {
			return nil, fmt.Errorf("arc %s has changed: try again", h.lost.Arc.Arc)
		}
		h.revival.Lost, h.revival.Minority = *h.lost.Proof(s.trust, s.trust.Charter().Serial, wire.Hash{}), acceptLoss && !isMajority(s.trust.Council())
		revivals = append(revivals, h.revival)
	}
	draft.Revival, draft.sawSurvivors = revivals[0], true
	for _, r := range revivals[1:] {
		draft.MoreRevivals = append(draft.MoreRevivals, *r)
	}
	draft.LeftOut = slices.DeleteFunc(leftOut, Prospect.serves)
	return draft, nil
}

// ErrLossOneByOne refuses to risk the writes of several arcs with one decision.
var ErrLossOneByOne = errors.New("loss is accepted for one arc at a time: run `ringcohort recover ARC --accept-loss` for each that needs it")

// mayHalt checks that the checkpoint which ends a recovery could be drafted and signed.
func (r *recovery) mayHalt(signed *wire.SignedHalt) error {
	if r.lost.Generation != signed.Halt.Generation {
		return fmt.Errorf("the order is for another generation of arc %s, which may have been recovered already", r.lost.Arc.Arc)
	}
	if err := r.visit.trust.CheckHalt(signed); err != nil {
		return fmt.Errorf("the council has changed, so draft a new order: %w", err)
	}
	return nil
}
