package txn

import (
	"cmp"
	"slices"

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

// closedReads is a working copy of the spans of those deadlines. Each leap that comes after time has gone
// back gets its own, since one span for two closes all the dates between.
type closedReads [4]closedSpan

// closedSpan is stored as a wire.Memo from Deadline to Floor, in each half of the arc, as the timeline is.
type closedSpan struct {
	from, to wire.Time
	stored   [2]int
}

func (c *closedReads) any() bool {
	return slices.ContainsFunc(c[:], func(span closedSpan) bool { return span.to != 0 })
}

func (b *block) openClosedReads() {
	if !b.timeline.Unsettled {
		return
	}
	for n := range b.closed {
		var saved wire.Memo
		span := &b.closed[n]
		for i, half := range b.Arc.Halves() {
			key := closedSpanKey(half, n)
			value := b.layer.Layer.Get(key)
			if span.stored[i] = storedBytes(key, value); i == 0 {
				decode(value, &saved)
			}
		}
		if saved.Floor >= b.upkeep.Settled {
			span.from, span.to = saved.Deadline, saved.Floor
		}
	}
}

func (b *block) saveClosedReads() {
	for n, span := range b.closed {
		var value []byte
		if span.to != 0 {
			value = b.encode(&wire.Memo{Deadline: span.from, Floor: span.to})
		}
		for i, half := range b.Arc.Halves() {
			if value != nil || span.stored[i] > 0 {
				b.set(closedSpanKey(half, n), span.stored[i], value)
			}
		}
	}
}

// closeRead takes a mark's deadline into a span, if its app has many, and reports whether the mark can go.
func (b *block) closeRead(key []byte, m *wire.Memo) bool {
	if space(key[1]) != spaceRead || m.Verdict != 0 || m.Stamp != closable || m.Floor >= b.Time {
		return false
	}
	if b.usageOf(idOf(key, 0)).overhead.Bytes <= hearsayBytes {
		return false
	}
	span, from := b.spanFor(m.Floor)
	if span == nil {
		return false
	}
	span.from, span.to = from, max(span.to, m.Floor)
	return true
}

// spanFor is the span that begins last before a deadline, or else an unused one, or nil. A new one
// begins with the leap, so that it leaves out the dates that time is likeliest to go back to.
func (b *block) spanFor(deadline wire.Time) (best *closedSpan, from wire.Time) {
	c, leapt := b.closed[:], b.upkeep.Leapt
	for n := range c {
		if span := &c[n]; span.to != 0 && from < span.from && span.from <= deadline {
			best, from = span, span.from
		}
	}
	if best != nil || leapt == 0 || leapt > deadline {
		return best, from
	}
	if n := slices.IndexFunc(c, func(span closedSpan) bool { return span.to == 0 }); n >= 0 {
		return &c[n], leapt
	}
	return b.closed.joinFurthest(), leapt
}

// joinFurthest frees a span. When the dates between the two come, a read that locks takes more attempts.
func (c *closedReads) joinFurthest() *closedSpan {
	var spans []*closedSpan
	for n := range c {
		spans = append(spans, &c[n])
	}
	slices.SortStableFunc(spans, func(a, b *closedSpan) int { return cmp.Compare(b.from, a.from) })
	spans[1].to, spans[0].to = max(spans[0].to, spans[1].to), 0
	return spans[0]
}

func (p *part) isClosable() bool {
	return p.reads && !p.traceless() && p.txn.Attempt <= closableAttempts
}

// isClosed reports whether the attempt is a read whose mark may have been dropped.
func (p *part) isClosed() bool {
	return p.isClosable() && slices.ContainsFunc(p.closed[:], func(span closedSpan) bool {
		return span.to != 0 && span.from <= p.txn.Deadline && p.txn.Deadline <= span.to
	})
}
