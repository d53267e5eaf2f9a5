package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// expectRecovery has the liar leave for good. 18 honest voters and 7 standbys remain, on a perfect network.
func (p *puppet) expectRecovery(wait time.Duration) {
	p.Run(time.Second)
	p.peer.Kill()
	p.Run(wait)
	defer func() {
		if p.t.Failed() {
			for _, peer := range p.Peers {
				if peer != p.peer {
					peer.Restart()
				}
			}
			p.Run(10 * time.Minute)
			p.t.Logf("after restarting every honest peer at once: write: %v", p.NewApp("shop").Put("after", "a restart"))
		}
	}()
	err := p.writer.Put("after", "the liar")
	_, readErr := p.reader.Get("{g}value")
	current := 0
	for _, v := range p.voters[1:] {
		if arc := v.Holding(0); arc != nil && arc.Current {
			current++
		}
	}
	p.t.Logf("%v later: %d of 18 honest voters are current, at term %d; write: %v; read: %v", wait, current, p.Arc(0).Term, err, readErr)
	require.NoError(p.t, err)
}

// Voters shed a block that they signed. Its hidden certificate then names a block that nobody has.
func TestACertificateOfAShedBlockDoesNotStopTheArc(t *testing.T) {
	t.Parallel()
	p := takeOver(servers(t, 28))
	p.tell(p.voters[1:], &wire.Chain{Cohort: p.cohort, High: p.certifyLostBlock()})
	p.expectRecovery(time.Hour)
}

// Every voter restarts, and the liar answers each one's probe with that certificate.
func TestACertificateOfAShedBlockDoesNotStopRestarts(t *testing.T) {
	t.Parallel()
	p := takeOver(servers(t, 28))
	lost := p.certifyLostBlock()
	p.peer.SetLink(sim.Link{RTT: 10 * time.Millisecond})
	clear(p.heard)
	for _, v := range p.voters[1:] {
		v.Restart()
	}
	answered := map[int]bool{}
	require.True(t, p.RunUntil(10*time.Second, func() bool {
		for seat := 1; seat < voters; seat++ {
			for _, m := range p.heard[seat] {
				if probe, ok := m.(*wire.Probe); ok && !answered[seat] {
					answered[seat] = true
					standing := &wire.Standing{Probe: *probe, Voter: p.peer.ID(), High: lost}
					standing.Signature = p.sign("standing", standing)
					p.tell(p.voters[seat:seat+1], standing)
				}
			}
		}
		return len(answered) == voters-1
	}))
	p.expectRecovery(time.Minute)
}

// The control: the same, one term short of shedding.
func TestACertificateOfAKeptBlockDoesNotStopTheArc(t *testing.T) {
	t.Parallel()
	p := takeOver(servers(t, 28))
	var hidden []*wire.Cert
	for range 14 {
		hidden = append(hidden, p.certify(p.high))
	}
	p.tell(p.voters[1:], &wire.Chain{Cohort: p.cohort, High: hidden[12]})
	p.expectRecovery(time.Minute)
}

// probes are unsigned, so a peer needs no app's card to fill a block.
func probes(id byte, megabytes int) (entries []wire.Entry) {
	for i := range megabytes {
		entries = append(entries, txn.Unsigned(wire.StepProbe, wire.Txn{ID: wire.ID{id, byte(i)}, Ops: []wire.Op{{Kind: wire.OpPut, Value: make([]byte, 1<<20)}}}))
	}
	return entries
}

// Two certified, uncommitted blocks do not fit one Chain, and the older has no certificate that anyone keeps.
func TestTwoLargeUncommittedBlocksDoNotStopTheArc(t *testing.T) {
	t.Parallel()
	for name, megabytes := range map[string]int{"control, 5 MB each": 5, "7 MB each": 7} {
		t.Run(name, func(t *testing.T) {
			p := takeOver(servers(t, 28))
			first := p.certify(p.high, probes(1, megabytes)...)
			second := p.certify(first, probes(2, megabytes)...)
			p.tell(p.voters[1:], &wire.Chain{Cohort: p.cohort, High: second})
			p.expectRecovery(20 * time.Minute)
		})
	}
}

// While no voter reaches another, the liar says that the block of its hidden certificate is pruned. If all
// gave up their replicas, nobody could vouch for a copy or answer the stewards.
func TestOneLiarAndACutDoNotMakeEveryVoterGiveUpItsData(t *testing.T) {
	t.Parallel()
	p := takeOver(servers(t, 28))
	lost := p.certifyLostBlock()
	p.tell(p.voters[1:], &wire.Chain{Cohort: p.cohort, High: lost})
	p.Run(time.Second)
	heal := p.Cut(func(from, to *sim.Host) bool { return from != p.peer.Host && to != p.peer.Host })
	p.Run(2 * time.Minute)
	p.tell(p.voters[1:], &wire.Chain{Cohort: p.cohort, Pruned: true})
	p.Run(time.Second)
	heal()
	defer func() {
		copying := 0
		for _, v := range p.voters[1:] {
			if arc := v.Holding(0); arc != nil && arc.Copying {
				copying++
			}
		}
		t.Logf("%d of 18 honest voters are still copying", copying)
	}()
	p.expectRecovery(time.Hour)
}

// Each term adds a full block on top of the last, and none is committed.
func TestCertifiedBlocksDoNotPileUp(t *testing.T) {
	t.Parallel()
	p := takeOver(servers(t, 28))
	tip := p.high
	for i := range byte(3) {
		tip = p.certify(tip, probes(i, 6)...)
	}
	require.False(t, p.getsVotes(p.propose(tip, func(b *wire.Block) { b.Entries = probes(3, 1) })))
	p.expectRecovery(time.Minute)
}

// A voter that was away needs blocks that one certificate commits together, and that fit no message.
func TestLargeBlocksThatWereCommittedTogetherCanBeFetched(t *testing.T) {
	t.Parallel()
	p := takeOver(servers(t, 28))
	away := p.voters[voters-1]
	heal := p.Cut(func(from, to *sim.Host) bool { return from == away.Host || to == away.Host })
	second := p.certify(p.certify(p.high, probes(1, 7)...), probes(2, 7)...)
	p.tell(p.voters[1:], &wire.Chain{Cohort: p.cohort, High: second})
	p.expectRecovery(5 * time.Second)
	tails := 0
	p.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if chain, ok := m.(*wire.Chain); ok && to == away.Host && chain.Tail {
			tails++
		}
		return true
	})
	heal()
	require.True(t, p.Await(time.Minute, func() bool { return away.Holding(0).Height == p.voters[1].Holding(0).Height }))
	require.Positive(t, tails)
	require.Zero(t, away.Node.Status().HandoffBytesIn, "it took a copy instead")
}

// Any peer has a card, and an arc's blocks hold its counters in the clear.
func TestAPeerWithNoPlaceInAnArcIsNotGivenItsData(t *testing.T) {
	t.Parallel()
	w := servers(t, 40)
	_, err := w.writer.Do(client.Op{Kind: client.OpAdd, Key: "salary", Amount: 31337})
	require.NoError(t, err)
	stranger, standby := w.nearest(ring.Arc{})[len(w.Peers)-1], w.Standbys(0)[0]
	first, voter := w.Arc(0).Cohort, w.Voters(0)[5]
	givesBlocks := func(asker *simring.Peer) (given bool) {
		w.Filter(func(from, to *sim.Host, m wire.Message) bool {
			chain, ok := m.(*wire.Chain)
			given = given || ok && from == voter.Host && to == asker.Host && chain.Cohort == first && len(chain.Blocks) > 0
			return true
		})
		asker.Process().Send(voter.Addr(), &wire.Fetch{Cohort: first})
		w.Run(time.Second)
		return given
	}
	for _, p := range w.Peers {
		require.True(t, p.Holding(0) != nil || !givesBlocks(p), "%v", p)
	}
	require.True(t, givesBlocks(standby))

	w.Voters(0)[8].Leave()
	require.True(t, w.Await(2*time.Minute, func() bool { return voter.Holding(0).Cohort != first }))
	require.False(t, givesBlocks(stranger), "nor those of an epoch that has ended")
	require.True(t, givesBlocks(standby))
}

// A restarted voter first hears of the present term from a liar, which has changed the cohort that the
// term's end names. The signatures do not cover that field.
func TestATermEndThatNamesAnotherCohortIsNotKept(t *testing.T) {
	t.Parallel()
	w := servers(t, 28)
	w.round()
	cohort, seats := w.Arc(0).Cohort, w.Voters(0)
	victim, liar := seats[5], seats[9]
	liar.SetLink(sim.Link{RTT: 10 * time.Millisecond})
	liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		standing, ok := m.(*wire.Standing)
		if !ok || standing.End == nil {
			return m
		}
		end := *standing.End
		end.Cohort = wire.Hash{1}
		other := &wire.Standing{Probe: standing.Probe, Voter: standing.Voter, End: &end}
		other.Signature = liar.Signer.Sign(liar.Trust.Digest("standing", other))
		return other
	})
	strays := 0
	victim.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if timeout, ok := m.(*wire.Timeout); ok && timeout.End.Cohort != cohort {
			strays++
		}
		return m
	})
	victim.Kill()
	seats[0].Kill()
	w.round()
	victim.Restart()
	w.Run(5 * time.Second)
	took := w.round()
	t.Logf("it sent %d timeouts that name another cohort; a write then took %v", strays, took)
	require.Zero(t, strays)
}
