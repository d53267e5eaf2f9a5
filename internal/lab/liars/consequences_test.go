package liars_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/evidence"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// With few voters shown the second block, the first is certified and nobody complains.
func TestAVoterThatIsShownOtherBlocksKeepsUp(t *testing.T) {
	t.Parallel()
	w := servers(t, 28)
	liar, dupe := w.Coordinator(0), w.Voters(0)[9]
	liar.Intercept(func(to host.Addr, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok && to.ID == dupe.ID() {
			return edited(p, func(b *wire.Block) { b.Time++ })
		}
		return m
	})
	took := w.serve(15 * time.Second)
	require.Less(t, took[len(took)/2], briskWrite)
	w.Run(time.Second)
	require.Equal(t, liar.Holding(0).Height, dupe.Holding(0).Height)
}

func TestVotersThatNeverVoteLoseTheirSeatsForAWhile(t *testing.T) {
	t.Parallel()
	for _, behaviour := range []string{"silent", "junk"} {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			w := servers(t, 32)
			lying := w.corrupt(behaviour, w.Voters(0)[1:1+faults])
			w.serve(3 * time.Minute) // two batches, since some signed the first blocks
			require.Zero(t, w.seated(lying))
			clear(w.lies)
			w.Run(evidence.NeglectLasts - 3*time.Minute)
			require.Zero(t, w.seated(lying))
			w.Run(6 * time.Minute)
			require.Empty(t, w.Coordinator(0).Node.Status().Barred)
			require.Zero(t, w.seated(lying), "the end of a bar is no churn")
			w.Voters(0)[voters-1].Kill()
			w.Run(time.Minute)
			require.Equal(t, faults, w.seated(lying))
		})
	}
}

// The coordinator hides a voter's votes and sends it nothing but pings, and f - 1 accomplices hear
// nothing from it either, so all of them bear witness.
func TestStarvedVoterIsNotFramed(t *testing.T) {
	t.Parallel()
	w := servers(t, 28)
	gang, victim := simring.Hosts(w.nextCoordinators()...), w.Voters(0)[10]
	witnesses := map[wire.Key]bool{}
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Witness:
			witnesses[m.Voter] = true
		case *wire.Proposal, *wire.Chain, *wire.Summons:
			return to != victim.Host || !slices.Contains(gang, from)
		}
		return true
	})
	w.serve(3 * time.Minute)
	require.Len(t, witnesses, faults-1, "the coordinator's own word crosses no link")
	require.Equal(t, 1, w.seated([]*simring.Peer{victim}))
}

// A coordinator is restored from a backup, is led to take the same term again, and proposes another
// block in the same round. That is no lie, and costs it nothing.
func TestRestoredCoordinatorCannotBeFramed(t *testing.T) {
	t.Parallel()
	w := servers(t, 28)
	w.round()
	first, heir := w.Voters(0)[0], w.Voters(0)[1]
	backup := heir.Disk().Backup()
	var blocks []wire.Block
	var end *wire.TermEnd
	restored := false
	w.Filter(func(from, _ *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.TermEnd:
			end = m
		case *wire.Proposal:
			if from == heir.Host {
				blocks = append(blocks, m.Block)
			}
			return restored // so that the round is still open afterwards
		}
		return true
	})
	first.Kill()
	require.True(t, w.RunUntil(10*time.Second, func() bool { return len(blocks) > 0 }))
	heir.Kill()
	heir.Disk().Restore(backup)
	heir.Restart()
	restored = true
	w.Voters(0)[2].Process().Send(heir.Addr(), end)
	w.serve(20 * time.Second)

	twice := slices.ContainsFunc(blocks, func(b wire.Block) bool { return b.Round == blocks[0].Round && b.Time != blocks[0].Time })
	require.True(t, twice, "the test must lead it to propose twice in a round")
	require.Equal(t, 1, w.seated([]*simring.Peer{heir}))
	w.expectNobodyFramed()
}

// It is nearest, so it is offered the role whenever it looks well, and has it in every new epoch.
func TestFailingCoordinatorStopsGettingTheRole(t *testing.T) {
	t.Parallel()
	for _, behaviour := range []string{"censor", "crawl"} {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			w := servers(t, 28)
			liar := w.corrupt(behaviour, w.Voters(0)[:1])[0]
			w.serve(time.Minute)
			epoch := w.Arc(0).Epoch
			w.Voters(0)[8].Leave()
			took := w.serve(3 * time.Minute)
			require.Greater(t, w.Arc(0).Epoch, epoch)
			require.NotEqual(t, liar, w.Coordinator(0))
			require.Less(t, took[len(took)-1], 1500*time.Millisecond)
		})
	}
}

// Slow disks make every coordinator look as if it crawled.
func TestSlowCohortStopsBlamingItsCoordinators(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(voters)
	for i := range peers {
		peers[i].Sync = time.Duration(i%2) * 400 * time.Millisecond
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers})
	w.serve(2 * time.Minute)
	term := w.Arc(0).Term
	w.serve(time.Minute)
	require.LessOrEqual(t, w.Arc(0).Term, term+voters, "the role goes at most back to the nearest")
	require.Len(t, w.Voters(0), voters)
}

func TestCandidatesThatNeverGetReadyHoldNothingUp(t *testing.T) {
	t.Parallel()
	w := servers(t, 40)
	lying := w.corrupt("never_ready", w.Standbys(0)[:faults])
	leavers := w.Voters(0)[3:6]
	for _, p := range leavers {
		p.Leave()
	}
	w.serve(150 * time.Second)
	require.Positive(t, w.liesTold())
	require.Zero(t, w.seated(slices.Concat(lying, leavers)))
	require.Len(t, w.Voters(0), voters)
}

// No block is ever certified, so each term leaves one more with the voters.
func TestUncertifiedBlocksDoNotPileUp(t *testing.T) {
	t.Parallel()
	w := servers(t, voters)
	w.round()
	voter, stuck := w.Voters(0)[9], true
	records := func() (count int) {
		voter.Disk().Scan(blocklog.Records(w.Arc(0).Cohort), func(_, _ []byte) bool { count++; return true })
		return count
	}
	before := records()
	w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		_, isBallot := m.(*wire.Ballot)
		return !isBallot || !stuck
	})
	w.writer.Go(putAll("", "v", "k"))
	require.True(t, w.Await(20*time.Minute, func() bool { return voter.Holding(0).Term > 60*(voters+1) }))
	require.LessOrEqual(t, records(), before+16)
	stuck = false
	w.round()
}

// counting notes the batches that fail.
type counting struct {
	identity.Scheme
	spoilt int
}

func (c *counting) Verify(claims ...identity.Claim) bool {
	ok := c.Scheme.Verify(claims...)
	if !ok && len(claims) > 1 {
		c.spoilt++
	}
	return ok
}

func TestJunkBallotsSpoilFewBatches(t *testing.T) {
	t.Parallel()
	scheme := &counting{Scheme: sim.Scheme}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(voters), Scheme: scheme})
	w.round()
	w.corrupt("junk", w.Voters(0)[1:1+faults])
	for range 200 {
		_, err := w.reader.Do(client.Op{Kind: client.OpGet, Key: "k"})
		require.NoError(t, err)
	}
	require.Positive(t, scheme.spoilt)
	require.LessOrEqual(t, scheme.spoilt, 3*faults)
}

// The first liar passes the role on before any other voter holds the entry that it censors.
func TestCoordinatorThatOnlyPassesTheRoleOnStopsGettingIt(t *testing.T) {
	t.Parallel()
	w := servers(t, 28)
	w.round()
	w.corrupt("relay", w.nextCoordinators())
	w.serve(time.Minute)
	took := w.serve(3 * time.Minute)
	require.Less(t, took[len(took)-1], time.Second)
}
