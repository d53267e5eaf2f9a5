package simring_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// changeover is one arc whose newcomers have copied it, and are about to get seats.
type changeover struct {
	*honestRing
	old, fresh []*simring.Peer
}

func newChangeover(t *testing.T, founders, newcomers int, seats uint8, line sim.Link) *changeover {
	w := &changeover{honestRing: newHonestRing(t, simring.Config{Peers: simring.Servers(founders), Settings: wire.Settings{Voters: seats, ArcPeers: 1000}})}
	require.NoError(t, w.app.Put("k", "saved"))
	w.old = slices.Clone(w.Peers)
	for range newcomers {
		p := w.admitNear(ring.Arc{}, simring.PeerConfig{Link: line})
		p.Restart()
		w.fresh = append(w.fresh, p)
	}
	require.True(t, w.Await(time.Minute, func() bool {
		return !slices.ContainsFunc(w.fresh, func(p *simring.Peer) bool { return p.Holding(0) == nil || !p.Holding(0).Current })
	}), "set-up: the newcomers copy")
	require.Zero(t, w.Arc(0).Epoch, "set-up: they have no seats yet")
	return w
}

// starve keeps blocks and copies from the newcomers, until the next call of Filter.
func (w *changeover) starve() {
	w.Filter(func(_, to *sim.Host, m wire.Message) bool { return w.spares(to, m) })
}

func (w *changeover) spares(to *sim.Host, m wire.Message) bool {
	return !slices.Contains(simring.Hosts(w.fresh...), to) || !is[*wire.Chain](m) && !is[*wire.Abridged](m) && !is[*wire.CopyReport](m) && !is[*wire.Located](m)
}

// handOver ends the epoch while the newcomers lack its last write.
func (w *changeover) handOver() {
	w.starve()
	require.NoError(w.t, w.app.Put("k", "last"))
	ended := false
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if chain, ok := m.(*wire.Chain); ok && ends(chain.Commit) {
			ended = true
		}
		return w.spares(to, m)
	})
	require.True(w.t, w.RunUntil(time.Minute, func() bool { return ended }), "set-up: the epoch ends")
	w.Run(time.Second)
}

func (w *changeover) requireLastWrite(within time.Duration) {
	w.Filter(nil)
	w.app = w.NewApp("shop")
	require.NoError(w.t, w.serves("other", within))
	got, err := w.app.Get("k")
	require.NoError(w.t, err)
	require.Equal(w.t, "last", string(got.Value))
}

func (w *changeover) allAreIn() bool {
	return !slices.ContainsFunc(w.fresh, func(p *simring.Peer) bool {
		held := p.Holding(0)
		return held == nil || held.Epoch == 0 || !held.Current
	})
}

func leaveAll(peers []*simring.Peer) {
	for _, p := range peers {
		p.Leave()
	}
}

// prune has peers drop every block that they may, as when their disks fill.
func prune(peers []*simring.Peer) {
	for _, p := range peers {
		if p.Up() {
			p.Process().After(0, func() { p.Node.MakeRoom(0) })
		}
	}
}

// restartFrom restarts a peer after each of its records of a holding has been edited.
func restartFrom(p *simring.Peer, edit func(record *wire.Holding) (cleared []kv.Range)) {
	p.Kill()
	var changes []kv.Change
	var cleared []kv.Range
	p.Disk().Scan(kv.Prefixed([]byte("nh")), func(key, value []byte) bool {
		var record wire.Holding
		kv.MustParse(value, &record)
		cleared = append(cleared, edit(&record)...)
		changes = append(changes, kv.Change{Key: key, Value: wire.Bytes(&record)})
		return true
	})
	p.Disk().Write(changes, cleared...)
	p.Restart()
}

// withoutBlocks leaves an archive as if its blocks had been pruned.
func withoutBlocks(record *wire.Holding) []kv.Range {
	if id := record.Lineage.Cohort.Hash(); record.Duty == wire.DutyArchive {
		return []kv.Range{kv.Prefixed(slices.Concat([]byte("c"), id[:16], []byte("b")))}
	}
	return nil
}

// withoutLineage leaves a release as version 0.4 stored it.
func withoutLineage(record *wire.Holding) []kv.Range {
	if record.Duty == wire.DutyRelease {
		record.Lineage.Links = nil
	}
	return nil
}

func TestNewVotersGetInFromTheOldVotersDisksAlone(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*wire.Holding) []kv.Range{
		"as they are":            func(*wire.Holding) []kv.Range { return nil },
		"with no blocks":         withoutBlocks,
		"of version 0.4":         withoutLineage,
		"of 0.4, with no blocks": func(r *wire.Holding) []kv.Range { return append(withoutLineage(r), withoutBlocks(r)...) },
	} {
		for _, size := range []struct{ founders, leavers, newcomers int }{{1, 1, 1}, {4, 4, 4}, {4, 3, 3}, {4, 0, 15}, {19, 16, 16}} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				t.Parallel()
				w := newChangeover(t, size.founders, size.newcomers, uint8(size.founders-size.leavers+size.newcomers), sim.Link{})
				leaveAll(w.old[:size.leavers])
				w.handOver()
				for _, p := range w.Peers {
					restartFrom(p, edit)
				}
				w.requireLastWrite(time.Minute)
				require.True(t, w.Await(time.Minute, func() bool {
					return !slices.ContainsFunc(w.old[:size.leavers], func(p *simring.Peer) bool { return p.Holding(0) != nil })
				}), "the leavers are let go")
			})
		}
	}
}

func TestDisplacedVotersStillVouchAnHourLater(t *testing.T) {
	t.Parallel()
	w := newChangeover(t, 4, 4, 4, sim.Link{})
	w.handOver()
	for _, p := range w.old {
		restartFrom(p, withoutBlocks)
	}
	w.Run(time.Hour)
	w.requireLastWrite(time.Minute)
}

// hideBacklogs has the newcomers say that they are level, so that they are seated as voters of version 0.4 would seat them.
func (w *changeover) hideBacklogs() {
	for _, p := range w.fresh {
		p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			answer, ok := m.(*wire.Readiness)
			if !ok || answer.Stance != wire.StanceReady {
				return m
			}
			level := *answer
			level.Height, level.Signature = math.MaxInt32, wire.Signature{}
			level.Signature = p.Signer.Sign(p.Trust.Digest("readiness", &level))
			return &level
		})
	}
}

func TestNewVotersFetchTheLastBlocksOnce(t *testing.T) {
	t.Parallel()
	const burstBytes, lineTime = 8_000_000, 32 * time.Second
	w := newChangeover(t, 4, 3, 7, homeLink(2))
	w.hideBacklogs()
	w.starve()
	for i := range burstBytes / 500_000 {
		w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(i % 3), Value: make([]byte, 500_000)}}})
		w.Run(200 * time.Millisecond)
	}
	w.handOver()
	began, received := w.Elapsed(), 0
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if to == w.fresh[0].Host && is[*wire.Chain](m) {
			received += len(wire.Bytes(m))
		}
		return true
	})
	require.True(t, w.Await(10*time.Minute, w.allAreIn))
	t.Logf("%d bytes in %v", received, w.Elapsed()-began)
	require.Less(t, received, burstBytes*3/2)
	require.Less(t, w.Elapsed()-began, 2*lineTime)
}

// The old voters answer no question about a copy of the new epoch, so that only the blocks can get the newcomers in.
func (w *changeover) requireEntryByBlocks() {
	w.Filter(func(_, _ *sim.Host, m wire.Message) bool { return !is[*wire.CopyAsk](m) })
	require.NoError(w.t, w.serves("k", time.Minute))
}

// churnLog commits enough bytes for the voters to prune every earlier block that is not pinned.
func (w *changeover) churnLog() {
	var calls []*simring.Call
	for i := range 40 {
		calls = append(calls, w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint("photo", i%4), Value: make([]byte, 1_000_000)}}}))
		w.Run(100 * time.Millisecond)
	}
	for _, call := range calls {
		_, err := call.Wait()
		require.NoError(w.t, err, "set-up: the burst is saved")
	}
}

// putOff keeps the handoff from being proposed until the copies' own pins on the log have lapsed.
func (w *changeover) putOff() {
	w.Filter(func(_, _ *sim.Host, m wire.Message) bool { return !is[*wire.SeatReport](m) })
	w.Run(45 * time.Second)
}

func TestVotersKeepTheBlocksThatAReadyPeerLacks(t *testing.T) {
	t.Parallel()
	w := newChangeover(t, 4, 3, 7, sim.Link{})
	w.putOff()
	w.Filter(func(_, to *sim.Host, m wire.Message) bool { return !is[*wire.SeatReport](m) && w.spares(to, m) })
	w.churnLog()
	w.requireEntryByBlocks()
	require.True(t, w.Await(time.Minute, w.allAreIn))
}

func TestAPeerThatNeedsPrunedBlocksIsNotReady(t *testing.T) {
	t.Parallel()
	w := newChangeover(t, 4, 3, 7, sim.Link{})
	w.starve()
	require.NoError(t, w.app.Put("k", "last"))
	w.Run(time.Second)
	prune(w.old)
	w.Run(time.Minute)
	require.Zero(t, w.seated(0, w.fresh...))
	require.NoError(t, w.app.Put("k", "still served"))
	w.Filter(nil)
	require.True(t, w.Await(time.Minute, w.allAreIn))
}

// The newcomers' disks are slow to sync a copy that has all come and been verified, and they hear of their seats meanwhile.
func TestAVerifiedCopyIsNotGivenUpForOneOfTheNextEpoch(t *testing.T) {
	t.Parallel()
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(6), Settings: wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 1000}})
	require.NoError(t, w.app.Put("k", "saved"))
	disk := &heldSyncs{}
	late := w.admitNear(ring.Arc{}, simring.PeerConfig{WrapDisk: func(d kv.Disk) kv.Disk { disk.Disk = d; return disk }})
	late.Restart()
	first, copiesAgain := w.Arc(0).Cohort, false
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		ask, asks := m.(*wire.CopyAsk)
		copiesAgain = copiesAgain || asks && from == late.Host && ask.Question.Cohort != first
		disk.holds = disk.holds || to == late.Host && is[*wire.CopyPiece](m) && w.Elapsed() < time.Minute
		return true
	})
	require.True(t, w.Await(time.Minute, func() bool { return len(disk.held) > 0 }), "set-up: the copy has come")
	w.Voters(0)[3].Leave()
	require.True(t, w.Await(time.Minute, func() bool { return w.Arc(0).Epoch > 0 }), "set-up: the epoch ends")
	w.Run(time.Minute)
	disk.holds = false
	for _, done := range disk.held {
		late.Process().After(0, func() { disk.AfterSync(done) })
	}
	require.True(t, w.Await(time.Minute, func() bool { held := late.Holding(0); return held != nil && held.Epoch > 0 && held.Current }))
	require.False(t, copiesAgain)
}

type heldSyncs struct {
	kv.Disk
	holds bool
	held  []func()
}

func (d *heldSyncs) AfterSync(done func()) {
	if d.holds {
		d.held = append(d.held, done)
	} else {
		d.Disk.AfterSync(done)
	}
}

func TestACohortDoesNotShrinkToAnUnwillingVoterThatLags(t *testing.T) {
	t.Parallel()
	w := &changeover{honestRing: newHonestRing(t, simring.Config{Peers: simring.Servers(4), Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})}
	require.NoError(t, w.app.Put("k", "saved"))
	w.old, w.fresh = w.Voters(0)[:3], w.Voters(0)[3:]
	w.fresh[0].Node.SetMetered(true)
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		return w.spares(to, m) && (to != w.fresh[0].Host || !is[*wire.Proposal](m))
	})
	for range 10 {
		require.NoError(t, w.app.Put("k", "last"))
	}
	leaveAll(w.old)
	w.Run(time.Minute)
	require.Len(t, w.Voters(0), 4)
	require.NoError(t, w.app.Put("k", "last"))
	w.Filter(nil)
	require.True(t, w.Await(2*time.Minute, func() bool { return len(w.Voters(0)) == 1 }))
	w.requireLastWrite(time.Minute)
}

// Voters of version 0.4 release both halves of a split whose rules they lack, and are then upgraded.
func TestHalvesThatOldVotersReleasedServeOnceThoseAreUpgraded(t *testing.T) {
	t.Parallel()
	w := &changeover{honestRing: newHonestRing(t, simring.Config{Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 8}})}
	require.NoError(t, w.app.Put("k", "last"))
	voters, first := w.Voters(0), w.Arc(0).Cohort
	w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		p, proposes := m.(*wire.Proposal)
		return !proposes || p.Cohort == first
	})
	for range 8 {
		w.Join(simring.PeerConfig{Metered: true})
	}
	require.True(t, w.Await(2*time.Hour, func() bool {
		return !slices.ContainsFunc(voters, func(p *simring.Peer) bool { return p.Holding(0).Epoch == 0 })
	}), "set-up: the arc splits")
	for _, p := range voters {
		restartFrom(p, func(record *wire.Holding) []kv.Range {
			if record.Duty != wire.DutyFollow {
				return nil
			}
			record.Duty, record.Lineage.Links = wire.DutyRelease, nil
			return []kv.Range{blocklog.Records(record.Lineage.Cohort.Hash())}
		})
	}
	w.requireLastWrite(time.Minute)
	for _, half := range (ring.Arc{}).Halves() {
		require.NoError(t, w.serves(w.keyIn(half), time.Minute))
	}
}

func TestNewcomersThatLackABurstAreSeatedOnlyOnceTheyHaveIt(t *testing.T) {
	t.Parallel()
	if openbug.MayFail(t, "CP2", "they still lag") {
		return
	}
	w := newChangeover(t, 4, 3, 7, homeLink(2))
	// Such a downlink comes with an uplink far below the minimum, on which one piece of a copy holds votes up for 20 s.
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		return !is[*wire.CopyAsk](m) || !slices.Contains(simring.Hosts(w.fresh...), to)
	})
	w.requireServiceAfterBurst(12)
}

func TestAnArcServesWhileASlowVoterSuppliesACopy(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "HO7", "a put was not served") {
		return
	}
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(4), Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	for i := range 16 {
		require.NoError(t, w.app.Put(fmt.Sprint(i), string(make([]byte, 1_000_000))), "set-up")
	}
	w.Run(10 * time.Second)
	prune(w.Peers)
	others := slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool { return p.Holding(0).Role != node.RoleVoter })
	slow, newcomer := others[2], w.admitNear(ring.Arc{}, simring.PeerConfig{Link: homeLink(5)})
	slow.SetLink(homeLink(2))
	fetched := false
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		fetched = fetched || is[*wire.CopyFetch](m) && to == slow.Host
		return true
	})
	others[1].Kill()
	w.Run(10 * time.Second)
	require.NoError(t, w.app.Put("k", "served"), "set-up: the slow voter is needed, and is enough")
	newcomer.Restart()
	for end := w.Elapsed() + 3*time.Minute; w.Elapsed() < end; w.Run(time.Second) {
		require.NoError(t, w.app.Put("k", "served"), "a put was not served")
	}
	require.True(t, fetched, "set-up: the slow voter supplies a piece")
}

func TestNewcomersOnSlowLinesCatchUpWithABurstInThreeMinutes(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "CP2", "they still lag") {
		return
	}
	for megabytes := 12; megabytes < 18; megabytes++ {
		w := newChangeover(t, 4, 3, 7, homeLink(2))
		w.burst(megabytes)
		for end := w.Elapsed() + 3*time.Minute; !w.allAreIn(); w.Run(time.Second) {
			_ = w.app.Put("k", "served") // HO7 may fail it
			require.Less(t, w.Elapsed(), end, "they still lag")
		}
	}
}

func (w *changeover) burst(megabytes int) {
	for i := range megabytes {
		w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(i), Value: make([]byte, 1_000_000)}}})
		w.Run(200 * time.Millisecond)
	}
}

func (w *changeover) requireServiceAfterBurst(megabytes int) {
	t := w.t
	w.burst(megabytes)
	for end := w.Elapsed() + 3*time.Minute; !w.allAreIn(); w.Run(time.Second) {
		require.NoError(t, w.app.Put("k", "served"))
		require.Less(t, w.Elapsed(), end, "they still lag")
	}
}

func TestALeaverWithTheLastCopyIsNotToldToStop(t *testing.T) {
	t.Parallel()
	w := newChangeover(t, 1, 1, 1, sim.Link{})
	leaveAll(w.old)
	w.handOver()
	w.Run(time.Minute)
	warnings := fmt.Sprint(w.old[0].Node.Status().Warnings)
	require.Contains(t, warnings, "may have the last copy")
	require.NotContains(t, warnings, "safe to stop")
}

func TestNewcomersThatLagKeepNoDeadVoterSeated(t *testing.T) {
	t.Parallel()
	w := newChangeover(t, 4, 4, 19, sim.Link{})
	quick := w.fresh[3]
	w.fresh = w.fresh[:3]
	w.starve()
	for i := range 3 {
		require.NoError(t, w.app.Put(fmt.Sprint(i), string(make([]byte, 1_000_000))))
	}
	w.Voters(0)[3].Kill()
	require.True(t, w.Await(time.Minute, func() bool { return w.seated(0, quick) == 1 }))
	require.NoError(t, w.app.Put("k", "served"))
}
