package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const ms = time.Millisecond

// probe notes what reaches it. It echoes messages whose Serial is odd.
type probe struct {
	*sim.Host
	heard []uint64
	at    []time.Duration
	from  []host.Sender
	downs []wire.Key
}

func add(w *sim.World, role wire.Role, config sim.HostConfig) *probe {
	if config.Grant == nil {
		config.Grant = &wire.Grant{Card: wire.Card{Role: role, Key: sim.Scheme.Signer(w.NewSeed()).Key()}}
	}
	config.TCPOnly = true // the link layer has its own tests
	return run(w.Add(config))
}

func run(h *sim.Host) *probe {
	p := &probe{Host: h}
	p.Start(func(host.Host, kv.Disk) host.Machine { return p })
	return p
}

func peer(w *sim.World, addr string) *probe { return add(w, wire.RolePeer, sim.HostConfig{Addr: addr}) }

func (p *probe) send(to host.Addr, serial uint64) { p.Process().Send(to, &wire.Locate{Serial: serial}) }

func (p *probe) Receive(from host.Sender, m wire.Message) {
	var serial uint64
	if locate, ok := m.(*wire.Locate); ok {
		serial = locate.Serial
	}
	p.heard, p.at, p.from = append(p.heard, serial), append(p.at, p.Elapsed()), append(p.from, from)
	if serial%2 == 1 {
		p.send(from.Addr, serial+1)
	}
}

func (p *probe) LinkDown(id wire.Key) { p.downs = append(p.downs, id) }

func linked(config sim.Config) (w *sim.World, a, b *probe) {
	w = sim.New(config)
	a, b = peer(w, "a"), peer(w, "b")
	a.send(b.Addr(), 0)
	w.Run(5 * time.Second)
	b.heard, b.at = nil, nil
	return w, a, b
}

func TestAConnectionCostsTwoRoundTripsOnce(t *testing.T) {
	w := sim.New(sim.Config{})
	a, b := peer(w, "a"), peer(w, "b")
	a.send(b.Addr(), 1)
	w.At(time.Second, func() { a.send(b.Addr(), 3) })
	w.Run(2 * time.Second)
	require.Equal(t, []time.Duration{240 * ms, 1080 * ms}, a.at)
	require.EqualValues(t, 1, a.Traffic().Dials)
	require.Equal(t, a.Traffic().BytesOut, b.Traffic().BytesIn)
}

func TestAddressing(t *testing.T) {
	w := sim.New(sim.Config{})
	public, hidden := peer(w, "public"), peer(w, "")
	public.send(hidden.Addr(), 2)
	public.send(public.Addr(), 4)
	hidden.send(host.Addr{Dial: "public"}, 6)
	hidden.send(host.Addr{ID: wire.Key{1}, Dial: "public"}, 8)
	w.Run(time.Second)
	public.Process().SendBulk(hidden.Addr(), &wire.Locate{Serial: 10})
	w.Run(time.Second)
	require.Equal(t, []uint64{4, 6}, public.heard)
	require.Equal(t, []uint64{10}, hidden.heard)
	require.Equal(t, []wire.Key{{1}}, hidden.downs)

	app := sim.HostConfig{Grant: &wire.Grant{Card: wire.Card{Role: wire.RoleApp, Key: wire.Key{2}}}}
	one, two := add(w, wire.RoleApp, app), add(w, wire.RoleApp, app)
	one.send(public.Addr(), 11)
	two.send(public.Addr(), 21)
	w.Run(time.Second)
	one.Kill()
	w.Run(time.Second)
	require.Equal(t, [][]uint64{{12}, {22}}, [][]uint64{one.heard, two.heard})
	require.Empty(t, public.downs)
}

func TestALinkOverTheLimitStillDeliversWhatIsOnItsWay(t *testing.T) {
	w := sim.New(sim.Config{})
	app, a, b := add(w, wire.RoleApp, sim.HostConfig{MaxLinks: 1}), peer(w, "a"), peer(w, "b")
	app.Process().SendBulk(a.Addr(), &wire.Locate{Serial: 1})
	app.Process().SendBulk(b.Addr(), &wire.Locate{Serial: 3})
	w.Run(time.Second)
	require.Equal(t, []uint64{2, 4}, app.heard)
	require.Equal(t, 1, app.Process().Links())
	require.Zero(t, a.Process().Links())
	require.Empty(t, app.downs)
}

func TestAKillIsHeardAndAPowerLossIsNot(t *testing.T) {
	w, a, b := linked(sim.Config{})
	b.Kill()
	w.Run(time.Second)
	a.send(b.Addr(), 0)
	w.Run(time.Second)
	require.Equal(t, []wire.Key{b.ID(), b.ID()}, a.downs, "one close and one refusal")

	w, a, b = linked(sim.Config{})
	b.PowerOff()
	a.send(b.Addr(), 0)
	w.Run(5 * time.Second)
	require.Empty(t, a.downs)
	b.Restart()
	w.Run(5 * time.Second)
	require.Len(t, a.downs, 1, "the new process resets the old connection")
	require.Empty(t, b.heard)
}

func TestAShortCutDelaysAndALongOneLoses(t *testing.T) {
	for lasts, want := range map[time.Duration][]uint64{2 * time.Second: {2, 4}, time.Minute: {4}} {
		w, a, b := linked(sim.Config{})
		heal := w.Mute(a.Host)
		a.send(b.Addr(), 2)
		b.send(a.Addr(), 6)
		w.Run(lasts)
		require.Empty(t, b.heard)
		require.Equal(t, []uint64{6}, a.heard)
		heal()
		a.send(b.Addr(), 4)
		w.Run(5 * time.Second)
		require.Equal(t, want, b.heard)
	}
}

func TestLossDelaysInOrderAndChaosDoesNot(t *testing.T) {
	stream := func(config sim.Config) *probe {
		w, a, b := linked(config)
		for i := range uint64(1000) {
			a.send(b.Addr(), 2*i)
			w.Run(10 * ms)
		}
		w.Run(time.Minute)
		return b
	}
	b := stream(sim.Config{Link: sim.Link{RTT: 80 * ms, Loss: 0.05}})
	require.Len(t, b.heard, 1000)
	require.IsIncreasing(t, b.heard)
	require.Less(t, len(slices.Compact(b.at)), 900, "messages wait behind a lost one")

	b = stream(sim.Config{Chaos: sim.Chaos{Drop: 0.1, Repeat: 0.1, Delay: 0.1, MaxDelay: time.Second, Recode: true}})
	require.False(t, slices.IsSorted(b.heard))
	distinct := len(slices.Compact(slices.Sorted(slices.Values(b.heard))))
	require.Less(t, distinct, 1000)
	require.Less(t, distinct, len(b.heard))
}

func TestAVotePassesACopyButWaitsInTheUplinksQueue(t *testing.T) {
	w, a, b := linked(sim.Config{Link: sim.Link{RTT: 80 * ms, UpBytesPerSecond: 1e6}})
	start := w.Elapsed()
	a.Process().SendBulk(b.Addr(), &wire.Refusal{Detail: string(make([]byte, 5e6))})
	w.After(3*time.Second, func() { a.send(b.Addr(), 2) })
	w.Run(time.Minute)
	require.Equal(t, []uint64{2, 0}, b.heard)
	require.InDelta(t, 3.1, (b.at[0] - start).Seconds(), 0.05)
	require.InDelta(t, 5.6, (b.at[1] - start).Seconds(), 0.2, "5.18 s with headers, and a slow start")
	kinds := w.SentByKind()
	require.InDelta(t, 5e6, kinds["Refusal"], 100)
	require.InDelta(t, 5e6*1.5*52/1448, kinds["overhead"], 2e4, "headers, and an acknowledgement for every other packet")
}

func TestSendersShareADownlinkAndKeepTheirOrder(t *testing.T) {
	w := sim.New(sim.Config{})
	slow := add(w, wire.RolePeer, sim.HostConfig{Addr: "slow", Link: sim.Link{RTT: 80 * ms, DownBytesPerSecond: 1e6}})
	for sender := range uint64(4) {
		p := peer(w, "")
		for i := range uint64(100) {
			p.Process().Send(slow.Addr(), &wire.Refusal{Detail: string(make([]byte, 50_000))})
			p.send(slow.Addr(), 1000*sender+2*i+2)
		}
	}
	w.Run(time.Minute)
	require.Len(t, slow.heard, 800)
	require.InDelta(t, 23.7, slow.at[799].Seconds(), 3, "no less than the 20.7 s that a full line takes")
	last := map[uint64]uint64{}
	for _, serial := range slices.DeleteFunc(slow.heard, func(serial uint64) bool { return serial == 0 }) {
		require.Greater(t, serial, last[serial/1000])
		last[serial/1000] = serial
	}
}

func TestAKilledProcessStillSendsWhatItsKernelHad(t *testing.T) {
	w, a, b := linked(sim.Config{})
	a.Process().Send(b.Addr(), &wire.Refusal{Detail: string(make([]byte, 40_000))})
	a.send(b.Addr(), 2)
	a.Process().Send(b.Addr(), &wire.Refusal{Detail: string(make([]byte, 1e6))})
	a.Kill()
	w.Run(time.Second)
	require.Equal(t, []uint64{0, 2}, b.heard)
	require.Equal(t, []wire.Key{a.ID()}, b.downs)
}

func TestAFreezeHoldsEventsWhileClocksGoOn(t *testing.T) {
	w, a, b := linked(sim.Config{})
	b.Freeze()
	b.StepClock(-time.Hour)
	a.send(b.Addr(), 2)
	b.Process().After(time.Second, func() { b.heard = append(b.heard, 4) })
	w.Run(time.Minute)
	require.Empty(t, b.heard)
	b.Thaw()
	w.Run(0)
	require.Equal(t, []uint64{2, 4}, b.heard)
	require.Equal(t, w.Now().Add(-time.Hour), b.Process().Now())
}

func TestAPanicCanKillOneHostAlone(t *testing.T) {
	var cause any
	w := sim.New(sim.Config{})
	a, b := peer(w, "a"), add(w, wire.RolePeer, sim.HostConfig{Addr: "b", Panicked: func(c any) { cause = c }})
	a.send(b.Addr(), 0)
	b.Process().After(time.Second, func() { panic("corrupt") })
	w.Run(2 * time.Second)
	require.Equal(t, "corrupt", cause)
	require.False(t, b.Up())
	require.Equal(t, []wire.Key{b.ID()}, a.downs)
}

func TestEachTwinHearsItsOwnSide(t *testing.T) {
	w := sim.New(sim.Config{})
	first, left, right := peer(w, "twin"), peer(w, "left"), peer(w, "right")
	twin, _ := first.Twin(func(h *sim.Host) bool { return h == right.Host })
	second := run(twin)
	left.send(first.Addr(), 1)
	right.send(first.Addr(), 3)
	w.Run(time.Second)
	require.Equal(t, [][]uint64{{1}, {3}}, [][]uint64{first.heard, second.heard})
	require.Equal(t, left.from[0].ID, right.from[0].ID)
}

func TestACrashKeepsSyncedWritesAndAPrefixOfTheRest(t *testing.T) {
	survivors := map[string]bool{}
	for seed := range uint64(50) {
		w := sim.New(sim.Config{Seed: seed})
		p := peer(w, "")
		disk, all := p.Disk(), kv.Range{Start: []byte("a"), End: []byte("z")}
		put := func(key string) []kv.Change { return []kv.Change{{Key: []byte(key), Value: []byte{1}}} }
		disk.Write(put("a"))
		disk.AfterSync(func() {
			disk.Write(put("b"))
			disk.Write(put("c"), all)
			disk.AfterSync(func() { t.Error("a dead process heard of a sync") })
			p.PowerOff()
			disk.Write(put("d"))
		})
		w.Run(time.Second)
		keys := ""
		p.Disk().Scan(all, func(key, _ []byte) bool { keys += string(key); return true })
		survivors[keys] = true
	}
	require.Equal(t, map[string]bool{"a": true, "ab": true, "c": true}, survivors)
}

func TestTheStandInRefusesAWrongKeyOrDigest(t *testing.T) {
	signer := sim.Scheme.Signer(identity.Seed{1})
	signature := signer.Sign(wire.Hash{1})
	require.True(t, sim.Scheme.Verify(identity.Claim{Key: signer.Key(), Digest: wire.Hash{1}, Signature: signature}))
	require.False(t, sim.Scheme.Verify(identity.Claim{Key: signer.Key(), Digest: wire.Hash{2}, Signature: signature}))
	require.False(t, sim.Scheme.Verify(identity.Claim{Key: wire.Key{2}, Digest: wire.Hash{1}, Signature: signature}))
}

// chatter makes hosts that each ask one of their next 20 for an echo ten times a second.
func chatter(seed uint64, workers, size int) (*sim.World, []*probe) {
	w := sim.New(sim.Config{Seed: seed, Workers: workers, Link: sim.Link{RTT: 80 * ms, Jitter: 10 * ms, Loss: 0.01}})
	peers := make([]*probe, size)
	for i := range peers {
		p := add(w, wire.RolePeer, sim.HostConfig{Addr: fmt.Sprint(i), MaxLinks: 36})
		process := p.Process()
		var tick func()
		tick = func() {
			p.heard, p.at, p.from = p.heard[:0], p.at[:0], p.from[:0]
			p.send(peers[(i+1+process.Rand().IntN(20))%size].Addr(), 1)
			process.After(100*ms, tick)
		}
		process.After(0, tick)
		peers[i] = p
	}
	return w, peers
}

func TestASeedReplaysWithAnyNumberOfWorkers(t *testing.T) {
	fingerprint := func(seed uint64, workers int) uint64 {
		w, peers := chatter(seed, workers, 60)
		w.SetChaos(sim.Chaos{Drop: 0.01, Repeat: 0.01, Delay: 0.01, MaxDelay: time.Second})
		w.At(1001*ms, peers[1].Kill)
		w.At(1502*ms, peers[2].PowerOff)
		w.At(2003*ms, peers[3].Freeze)
		w.At(2500*ms, func() { w.After(time.Second, w.Partition(peers[4].Host, peers[5].Host)) })
		w.At(4000*ms, peers[3].Thaw)
		w.At(4000*ms, peers[2].Restart)
		w.Run(10 * time.Second)
		return w.Fingerprint()
	}
	want := fingerprint(1, 1)
	require.Equal(t, want, fingerprint(1, 1))
	require.Equal(t, want, fingerprint(1, 3))
	require.Equal(t, want, fingerprint(1, 8))
	require.NotEqual(t, want, fingerprint(2, 1))
}

func BenchmarkFortyThousandHosts(b *testing.B) {
	for _, workers := range []int{1, 8, 32} {
		b.Run(fmt.Sprint(workers, " workers"), func(b *testing.B) {
			w, _ := chatter(1, workers, 40_000)
			for b.Loop() {
				w.Run(3 * time.Second)
			}
			b.ReportMetric(float64(w.Events())/b.Elapsed().Seconds(), "events/s")
		})
	}
}
