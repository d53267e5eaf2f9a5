package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// newWideRing has 60 peers on one arc, which is far from the width and the size at which it splits.
func newWideRing(t *testing.T, settings wire.Settings, budget func(r *testRing, p *testPeer) uint64) *testRing {
	r := newRingWith(t, settings, 1, 60, 0)
	r.estimate = len(r.peers)
	for _, p := range r.peers {
		p.budget = budget(r, p)
		r.start(p)
	}
	r.Run(time.Minute)
	return r
}

// grow adds data evenly, up to a size for the whole ring.
func (r *testRing) grow(to uint64) {
	for bytes := to / 12; bytes <= to; bytes += to / 12 {
		for _, a := range r.arcs {
			a.bytes = bytes >> a.Arc.Depth
			a.lowerBytes = a.bytes / 2
		}
		r.Run(time.Minute)
	}
}

func (r *testRing) requireEveryVoterOffers() {
	for _, a := range r.arcs {
		require.Len(r.t, a.Voters, 19)
		for _, m := range a.Voters {
			require.True(r.t, r.byID[m.ID].offer.covers(a.Arc.Arc), "a voter of %v has no room for it", a.Arc)
		}
	}
}

func TestAnArcSplitsBeforeItOutgrowsItsPeers(t *testing.T) {
	for name, c := range map[string]struct {
		servers int
		splits  bool
	}{
		"there are only phones":            {0, true},
		"the servers are too few":          {12, true},
		"the servers can fill every place": {40, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newWideRing(t, wire.DefaultSettings, func(r *testRing, p *testPeer) uint64 {
				if slices.Index(r.peers, p) < c.servers {
					return 20e9
				}
				return 2e9
			})
			r.grow(2.4e9)
			r.Run(15 * time.Minute)
			require.Equal(t, c.splits, len(r.arcs) > 1)
			r.requireEveryVoterOffers()
		})
	}
}

func TestTheHalvesAreCountedOnlyIfASuperMajorityIsCramped(t *testing.T) {
	for cramped, splits := range map[int]bool{12: false, 13: true} {
		r := newWideRing(t, wire.DefaultSettings, func(r *testRing, p *testPeer) uint64 {
			if a := r.arcs[0]; a.Seat(p.ID) >= len(a.Voters)-cramped {
				return 2e9
			}
			return 20e9
		})
		a := r.arcs[0]
		require.Equal(t, a.Voters[0].ID, a.Coordinator(a.term), "set-up: the coordinator has room")
		a.bytes, a.lowerBytes, a.uncounted = 1e9, 5e8, true
		r.Run(3 * time.Minute)
		require.Equal(t, splits, !a.uncounted)
		require.Equal(t, splits, len(r.arcs) > 1)
	}
}

func TestNoArcSplitsForRoomBelowAQuarterOfItsWidth(t *testing.T) {
	settings := wire.DefaultSettings
	settings.ArcPeers = 128
	r := newWideRing(t, settings, func(*testRing, *testPeer) uint64 { return 2e9 })
	r.grow(6e9)
	require.Len(t, r.arcs, 2)
}

func TestFoundingArcsFitTheFounders(t *testing.T) {
	// A mix is the budgets of a hundred peers.
	mix := func(servers int, serverBytes uint64, phones int, phoneBytes uint64) []uint64 {
		return slices.Concat(slices.Repeat([]uint64{serverBytes}, servers), slices.Repeat([]uint64{phoneBytes}, phones), make([]uint64, 100-servers-phones))
	}
	for name, c := range map[string]struct {
		mix          []uint64
		bytesForEach uint64
		depth        uint8
	}{
		"the target":                {mix(55, 20e9, 30, 2e9), 110e6, 10},
		"too much for one arc":      {mix(100, 1e12, 0, 0), 300e6, 11},
		"no peer can take two arcs": {mix(100, 10e9, 0, 0), 110e6, 11},
		"too few servers":           {mix(15, 20e9, 85, 2e9), 110e6, 12},
		"no data":                   {mix(0, 0, 100, 2e9), 0, 10},
	} {
		require.Equal(t, c.depth, DepthFor(wire.DefaultSettings, 40_000*c.bytesForEach, slices.Repeat(c.mix, 400)), name)
		if c.bytesForEach <= 110e6 {
			require.EqualValues(t, 12, DepthFor(wire.NarrowSettings, 40_000*c.bytesForEach, slices.Repeat(c.mix, 400)), name)
		}
	}
}

func TestArcsThatOutgrowTheirPeersTogetherSplitInTurn(t *testing.T) {
	const arcs = 4
	r := newRingWith(t, wire.DefaultSettings, 1, 200, 2)
	r.estimate = len(r.peers)
	for _, p := range r.peers {
		p.budget = 8e9
		r.start(p)
	}
	r.Run(time.Minute)
	for _, a := range r.arcs {
		a.bytes, a.lowerBytes = 3.3e9, 1.65e9
	}
	for splits := range arcs {
		r.Run(splitGap - 5*time.Second)
		require.Len(t, r.arcs, arcs+splits+1, "after %d minutes", splits+1)
		r.Run(5 * time.Second)
	}
}

func TestNeighboursSplitFarApartAndAllWithinHalfAnHour(t *testing.T) {
	turns := map[time.Duration]int{}
	for i := range ring.Position(1024) {
		turn, next := splitTurn(ring.ArcAt(i<<54, 10)), splitTurn(ring.ArcAt((i+1)<<54, 10))
		require.GreaterOrEqual(t, (turn - next).Abs(), 8*time.Minute)
		require.LessOrEqual(t, turn, 31*time.Minute)
		turns[turn]++
	}
	require.Len(t, turns, 32)
}
