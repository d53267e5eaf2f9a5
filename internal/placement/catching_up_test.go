package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// heldBack is the holdings of a peer that has got no further than one epoch.
type heldBack struct {
	testHoldings
	epoch *testArc
}

func (h heldBack) Seats() []Seat { return []Seat{testSeat{h.testPeer, h.epoch}} }

// callsANewcomerDueAVote changes the voters twice, minutes before a nearer peer joins. One voter may hear of those changes only then.
func callsANewcomerDueAVote(t *testing.T, behind bool) (due bool) {
	r := newRing(t, 1, 40, 0)
	voter := r.voter(r.arcs[0], 5)
	reach := func(epoch *testArc) {
		if behind {
			voter.holdings = heldBack{testHoldings{voter}, epoch}
			voter.Changed()
		}
	}
	reach(r.arcs[0])
	var missed []*testArc
	for range 2 {
		r.voter(r.arcs[0], 15).Leave()
		r.Run(2 * time.Minute)
		missed = append(missed, r.arcs[0])
	}
	require.Equal(t, 2, r.mostChanges(0), "set-up: two changes")

	newcomer := r.start(r.joinNear(r.arcs[0], true))
	for _, epoch := range missed {
		reach(epoch)
		r.Run(time.Second)
	}
	r.Filter(func(from, _ *sim.Host, m wire.Message) bool {
		report, ok := m.(*wire.SeatReport)
		due = due || ok && from == voter.machine && slices.ContainsFunc(report.Sightings, func(seen wire.Sighting) bool {
			return seen.Member.ID == newcomer.ID && seen.Marks&wire.MarkNearest != 0
		})
		return !ok // so that the others' change does not come before its report
	})
	r.Run(windowLasts)
	return due
}

func TestOldChangesCostANewcomerNoVotersReport(t *testing.T) {
	require.True(t, callsANewcomerDueAVote(t, false))
}

func TestAVoterThatCatchesUpCountsNoOldChangeAsNew(t *testing.T) {
	require.True(t, callsANewcomerDueAVote(t, true))
}
