package placement

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// lone is one peer's reach among arcs of one unit each, which it holds as soon as it covers them.
type lone struct {
	reachControl
	now             time.Duration
	arcs            int
	arcBytes        float64
	changes, copies int
}

const loneRingArcs = 1000

func newLone(d Damping, arcs int) *lone {
	l := &lone{reachControl: reachControl{damping: &d}, arcs: arcs, arcBytes: 1}
	l.Reach = float64(arcs) / loneRingArcs
	return l
}

func (l *lone) run(length time.Duration, budget func(time.Duration) float64) {
	for end := l.now + length; l.now < end; l.now += leadingTick {
		c := circumstances{now: l.now, budget: budget(l.now), uniqueBytes: loneRingArcs * l.arcBytes, limit: 1}
		for i := range l.arcs {
			c.loads = append(c.loads, load{need: (float64(i) + 0.5) / loneRingArcs, bytes: l.arcBytes})
		}
		if l.step(c) {
			l.changes++
		}
		covered := int(math.Floor(l.Reach*loneRingArcs + 0.5 - 1e-9))
		l.arcs, l.copies = covered, l.copies+max(covered-l.arcs, l.arcs-covered)
	}
}

func steady(budget float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return budget }
}

func TestADayOfWobbleChangesReachAtMostTwice(t *testing.T) {
	undamped := Damping{Headroom: 1 - pressureShare}
	var moved [2]int
	for _, period := range []time.Duration{30 * time.Second, 2 * time.Minute, 7 * time.Minute, 20 * time.Minute} {
		for _, arcs := range []int{2, 3, 10} {
			for _, use := range []float64{0.55, 0.8, 0.95, 1.1} {
				for _, shape := range []func(float64) float64{math.Sin, func(x float64) float64 { return math.Copysign(1, math.Sin(x)) }} {
					for i, damping := range []Damping{DefaultDamping(), undamped} {
						l := newLone(damping, arcs)
						l.run(24*time.Hour, func(now time.Duration) float64 {
							return float64(arcs) / use * (1 + 0.2*shape(2*math.Pi*float64(now)/float64(period)))
						})
						moved[i] += l.copies
						if i == 0 {
							require.LessOrEqual(t, l.changes, 2, "period %v, %d arcs, use %v", period, arcs, use)
							require.LessOrEqual(t, float64(l.arcs), 0.8*float64(arcs)/use, "it fits its lowest budget")
						}
					}
				}
			}
		}
	}
	t.Logf("arcs moved: %d damped, %d undamped", moved[0], moved[1])
	require.Greater(t, moved[1], 100*moved[0])
}

func TestLastingChangesOfBudgetAreFollowed(t *testing.T) {
	l := newLone(DefaultDamping(), 14)
	l.run(70*time.Second, steady(10))
	require.Equal(t, 7, l.arcs)
	l.run(6*time.Minute, steady(20))
	require.Equal(t, 14, l.arcs)
	l.run(70*time.Second, steady(10))
	l.run(6*time.Minute, steady(20))
	require.Equal(t, 7, l.arcs, "the dwell has doubled")
	l.run(5*time.Minute, steady(20))
	require.Equal(t, 14, l.arcs)
	l.run(3*time.Hour, steady(25))
	require.Greater(t, l.arcs, 14, "a small gain is used in the end")
}

func TestDataGrowingPastTheBudgetChangesReachOnce(t *testing.T) {
	l := newLone(DefaultDamping(), 8)
	l.run(10*time.Hour, func(now time.Duration) float64 {
		l.arcBytes = 1 + 0.03*now.Hours()
		return 10
	})
	require.Equal(t, 1, l.changes)
}

func TestHeadroomSparesAPeerOfManyArcsMostChanges(t *testing.T) {
	changes := func(headroom float64) int {
		damping := DefaultDamping()
		damping.Headroom = headroom
		l := newLone(damping, 30)
		l.run(30*time.Hour, func(now time.Duration) float64 {
			l.arcBytes = 1 + now.Hours()/30
			return 35
		})
		return l.changes
	}
	with, without := changes(DefaultDamping().Headroom), changes(0)
	t.Logf("while the data doubled, reach changed %d times, and %d without headroom", with, without)
	require.Less(t, 3*with, without)
}

// A budget that halves and doubles is past every margin, so only the dwell holds reach back.
func TestDoublingTheDwellCalmsWideSwings(t *testing.T) {
	changes := func(doubling bool) int {
		l := newLone(DefaultDamping(), 14)
		l.run(24*time.Hour, func(now time.Duration) float64 {
			if !doubling {
				l.Reversals = 0
			}
			return 10 * float64(1+now/(30*time.Minute)%2)
		})
		return l.changes
	}
	with, without := changes(true), changes(false)
	t.Logf("in a day, reach changed %d times, and %d with a fixed dwell", with, without)
	require.Less(t, 5*with, without)
}

func TestNeighboursShedOneArcAtOnce(t *testing.T) {
	r := newRing(t, 1, 22, 0)
	shedders := slices.Clone(r.arcs[0].Voters[:6])
	for _, m := range shedders {
		r.byID[m.ID].SetCapacity(1000)
	}
	r.RunUntil(5*time.Minute, func() bool { return len(r.arcs[0].Voters) != 19 })
	require.Len(t, r.arcs[0].Voters, 19)
	kept := slices.DeleteFunc(slices.Clone(shedders), func(m wire.Member) bool { return !r.arcs[0].Has(m.ID) })
	require.Len(t, kept, 3, "three standbys relieve three")
	require.Contains(t, r.byID[kept[0].ID].Warnings()[1], "no other peer has taken over")

	for range 3 {
		r.join()
	}
	r.requireSettles()
	require.Empty(t, r.byID[kept[0].ID].Warnings())
}

func TestPeerWithoutRoomIsPassedOver(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	small, crowded := r.joinNear(r.arcs[0], true), r.joinNear(r.arcs[0], true)
	small.budget = 1 << 20
	crowded.machine.Disk().Resize(1 << 20)
	r.start(small)
	r.start(crowded)
	r.Run(10 * time.Minute)
	require.Zero(t, r.copies+r.epochs)
	require.Zero(t, r.arcs[0].term, "and nobody blames the coordinator")
}

func TestFullNeedsMoreThanFVoters(t *testing.T) {
	r := newRing(t, 1, 19, 0)
	a := r.arcs[0]
	leader, other := r.voter(a, 0), r.voter(a, 18)
	for seat := range 6 {
		r.voter(a, 1+seat).SetCapacity(1000)
		r.Run(3 * time.Minute)
		require.False(t, leader.Full(testSeat{leader, a}))
	}
	claims := leader.arcOf(a.ID).shortage.claims
	leader.send(other.ID, &wire.Shortage{Cohort: a.ID, Claims: slices.Repeat([]wire.NoRoom{claims[0].NoRoom}, 7)})
	r.Run(time.Second)
	require.False(t, other.AllowsFull(testSeat{other, a}))

	r.voter(a, 7).SetCapacity(1000)
	r.Run(10 * time.Minute)
	require.True(t, other.AllowsFull(testSeat{other, a}), "the evidence goes ahead of any block")
	require.True(t, leader.Full(testSeat{leader, a}))
	r.voter(a, 1).SetCapacity(1 << 30)
	r.Run(time.Second)
	require.False(t, leader.Full(testSeat{leader, a}))
}

func TestOfferOutlastsRestarts(t *testing.T) {
	r := newRing(t, 1, 4, 0)
	p := r.add(true)
	p.Offer(0, false)
	r.start(p)
	r.Run(time.Second)
	require.EqualValues(t, 1, p.contact.Reach, "an offer is made before the size is known")
	r.estimate = 40_000
	p.Changed()
	r.Run(time.Second)
	r.estimate = 0
	for range 5 {
		r.start(p)
		r.Run(time.Second)
	}
	require.InDelta(t, 16*26/40_000.0, p.Reach(), 1e-9)
}

func TestAFounderThatHoldsNoArcOffersMoreOnlyWithMoreBudget(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	r.estimate = 16
	p := r.add(true)
	p.budget = 1 << 20
	p.Offer(1e-9, false)
	for range 2 {
		r.start(p)
		r.Run(90 * time.Minute)
		require.InDelta(t, 1e-9, p.Reach(), 1e-12)
	}
	p.budget = 1 << 30
	r.start(p)
	r.Run(7 * time.Minute)
	require.EqualValues(t, 1, p.Reach())
}

// dipped starts a peer that is due a vote, with a budget that lately fell to 1.1 MiB and is now as given.
func dipped(r *testRing, budget uint64) *testPeer {
	p := r.joinNear(r.arcs[0], true)
	p.budget = 1600 << 10
	heal := r.cutOff(r.start(p))
	for _, bytes := range []uint64{p.budget, 1100 << 10, budget} {
		p.SetCapacity(bytes)
		r.Run(time.Second)
	}
	heal()
	return p
}

func TestAPeerThatHoldsBackFromAnArcStopsOfferingIt(t *testing.T) {
	for _, budget := range []uint64{1100 << 10, 1600 << 10} {
		r := newRing(t, 1, 30, 0)
		r.estimate = 16
		p := dipped(r, budget)
		r.requireSettles()
		require.Empty(t, p.holdings.Seats())

		p.SetCapacity(1600 << 10)
		r.Run(65 * time.Minute)
		require.True(t, r.arcs[0].Has(p.ID), "a budget that has lasted is used")
		r.kill(r.voter(r.arcs[0], 5))
		r.requireSettles()
	}
}

func TestAnInvitationToAnOutsizeArcWithdrawsNoOffer(t *testing.T) {
	r := newRing(t, 1, 60, 2)
	a := r.arcs[0]
	p := r.voter(a, 0)
	for _, bytes := range []uint64{1500 << 20, 1000 << 20} {
		p.SetCapacity(bytes)
		r.Run(time.Second)
	}
	opposite := r.arcs[2]
	require.False(t, opposite.Has(p.ID))
	opposite.bytes = 1000 << 20
	r.invite(p, opposite)
	require.Zero(t, p.offers)
}

func TestACandidateThatRunsOutOfRoomIsNotSeated(t *testing.T) {
	r := newRing(t, 1, 30, 0)
	p := r.start(r.joinNear(r.arcs[0], true))
	r.Run(10 * time.Second)
	require.Len(t, p.holdings.Seats(), 1)
	p.SetCapacity(1 << 20)
	r.Run(5 * time.Minute)
	require.Zero(t, r.epochs)
	require.Empty(t, p.holdings.Seats())
}
