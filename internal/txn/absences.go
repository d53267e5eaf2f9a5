package txn

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An absent key has no version to show that it was made and deleted again. So an arc keeps, for each
// app, a count of deleted keys and a little of the last few names. A mark is a place in that count.

const (
	recentDeletions = 32
	traceBytes      = 8
	// afterOwnDelete is set in a mark whose own transaction deletes the key, which is traced only as that is applied.
	afterOwnDelete = 1 << 7
)

type deletions struct {
	count uint64
	// traces has traceBytes for each recent name, oldest first.
	traces []byte
}

func deletionsOf(state kv.Reader, arc ring.Arc, app wire.ID) deletions {
	value := state.Get(deletionsKey(arc, app))
	if len(value) < 8 {
		return deletions{}
	}
	return deletions{binary.BigEndian.Uint64(value), value[8:]}
}

func traceOf(name wire.Name) []byte {
	return slices.Concat(name.Group[:traceBytes/2], name.Key[:traceBytes/2])
}

// mark has the arc's depth too, since the upper half of a split counts from 0.
func (d deletions) mark(arc ring.Arc) uint64 { return d.count<<8 | uint64(arc.Depth) }

// DepthOfMark is that of the arc which gave a mark. The mark serves for any of that arc's keys.
func DepthOfMark(mark uint64) uint8 { return uint8(mark &^ afterOwnDelete) }

// spared reports whether a key is known not to have been deleted since a mark.
func (d deletions) spared(arc ring.Arc, name wire.Name, mark uint64) bool {
	since := d.count - mark>>8
	excused := mark&afterOwnDelete != 0
	if DepthOfMark(mark) != arc.Depth || since > uint64(len(d.traces)/traceBytes) {
		return false
	}
	for trace := range slices.Chunk(d.traces[len(d.traces)-int(since)*traceBytes:], traceBytes) {
		if bytes.Equal(trace, traceOf(name)) {
			if !excused {
				return false
			}
			excused = false
		}
	}
	return true
}

// markAbsence gives a mark to a get that asked for one, and found no key.
func markAbsence(op *wire.Op, result *wire.OpResult, mark func() uint64) {
	if wantsMark(op) && result.Kind == wire.KindAbsent {
		result.Item = mark()
	}
}

func wantsMark(op *wire.Op) bool { return op.Kind == wire.OpGet && op.Amount == wire.WantMark }

func makesKey(op *wire.Op) bool {
	return op.Kind == wire.OpPut || op.Kind == wire.OpAdd || addsItem(op)
}

// makes reports whether any of a run of ops gives a cell's key a value.
func (p *part) makes(cell, from, to int) bool {
	for j := from; j < to; j++ {
		if p.opCells[j] == cell && makesKey(&p.txn.Ops[j]) {
			return true
		}
	}
	return false
}

// deleted reports whether a cell's key is absent after the ops before op j, and was not all along.
func (p *part) deleted(cell, j int) bool {
	c := &p.cells[cell]
	return c.head.Kind == wire.KindAbsent && (c.before.Kind != wire.KindAbsent || p.makes(cell, 0, j))
}

// excuseOwnDelete keeps the mark that op j took from being spoiled by a delete that came before it.
func (p *part) excuseOwnDelete(j int, result *wire.OpResult) {
	if cell := p.opCells[j]; wantsMark(&p.txn.Ops[j]) && p.deleted(cell, j) && !p.makes(cell, j, len(p.opCells)) {
		result.Item |= afterOwnDelete
	}
}

func (p *part) traceDeletions() {
	d := deletionsOf(&p.layer, p.Arc, p.txn.App)
	for i := range p.cells {
		if p.deleted(i, len(p.opCells)) {
			d.count, d.traces = d.count+1, append(slices.Clip(d.traces), traceOf(p.cells[i].name)...)
		}
	}
	at, kept := deletionsKey(p.Arc, p.txn.App), d.traces[max(0, len(d.traces)-recentDeletions*traceBytes):]
	p.set(at, storedBytes(at, p.layer.Get(at)), append(binary.BigEndian.AppendUint64(nil, d.count), kept...))
}
