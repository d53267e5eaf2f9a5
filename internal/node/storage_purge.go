package node

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A deleted value lingers in four places, one after another at worst: the memo of a transaction
// that read it (about an hour), old blocks and archives (half an hour), a spare (freshFor),
// and the store's files (purgeGap, and catchUpFor while the purge waits for spares).
const (
	purgeGap = 12 * time.Hour
	// ErasedWithin is when a deleted value has left the files of every peer that stayed connected.
	ErasedWithin = 16 * time.Hour
)

var purgeKey = []byte("np")

// turn numbers the present stretch of a chore that recurs by the wall clock, so that restarts do
// not put it off. Different positions fall due at different times.
func (st *storage) turn(at ring.Position, gap time.Duration) []byte {
	offset := time.Duration(float64(at) / (1 << 64) * float64(gap))
	return binary.AppendVarint(nil, int64(wire.TimeOf(st.Host.Now()).Add(offset))/gap.Milliseconds())
}

func (st *storage) purge() {
	st.ancestry.tidyPasts()
	if st.roomIsScarce() {
		st.emptyArchives()
	}
	// Neighbours share arcs, so the position is hashed again to spread their turns.
	at := ring.PositionOf([]byte(identity.Position(&st.Card).String()))
	turn := kv.Change{Key: purgeKey, Value: st.turn(at, purgeGap)}
	last := st.Disk.Get(purgeKey)
	if last == nil {
		st.Disk.Write([]kv.Change{turn})
	}
	if last == nil || st.purging {
		return
	}
	due := !bytes.Equal(last, turn.Value)
	if due {
		due = st.freshenSpares()
	}
	if due || st.wastesScarceRoom() {
		st.beginPurge(func() {
			if due {
				st.Disk.Write([]kv.Change{turn})
			}
		})
	}
}

func (st *storage) beginPurge(done func()) {
	st.purging, st.unpurgedBlocks = true, 0
	st.Disk.Purge(func() {
		st.purging = false
		done()
	})
}

func (st *storage) roomIsScarce() bool {
	used, free := st.Disk.Usage()
	return free < used/4
}

// wastesScarceRoom reports whether a purge would give a nearly full disk enough back to be worth rewriting the store.
func (st *storage) wastesScarceRoom() bool {
	used, _ := st.Disk.Usage()
	return st.roomIsScarce() && st.storedBytes() < used-used/5
}

// emptyArchives drops the blocks of the ended epochs whose successors work. They only spare a lagging holder a copy.
func (st *storage) emptyArchives() {
	for _, record := range st.leftovers {
		if record.Duty == wire.DutyArchive && st.succeeded(record.Arc.Arc) {
			blocklog.DropBlocks(st.Disk, cohortOf(record))
		}
	}
}

// Recent blocks and overwritten values count towards no budget, and can fill a small disk between two upkeeps. So after each
// blocksLookBytes, the blocks of all arcs are held to one part in blocksShare of the disk, or to what one arc's may take.
const (
	blocksShare     = 4
	blocksLookBytes = 1 << 20
)

func (st *storage) fitWasteToDisk(committedBytes int) {
	if st.unlookedBlocks += committedBytes; st.unlookedBlocks < blocksLookBytes {
		return
	}
	st.unlookedBlocks, st.unpurgedBlocks = 0, st.unpurgedBlocks+uint64(st.unlookedBlocks)
	used, free := st.Disk.Usage()
	st.pruneBeyond(max(used/blocksShare+free/blocksShare, blocklog.MaxKeptBytes))
	// A store that is mostly waste is cheap to rewrite, and the third condition bounds how often.
	if !st.purging && free < used/2 && st.unpurgedBlocks > used/16 && st.storedBytes() < used/2 {
		st.beginPurge(func() {})
	}
}

// pruneBeyond prunes the arc that keeps most. One that keeps all is within its own bound.
func (st *storage) pruneBeyond(limitBytes uint64) {
	var kept uint64
	var most *replica.Replica
	for _, h := range st.arcs.all() {
		if r := h.replica; r != nil {
			if kept += uint64(r.KeptBytes()); most == nil || r.KeptBytes() > most.KeptBytes() {
				most = r
			}
		}
	}
	if kept > limitBytes && kept > uint64(most.KeptBytes()) {
		most.Prune()
	}
}

func (st *storage) makeRoom(leftBytes uint64) {
	st.copier.DropSnapshots()
	st.planner.DropPins()
	st.shedSpares(0)
	st.emptyArchives()
	// Recent blocks spare a lagging holder a copy, so they stay while there is room to compact them.
	// Each pruning drops one of their two segments.
	for room := uint64(2 * blocklog.MaxKeptBytes); room > leftBytes && room > 0; room -= blocklog.MaxKeptBytes {
		for _, h := range st.arcs.all() {
			if h.replica != nil {
				h.replica.Prune()
			}
		}
	}
}
