package link_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func publicPeers(w *sim.World, n int, line sim.Link) (all []*station) {
	for i := range n {
		all = append(all, peer(w, fmt.Sprintf("relay%d:7400", i), line))
	}
	return all
}

// behindNAT is a peer that has dialled its relays.
func behindNAT(w *sim.World, config sim.HostConfig, relays ...*station) *station {
	config.NAT = netmodel.Symmetric
	s := add(w, wire.RolePeer, config)
	var addrs []host.Addr
	for _, relay := range relays {
		s.Process().Send(relay.Addr(), note(1))
		addrs = append(addrs, relay.Addr())
	}
	s.via = host.Via(addrs, math.MaxInt)
	w.Run(3 * time.Second)
	return s
}

func TestARelayJoinsThoseThatCannotDialEachOther(t *testing.T) {
	for _, role := range []wire.Role{wire.RolePeer, wire.RoleApp} {
		for _, blocked := range []bool{false, true} {
			w := sim.New(sim.Config{Seed: 1})
			relays := publicPeers(w, 3, home(30))
			config := sim.HostConfig{Link: home(30), NAT: netmodel.Symmetric, BlocksUDP: blocked}
			far, near := behindNAT(w, config, relays...), add(w, role, config)
			repeat(w, 300, 50*ms, func() { near.read(far, 1300, 2500) })
			w.Run(3 * time.Second)
			waits := near.nth(1, 50)
			t.Log(role, blocked, near.waits[0], quantile(waits, 0.5), quantile(waits, 0.999))
			require.Less(t, quantile(waits, 0.5), 220*ms)
			require.Less(t, quantile(waits, 0.999), time.Second)
			require.Equal(t, near.ID(), far.from.ID)
			require.Equal(t, host.ViaRelays, far.from.Dial, "it must not seem to have been dialled")
			for _, relay := range relays {
				require.Equal(t, far.ID(), relay.from.ID, "a relay's machine hears nothing of it")
			}
		}
	}
}

func TestABadRelayCostsAShortDelay(t *testing.T) {
	type fault func(relay, far *station)
	dropping := func(picks func(m *wire.Envelope, far *station) bool) fault {
		return func(relay, far *station) { relay.DropRelayed(func(m *wire.Envelope) bool { return picks(m, far) }) }
	}
	for name, spoil := range map[string]fault{
		"loses power":       func(relay, _ *station) { relay.PowerOff() },
		"drops all":         dropping(func(*wire.Envelope, *station) bool { return true }),
		"drops requests":    dropping(func(m *wire.Envelope, far *station) bool { return m.Far == far.ID() }),
		"drops replies":     dropping(func(m *wire.Envelope, far *station) bool { return m.Far != far.ID() }),
		"drops large":       dropping(func(m *wire.Envelope, _ *station) bool { return len(m.Packet) > 500 }),
		"drops large back":  dropping(func(m *wire.Envelope, far *station) bool { return len(m.Packet) > 500 && m.Far != far.ID() }),
		"drops one in four": dropping(func(_ *wire.Envelope, far *station) bool { return far.Process().Rand().IntN(4) == 0 }),
	} {
		t.Run(name, func(t *testing.T) {
			w := sim.New(sim.Config{Seed: 1})
			relays := publicPeers(w, 3, home(30))
			far, near := behindNAT(w, sim.HostConfig{Link: home(30)}, relays...), add(w, wire.RoleApp, sim.HostConfig{Link: home(30)})
			var used *station
			for _, relay := range relays {
				relay.DropRelayed(func(*wire.Envelope) bool { used = relay; return false })
			}
			ask := func() { near.read(far, 1300, 2500) }
			repeat(w, 40, 50*ms, ask)
			spoil(used, far)
			repeat(w, 200, 50*ms, ask)
			w.Run(3 * time.Second)
			waits := near.nth(1, 0)
			t.Log(quantile(waits, 0.5), quantile(waits, 0.9), quantile(waits, 0.999))
			require.Less(t, quantile(waits, 0.5), 220*ms)
			require.Less(t, quantile(waits, 0.999), 1200*ms)
		})
	}
}

func TestOneLiveRelayOfEightIsSoonFound(t *testing.T) {
	w := sim.New(sim.Config{Seed: 1})
	relays := publicPeers(w, 8, home(30))
	far, near := behindNAT(w, sim.HostConfig{Link: home(30)}, relays...), add(w, wire.RoleApp, sim.HostConfig{Link: home(30)})
	for _, relay := range relays[:7] {
		relay.PowerOff()
	}
	repeat(w, 2, 3*time.Second, func() { near.read(far, 300, 300) })
	require.Less(t, near.nth(1, 0)[0], time.Second)
	require.Less(t, near.nth(1, 0)[1], 220*ms)
}

func TestARelayedPeerThatRestartsIsReachedAgain(t *testing.T) {
	w := sim.New(sim.Config{Seed: 1})
	relay := peer(w, "relay:7400", home(30))
	far, near := behindNAT(w, sim.HostConfig{Link: home(30)}, relay), behindNAT(w, sim.HostConfig{Link: home(30)}, relay)
	repeat(w, 1, time.Second, func() { near.read(far, 300, 300) })
	far.Start(func(host.Host, kv.Disk) host.Machine { return far })
	repeat(w, 1, time.Second, func() { far.Process().Send(relay.Addr(), note(1)) })
	repeat(w, 1, time.Second, func() { near.read(far, 300, 300) })
	require.Less(t, near.nth(1, 1)[0], 600*ms)
}

func TestARelayIsNoOpenProxy(t *testing.T) {
	w := sim.New(sim.Config{Seed: 1})
	public := publicPeers(w, 2, home(30))
	relay, stranger := public[0], public[1]
	sender, other := add(w, wire.RoleApp, sim.HostConfig{}), add(w, wire.RoleApp, sim.HostConfig{})
	repeat(w, 1, 5*time.Second, func() { other.read(relay, 10, 10) })
	client, before := relay.from, other.Traffic().BytesIn
	stranger.via = host.Via([]host.Addr{relay.Addr()}, math.MaxInt)
	repeat(w, 5, time.Second, func() {
		sender.read(stranger, 10, 10)
		sender.Process().Send(relay.Addr(), &wire.Envelope{Far: client.ID, Link: client.Link, Packet: make([]byte, 100)})
	})
	require.Zero(t, stranger.Traffic().BytesIn, "a relay dials nobody")
	require.Equal(t, before, other.Traffic().BytesIn, "nor does it join two clients")
}

func TestARelayKeepsToItsOwnersLimits(t *testing.T) {
	w := sim.New(sim.Config{Seed: 1})
	relay := peer(w, "relay:7400", home(100))
	from, to := behindNAT(w, sim.HostConfig{Link: home(30)}, relay), behindNAT(w, sim.HostConfig{Link: home(30)}, relay)
	relay.Process().LimitRelaying(false, 4*mbit)
	from.copyTo(to, from.Process())
	require.InDelta(t, 0.7, share(w, 20*time.Second, 4, to)[0], 0.3)
	relay.Process().LimitRelaying(true, 0)
	w.Run(time.Second)
	require.Zero(t, share(w, 3*time.Second, 4, to)[0])
}

func TestARelayDoesNotSwampASlowDownlink(t *testing.T) {
	w, slow := sim.New(sim.Config{Seed: 1}), home(1)
	slow.DownBytesPerSecond = 3 * mbit
	relays := publicPeers(w, 3, home(30))
	from, to := behindNAT(w, sim.HostConfig{Link: home(30)}, relays...), behindNAT(w, sim.HostConfig{Link: slow}, relays...)
	for range 8 {
		from.Process().Send(to.Addr(), note(1e6))
	}
	w.Run(45 * time.Second)
	require.EqualValues(t, 8e6, to.bytes)
	require.Less(t, float64(to.Traffic().BytesIn), 13e6)
}

func TestACopyThroughARelay(t *testing.T) {
	for _, c := range []struct{ mbits, relayMbits, least, most float64 }{{10, 100, 6, 10}, {30, 10, 6, 10}, {100, 100, 10, 16}} {
		w := sim.New(sim.Config{Seed: 1})
		relay, voter := peer(w, "relay:7400", home(c.relayMbits)), peer(w, "voter:7400", home(30))
		from, to := behindNAT(w, sim.HostConfig{Link: home(c.mbits)}, relay, voter), behindNAT(w, sim.HostConfig{Link: home(30)}, relay)
		from.copyTo(to, from.Process())
		repeat(w, 100, 100*ms, func() { relay.propose([]*station{voter}, 4000) })
		mbits := share(w, 10*time.Second, 1, to)[0]
		t.Logf("%+v: %.1f Mbit/s; the relay's own blocks take %v", c, mbits, quantile(relay.nth(1, 0), 0.9))
		require.Greater(t, mbits, c.least)
		require.Less(t, mbits, c.most, "a card has a budget")
		require.Less(t, quantile(relay.nth(1, 0), 0.9), 200*ms)
	}
}

func TestAFalseAddressCannotHaveItsReaderFloodAStranger(t *testing.T) {
	sentFor := func(named int) uint64 {
		w := sim.New(sim.Config{Seed: 1})
		public := publicPeers(w, 2, home(100))
		reader, stranger := public[0], public[1]
		var relays []host.Addr
		for i := range named {
			relays = append(relays, host.Addr{ID: wire.Key{1, byte(i), byte(i >> 8)}, Dial: stranger.Addr().Dial})
		}
		reader.Process().Send(host.Addr{ID: wire.Key{2}, Dial: host.Via(relays, math.MaxInt)}, note(1))
		w.Run(time.Minute)
		return uint64(reader.Traffic().BytesOut)
	}
	require.LessOrEqual(t, sentFor(2000), 2*sentFor(32))
}

// readsPastALiar has the relay in use begin to lie. Its lines lose nothing, so nothing else moves the session on.
func readsPastALiar(reads int, lie func(lying time.Duration, pass func(after time.Duration, named wire.Key), from wire.Key)) (waits []time.Duration, far *station) {
	w, line := sim.New(sim.Config{Seed: 1}), home(30)
	line.Loss = 0
	relays := publicPeers(w, 3, line)
	far, near := behindNAT(w, sim.HostConfig{Link: line}, relays...), behindNAT(w, sim.HostConfig{Link: line}, relays...)
	var used *station
	for _, relay := range relays {
		relay.DropRelayed(func(*wire.Envelope) bool { used = relay; return false })
	}
	ask := func() { near.read(far, 300, 300) }
	repeat(w, 40, 50*ms, ask)
	liar, began := used, w.Elapsed()
	liar.DropRelayed(func(m *wire.Envelope) bool {
		from := far.ID()
		if m.Far == from {
			from = near.ID()
		}
		lie(w.Elapsed()-began, func(after time.Duration, named wire.Key) {
			passed := &wire.Envelope{Passed: true, Far: named, Packet: m.Packet, Note: m.Note}
			liar.Process().After(after, func() { liar.Process().Send(host.Addr{ID: m.Far}, passed) })
		}, from)
		return true
	})
	repeat(w, reads, 50*ms, ask)
	w.Run(10 * time.Second)
	return near.nth(1, 0), far
}

func TestARelayThatGrowsSlowerByDegreesIsLeft(t *testing.T) {
	waits, _ := readsPastALiar(4000, func(lying time.Duration, pass func(time.Duration, wire.Key), from wire.Key) { pass(lying/100, from) })
	require.Less(t, quantile(waits, 0.5), 220*ms)
	require.Less(t, quantile(waits, 0.999), 1200*ms)
}

func TestARelayThatReplaysPacketsUnderOtherNamesChangesNothing(t *testing.T) {
	waits, far := readsPastALiar(200, func(_ time.Duration, pass func(time.Duration, wire.Key), from wire.Key) {
		pass(0, wire.Key{9})
		pass(ms, from)
		pass(time.Second, from)
	})
	require.Less(t, quantile(waits, 0.9), 220*ms)
	require.NotEqual(t, wire.Key{9}, far.from.ID)
}

func TestARelayTakesTurnsBetweenItsOwnCopyAndThoseThatItPassesOn(t *testing.T) {
	w := sim.New(sim.Config{Seed: 1})
	relay := peer(w, "relay:7400", home(10))
	from, to := behindNAT(w, sim.HostConfig{Link: home(30)}, relay), behindNAT(w, sim.HostConfig{Link: home(30)}, relay)
	pieces := map[*sim.Host]int{}
	w.Filter(func(sender, _ *sim.Host, _ wire.Message) bool { pieces[sender]++; return true })
	for range 24 {
		relay.Process().SendBulk(to.Addr(), note(256<<10))
		from.Process().SendBulk(to.Addr(), note(256<<10))
	}
	w.Run(5 * time.Second)
	require.GreaterOrEqual(t, pieces[relay.Host], 6)
	require.GreaterOrEqual(t, pieces[from.Host], 6)
}

func TestSendersThatOverfillARelaySlowDown(t *testing.T) {
	w := sim.New(sim.Config{Seed: 1})
	relay := peer(w, "relay:7400", home(10))
	to := behindNAT(w, sim.HostConfig{Link: home(30)}, relay)
	var senders []*station
	for range 8 {
		senders = append(senders, behindNAT(w, sim.HostConfig{Link: home(30)}, relay))
	}
	for _, from := range senders {
		for range 12 {
			from.Process().SendBulk(to.Addr(), note(256<<10))
		}
	}
	w.Run(30 * time.Second)
	t.Log(to.bytes, relay.Traffic().BytesIn)
	require.Equal(t, 8*12*256<<10, to.bytes)
	require.Less(t, float64(relay.Traffic().BytesIn), 2*float64(to.bytes))
}

func TestAnAnswerThroughARelayCallsOffNoDial(t *testing.T) {
	w := sim.New(sim.Config{Seed: 1})
	line := sim.Link{RTT: 80 * ms}
	relay, distant := peer(w, "relay:7400", line), peer(w, "distant:7400", sim.Link{RTT: 200 * ms})
	hidden, phone := behindNAT(w, sim.HostConfig{Link: line}, relay), add(w, wire.RoleApp, sim.HostConfig{Link: line, BlocksUDP: true})
	phone.read(relay, 300, 300)
	w.Run(time.Second)
	phone.read(hidden, 300, 300)
	phone.read(distant, 300, 300)
	w.Run(time.Second)
	require.Equal(t, phone.ID(), hidden.from.ID)
	require.Equal(t, phone.ID(), distant.from.ID)
}

func TestAReplyOnItsWayThroughARelayTakesAConnectionThatOpens(t *testing.T) {
	w := sim.New(sim.Config{Seed: 1})
	line := sim.Link{RTT: 80 * ms}
	relay, far := peer(w, "relay:7400", line), peer(w, "far:7400", line)
	page := add(w, wire.RoleApp, sim.HostConfig{Link: line, Page: true, BlocksUDP: true})
	page.Process().Send(relay.Addr(), note(1))
	relay.Process().Send(far.Addr(), note(1))
	w.Run(time.Second)
	far.via, far.thinks = host.Via([]host.Addr{{ID: relay.ID()}}, math.MaxInt), 100*ms
	page.read(far, 300, 300)
	page.Process().Send(far.Host.Addr(), note(1))
	w.Run(150 * ms)
	relay.PowerOff()
	w.Run(time.Second)
	require.Less(t, page.nth(1, 0)[0], 250*ms, "two round trips to open, and one for the reply")
}
