package blocklog_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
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
