package txn

import (
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A read's mark must last until its deadline has settled, which can take two hours after an outage. An app
// that goes on reading would fill its room with them. So the sweep drops those that are past their deadlines,
// and the arc instead refuses all reads with such deadlines, for as long as time can go back to them.
//
// If it does go back, reads must still be served when those dates come. So this is only for a read's first
// attempts. A later one passes, and keeps a mark of its own.

const (
	// closableAttempts is the last attempt that it is for.
	closableAttempts = 3
	// closable is the Stamp of such an attempt's mark.
	closable = 1
)

// closedReads is a working copy of the span of those deadlines. It is stored as a wire.Memo from Deadline
// to Floor, in each half of the arc, as the timeline is.
type closedReads struct {
	from, to wire.Time
	stored   [2]int
}

func closedReadsKey(half ring.Arc) []byte { return spaceUpkeep.key(half.Start, wire.ID{2}) }

func (b *block) openClosedReads() {
	if !b.timeline.Unsettled {
		return
	}
	var span wire.Memo
	for i, half := range b.Arc.Halves() {
		key := closedReadsKey(half)
		value := b.layer.Layer.Get(key)
		if b.closed.stored[i] = storedBytes(key, value); i == 0 {
			decode(value, &span)
		}
	}
	if span.Floor >= b.upkeep.Settled {
		b.closed.from, b.closed.to = span.Deadline, span.Floor
	}
}

func (b *block) saveClosedReads() {
	var value []byte
	if b.closed.to != 0 {
		value = b.encode(&wire.Memo{Deadline: b.closed.from, Floor: b.closed.to})
	}
	for i, half := range b.Arc.Halves() {
		if value != nil || b.closed.stored[i] > 0 {
			b.set(closedReadsKey(half), b.closed.stored[i], value)
		}
	}
}

// closeRead takes a mark's deadline into the span, if its app has many, and reports whether the mark can go.
// The span begins with the leap, so that it leaves out the dates that time is likeliest to go back to.
func (b *block) closeRead(key []byte, m *wire.Memo) bool {
	from := b.closed.from
	if b.closed.to == 0 {
		from = b.upkeep.Leapt
	}
	if space(key[1]) != spaceRead || m.Verdict != 0 || m.Stamp != closable || from == 0 || m.Floor < from || m.Floor >= b.Time ||
		b.usageOf(idOf(key, 0)).overhead.Bytes <= hearsayBytes {
		return false
	}
	b.closed.from, b.closed.to = from, max(b.closed.to, m.Floor)
	return true
}

func (p *part) isClosable() bool {
	return p.SinceRules5() && p.reads && !p.traceless() && p.txn.Attempt <= closableAttempts
}

// isClosed reports whether the attempt is a read whose mark may have been dropped.
func (p *part) isClosed() bool {
	return p.isClosable() && p.closed.to != 0 && p.closed.from <= p.txn.Deadline && p.txn.Deadline <= p.closed.to
}
