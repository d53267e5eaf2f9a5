package check

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// refillLimit is how long before a peer drops an arc the loss may come that calls it back.
const refillLimit = 5 * time.Minute

// part is one peer's share in one of the run's narrowest arcs, so that a split hides no return.
type part struct {
	peer int
	*succession
}

// bounces follows which peers drop which arcs, and get them back.
type bounces struct {
	*replay
	// dropped has when each part was given up by a peer that was online.
	dropped map[part]time.Duration
	// holders has every peer that has had a whole copy of an arc, and until when it last did.
	holders map[*succession]map[int]time.Duration
	// refilled has the start of the last absence of each holder that has excused a return.
	refilled map[part]time.Duration
	// bouncing has the arcs that each peer is copying back with no excuse.
	bouncing map[int][]ring.Arc
}

// checkBounces requires that no arc goes back to a peer that dropped it while online, unless a
// holder has gone and its place is empty. It also totals the bytes.
func (w *world) checkBounces(p *Promise, v *Verdict) {
	b := &bounces{
		replay: w.replay(), dropped: map[part]time.Duration{}, holders: map[*succession]map[int]time.Duration{},
		refilled: map[part]time.Duration{}, bouncing: map[int][]ring.Arc{},
	}
	for _, s := range w.atlas.successions {
		b.holders[s] = map[int]time.Duration{}
	}
	b.advance(never, func(before, now *record.Sample) {
		if before == nil || !slices.EqualFunc(before.Arcs, now.Arcs, sameStage) {
			b.noteDrops(before, now)
			b.noteArrivals(before, now, p)
		}
		moved := now.HandoffBytesIn
		if before != nil && before.Run == now.Run {
			moved -= before.HandoffBytesIn
		}
		v.MovedBytes += moved
		if arcs := b.bouncing[now.Peer]; len(arcs) > 0 {
			v.BouncedBytes += moved
			b.bouncing[now.Peer] = slices.DeleteFunc(arcs, func(arc ring.Arc) bool {
				held := holdingOf(now, arc)
				return held == nil || !held.Copying
			})
		}
	})
	for peer, sample := range b.latest {
		if sample != nil && !w.timeline.gone[peer].touch(span{never, never}) {
			v.StoredBytes += w.storedBytes(sample)
		}
	}
	if len(w.timeline.churn) == 0 && p.Violations == 0 {
		p.Checked = 0 // nothing gave the data a reason to move
	}
}

func sameStage(a, b record.Holding) bool {
	return a.Arc == b.Arc && a.Copying == b.Copying && a.Whole() == b.Whole()
}

func (b *bounces) noteDrops(before, now *record.Sample) {
	if before == nil {
		return
	}
	// A peer that has just been away may have lost its place by that, unless it had withdrawn its offer.
	_, away := b.timeline.unreliableSince(now.Peer, span{before.At - settleLimit, now.At})
	for _, held := range before.Arcs {
		for _, s := range b.atlas.holding(held.Arc) {
			kept := holdingOf(now, s.arc)
			if held.Whole() && (kept == nil || !kept.Whole()) {
				b.holders[s][now.Peer] = now.At
			}
			withdrawn := !offers(b.Peers[now.Peer], before.Reach, held.Arc.Centre())
			if kept == nil && (!away || withdrawn) && (!held.Copying || held.CopiedBytes > 0) {
				b.dropped[part{now.Peer, s}] = now.At
			}
		}
	}
}

func (b *bounces) noteArrivals(before, now *record.Sample, p *Promise) {
	for _, held := range now.Arcs {
		arrived, bounced := false, -never
		for _, s := range b.atlas.holding(held.Arc) {
			if held.Whole() {
				b.holders[s][now.Peer] = never
			}
			if holdingOf(before, s.arc) != nil {
				continue
			}
			arrived = true
			if at, returned := b.dropped[part{now.Peer, s}]; returned && !b.wipedSince(now.Peer, at) && !b.refills(part{now.Peer, s}, at) {
				bounced = at
			}
			delete(b.dropped, part{now.Peer, s})
		}
		switch {
		case bounced != -never:
			p.fail("arc %v went back to peer%d at %v, which dropped it while online at %v, and no loss needed that", held.Arc, now.Peer, now.At, bounced)
			b.bouncing[now.Peer] = append(b.bouncing[now.Peer], held.Arc)
		case arrived:
			p.pass()
		}
	}
}

// wipedSince reports whether a peer has lost its disk since some time. It would then need a copy of
// an arc whether or not it had dropped it, and is like any newcomer.
func (r *replay) wipedSince(peer int, at time.Duration) bool {
	return slices.ContainsFunc(r.Events, func(e plan.Event) bool {
		return e.Action == plan.Wipe && e.Peer == peer && at <= e.At && e.At <= r.now
	})
}

// refills reports whether a return fills the place of a holder that is still gone, and has excused
// no other return.
func (b *bounces) refills(back part, dropped time.Duration) bool {
	lately := span{b.now - 2*b.Scenario.Record.StatusEvery.Duration, b.now}
	seated, lost, lostAt := 0, -1, -never
	for _, peer := range slices.Sorted(maps.Keys(b.holders[back.succession])) {
		since, gone := b.timeline.unreliableSince(peer, lately)
		excused, used := b.refilled[part{peer, back.succession}]
		switch held := holdingOf(b.latest[peer], back.arc); {
		case peer == back.peer:
		case !gone && held != nil && held.Placed():
			seated++
		case gone && dropped-refillLimit <= since && since <= b.holders[back.succession][peer] && (!used || excused != since):
			lost, lostAt = peer, since
		}
	}
	if lost < 0 || seated >= b.places() {
		return false
	}
	b.refilled[part{lost, back.succession}] = lostAt
	return true
}

func (w *world) places() int { return int(w.Scenario.Ring.Voters) + int(w.Scenario.Ring.Standbys) }
