package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func (p *testPeer) ready(a *testArc, change ...func(*wire.Ready)) wire.Ready {
	base := testSeat{p, a}.Base()
	m := wire.Ready{Cohort: a.ID, Height: base.Height, Time: base.Time, Contact: *p.contact}
	for _, apply := range change {
		apply(&m)
	}
	m.Signature = p.key.Sign(readyClaim(p.trust, m).Digest)
	return m
}

func (p *testPeer) testify(a *testArc, absent wire.Key) wire.Testimony {
	m := wire.Testimony{Cohort: a.ID, Voter: p.ID, Time: wire.TimeOf(p.ring.Now()), Absent: []wire.Key{absent}}
	m.Signature = p.key.Sign(testimonyClaim(p.trust, m).Digest)
	return m
}

// Each case starts from an honest plan, which gives a dead voter's seat to the first standby.
func TestVotersJudgePlans(t *testing.T) {
	type scene struct {
		*testRing
		arc           *testArc
		plan          *wire.Plan
		standby, live *testPeer
	}
	accuse := func(s scene, witnesses ...int) {
		s.plan.Absent = append(s.plan.Absent, s.live.ID)
		s.plan.Readies = append(s.plan.Readies, s.byID[s.arc.Standbys[1].ID].ready(s.arc))
		for _, seat := range witnesses {
			s.plan.Testimonies = append(s.plan.Testimonies, s.voter(s.arc, seat).testify(s.arc, s.live.ID))
		}
	}
	colluder := func(s scene) wire.Ready {
		far := s.nearest(s.arc.Arc.Centre())[len(s.peers)-1]
		far.copies[s.arc.Arc.Arc] = 0
		return far.ready(s.arc)
	}
	retired := func(s scene) wire.Contact {
		c := *s.live.contact
		c.Leaving = true
		return c
	}
	cases := []struct {
		name     string
		change   func(scene)
		approved bool
	}{
		{"honest", func(scene) {}, true},
		{"f+1 voters' word", func(s scene) { accuse(s, 0, 1, 2, 3, 4, 5, 6) }, true},
		{"a live voter called absent", func(s scene) { accuse(s) }, false},
		{"only f voters' word", func(s scene) { accuse(s, 0, 1, 2, 3, 4, 5) }, false},
		{"one voter's word repeated", func(s scene) { accuse(s, 0, 0, 0, 0, 0, 0, 0) }, false},
		{"a nearer standby passed over", func(s scene) { s.plan.Readies[0] = s.byID[s.arc.Standbys[3].ID].ready(s.arc) }, false},
		{"a far colluder as voter", func(s scene) { s.plan.Readies[0] = colluder(s) }, false},
		{"a far colluder as standby", func(s scene) { s.plan.Readies = append(s.plan.Readies, colluder(s)) }, false},
		{"a far colluder, before voters that know nobody near", func(s scene) {
			for _, voter := range s.arc.Voters {
				s.byID[voter.ID].unexplored = 4
			}
			s.plan.Readies = append(s.plan.Readies, colluder(s))
		}, false},
		{"a forged Ready", func(s scene) { s.plan.Readies[0].Signature[0]++ }, false},
		{"a stale Ready", func(s scene) {
			s.plan.Readies[0] = s.standby.ready(s.arc, func(m *wire.Ready) { m.Height, m.Time = 1, 1 })
		}, false},
		{"another cohort's Ready", func(s scene) { s.plan.Readies[0] = s.standby.ready(s.arc, func(m *wire.Ready) { m.Cohort[0]++ }) }, false},
		{"the Ready of a peer that has died", func(s scene) { s.kill(s.standby) }, false},
		{"a chosen position", func(s scene) {
			s.plan.Readies[0] = s.standby.ready(s.arc, func(m *wire.Ready) { m.Contact.Card.Signature[0]++ })
		}, false},
		{"a forged retirement", func(s scene) { s.plan.Contacts = []wire.Contact{retired(s)} }, false},
		{"an old, smaller offer", func(s scene) {
			s.live.Offer(0, false)
			s.plan.Contacts = []wire.Contact{*s.live.contact}
			s.live.Offer(1, false)
		}, false},
		{"an invented revocation", func(s scene) { s.plan.Revoked = []wire.Key{s.live.ID} }, false},
		{"a live standby abandoned", func(s scene) { s.plan.Abandoned = []wire.Key{s.arc.Standbys[2].ID} }, false},
		{"shrinking though standbys are ready", func(s scene) {
			s.live.Leave()
			*s.plan = wire.Plan{Cohort: s.arc.ID, Contacts: []wire.Contact{*s.live.contact}, MayShrink: true}
		}, false},
		{"no change at all", func(s scene) { *s.plan = wire.Plan{Cohort: s.arc.ID} }, false},
		{"a needless split", func(s scene) { *s.plan = wire.Plan{Cohort: s.arc.ID, Split: true} }, false},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			r := newRing(t, 1, 60, 0)
			a := r.arcs[0]
			liar, dead := r.voter(a, 0), r.voter(a, 10)
			liar.idle = true
			r.kill(dead)
			s := scene{testRing: r, arc: a, standby: r.byID[a.Standbys[0].ID], live: r.voter(a, 12)}
			s.plan = &wire.Plan{Cohort: a.ID, Absent: []wire.Key{dead.ID}, Readies: []wire.Ready{s.standby.ready(a)}}
			c.change(s)
			for _, voter := range a.Voters {
				liar.send(voter.ID, s.plan)
			}
			r.Run(5 * time.Second)
			next := choose(standard, a.Cohort, s.plan)
			require.Equal(t, c.name == "no change at all", sameChoice(next[0], a.Cohort.Cohort))
			if !c.approved {
				require.Zero(t, r.approvals(a, next))
				return
			}
			require.Equal(t, 18, r.approvals(a, next))
			next[0].Voters = slices.Delete(next[0].Voters, 3, 4)
			require.Zero(t, r.approvals(a, next), "a proposal that differs from its plan")
		})
	}
}
