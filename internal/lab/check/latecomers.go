package check

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// Voters may not change late, so a nearer peer whose copy comes late must go without a vote.
// These say which copies were in time.
const (
	// copyLimit leaves the rest of settleLimit for voters to hear of a copy, and to hand over.
	copyLimit = 45 * time.Second
	// noticeLimit is how long before a change of voters a copy must be whole for that change to use it.
	noticeLimit = 10 * time.Second
)

// arrivals are the churn after which a peer may be due a vote again. A healing is one for all who were cut off.
var arrivals = []plan.Action{plan.Join, plan.Start, plan.Thaw, plan.Lie}

// departures are the churn that can cost a voter its seat, besides a cut.
var departures = []plan.Action{plan.Leave, plan.Stop, plan.Kill, plan.PowerLoss, plan.Freeze}

// readiness follows which peers could take a vote in which arcs.
type readiness struct {
	*replay
	// since is from when each part has been whole, and offered.
	since map[part]time.Duration
	// standing is from when each has been that as a standby.
	standing map[part]time.Duration
	// shed is when some of each part was last held with its offer withdrawn. A return would be a bounce, but for a loss.
	shed map[part]time.Duration
	// recalled is when each that was shed last began to come back.
	recalled map[part]time.Duration
	// own has each peer's events, and the cuts and healings of its side.
	own map[int][]plan.Event
}

func (w *world) readiness() *readiness {
	r := &readiness{
		replay: w.replay(), since: map[part]time.Duration{}, standing: map[part]time.Duration{}, own: map[int][]plan.Event{},
		shed: map[part]time.Duration{}, recalled: map[part]time.Duration{},
	}
	sides := map[int][]int{}
	for _, e := range w.Events {
		peers := []int{e.Peer}
		if e.Action == plan.Cut {
			sides[e.Cut] = e.Side
		}
		if e.Action == plan.Cut || e.Action == plan.Heal {
			peers = sides[e.Cut]
		}
		for _, peer := range peers {
			r.own[peer] = append(r.own[peer], e)
		}
	}
	return r
}

func (r *readiness) note(before, now *record.Sample) {
	if before == nil {
		before = &record.Sample{}
	}
	if before.Reach == now.Reach && slices.EqualFunc(before.Arcs, now.Arcs, func(a, b record.Holding) bool { return sameStage(a, b) && a.Role == b.Role }) {
		return
	}
	for _, held := range slices.Concat(before.Arcs, now.Arcs) {
		for _, s := range r.atlas.holding(held.Arc) {
			p, has := part{now.Peer, s}, holdingOf(now, s.arc)
			_, was := r.since[p]
			if _, shed := r.shed[p]; shed && has != nil && holdingOf(before, s.arc) == nil {
				r.recalled[p] = now.At
			}
			switch {
			case !offers(r.Peers[now.Peer], now.Reach, s.at(now.At).arc.Centre()):
				delete(r.since, p)
				if !held.Copying || held.CopiedBytes > 0 || now.HandoffBytesIn > before.HandoffBytesIn {
					r.shed[p] = before.At
				}
			case has == nil || !has.Whole():
				delete(r.since, p)
			case !was:
				r.since[p] = now.At
				delete(r.shed, p)
			}
			if _, whole := r.since[p]; !whole || !has.Placed() || has.Votes() {
				delete(r.standing, p)
			} else if _, stood := r.standing[p]; !stood {
				r.standing[p] = now.At
			}
		}
	}
}

// wasInTime reports whether a peer's copy was ready for the arc's last change of voters, or soon
// enough after its own arrival, or after the departure of a voter whom that change unseated.
func (r *readiness) wasInTime(peer int, s *succession) bool {
	since, ready := r.since[part{peer, s}]
	if !ready {
		return false
	}
	chance := r.lastOf(peer, r.now, plan.Heal, arrivals) + copyLimit
	if was, is := s.lastChange(r.now); was != nil {
		chance = max(chance, is.seen-noticeLimit)
		for _, voter := range was.voters {
			if !slices.Contains(is.voters, voter) {
				chance = max(chance, r.lastOf(voter, is.seen, plan.Cut, departures)+copyLimit)
			}
		}
	}
	return since <= chance
}

// skippedStandbys lists the standbys that were ready for an arc's last change of voters, and nearer than a peer
// that it left seated. They need not be among the nearest, since a seat that a latecomer cannot take is due to the next.
func (r *readiness) skippedStandbys(s *succession) []int {
	_, is := s.lastChange(r.now)
	if is == nil {
		return nil
	}
	due := r.idealVoters(is.arc.Centre(), func(peer record.Peer) bool {
		since, stands := r.standing[part{peer.Index, s}]
		ready := stands && since+noticeLimit <= is.seen && r.lastOf(peer.Index, r.now, plan.Heal, arrivals)+copyLimit <= is.seen
		return slices.Contains(is.voters, peer.Index) || ready && r.eligible(peer, is)
	})
	return slices.DeleteFunc(due, func(peer int) bool { return slices.Contains(is.voters, peer) })
}

// lastOf gives the time of a peer's last event of some kinds, or one that is before everything.
func (r *readiness) lastOf(peer int, until time.Duration, action plan.Action, others []plan.Action) time.Duration {
	for _, e := range slices.Backward(r.own[peer]) {
		if e.At <= until && (e.Action == action || slices.Contains(others, e.Action)) {
			return e.At
		}
	}
	return -never
}

// lastChange gives the cohorts before and after the latest change of voters, or nil if there was none.
func (s *succession) lastChange(now time.Duration) (was, is *cohort) {
	for i := slices.Index(s.cohorts, s.at(now)); i > 0; i-- {
		if !slices.Equal(s.cohorts[i-1].voters, s.cohorts[i].voters) {
			return s.cohorts[i-1], s.cohorts[i]
		}
	}
	return nil, nil
}

// owesRecall reports whether an arc has lost more of the voters that it began a lull with than it has
// recalled peers that shed it.
func (r *readiness) owesRecall(s *succession, lull *Lull) bool {
	owed := 0
	for _, voter := range s.at(lull.span.from).voters {
		if r.absent(voter) {
			owed++
		}
	}
	for p, at := range r.recalled {
		if p.succession == s && at >= lull.span.from-settleLimit {
			owed--
		}
	}
	return owed > 0
}

// mayWait reports whether a nearer peer is right to have no vote in a sound cohort: its copy came
// too late or is still coming, it has only lately become due one, or it has shed the arc and no loss calls it back.
func (r *readiness) mayWait(n *newcomer, s *succession, lull *Lull) bool {
	shedAt, shed := r.shed[part{n.peer, s}]
	switch held := holdingOf(r.latest[n.peer], s.arc); {
	case held != nil && held.Whole():
		return !r.wasInTime(n.peer, s)
	case held != nil && held.Copying:
		return r.now-n.advanced < settleLimit
	case shed && !r.wipedSince(n.peer, shedAt) && (n.due-lull.span.from > noticeLimit || !r.owesRecall(s, lull)):
		return true
	}
	return n.due-lull.span.from > copyLimit && r.now-n.due < settleLimit
}
