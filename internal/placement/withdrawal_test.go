package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Every voter briefly wants another unseated, and no poll reaches it until it has changed its mind.
func TestReportsThatNoLongerHoldMakeNoChange(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	a := r.arcs[0]
	suspect, hinted, over := a.Voters[9].ID, map[wire.Key]bool{}, false
	r.Filter(func(from, _ *sim.Host, m wire.Message) bool {
		if _, ok := m.(*wire.SeatReport); ok {
			hinted[from.ID()] = true
		}
		_, isPoll := m.(*wire.Poll)
		return !isPoll || over
	})
	bar := func(ids ...wire.Key) {
		for _, p := range r.peers {
			p.barred = ids
			p.Changed()
		}
	}
	bar(suspect)
	require.True(t, r.RunUntil(time.Minute, func() bool { return len(hinted) >= len(a.Voters)-1 }), "set-up: they report")
	r.Run(2 * time.Second)
	bar()
	over = true
	r.Run(time.Minute)
	require.Equal(t, a.ID, r.arcs[0].ID)
}

// mishap is what befalls a voter that changes its mind.
type mishap int

const (
	noMishap mishap = iota
	unnoticedRestart
	reportComesAfter
)

// seatsBothNewcomers has two nearer peers join, and a voter retire. For the second change, one voter cannot hear the farther
// newcomer and reports only the other. It then hears both, perhaps with a mishap. Six reports come 5 s late.
func seatsBothNewcomers(t *testing.T, befalls mishap) bool {
	r := newRing(t, 1, 40, 0)
	a := r.arcs[0]
	joiners := nearestFirst(a.Arc.Arc, []wire.Member{r.start(r.joinNear(a, true)).Member, r.start(r.joinNear(a, true)).Member})
	quick, slow, voter := r.byID[joiners[0].ID], r.byID[joiners[1].ID], r.voter(a, 5)
	quick.stalled, slow.stalled, voter.blindTo = true, true, []wire.Key{slow.ID}
	var outdated *wire.SeatReport
	var lateUntil time.Duration
	r.Filter(func(from, to *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.SeatReport:
			switch {
			case from != voter.machine || m.Cohort == a.ID:
			case len(m.Sightings) > 0:
				outdated = m
			case befalls == reportComesAfter:
				r.After(time.Millisecond, func() { voter.send(to.ID(), outdated) })
			}
			return !has(a.Voters[6:12], from.ID()) || r.Elapsed() >= lateUntil
		case *wire.Readiness:
			return m.Peer != slow.ID || m.Voter != voter.ID || voter.blindTo == nil
		}
		return true
	})
	r.voter(a, 15).Leave()
	require.True(t, r.RunUntil(time.Minute, func() bool { return r.mostChanges(0) == 1 }), "set-up: the first change")
	quick.stalled = false
	require.True(t, r.RunUntil(time.Minute, func() bool { return outdated != nil }), "set-up: it reports")
	r.Run(time.Second)

	slow.stalled, voter.blindTo = false, nil
	if switched := voter.switched; befalls == unnoticedRestart {
		voter.machine.Kill()
		r.start(voter).switched = switched
	}
	voter.Changed()
	lateUntil = r.Elapsed() + time.Minute
	require.True(t, r.RunUntil(time.Minute, func() bool { return r.byID[a.Voters[0].ID].arcs[0].reporting.on }), "set-up: the others report")
	lateUntil = r.Elapsed() + 5*time.Second
	r.Run(2 * time.Minute)
	return has(r.arcs[0].Voters, quick.ID) && has(r.arcs[0].Voters, slow.ID)
}

func TestAnOutdatedReportCostsNoNewcomerItsVote(t *testing.T) {
	require.True(t, seatsBothNewcomers(t, noMishap))
}

func TestAReportFromBeforeARestartCostsNoNewcomerItsVote(t *testing.T) {
	require.True(t, seatsBothNewcomers(t, unnoticedRestart))
}

func TestAReportThatComesAfterItsWithdrawalCostsNoNewcomerItsVote(t *testing.T) {
	require.True(t, seatsBothNewcomers(t, reportComesAfter))
}
