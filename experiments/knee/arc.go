package main

import (
	"log"
	"slices"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// voterUplinks are the Mbit/s of the reachable voters of three arcs among 2,560 peers and of the worst, and standbyUplinks those of the standbys.
var (
	voterUplinks = map[string][]float64{
		"best":    {30, 10, 100, 30, 10, 100, 30, 100, 10, 100},
		"median":  {30, 10, 100, 30, 30, 10, 100, 30},
		"unlucky": {30, 10, 30, 30, 10, 30, 30},
		"dsl":     {10, 10, 10, 10, 10, 10, 10},
	}
	standbyUplinks = []float64{30, 10, 100}
)

// arc is the one under load.
type arc struct {
	ring.Arc
	// reachable are the holders that vote and accept connections.
	holders, reachable []*holder
	// uplinks are those of its reachable voters.
	uplinks []float64
}

type holder struct {
	*simring.Peer
	meter
	mbit float64
}

// chooseArc gives the wanted uplinks to the arc whose number of reachable voters fits best, and puts the hot keys there.
// The opposite arc stands for the rest of a large ring: it has all other keys, and links with no limit.
func chooseArc(r *simring.Ring, p *plan.Plan, hotKeys int) *arc {
	want := voterUplinks[*cohort]
	if want == nil {
		log.Fatalf("there is no cohort called %q", *cohort)
	}
	planned := func(m wire.Member) *plan.Peer { return &p.Members[r.Peer(m.ID).Index()] }
	reachable := func(members []wire.Member) []wire.Member {
		return slices.DeleteFunc(slices.Clone(members), func(m wire.Member) bool { return !m.Public || planned(m).NoUDP })
	}
	misfit := func(c wire.Cohort) int {
		have := len(reachable(c.Voters))
		withoutUDP := slices.DeleteFunc(slices.Clone(c.Voters), func(m wire.Member) bool { return !m.Public || !planned(m).NoUDP })
		return 10*max(have-len(want), len(want)-have) + len(withoutUDP)
	}
	cohorts := r.Genesis.Present.Cohorts
	hot := slices.MinFunc(cohorts, func(a, b wire.Cohort) int { return misfit(a) - misfit(b) })
	rest := cohorts[slices.IndexFunc(cohorts, func(c wire.Cohort) bool { return c.Arc.Contains(hot.Arc.Start + 1<<63) })]
	p.Confine = func(n int, at ring.Position) bool {
		return n < hotKeys && hot.Arc.Contains(at) || n >= hotKeys && rest.Arc.Contains(at)
	}

	mbits := map[wire.Key]float64{}
	setUplinks := func(members []wire.Member, to ...float64) {
		for i, m := range members {
			link := *planned(m).Class.Link
			link.UpMbit, link.DownMbit = to[i%len(to)], 5*to[i%len(to)]
			r.Peer(m.ID).SetLink(link.Model())
			mbits[m.ID] = link.UpMbit
		}
	}
	setUplinks(slices.Concat(rest.Voters, rest.Standbys), 0)
	setUplinks(reachable(hot.Voters), want...)
	setUplinks(reachable(hot.Standbys), standbyUplinks...)

	a := &arc{Arc: hot.Arc.Arc}
	for _, m := range reachable(hot.Voters) {
		a.uplinks = append(a.uplinks, mbits[m.ID])
	}
	for _, m := range slices.Concat(hot.Voters, hot.Standbys) {
		h := &holder{Peer: r.Peer(m.ID), mbit: planned(m).Class.Link.UpMbit}
		if mbit, set := mbits[m.ID]; set {
			h.mbit = mbit
		}
		if slices.Contains(reachable(hot.Voters), m) {
			a.reachable = append(a.reachable, h)
		}
		h.Surcharge = unsharedBytes
		h.Intercept(h.count)
		a.holders = append(a.holders, h)
	}
	return a
}

// coordinator is nil while the arc has none.
func (a *arc) coordinator() *holder {
	leads := func(s node.ArcStatus) bool { return s.Role == node.RoleCoordinator && s.Arc == a.String() }
	for _, h := range a.holders {
		if h.Up() && slices.ContainsFunc(h.Node.Status().Arcs, leads) {
			return h
		}
	}
	return nil
}
