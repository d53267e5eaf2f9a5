package courier_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestColdErrandsShareALookup(t *testing.T) {
	w := newWorld()
	var all []*outcome
	for i := range ring.Position(100) {
		all = append(all, w.read(low+i))
	}
	w.Run(time.Second)
	for _, o := range all {
		require.Equal(t, 4*roundTrip, o.took)
	}
	require.Len(t, couriertest.Only[*wire.Locate](w.Host), 6)
	require.Len(t, couriertest.Only[*wire.Read](w.Host), 1)
}

func TestASilentSeedAndALyingSeedCostNoTime(t *testing.T) {
	w := newWorld()
	w.seeds[0].Silent = true
	invented := w.Invent(w.At(low).Arc.Arc, 9, w.Outsiders()[7:])
	w.seeds[1].Script = func(wire.Message) bool {
		w.seeds[1].Say(invented.Located(low))
		return true
	}
	o := w.read(low)
	w.Run(time.Second)
	require.Equal(t, w.At(low).ID, o.Cohort.ID)
	require.Equal(t, 4*roundTrip, o.took)
}

func TestALoneSeedOpensEveryPath(t *testing.T) {
	w := newWorld()
	w.seeds = w.seeds[:1]
	w.At(low).Peers[3].Silent = true // the first that the seed names
	o := w.locate(low, true)
	w.Run(time.Second)
	require.Equal(t, 2*roundTrip, o.took)
}

func TestAWarmErrandTakesNoHop(t *testing.T) {
	w := warmWorld(t)
	read, write := w.read(low+1), w.submit(low+2)
	w.Run(time.Second)
	require.Equal(t, 1, read.calls)
	require.Equal(t, 1, write.calls)
	require.Empty(t, couriertest.Only[*wire.Locate](w.Host))
	require.Len(t, w.Sent, 2)
	require.Equal(t, 2*roundTrip, read.took)
}

func TestASeedMayBeKnownByItsAddressAlone(t *testing.T) {
	w := newWorld()
	w.seeds = []*couriertest.Peer{{Hint: wire.Hint{Addr: w.seeds[0].Addr}}}
	o := w.read(low)
	w.Run(time.Second)
	require.Equal(t, 4*roundTrip, o.took)
}

func TestLookupsOutliveTheFirstSeeds(t *testing.T) {
	w := newWorld()
	w.read(low)
	w.Run(time.Second)
	for _, seed := range w.seeds {
		seed.Dead = true
	}
	o := w.read(high)
	w.Run(time.Second)
	require.Equal(t, 1, o.calls)
}

func TestALookupWaitsPolitelyForSeedsToComeBack(t *testing.T) {
	w := newWorld()
	for _, seed := range w.seeds {
		seed.Dead = true
	}
	o := w.read(low)
	w.Run(time.Minute)
	require.False(t, o.Progress().Located)
	require.Less(t, len(w.Sent), 100)
	w.seeds[2].Dead = false
	w.Run(8 * time.Second)
	require.Equal(t, 1, o.calls)
}

func TestAFreshLocateAsksAndAnotherNeedNot(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	c.Term = 3
	cached := w.locate(low, false)
	require.Zero(t, cached.calls, "never from inside the call")
	w.Run(0)
	require.Equal(t, 1, cached.calls)
	require.Empty(t, w.Sent)

	fresh := w.locate(low, true)
	w.Run(time.Second)
	require.Equal(t, c.Lead().ID, fresh.Coordinator)
	require.True(t, w.Idle())
}

func TestOneLookupSpawnsOthersWhenItsPlaceHasSplit(t *testing.T) {
	w := newWorld()
	c := w.At(low)
	halves := c.Arc.Halves()
	c.HandOver(c.Peers, halves[:]...)
	a, b := w.read(halves[0].Start), w.read(halves[1].Start)
	w.Run(time.Second)
	require.Equal(t, halves[0], a.Cohort.Arc.Arc)
	require.Equal(t, halves[1], b.Cohort.Arc.Arc)
}

func TestAStaleHolderCannotHideTheNewCohort(t *testing.T) {
	w := warmWorld(t)
	old := w.At(low)
	heir := old.HandOver(w.Outsiders()[7:], old.Arc.Arc)[0]
	for _, p := range old.Peers {
		p.Script = func(wire.Message) bool {
			p.Say(old.Located(low))
			return true
		}
	}
	o := w.submit(low)
	w.Run(5 * time.Second)
	require.Equal(t, 1, o.calls)
	require.Equal(t, heir.ID, o.Cohort.ID)
}

func TestALookupAmongSlowHoldersAsksFewOfThem(t *testing.T) {
	w, asked := newWorld(), 0
	for _, p := range w.At(low).Peers {
		p.Script = func(m wire.Message) bool {
			_, slow := m.(*wire.Locate)
			if slow {
				asked++
				w.After(time.Second, func() { p.Serve(m) })
			}
			return slow
		}
	}
	read := w.read(low)
	w.Run(3 * time.Second)
	require.Equal(t, 1, read.calls)
	require.Less(t, asked, 9, "three paths, and three more at each stall, would ask 11")
}
