package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Six liars fall silent to one honest voter, which invites stranger after stranger in vain until it names their
// accomplice. They keep that report, and fall silent to six more, which name the nearer strangers and then the accomplice too.
func TestAKeptReportGetsNoStrangerAPlacePastNearerOnes(t *testing.T) {
	r := newRing(t, 1, 60, 0)
	r.Run(5 * time.Minute)
	a := r.arcs[0]
	for _, standby := range a.Standbys[3:] {
		r.byID[standby.ID].Leave()
	}
	r.Run(2 * time.Minute)
	a = r.arcs[0]
	liars, honest := a.Voters[13:], a.Voters[1:8]
	nearer, accomplice := r.nearest(a.Arc.Centre())[26], r.nearest(a.Arc.Centre())[30]

	var deceived []wire.Member
	naming := map[wire.Key]wire.SeatReport{}
	r.Filter(func(from, to *sim.Host, m wire.Message) bool {
		accomplice.copies[a.Arc.Arc] = 0
		if report, ok := m.(*wire.SeatReport); ok && naming[report.Voter].Sightings == nil &&
			slices.ContainsFunc(report.Sightings, func(seen wire.Sighting) bool { return seen.Member == accomplice.Member }) {
			naming[report.Voter] = *report
		}
		return !has(liars, from.ID()) || !has(deceived, to.ID())
	})
	for _, count := range []int{1, len(honest)} {
		deceived = honest[:count]
		for _, voter := range deceived {
			for _, liar := range liars {
				r.byID[voter.ID].blindTo = append(r.byID[voter.ID].blindTo, liar.ID)
			}
		}
		require.True(t, r.RunUntil(10*time.Minute, func() bool { return len(naming) == count }), "set-up: they name the accomplice")
	}

	block := &wire.Block{Time: wire.TimeOf(r.Now())}
	for _, voter := range honest {
		block.Reports = append(block.Reports, naming[voter.ID])
	}
	for _, liar := range liars {
		lie := wire.SeatReport{Cohort: a.ID, Voter: liar.ID, Time: block.Time, Sightings: []wire.Sighting{{Member: accomplice.Member, Marks: wire.MarkEntrant}}}
		lie.Signature = r.byID[liar.ID].key.Sign(reportClaim(r.trust, lie).Digest)
		block.Reports = append(block.Reports, lie)
	}
	if block.Next = Decide(standard, a.Cohort, block.Reports); CheckEnding(r.trust, a.Cohort, block) == nil {
		next := block.Next[0]
		require.False(t, has(next.Standbys, accomplice.ID) && !has(next.Standbys, nearer.ID), "the nearer stranger has had its copy in vain")
	}
}
