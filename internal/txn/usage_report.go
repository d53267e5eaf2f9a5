package txn

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Usages lists what each app's keys take in an arc. It is not exact until the recount after a split has ended.
func Usages(state kv.Reader, arc ring.Arc) (usages []wire.AppUsage, exact bool) {
	defer Blame(arc)
	b := recounted(state, arc)
	b.saveUsages()
	state = b.layer.Layer
	sums := map[wire.ID]uint64{}
	for _, half := range arc.Halves() {
		state.Scan(kv.Prefixed(spaceUsage.key(half.Start)), func(key, value []byte) bool {
			var stored wire.Usage
			if len(key) == prefixBytes+idBytes { // longer keys count loans
				decode(value, &stored)
			}
			if stored.Depth == usageDepthOf(arc) && stored.Bytes > 0 {
				sums[idOf(key, 0)] += uint64(stored.Bytes)
			}
			return len(sums) < wire.MaxAppUsages
		})
	}
	for _, app := range slices.SortedFunc(maps.Keys(sums), func(a, b wire.ID) int { return bytes.Compare(a[:], b[:]) }) {
		usages = append(usages, wire.AppUsage{App: app, Bytes: sums[app]})
	}
	return usages[:min(len(usages), wire.MaxAppUsages)], b.recount.over()
}

// Passing is the part of an arc's bytes that goes by itself within hours. Nearly all of that is request ids.
func Passing(state kv.Reader, arc ring.Arc) (bytes uint64) {
	defer Blame(arc)
	b := &block{Context: Context{Arc: arc}, layer: meter{Layer: kv.NewLayer(state)}}
	scanSome(state, kv.Prefixed(spaceOverhead.key(arc.Start)), maxSweepSteps, func(key, _ []byte) bool {
		if app := idOf(key, 0); b.usageByApp.get(app) == nil {
			bytes += uint64(b.usageOf(app).wholeOverhead())
		}
		return true
	})
	return bytes
}

// recounted counts one more slice on a copy, for an arc that has had no block yet.
func recounted(state kv.Reader, arc ring.Arc) *block {
	b := &block{Context: Context{Arc: arc}, layer: meter{Layer: kv.NewLayer(state)}}
	b.advanceRecount()
	return b
}

func wantsUsage(op *wire.Op) bool { return op.Kind != wire.OpGet && op.Amount == wire.WantUsage }

// usageKeys are the records that answer wire.WantUsage.
func (c *Context) usageKeys(app wire.ID, op *wire.Op) [][]byte {
	if op.Kind == wire.OpList {
		alone := headKey(readPosition(app, op), app, wire.Name{Group: op.Name.Group, Key: op.Name.Group})
		return [][]byte{alone, c.groupSizeKey(alone)}
	}
	halves := c.Arc.Halves()
	return [][]byte{usageKey(halves[0], app), usageKey(halves[1], app), overheadKey(c.Arc, app), forgivenKey(c.Arc, app), recountKey(c.Arc)}
}

// tellUsage is not ok until the arc's counts are exact.
func (v *View) tellUsage(state kv.Reader, app wire.ID, op *wire.Op) (result wire.OpResult, ok bool) {
	keys := v.At.usageKeys(app, op)
	if op.Kind == wire.OpList {
		return wire.OpResult{Number: sizeOf(decodeHead(state.Get(keys[0]))) + decodeCount(state.Get(keys[1]))}, true
	}
	b := recounted(state, v.At.Arc)
	u := b.usageOf(app)
	return wire.OpResult{Number: u.keyBytes(), Item: uint64(u.wholeOverhead())}, b.recount.over()
}
