package txn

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
	// Blocks that are closer than restingGap share that, while no memo has been found to lapse.
	restingGap wire.Time = 250
	// sweepSteps is the debt at which a sweep is worth the cost of starting a scan.
	sweepSteps    = 512
	maxSweepSteps = 8192
)

// sweep deletes some lapsed memos, old tombstones, dead list items and ended pins.
func (b *block) sweep() {
	if gap := b.timeline.gap; b.Tally.Resting && gap > 0 && gap < restingGap {
		b.Tally.Debt += 1 + uint32((sweepsPerBlock-1)*gap/restingGap)
	} else {
		b.Tally.Debt += sweepsPerBlock
	}
	if b.Tally.Debt < sweepSteps {
		return
	}
	steps := min(b.Tally.Debt, maxSweepSteps)
	b.Tally.Debt = min(b.Tally.Debt-steps, maxSweepSteps)
	b.sweepMemos(int(steps))
	b.sweepReads(int(steps))
	b.sweepTombstones(int(steps))
	if items, pins := b.sweepItems(), b.sweepPins(); !items || !pins {
		b.Tally.Debt += sweepSteps
	}
}

func (b *block) sweepMemos(steps int) (dropped int) {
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
	b.Tally.Sweep, b.Tally.Resting = next, dropped == 0
	return dropped
}

func (b *block) sweepReads(steps int) {
	b.upkeep.Sweep, _ = b.dropLapsed(spaceRead.from(b.Arc, b.upkeep.Sweep), steps)
}

// dropLapsed looks at some memos, and returns where to go on.
func (b *block) dropLapsed(within kv.Range, steps int) (next []byte, dropped int) {
	var gone []staleMemo
	end := b.layer.work + sweepWork
	next = scanSome(&b.layer, within, steps, func(key, value []byte) bool {
		if b.Time > expiryOf(value) {
			if m := decodeMemo(value); b.lapsed(m) || b.closeRead(key, m) {
				gone = append(gone, staleOf(key, value, m))
			}
		}
		return b.layer.work < end
	})
	b.dropMemos(gone)
	return next, len(gone)
}

// sweepItems deletes items that a trim or delete hid, and reports whether none are left.
func (b *block) sweepItems() (done bool) {
	const listsAtOnce = 64
	var lists, gone []kv.Change
	done = scanSome(&b.layer, spaceGarbage.in(b.Arc), listsAtOnce, func(key, value []byte) bool {
		lists = append(lists, kv.Change{Key: key, Value: value})
		return true
	}) == nil
	room := sweepWork >> 10 // in KiB
	for _, list := range lists {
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
			b.chargeItem(record.Key, record.Value, -1)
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
	if isPacked(value) {
		expires, _ := binary.Uvarint(value[1:])
		return wire.Time(expires)
	}
	_, fields, _ := msgp.ReadArrayHeaderBytes(value) // a corrupt memo gives 0, and then fails to decode
	expires, _, _ := msgp.ReadInt64Bytes(fields)
	return wire.Time(expires)
}

func decodeMemo(value []byte) *wire.Memo {
	m := new(wire.Memo)
	parseMemo(value, m)
	return m
}

// forget deletes the named memos that have expired, and that no other arc can still ask about.
// A chore that names none deletes dead list items, ended pins and lapsed memos.
func (b *block) forget(chore *wire.Txn, evidence []wire.Receipt) {
	if len(chore.Ops) == 0 && !b.swept {
		b.swept = true
		b.result.Floor = wire.Time(b.sweepMemos(maxSweepSteps))
		b.sweepReads(maxSweepSteps)
		b.sweepTombstones(maxSweepSteps)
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
		} else if m.Verdict == wire.VerdictCommitted && HoldValues(m.Ops) {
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

// SharedVote is an applied yes that is kept until the other arcs are known to have resolved it, or
// one that holds values, which must not wait for a sweep that an idle arc never makes.
type SharedVote struct {
	// Forget is the op that drops it, in a StepForget.
	Forget           wire.Op
	Expires, Noticed wire.Time
	Others           []ring.Position
	// Values is whether it holds any.
	Values bool
}

// SharedVotes looks at up to steps memos from cursor on. It returns where to go on, or nil at the end.
func SharedVotes(state kv.Reader, arc ring.Arc, cursor []byte, steps int) (votes []SharedVote, next []byte) {
	defer Blame(arc)
	room := sweepWork
	next = scanSome(state, spaceMemo.from(arc, cursor), steps, func(key, value []byte) bool {
		if room -= len(value); isPacked(value) {
			return room > 0
		}
		if m := decodeMemo(value); m.Verdict == wire.VerdictCommitted && (len(m.Others) > 0 || HoldValues(m.Ops)) {
			votes = append(votes, SharedVote{Forget: wire.Op{Kind: wire.OpForget, Label: key}, Expires: m.Expires, Noticed: m.Noticed, Others: m.Others, Values: HoldValues(m.Ops)})
		}
		return room > 0
	})
	return votes, next
}

// HoldValues reports whether results have copies of stored values or list items.
func HoldValues(results []wire.OpResult) bool {
	return slices.ContainsFunc(results, func(r wire.OpResult) bool { return len(r.Value) > 0 || len(r.Items) > 0 })
}

// HasDeadItems reports whether items that a trim or delete hid, or ended pins, are still stored.
func HasDeadItems(state kv.Reader, arc ring.Arc) bool {
	return scanSome(state, spaceGarbage.in(arc), 0, nil) != nil || hasEndedPins(state, arc)
}

// HasReadMemos reports whether reads across arcs have left memos, lapsed or not.
func HasReadMemos(state kv.Reader, arc ring.Arc) bool {
	return scanSome(state, spaceRead.in(arc), 0, nil) != nil
}

// HasManyMemos reports whether request ids take enough room, about 200 kB, to be worth blocks that only make them lapse.
func HasManyMemos(state kv.Reader, arc ring.Arc) bool {
	room := 2 * sweepSteps * memoBytes
	return scanSome(state, spaceMemo.in(arc), maxSweepSteps, func(_, value []byte) bool {
		room -= max(len(value), memoBytes)
		return room > 0
	}) != nil
}

// SweptMany reports whether a chore found so many lapsed ids that another should follow at once.
func SweptMany(result *wire.Result) bool {
	return result.Ticket.Step == wire.StepForget && result.Floor >= sweepSteps
}
