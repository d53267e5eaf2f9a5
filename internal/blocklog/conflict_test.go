package blocklog_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// scanCounter counts the scans of a disk.
type scanCounter struct {
	kv.Disk
	scans int
}

func (d *scanCounter) Scan(within kv.Range, visit func(key, value []byte) bool) {
	d.scans++
	d.Disk.Scan(within, visit)
}

// commitBlocks commits some empty blocks, and names them.
func commitBlocks(h *rostertest.Holder, count int) (names []wire.BlockName) {
	for range count {
		b := h.Add(h.Log.Root(), h.Log.Root().Round.Next())
		h.Log.Commit(b, nil)
		names = append(names, wire.BlockName{Height: b.Height, Hash: b.Hash})
	}
	return names
}

func rivalOf(name wire.BlockName) wire.BlockName {
	name.Hash[0]++
	return name
}

// Each request names the last block that its client saw. In a busy arc most of those are dozens of blocks old.
func TestRequestsThatNameOldBlocksDoNotEachReadTheDisk(t *testing.T) {
	h := rostertest.New(t, 0)
	disk := &scanCounter{Disk: h.Disk.Disk}
	h.Disk.Disk = disk
	names := commitBlocks(h, 100)
	for range 10 {
		names = append(names, commitBlocks(h, 20)...)
		before := disk.scans
		for _, name := range names {
			require.False(t, h.Log.Excludes(name))
			require.True(t, h.Log.Excludes(rivalOf(name)))
		}
		require.LessOrEqual(t, disk.scans-before, 1)
	}
}

func TestALogKnowsItsOwnHistoryAsFarBackAsItKeepsBlocks(t *testing.T) {
	h := rostertest.New(t, 0)
	names := commitBlocks(h, 50)
	require.True(t, h.Log.Excludes(rivalOf(names[0])))
	for range 2 {
		h.Log.Prune(math.MaxUint64, 0)
		names = append(names, commitBlocks(h, 50)...)
	}
	for _, log := range []*blocklog.Log{h.Log, blocklog.Open(h.Disk, h.Keys.Cohort)} {
		for i, name := range names {
			require.False(t, log.Excludes(name))
			require.Equal(t, i >= 50, log.Excludes(rivalOf(name)), "height %d", name.Height)
		}
	}
}

// commitAt commits a block for each time, and gives what a client with its receipt has seen.
func commitAt(log *blocklog.Log, term uint64, times ...wire.Time) (seen []wire.Seen) {
	for _, at := range times {
		root := log.Root()
		record := &wire.Block{Round: root.Round.Next(), Height: root.Height + 1, Parent: root.Hash, Time: at}
		if term != root.Round.Term {
			record.Round = wire.Round{Term: term}
		}
		b := log.Execute(safety.HashBlock(record), root)
		log.Keep(b)
		log.Commit(b, nil)
		seen = append(seen, wire.Seen{Committed: wire.BlockName{Height: b.Height, Hash: b.Hash}, Since: b.Round.TermStart(b.Height), Time: at, Opening: b.Outcome().Opening})
	}
	return seen
}

func holderUnder(t *testing.T, rules uint32) *rostertest.Holder {
	h := rostertest.New(t, 0)
	h.Keys.Rules = rules
	return h
}

func TestATermOwnsItsBlocksHoweverItsTimeSwings(t *testing.T) {
	h, copier := holderUnder(t, 5), holderUnder(t, 5)
	seen := commitAt(h.Log, 0, 500, 900, 100, 600)
	seen = append(seen, commitAt(h.Log, 1, 500, 100, 900)...)
	copier.Disk.Write(nil, blocklog.Records(copier.Cohort.ID))
	changes, _ := blocklog.Install(new(h.Log.Root().Base(h.Cohort.ID)))
	copier.Disk.Write(changes)

	logs := []*blocklog.Log{blocklog.Open(h.Disk, h.Keys.Cohort), blocklog.Open(copier.Disk, h.Keys.Cohort)}
	for _, next := range []struct {
		term  uint64
		times []wire.Time
	}{{1, []wire.Time{400, 500}}, {2, []wire.Time{2000, 50}}} {
		commitAt(logs[1], next.term, next.times...)
		seen = append(seen, commitAt(logs[0], next.term, next.times...)...)
		for _, log := range logs {
			for _, s := range seen {
				require.False(t, log.ExcludesTerm(&s), "%+v", s)
			}
			for _, at := range []wire.Time{99, 901} {
				rival := seen[5]
				rival.Committed, rival.Time = rivalOf(rival.Committed), at
				require.True(t, log.ExcludesTerm(&rival), "at %d", at)
			}
		}
	}
	first := seen[4]
	first.Committed = rivalOf(first.Committed)
	require.True(t, logs[0].ExcludesTerm(&first))
}

// A base that was stored without its term's times says nothing of them, and nor do later ones of that term.
func TestATermOfUnknownTimesExcludesNoTime(t *testing.T) {
	h := holderUnder(t, 4)
	seen := commitAt(h.Log, 0, 500, 100, 900, 500)
	fields, _, err := msgp.ReadArrayHeaderBytes(wire.Bytes(new(h.Log.Root().Base(h.Cohort.ID))))
	require.NoError(t, err)
	require.EqualValues(t, 6, fields, "the second release must decode it")

	h.Keys.Rules = 5
	log := blocklog.Open(h.Disk, h.Keys.Cohort)
	seen = append(seen, commitAt(log, 0, 600, 700)...)
	seen = append(seen, commitAt(log, 1, 800)...)
	for _, s := range seen {
		require.False(t, log.ExcludesTerm(&s), "%+v", s)
	}
}

// A recovery names a tip by its hash, and only some of the survivors may have committed it.
func TestATipIsTheSameOnceCommitted(t *testing.T) {
	h := holderUnder(t, 5)
	commitAt(h.Log, 0, 500)
	b := h.Add(h.Log.Root(), h.Log.Root().Round.Next())
	pending := h.Log.Tip(b)
	h.Log.Commit(b, nil)
	require.Equal(t, pending, h.Log.Tip(b))
}

// The rival's term begins at the same height, and spans the same times.
func TestATermIsToldFromItsTwinByItsFirstBlock(t *testing.T) {
	for term := range uint64(2) {
		h, rival := holderUnder(t, 6), holderUnder(t, 6)
		require.False(t, h.Log.ExcludesTerm(&wire.Seen{Since: 1}), "it is asked before its first block")
		seen, other := commitAt(h.Log, term, 100, 500, 900), commitAt(rival.Log, term, 101, 500, 900)
		require.True(t, h.Log.ExcludesTerm(&other[1]))

		log := blocklog.Open(h.Disk, h.Keys.Cohort)
		seen = append(seen, commitAt(log, term, 950)...)
		require.Equal(t, seen[0].Opening, seen[3].Opening, "a restart keeps it")
		commitAt(log, term+1, 1000)
		require.True(t, log.ExcludesTerm(&other[1]))
		for _, s := range seen {
			require.False(t, log.ExcludesTerm(&s), "%+v", s)
		}
	}
	require.Zero(t, commitAt(holderUnder(t, 5).Log, 0, 100)[0].Opening, "stored certificates name none")
}
