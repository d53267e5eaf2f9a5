package txn

import (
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

// sweep deletes some lapsed memos and dead list items.
func (b *block) sweep() {
	if b.Tally.Debt += sweepsPerBlock; b.Tally.Debt < sweepSteps {
		return
	}
	steps := min(b.Tally.Debt, maxSweepSteps)
	b.Tally.Debt = min(b.Tally.Debt-steps, maxSweepSteps)
	b.sweepMemos(int(steps))
	if !b.sweepItems() {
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
	var gone []kv.Change
	next := scanSome(b.layer, spaceMemo.from(b.Arc, cursor), steps, func(key, value []byte) {
		if b.Time > expiryOf(value) && lapsed(decodeMemo(value), b.Time) {
			gone = append(gone, kv.Change{Key: key, Value: value})
		}
	})
	if b.Tally.Sweep = next; next == nil {
		b.Tally.Sweep = spaceMemo.key(b.Arc.Start)
	}
	b.Tally.Resting = len(gone) == 0
	for _, m := range gone {
		b.dropMemo(m.Key, m.Value)
	}
}

// sweepItems deletes items that a trim or delete hid, and reports whether none are left.
func (b *block) sweepItems() (done bool) {
	const listsAtOnce = 64
	var lists, gone []kv.Change
	done = scanSome(b.layer, spaceGarbage.in(b.Arc), listsAtOnce, func(key, value []byte) {
		lists = append(lists, kv.Change{Key: key, Value: value})
	}) == nil
	for _, list := range lists {
		dead := itemsBetween(list.Key, 0, binary.BigEndian.Uint64(list.Value))
		room := sweepSteps * 8
		b.layer.Scan(dead, func(key, value []byte) bool {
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
	}
	return done
}

// scanSome visits up to steps keys, and returns the key to go on from, or nil at the end.
func scanSome(state kv.Reader, within kv.Range, steps int, visit func(key, value []byte)) (next []byte) {
	state.Scan(within, func(key, value []byte) bool {
		if steps--; steps < 0 {
			next = key
			return false
		}
		visit(key, value)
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
// A chore that names none deletes dead list items.
func (b *block) forget(chore *wire.Txn, evidence []wire.Receipt) {
	if len(chore.Ops) == 0 && !b.swept {
		b.swept = true
		b.sweepItems()
	}
	for i := range chore.Ops {
		key := chore.Ops[i].Label
		if !isMemoKey(b.Arc, key) {
			continue
		}
		value := b.layer.Get(key)
		m := decodeMemo(value)
		unsettled := func(p ring.Position) bool { return horizonAt(evidence, p) < m.Deadline }
		if m.Verdict == wire.VerdictCommitted && b.Time > m.Expires && !slices.ContainsFunc(m.Others, unsettled) {
			b.dropMemo(key, value)
		}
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
	Forget  wire.Op
	Expires wire.Time
	Others  []ring.Position
}

// SharedVotes looks at up to steps memos from cursor on. It returns where to go on, or nil at the end.
func SharedVotes(state kv.Reader, arc ring.Arc, cursor []byte, steps int) (votes []SharedVote, next []byte) {
	next = scanSome(state, spaceMemo.from(arc, cursor), steps, func(key, value []byte) {
		if m := decodeMemo(value); m.Verdict == wire.VerdictCommitted && (len(m.Others) > 0 || HoldValues(m.Ops)) {
			votes = append(votes, SharedVote{Forget: wire.Op{Kind: wire.OpForget, Label: key}, Expires: m.Expires, Others: m.Others})
		}
	})
	return votes, next
}

// HoldValues reports whether results have copies of stored values or list items.
func HoldValues(results []wire.OpResult) bool {
	return slices.ContainsFunc(results, func(r wire.OpResult) bool { return len(r.Value) > 0 || len(r.Items) > 0 })
}

// HasDeadItems reports whether items that a trim or delete hid are still stored.
func HasDeadItems(state kv.Reader, arc ring.Arc) bool {
	return scanSome(state, spaceGarbage.in(arc), 0, nil) != nil
}
