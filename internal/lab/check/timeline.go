package check

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

type span struct{ from, to time.Duration }

var always = span{-never, never}

func (s span) covers(other span) bool { return s.from <= other.from && other.to <= s.to }

func (s span) overlaps(other span) bool { return s.from <= other.to && other.from <= s.to }

// spans are in order, and only the last may lack an end.
type spans []span

func (s *spans) begin(at time.Duration) {
	if n := len(*s); n == 0 || (*s)[n-1].to != never {
		*s = append(*s, span{at, never})
	}
}

func (s spans) end(at time.Duration) {
	if n := len(s); n > 0 && s[n-1].to == never {
		s[n-1].to = at
	}
}

func (s spans) cover(during span) bool {
	return slices.ContainsFunc(s, func(one span) bool { return one.covers(during) })
}

func (s spans) touch(during span) bool { return slices.ContainsFunc(s, during.overlaps) }

// timeline is what was done to the peers, which is the only truth that the checker has of them.
type timeline struct {
	// down is when each peer surely ran no code. gone is when it may not have, or was leaving.
	// suspect is when it lied or had a full disk, so that the ring may keep it or drop it.
	down, gone, suspect []spans
	cuts                []*cut
	// paused is when its machine did not run it, though the plan had it up. That is no churn.
	paused []spans
	// clockSteps bounds how far each peer's clock was ever moved.
	clockSteps []bounds
	// churn has the time of each event that is churn.
	churn []time.Duration
}

// nobody stands for no peer, or for an app that is on no cut's side.
const nobody = -1

type cut struct {
	span
	peers, apps map[int]bool
}

func newTimeline(r *record.Record, p *plan.Plan) *timeline {
	n := len(p.Members)
	t := &timeline{down: make([]spans, n), gone: make([]spans, n), suspect: make([]spans, n), paused: make([]spans, n), clockSteps: make([]bounds, n)}
	for _, pause := range r.Pauses {
		t.paused[pause.Peer] = append(t.paused[pause.Peer], span{pause.From, pause.To})
	}
	for i := p.Peers; i < n; i++ {
		t.down[i].begin(-never)
		t.gone[i].begin(-never)
	}
	cuts, dead := map[int]*cut{}, map[int]bool{}
	for _, e := range r.Events {
		if dead[e.Peer] = e.Action == plan.Kill || dead[e.Peer] && e.Action != plan.Start; dead[e.Peer] && e.Action == plan.Thaw {
			continue // a thaw does not bring back a peer that has crashed
		}
		switch e.Action {
		case plan.Kill, plan.PowerLoss, plan.Freeze:
			t.down[e.Peer].begin(e.At)
			t.gone[e.Peer].begin(e.At)
		case plan.Stop:
			t.down[e.Peer].begin(e.At + plan.StopGrace)
			t.gone[e.Peer].begin(e.At)
		case plan.Leave:
			t.gone[e.Peer].begin(e.At)
		case plan.Join, plan.Start, plan.Thaw:
			t.down[e.Peer].end(e.At)
			t.gone[e.Peer].end(e.At)
		case plan.Lie, plan.FillDisk, plan.FreeDisk:
			if e.Behaviour != "" || e.Action == plan.FillDisk {
				t.suspect[e.Peer].begin(e.At)
			} else {
				t.suspect[e.Peer].end(e.At)
			}
		case plan.StepClock:
			t.clockSteps[e.Peer].add(int64(e.By), false)
		case plan.Cut:
			cuts[e.Cut] = &cut{span{e.At, never}, setOf(e.Side), setOf(e.Apps)}
			t.cuts = append(t.cuts, cuts[e.Cut])
		case plan.Heal:
			cuts[e.Cut].to = e.At
		}
		if slices.Contains(churn, e.Action) {
			t.churn = append(t.churn, e.At)
		}
	}
	return t
}

func setOf(list []int) map[int]bool {
	set := make(map[int]bool, len(list))
	for _, n := range list {
		set[n] = true
	}
	return set
}

// beyond reports whether a peer could not both hear from an app and be heard by it, by any path,
// at any time of a span. A one-way cut is enough for that.
func (t *timeline) beyond(peer, app int, during span) bool {
	return t.down[peer].cover(during) ||
		slices.ContainsFunc(t.cuts, func(c *cut) bool { return c.covers(during) && c.peers[peer] != c.apps[app] })
}

// absent reports whether a peer was stopped, leaving or parted from an app at any time of a span.
func (t *timeline) absent(peer, app int, during span) bool {
	return t.gone[peer].touch(during) ||
		slices.ContainsFunc(t.cuts, func(c *cut) bool { return c.overlaps(during) && c.peers[peer] != c.apps[app] })
}

// unreliableSince reports whether a peer was absent or suspect at any time of a span, and from when.
func (t *timeline) unreliableSince(peer int, during span) (since time.Duration, was bool) {
	since = never
	for _, one := range slices.Concat(t.gone[peer], t.suspect[peer]) {
		if one.overlaps(during) {
			since = min(since, one.from)
		}
	}
	for _, c := range t.cuts {
		if c.peers[peer] && c.overlaps(during) {
			since = min(since, c.from)
		}
	}
	return since, since != never
}
