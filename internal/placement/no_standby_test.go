package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// requireRefilled kills every standby and a voter, whose seat must be filled within the minute.
func (r *testRing) requireRefilled(a *testArc) {
	for _, standby := range a.Standbys {
		r.kill(r.byID[standby.ID])
	}
	dead := r.voter(a, 5)
	r.kill(dead)
	stopped := r.Elapsed()
	require.True(r.t, r.RunUntil(20*time.Minute, func() bool { return r.arcs[0].Seat(dead.ID) < 0 }))
	require.LessOrEqual(r.t, r.Elapsed()-stopped, time.Minute, "until the seat was filled")
}

func TestASeatIsFilledInTimeThoughAStormTookTheStandbys(t *testing.T) {
	if openbug.Fails(t, "E32", "until the seat was filled") {
		return
	}
	r := newRing(t, 1, 40, 0)
	r.arcs[0].bytes = 100 * copyRate
	r.requireRefilled(r.arcs[0])
}

func TestASeatWaitsForACopyOnlyIfNoStandbyIsLeftAndForLittleElse(t *testing.T) {
	const copyTakes = 100 * time.Second
	for left, limit := range []time.Duration{copyTakes + 30*time.Second, time.Minute} {
		r := newRing(t, 1, 40, 0)
		a := r.arcs[0]
		a.bytes = copyRate * uint64(copyTakes.Seconds())
		for _, standby := range a.Standbys[:len(a.Standbys)-left] {
			r.kill(r.byID[standby.ID])
		}
		dead := r.voter(a, 5)
		r.kill(dead)
		require.True(t, r.RunUntil(limit, func() bool { return r.arcs[0].Seat(dead.ID) < 0 }), "with %d standbys", left)
	}
}

func TestStrangersThatNeverFinishACopyDoNotHoldUpASeat(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	a := r.arcs[0]
	for _, liar := range r.nearest(a.Arc.Centre())[len(a.Members()):][:a.Faults()] {
		liar.stalled = true
	}
	r.requireRefilled(a)
}

// Eight nearer peers join, and only the farthest has its copy soon. One voter says that all of them are ready.
func TestOneLiarCannotSwapTheStandbysForPeersWithNoCopy(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	a := r.arcs[0]
	a.bytes = 600 * copyRate
	var joiners []wire.Member
	for range 8 {
		joiners = append(joiners, r.start(r.joinNear(a, true)).Member)
	}
	joiners = nearestFirst(a.Arc.Arc, joiners)
	liar := r.voter(a, 0)
	for _, p := range r.peers {
		p.picks = func(_ *testArc, reports []wire.SeatReport) []wire.SeatReport {
			i := slices.IndexFunc(reports, func(report wire.SeatReport) bool { return report.Voter == liar.ID })
			if i >= 0 {
				reports[i].Sightings = slices.Clone(reports[i].Sightings)
				for j, seen := range reports[i].Sightings {
					if seen.Marks == wire.Awaited {
						reports[i].Sightings[j].Marks = wire.MarkEntrant
					}
				}
				reports[i].Signature = liar.key.Sign(reportClaim(r.trust, reports[i]).Digest)
			}
			return reports
		}
	}
	r.Run(25 * time.Second)
	r.byID[joiners[7].ID].copies[a.Arc.Arc] = 0
	require.True(t, r.RunUntil(time.Minute, func() bool { return has(r.arcs[0].Voters, joiners[7].ID) }), "set-up: one was in time")
	kept := slices.DeleteFunc(slices.Clone(r.arcs[0].Standbys), func(m wire.Member) bool { return !a.Has(m.ID) })
	require.GreaterOrEqual(t, len(kept), len(a.Standbys)-1, "standbys that have a copy")
}

// Every standby and three voters die. The copies that are to replace them end 30 s apart.
func TestVotersChangeAtMostTwiceThoughCopiesEndOneByOne(t *testing.T) {
	if openbug.Fails(t, "E32", "changes of voters") {
		return
	}
	r := newRing(t, 1, 40, 0)
	a, stopped := r.arcs[0], r.Elapsed()
	for i, stranger := range r.nearest(a.Arc.Centre())[len(a.Members()):] {
		stranger.stalled = true
		r.After(time.Minute+time.Duration(i)*30*time.Second, func() { stranger.stalled = false })
	}
	for _, member := range slices.Concat(a.Standbys, a.Voters[5:8]) {
		r.kill(r.byID[member.ID])
	}
	r.Run(3 * time.Minute)
	require.Zero(t, r.unsettled(false), "set-up: the seats are filled")
	require.LessOrEqual(t, r.mostChanges(stopped), 2, "changes of voters")
}
