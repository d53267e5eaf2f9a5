package v5

import (
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// erasuresKey is at the arc's start, so the upper half of a split counts from 0. Counts are only
// ever compared within one arc.
func erasuresKey(arc ring.Arc, app wire.ID) []byte { return spaceErasures.key(arc.Start, app) }

func erasuresOf(state kv.Reader, arc ring.Arc, app wire.ID) (erasures wire.Erasures) {
	decode(state.Get(erasuresKey(arc, app)), &erasures)
	return erasures
}

// countErasures notes what a transaction that is being applied takes away.
func (p *part) countErasures() {
	var key, items, traced bool
	for j, i := range p.opCells {
		if i < 0 {
			continue
		}
		switch before := p.cells[i].before.Kind; p.txn.Ops[j].Kind {
		case wire.OpDelete:
			traced = traced || p.deleted(i, len(p.opCells))
			key = key || before != wire.KindAbsent && p.cells[i].head.Kind == wire.KindAbsent
			items = items || before == wire.KindList
		case wire.OpRemove, wire.OpReplace, wire.OpTrim:
			items = items || before == wire.KindList
		}
	}
	if traced && !p.rules3() {
		p.traceDeletions()
	}
	if !key && !items || p.rules3() {
		return
	}
	erasures := erasuresOf(&p.layer, p.Arc, p.txn.App)
	if key {
		erasures.Keys++
	}
	if items {
		erasures.Items++
	}
	at := erasuresKey(p.Arc, p.txn.App)
	p.set(at, storedBytes(at, p.layer.Get(at)), p.encode(&erasures))
}
