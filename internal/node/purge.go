package node

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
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
func (n *Node) turn(at ring.Position, gap time.Duration) []byte {
	offset := time.Duration(float64(at) / (1 << 64) * float64(gap))
	return binary.AppendVarint(nil, int64(wire.TimeOf(n.Host.Now()).Add(offset))/gap.Milliseconds())
}

func (n *Node) purge() {
	n.tidyPasts()
	// Neighbours share arcs, so the position is hashed again to spread their turns.
	at := ring.PositionOf([]byte(identity.Position(&n.Card).String()))
	turn := kv.Change{Key: purgeKey, Value: n.turn(at, purgeGap)}
	last := n.Disk.Get(purgeKey)
	if last == nil {
		n.Disk.Write([]kv.Change{turn})
	}
	if last == nil || n.purging {
		return
	}
	due := !bytes.Equal(last, turn.Value)
	if due {
		due = n.freshenSpares()
	}
	if due || n.wastesScarceRoom() {
		n.purging = true
		n.Disk.Purge(func() {
			n.purging = false
			if due {
				n.Disk.Write([]kv.Change{turn})
			}
		})
	}
}

// wastesScarceRoom reports whether a purge would give a nearly full disk enough back to be worth rewriting the store.
func (n *Node) wastesScarceRoom() bool {
	used, free := n.Disk.Usage()
	return free < used/4 && holdings{n}.StoredBytes() < used-used/5
}

// MakeRoom gives up whatever the peer stores and need not, because its disk is about to fill.
func (n *Node) MakeRoom(leftBytes uint64) {
	n.copier.DropSnapshots()
	n.shedSpares(0)
	// Recent blocks spare a lagging holder a copy, so they stay while there is room to compact them.
	// Each pruning drops one of their two segments.
	for room := uint64(2 * blocklog.MaxKeptBytes); room > leftBytes && room > 0; room -= blocklog.MaxKeptBytes {
		for _, h := range n.holdings {
			if h.replica != nil {
				h.replica.Prune()
			}
		}
	}
}
