package v5

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// sweepsPerMemo is how many memos are looked at for each new one. Looking at two keeps lapsed
	// memos from outnumbering live ones.
	sweepsPerMemo = 2
	// sweepsPerBlock lets an arc with few writes catch up.
	sweepsPerBlock = 16
	// sweepSteps is the debt at which a sweep is worth the cost of starting a scan.
	sweepSteps    = 512
	maxSweepSteps = 8192
)

// sweep deletes some lapsed memos, dead list items and ended pins.
func (b *block) sweep() {
	b.Tally.Debt += sweepsPerBlock
	if b.Tally.Debt < sweepSteps {
		return
	}
	steps := min(b.Tally.Debt, maxSweepSteps)
	b.Tally.Debt = min(b.Tally.Debt-steps, maxSweepSteps)
	b.sweepMemos(int(steps))
	b.sweepReads(int(steps))
	if items, pins := b.sweepItems(), b.sweepPins(); !items || !pins {
		b.Tally.Debt += sweepSteps
	}
}

func (b *block) sweepMemos(steps int) {
	cursor := []byte(b.Tally.Sweep)
	if len(cursor) == 0 {
		// An epoch may start with no cursor. Starting somewhere new reaches every memo even if
		// epochs are short.
		offset := ring.PositionOf(binary.BigEndian.AppendUint64(nil, b.Height)) >> b.Arc.Depth
		cursor = spaceMemo.key(b.Arc.Start | offset)
	}
	next, dropped := b.dropLapsed(spaceMemo.from(b.Arc, cursor), steps)
	if next == nil {
		next = spaceMemo.key(b.Arc.Start)
	}
	b.Tally.Sweep, b.Tally.Resting = next, !dropped
}

func (b *block) sweepReads(steps int) {
	if !b.rules3() {
		b.upkeep.Sweep, _ = b.dropLapsed(spaceRead.from(b.Arc, b.upkeep.Sweep), steps)
	}
}

// dropLapsed looks at some memos, and returns where to go on.
func (b *block) dropLapsed(within kv.Range, steps int) (next []byte, dropped bool) {
	var gone []staleMemo
	now, end := b.upkeep.Settled, b.layer.work+sweepWork
	if b.rules5() {
		now = b.Time
	}
	next = scanSome(&b.layer, within, steps, func(key, value []byte) bool {
		if now > expiryOf(value) {
			if m := decodeMemo(value); b.lapsed(m) || b.closeRead(key, m) {
				gone = append(gone, staleOf(key, value, m))
			}
		}
		return b.layer.work < end || b.rules3()
	})
	b.dropMemos(gone)
	return next, len(gone) > 0
}

// sweepItems deletes items that a trim or delete hid, and reports whether none are left.
func (b *block) sweepItems() (done bool) {
	const listsAtOnce, roomKiB = 64, sweepWork >> 10
	var lists, gone []kv.Change
	done = scanSome(&b.layer, spaceGarbage.in(b.Arc), listsAtOnce, func(key, value []byte) bool {
		lists = append(lists, kv.Change{Key: key, Value: value})
		return true
	}) == nil
	room := roomKiB
	for _, list := range lists {
		if b.rules3() {
			room = roomKiB
		}
		b.layer.Scan(itemsBetween(list.Key, 0, binary.BigEndian.Uint64(list.Value)), func(key, value []byte) bool {
			gone = append(gone, kv.Change{Key: key, Value: value})
			room -= 1 + len(value)>>10
			return room > 0 && len(gone) < maxSweepSteps
		})
		if room <= 0 || len(gone) >= maxSweepSteps {
			done = false
			break
		}
		gone = append(gone, list)
	}
	for _, record := range gone {
		b.set(record.Key, storedBytes(record.Key, record.Value), nil)
		if space(record.Key[1]) == spaceItem {
			b.chargeOverhead(idOf(record.Key, 0), -sizeOfItem(record.Value))
		}
	}
	return done
}

// scanSome visits up to steps keys, while visit returns true. It returns the key to go on from, or
// nil at the end.
func scanSome(state kv.Reader, within kv.Range, steps int, visit func(key, value []byte) bool) (next []byte) {
	state.Scan(within, func(key, value []byte) bool {
		if steps <= 0 {
			next = key
			return false
		}
		steps--
		if !visit(key, value) {
			steps = 0
		}
		return true
	})
	return next
}

// expiryOf reads a stored memo's first field, which is all that a sweep needs of most.
func expiryOf(value []byte) wire.Time {
	_, fields, _ := msgp.ReadArrayHeaderBytes(value) // a corrupt memo gives 0, and then fails to decode
	expires, _, _ := msgp.ReadInt64Bytes(fields)
	return wire.Time(expires)
}

func decodeMemo(value []byte) *wire.Memo {
	m := new(wire.Memo)
	decode(value, m)
	return m
}

// forget deletes the named memos that have expired, and that no other arc can still ask about.
// A chore that names none deletes dead list items, ended pins and the memos of past reads.
func (b *block) forget(chore *wire.Txn, evidence []wire.Receipt) {
	if len(chore.Ops) == 0 && !b.swept {
		b.swept = true
		b.sweepReads(maxSweepSteps)
		b.sweepItems()
		b.sweepPins()
	}
	var gone []staleMemo
	var kept [][]byte
	start := b.layer.work
	for i := 0; i < len(chore.Ops) && !b.cutShort(start); i++ {
		key := chore.Ops[i].Label
		if !isMemoKey(b.Arc, key) || slices.ContainsFunc(gone, func(m staleMemo) bool { return bytes.Equal(m.key, key) }) {
			continue
		}
		value := b.layer.Get(key)
		m := decodeMemo(value)
		unsettled := func(p ring.Position) bool { return horizonAt(evidence, p) < m.Deadline }
		if m.Verdict == wire.VerdictCommitted && b.forgetsBy() > m.Expires && !slices.ContainsFunc(m.Others, unsettled) {
			gone = append(gone, staleOf(key, value, m))
		} else if m.Verdict == wire.VerdictCommitted && holdValues(m.Ops) {
			kept = append(kept, key)
		}
	}
	b.dropMemos(gone)
	for _, key := range kept {
		b.ageValues(key)
	}
}

func horizonAt(evidence []wire.Receipt, p ring.Position) (horizon wire.Time) {
	for r := range evidence {
		for i := range evidence[r].Results {
			if result := &evidence[r].Results[i].Result; result.Ticket.Step == wire.StepHorizon && result.Arc.Contains(p) {
				horizon = max(horizon, result.Floor)
			}
		}
	}
	return horizon
}

// holdValues reports whether results have copies of stored values or list items.
func holdValues(results []wire.OpResult) bool {
	return slices.ContainsFunc(results, func(r wire.OpResult) bool { return len(r.Value) > 0 || len(r.Items) > 0 })
}
