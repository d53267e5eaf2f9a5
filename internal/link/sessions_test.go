package link_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var clean = sim.Link{RTT: 80 * ms}

func app(w *sim.World, line sim.Link) *station {
	return add(w, wire.RoleApp, sim.HostConfig{Link: line})
}

// answered asks a question, and gives how long its answer took.
func answered(t *testing.T, w *sim.World, from, to *station) time.Duration {
	t.Helper()
	id := uint64(len(from.asked))
	from.read(to, 100, 100)
	require.True(t, w.RunUntil(time.Minute, func() bool { return len(from.waits[id]) > 0 }), "no answer")
	return from.waits[id][0]
}

func TestEveryMessageArrivesOnceOnABadLine(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{Seed: 1})
	line := sim.Link{RTT: 80 * ms, Jitter: 60 * ms, Loss: 0.1, UpBytesPerSecond: 10 * mbit}
	a, b, want := peer(w, "a", line), peer(w, "b", line), 0
	answered(t, w, a, b)
	repeat(w, 1000, 50*ms, func() {
		bytes := []int{1, 500, 1200, 5000, 60_000}[w.Rand().IntN(5)]
		a.Process().Send(b.Addr(), note(bytes))
		want += bytes
	})
	w.Run(5 * time.Minute)
	require.Equal(t, []int{1000, want}, []int{b.notes, b.bytes})
}

func TestAFirstRequestAndAFirstLookupTakeOneRoundTrip(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{})
	server, reader, seeker := peer(w, "server", clean), app(w, clean), app(w, clean)
	server.thinks = 90 * ms
	reader.read(server, 100, 10_000)
	seeker.Process().Send(server.Addr(), &wire.Locate{Serial: 2500})
	w.Run(81 * ms)
	require.Equal(t, 2500, seeker.bytes)
	w.Run(90 * ms)
	require.Len(t, reader.waits[0], 1)
}

func TestAnAddressThatNeverAnswersGetsNoMoreThanCameFromIt(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{})
	server, forger := peer(w, "server", clean), app(w, clean)
	w.Cut(func(_, to *sim.Host) bool { return to == forger.Host })
	forger.read(server, 10, 1_000_000)
	w.Run(10 * ms)
	forger.PowerOff()
	w.Run(5 * time.Minute)
	require.NotZero(t, server.Traffic().BytesOut)
	require.LessOrEqual(t, server.Traffic().BytesOut, server.Traffic().BytesIn+uint64(server.Traffic().PacketsOut*netmodel.UDPHeaderBytes))
	require.Zero(t, server.Process().Links())
}

func TestAPeerBehindNATStaysWithinReachForLittle(t *testing.T) {
	t.Parallel()
	for _, router := range []netmodel.NAT{netmodel.Punchable, netmodel.Symmetric} {
		w := sim.New(sim.Config{})
		public, hidden := peer(w, "public", clean), add(w, wire.RolePeer, sim.HostConfig{NAT: router})
		answered(t, w, hidden, public)
		for range 20 { // past a change of keys
			w.Run(10 * time.Minute)
			require.Equal(t, 80*ms, answered(t, w, public, hidden))
		}
		require.Less(t, float64(hidden.Traffic().BytesOut)/w.Elapsed().Seconds(), 5.0)
		require.Zero(t, hidden.Traffic().Dials)
	}
}

func TestASessionFollowsAPeerThatMoves(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{})
	public, hidden := peer(w, "public", clean), add(w, wire.RolePeer, sim.HostConfig{NAT: netmodel.Symmetric})
	answered(t, w, hidden, public)
	hidden.Move("")
	require.LessOrEqual(t, answered(t, w, hidden, public), 160*ms)
	public.Move("elsewhere")
	require.Less(t, answered(t, w, hidden, public), time.Second)
}

func TestAStaleAddressDoesNotHoldUpTheRightOne(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{})
	a, b, other := peer(w, "a", clean), peer(w, "b", clean), peer(w, "other", clean)
	a.Process().Send(host.Addr{ID: b.ID(), Dial: "other"}, note(1))
	w.Run(10 * ms)
	require.LessOrEqual(t, answered(t, w, a, b), 100*ms)
	require.Zero(t, other.notes)
}

func TestTwoThatDialEachOtherAtOnceLoseNothing(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{})
	a, b := peer(w, "a", clean), peer(w, "b", clean)
	repeat(w, 300, time.Second, func() {
		a.Process().Send(b.Addr(), note(1))
		b.Process().Send(a.Addr(), note(1))
	})
	require.Equal(t, []int{300, 300}, []int{a.notes, b.notes})
	require.Equal(t, []int{1, 1}, []int{a.Process().Links(), b.Process().Links()})
}

func TestAPeerThatRestartsIsReachedInOneMoreRoundTrip(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{})
	server := peer(w, "server", clean)
	for _, caller := range []*station{app(w, clean), peer(w, "caller", clean)} {
		answered(t, w, caller, server)
		w.Run(time.Second)
		server.Restart()
		require.LessOrEqual(t, answered(t, w, caller, server), 180*ms)
	}
}

func TestACrashIsToldFromAPauseByARefusedConnection(t *testing.T) {
	t.Parallel()
	for crashes, want := range map[bool]int{true: 1, false: 0} {
		w := sim.New(sim.Config{})
		a, b := peer(w, "a", clean), peer(w, "b", clean)
		repeat(w, 20, time.Second, func() { answered(t, w, a, b) })
		if crashes {
			b.Kill()
		} else {
			b.Freeze()
		}
		a.Process().Send(b.Addr(), note(1))
		w.Run(450 * ms)
		require.Len(t, a.downs, want)
	}
}

func TestHostsWithoutUDPPayOnlyAtFirstAndSlowNobodyElse(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{})
	open, caller := peer(w, "open", clean), peer(w, "caller", clean)
	blocked := add(w, wire.RolePeer, sim.HostConfig{Addr: "blocked", BlocksUDP: true})
	hidden := add(w, wire.RolePeer, sim.HostConfig{BlocksUDP: true})
	pairs := [][2]*station{{caller, open}, {caller, blocked}, {hidden, open}, {open, hidden}, {blocked, open}}
	for _, pair := range pairs {
		require.Less(t, answered(t, w, pair[0], pair[1]), 700*ms)
	}
	repeat(w, 100, time.Second, func() {
		for _, pair := range pairs {
			require.Equal(t, 80*ms, answered(t, w, pair[0], pair[1]))
		}
	})
}

func TestAHealedCutNeedsFewConnections(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{})
	a, near := peer(w, "a", clean), peer(w, "near", clean)
	var far []*station
	var side []*sim.Host
	for i := range 200 {
		far = append(far, peer(w, fmt.Sprint("far", i), clean))
		side = append(side, far[i].Host)
	}
	propose := func() { a.propose(append(far, near), 100) }
	repeat(w, 4, 500*ms, propose)
	heal := w.Partition(side...)
	repeat(w, 40, 500*ms, propose)
	heal()
	repeat(w, 4, 500*ms, propose)
	propose()
	w.Run(100 * ms)
	require.Len(t, a.waits[uint64(len(a.asked)-1)], 201)
	require.Less(t, a.Traffic().Dials, uint64(120))
}

func TestOneCardsBacklogCostsOnlyThatCard(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{})
	server, modest := peer(w, "server", home(30)), app(w, home(30))
	greedy := &wire.Grant{Card: wire.Card{Role: wire.RoleApp, Key: wire.Key{9}}}
	answered(t, w, modest, server)
	answered(t, w, server, peer(w, "neighbour", home(30)))
	for range 100 {
		device := add(w, wire.RoleApp, sim.HostConfig{Grant: greedy, Link: home(30)})
		for range 3 {
			device.read(server, 10, 4_000_000)
		}
	}
	w.Run(5 * time.Second)
	require.Less(t, answered(t, w, modest, server), 200*ms)
	modest.read(server, 10, 4_000_000)
	w.Run(4 * time.Second) // which is a third more than half of the line needs
	require.Len(t, modest.waits[2], 1)
}
