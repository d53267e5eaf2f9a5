package node_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// oneArc founds a ring whose single arc has four voters and never splits.
func oneArc(t *testing.T, peers []simring.PeerConfig, standbys uint8) *world {
	t.Helper()
	return newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: peers, Arcs: 1,
		Settings: wire.Settings{Voters: 4, Standbys: standbys, ArcPeers: 64},
	})
}

func putOf(key, value string) client.Txn {
	return client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: key, Value: []byte(value)}}}
}

// throughPeer starts a client that knows one address.
func (w *world) throughPeer(p *simring.Peer) *simring.App {
	file := *w.app.File
	file.Peers = []wire.Hint{{Addr: p.Addr().Dial}}
	return w.Connect(&file, sim.HostConfig{})
}

// The others have the block and not its certificate, and the restarted voter has the opposite.
func TestCertificateKnownOnlyToARestartedVoterStopsNothing(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "old")
	w.Run(time.Second)
	leader, restarted := w.voters("k")[0], w.voters("k")[3]
	restarted.Kill()
	w.put("k", "missed")
	w.Run(time.Second)
	height, told := w.arc("k").Height, false
	w.pass = func(from, to *sim.Host, m wire.Message) bool {
		if standing, ok := m.(*wire.Standing); ok && from == leader.Host {
			told = standing.High.Vote.Height > height+1
			return true
		}
		for _, cert := range certsIn(m) {
			if from == leader.Host && cert != nil && cert.Vote.Height > height+1 {
				return false
			}
		}
		return true
	}
	call := w.app.Go(putOf("k", "certified"))
	w.Run(150 * time.Millisecond)
	call.Cancel()
	restarted.Restart()
	require.True(t, w.RunUntil(time.Second, func() bool { return told }))
	leader.Kill()
	w.put("k", "new")
	w.expect("k", "new")
}

func TestOnlyLiveCoordinatorGetsAnotherTerm(t *testing.T) {
	t.Parallel()
	w := oneArc(t, []simring.PeerConfig{{}, {}, {NAT: true}, {NAT: true}}, 0)
	w.put("k", "old")
	leader, other := w.Peers[0], w.Peers[1]
	if w.coordinator("k") == other {
		leader, other = other, leader
	}
	other.Kill()
	leader.StepClock(time.Hour)
	w.app.Go(putOf("other", "in a block that the voters refuse"))
	w.Run(time.Second)
	leader.StepClock(-time.Hour)
	w.app.Timeout = 15 * time.Second
	w.put("k", "new")
}

// Four holders are too few to vouch for a copy to a cohort of 19, so the newcomers must go on
// asking for the old epoch's last blocks.
func TestNewcomersThatMissTheLastBlocksStillTakeOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Settings: wire.Settings{Voters: 19, ArcPeers: 64},
	})
	w.put("k", "v")
	var lostUntil time.Duration
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		if p, ok := m.(*wire.Proposal); ok && len(p.Block.Next) > 0 && lostUntil == 0 {
			lostUntil = w.Elapsed() + 10*time.Second
		}
		chain, ok := m.(*wire.Chain)
		return !ok || len(chain.Blocks) == 0 || w.Elapsed() > lostUntil
	}
	for range 15 {
		w.Join(simring.PeerConfig{})
	}
	require.True(t, w.Await(2*time.Minute, func() bool { return w.arc("k").Epoch > 0 }))
	require.Len(t, w.voters("k"), 19)
	w.Run(20 * time.Second)
	w.expect("k", "v")
	w.put("k", "new")
}

func TestRestartedPeerDoesNotRejoinAnEpochThatItSawEnd(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(5), 1)
	w.put("k", "v")
	leaver, teller := w.voters("k")[3], w.voters("k")[0]
	leaver.Node.Leave()
	require.True(t, w.Await(2*time.Minute, func() bool { return len(leaver.Node.Status().Arcs) == 0 }))
	leaver.Disk().AfterSync(func() {})
	w.Run(time.Second)
	leaver.Restart()
	w.Run(500 * time.Millisecond)
	teller.Process().Send(leaver.Addr(), &wire.Located{Lineage: &wire.Lineage{Cohort: w.Genesis.Founding.Cohorts[0]}})
	require.False(t, w.RunUntil(5*time.Second, func() bool { return len(leaver.Node.Status().Arcs) > 0 }))
}

func TestCohortIsProvedLongAfterACheckpoint(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(6), 7)
	w.put("k", "v")
	churnUntil := func(epoch uint64) {
		for now := w.arc("k").Epoch; now < epoch; now = w.arc("k").Epoch {
			if last := w.Peers[len(w.Peers)-1]; len(w.Peers) > 6 && last.Up() {
				last.Leave()
			} else {
				w.Join(simring.PeerConfig{})
			}
			require.True(t, w.Await(15*time.Minute, func() bool { return w.arc("k").Epoch > now }))
			w.Run(5 * time.Second)
		}
	}
	churnUntil(2)
	charter, arc := w.Genesis.Founding.Charter.Charter, w.arc("k")
	charter.Serial, charter.Anchors = 1, []wire.Anchor{{Epoch: arc.Epoch, Cohort: arc.Cohort}}
	checkpoint := w.Genesis.Sign(charter)
	for _, p := range w.Peers {
		require.NoError(t, p.Trust.Adopt(&checkpoint))
	}
	churnUntil(14)
	for _, p := range w.voters("k") {
		w.app = w.throughPeer(p)
		w.expect("k", "v")
	}
}

// A voter admits the entry, and the card runs out before the next coordinator can propose it.
func TestCardThatExpiresWhileItsEntryWaitsStopsNothing(t *testing.T) {
	t.Parallel()
	for life := 200 * time.Millisecond; life < 2*time.Second; life += 200 * time.Millisecond {
		t.Run(fmt.Sprint(life), func(t *testing.T) {
			w := oneArc(t, simring.Servers(4), 0)
			file, err := w.app.File.Device(sim.Scheme, nil, false, w.Now().Add(2*time.Second+life))
			require.NoError(t, err)
			device, start := w.Connect(&file, sim.HostConfig{}), w.Elapsed()
			require.NoError(t, device.Put("k", "in time"))
			w.put("k", "warm")
			w.Run(start + 2*time.Second - w.Elapsed())
			term := w.arc("k").Term
			w.coordinator("k").Freeze()
			device.Go(putOf("k", "at the last moment"))
			w.Run(3 * time.Second)
			w.put("other", "v")
			require.Equal(t, term+4+1, w.arc("k").Term, "a working coordinator was replaced")
		})
	}
}

// Each of its terms would otherwise leave the voters one more block to keep.
func TestCoordinatorThatRenewsItsTermForEverIsReplaced(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "v")
	stalling := w.coordinator("k")
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		_, isBallot := m.(*wire.Ballot)
		return !isBallot || to != stalling.Host
	}
	for range 100 {
		arc := w.arc("k")
		if arc.Coordinator != stalling.ID() {
			return
		}
		for _, p := range w.voters("k") {
			stalling.Process().Send(p.Addr(), &wire.Pass{Cohort: arc.Cohort, Term: arc.Term + 4})
		}
		w.Run(400 * time.Millisecond)
	}
	t.Fatal("the coordinator kept its role")
}

// Four honest voters hold the new epoch, and f liars say that they do. If the rest believed them, and
// gave up the old epoch for a copy, too few would ever vouch for it.
func TestLiarsCannotTalkNewcomersOutOfTheLastBlocks(t *testing.T) {
	t.Parallel()
	w := fourFoundersAnd15Newcomers(t)
	liars, lostUntil := simring.Hosts(w.Peers[4:10]...), time.Duration(0)
	w.pass = func(from, to *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Proposal:
			if len(m.Block.Next) > 0 && lostUntil == 0 {
				lostUntil = w.Elapsed() + 20*time.Second
			}
		case *wire.Chain:
			if len(m.Blocks) > 0 && w.Elapsed() < lostUntil && !slices.Contains(liars, to) {
				return false
			}
		case *wire.Located, *wire.Fetch:
			return true
		}
		return lostUntil == 0 || !slices.Contains(liars, from)
	}
	require.True(t, w.Await(2*time.Minute, func() bool { return w.arc("k").Epoch > 0 }))
	require.Len(t, w.voters("k"), 19)
	w.Run(40 * time.Second)
	w.put("k", "new")
}

// Seven hold the new epoch: enough to vouch for a copy, and too few to be believed at once.
func TestNewcomersThatNeverGetTheLastBlocksCopyInTheEnd(t *testing.T) {
	t.Parallel()
	w := fourFoundersAnd15Newcomers(t)
	old, lucky, ending := w.arc("k").Cohort, simring.Hosts(w.Peers[:7]...), false
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		if p, ok := m.(*wire.Proposal); ok && len(p.Block.Next) > 0 {
			ending = true
		}
		chain, ok := m.(*wire.Chain)
		return !ok || !ending || chain.Cohort != old || len(chain.Blocks) == 0 || slices.Contains(lucky, to)
	}
	require.True(t, w.Await(2*time.Minute, func() bool { return w.arc("k").Epoch > 0 }))
	w.Run(150 * time.Second)
	w.put("k", "new")
}

func fourFoundersAnd15Newcomers(t *testing.T) *world {
	t.Helper()
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Settings: wire.Settings{Voters: 19, ArcPeers: 64},
	})
	w.put("k", "v")
	for range 15 {
		w.Join(simring.PeerConfig{})
	}
	return w
}

// Two voters learn of a term from its proposal alone, so the last end that they hold is older.
func TestAnOldTermEndIsNotSentToAndFro(t *testing.T) {
	t.Parallel()
	w := oneCohort(t, simring.Servers(7))
	pair := w.voters("k")[5:]
	var end *wire.TermEnd
	bounces := 0
	w.pass = func(from, to *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Ballot:
			return false
		case *wire.TermEnd:
			if end = cmp.Or(end, m); slices.Contains(simring.Hosts(pair...), to) {
				if m.Term == end.Term && slices.Contains(simring.Hosts(pair...), from) {
					bounces++
				}
				return m.Term == end.Term
			}
		}
		return true
	}
	w.app.Go(putOf("k", "never certified"))
	require.True(t, w.RunUntil(time.Minute, func() bool {
		return end != nil && min(pair[0].Holding(0).Term, pair[1].Holding(0).Term) > end.Term
	}))
	bounces = 0
	pair[0].Process().Send(pair[1].Addr(), end)
	w.Run(500 * time.Millisecond)
	require.Equal(t, 1, bounces)
}
