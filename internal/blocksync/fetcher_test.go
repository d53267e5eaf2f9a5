package blocksync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/blocksync"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type terms struct{ coordinator wire.Key }

func (t terms) Coordinator() wire.Key     { return t.coordinator }
func (terms) Timeout() time.Duration      { return time.Second }
func (terms) LastProposal() time.Duration { return 0 }

// holder does with certificates what a replica does.
type holder struct {
	*rostertest.Holder
	fetcher       *blocksync.Fetcher
	needsSnapshot bool
}

func newHolder(base *rostertest.Holder) *holder {
	h := &holder{Holder: base}
	h.fetcher = blocksync.NewFetcher(blocksync.Config{
		Roster: h.Roster, Log: h.Log, Terms: terms{h.ID(0)}, Absorb: h.absorb, Advanced: func() {}, Doubted: func() {},
		Admits: func(wire.Key) bool { return true }, Apply: func(b *blocklog.Block) { h.Log.Commit(b, nil) },
		NeedsSnapshot: func() { h.needsSnapshot = true },
	})
	return h
}

func (h *holder) absorb(from wire.Key, checked safety.Cert) {
	cert := checked.Record()
	if h.Log.Certified(cert) != nil {
		h.Voter.Raise(checked)
	} else {
		h.fetcher.Want(from, cert)
	}
	h.commit(cert)
}

func (h *holder) commit(cert *wire.Cert) {
	if commit := cert.Vote.Commit; commit != nil && h.Log.Find(commit.Block) != nil {
		h.Log.SetLastCommit(cert)
		for _, b := range h.Log.Uncommitted(h.Log.Find(commit.Block)) {
			if b.Hash == commit.Block {
				h.Log.Commit(b, cert)
			} else {
				h.Log.Commit(b, nil)
			}
		}
	}
}

// grow certifies a block in each round, with values of so many bytes, and commits what that allows.
func (h *holder) grow(bytes int, rounds ...wire.Round) (high *wire.Cert) {
	for _, round := range rounds {
		entry := txn.Unsigned(wire.StepProbe, wire.Txn{Ops: []wire.Op{{Kind: wire.OpPut, Value: make([]byte, bytes)}}})
		high = h.Certify(h.Add(h.Log.Certified(h.Voter.High()), round, entry))
		h.commit(high)
	}
	return high
}

// fetchFrom tells the holder of a source's certificate, and counts the answers that it then needs.
func (h *holder) fetchFrom(t *testing.T, source *holder) (answers int) {
	h.fetcher.OnChain(source.Self, &wire.Chain{High: source.Voter.High()})
	for fetches, _ := rostertest.Take[*wire.Fetch](h.Holder); len(fetches) > 0; fetches, _ = rostertest.Take[*wire.Fetch](h.Holder) {
		source.fetcher.OnFetch(h.Self, fetches[0])
		chains, _ := rostertest.Take[*wire.Chain](source.Holder)
		for _, chain := range chains {
			require.Less(t, len(wire.Encode(nil, chain)), wire.MaxMessageBytes)
			h.fetcher.OnChain(source.Self, chain)
			answers++
		}
		require.Less(t, answers, 20)
	}
	require.Equal(t, source.Voter.High(), h.Voter.High())
	require.Equal(t, source.Log.Root().Hash, h.Log.Root().Hash)
	require.False(t, h.fetcher.Behind())
	return answers
}

func pair(t *testing.T) (source, laggard *holder) {
	return newHolder(rostertest.New(t, 0)), newHolder(rostertest.New(t, 1))
}

func openings(count uint64) (rounds []wire.Round) {
	for term := range count {
		rounds = append(rounds, wire.Round{Term: term + 1})
	}
	return rounds
}

func TestAnyRunOfCertifiedBlocksCanBeFetched(t *testing.T) {
	for name, run := range map[string]struct {
		bytes   int
		rounds  []wire.Round
		answers int
	}{
		"one term":                     {10, []wire.Round{{Step: 1}, {Step: 2}, {Step: 3}}, 1},
		"large and uncommitted":        {7 << 20, openings(3), 3},
		"large and committed together": {7 << 20, append(openings(2), wire.Round{Term: 2, Step: 1}), 3},
		"more blocks than one message": {0, openings(1100), 2},
	} {
		t.Run(name, func(t *testing.T) {
			source, laggard := pair(t)
			source.grow(run.bytes, run.rounds...)
			require.Equal(t, run.answers, laggard.fetchFrom(t, source))
		})
	}
}

func TestOnlyBlocksThatACertificateProvesAreTaken(t *testing.T) {
	source, _ := pair(t)
	high := source.grow(10, openings(2)...)
	blocks := source.Log.Chain(&wire.Fetch{}, high).Blocks
	other, forged := blocks[0], *high
	other.Time++
	forged.Quorum.Signatures = slices.Repeat(high.Quorum.Signatures[:1], len(high.Quorum.Signatures))
	for name, chain := range map[string]*wire.Chain{
		"no certificate":      {Blocks: blocks},
		"a false certificate": {Blocks: blocks, High: &forged},
		"another block":       {Blocks: []wire.Block{other}, High: high},
		"another ancestor":    {Blocks: []wire.Block{other, blocks[1]}, High: high},
	} {
		_, laggard := pair(t)
		laggard.fetcher.OnChain(source.Self, chain)
		require.Empty(t, laggard.Log.Pending(), name)
	}
}

func TestABlockThatNeverComesIsNoLongerWaitedFor(t *testing.T) {
	source, laggard := pair(t)
	laggard.fetcher.OnChain(source.Self, &wire.Chain{High: source.grow(10, openings(1)...)})
	require.True(t, laggard.fetcher.Behind())
	laggard.Run(10 * time.Second)
	require.False(t, laggard.fetcher.Behind())
	_, asked := rostertest.Take[*wire.Fetch](laggard.Holder)
	require.Greater(t, len(slices.Compact(asked)), 3, "it asks one voter after another")

	laggard.fetcher.OnChain(source.Self, &wire.Chain{High: source.grow(10, wire.Round{Term: 1, Step: 1})})
	laggard.Run(time.Minute)
	require.True(t, laggard.fetcher.Behind(), "a committed block exists somewhere")
}

func TestASnapshotIsNeededOnlyIfEnoughVotersHavePrunedACommittedBlock(t *testing.T) {
	source, laggard := pair(t)
	sayPruned := func(high *wire.Cert, seats ...int) bool {
		for _, seat := range seats {
			laggard.fetcher.OnChain(laggard.ID(seat), &wire.Chain{High: high, Pruned: true})
		}
		return laggard.needsSnapshot
	}
	require.False(t, sayPruned(source.grow(10, wire.Round{Step: 1}), 0, 2, 3, 4, 5, 6))
	commit := source.grow(10, wire.Round{Step: 2})
	require.False(t, sayPruned(commit, 2, 3, 3))
	require.True(t, sayPruned(commit, 4))
}

func TestARestartOutlastsAVoterThatReportsALostBlock(t *testing.T) {
	source, h := newHolder(rostertest.New(t, 0)), newHolder(rostertest.Started(t, 1))
	done := false
	restart := blocksync.NewRestart(h.fetcher, nil, func() { done = true })
	h.fetcher.Doubted = restart.Resume
	restart.Resume()
	restart.OnStanding(h.ID(0), h.Standing(0, source.grow(10, openings(1)...)))
	for _, seat := range []int{2, 3, 4} {
		restart.OnStanding(h.ID(seat), h.Standing(seat, nil))
	}
	h.Run(time.Minute)
	require.False(t, done, "it has caught up with only four of the five that it needs")
	_, probed := rostertest.Take[*wire.Probe](h.Holder)
	require.Contains(t, probed, 5)
	restart.OnStanding(h.ID(5), h.Standing(5, nil))
	h.Run(time.Second)
	require.True(t, done)
}
