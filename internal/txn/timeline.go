package txn

import (
	"math"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A write applies once only if its request is remembered for as long as any attempt at it can get a
// yes. Voters' clocks can break that in two ways, and each has one rule.
//
// A leap ahead could cut the memory short, and an arc cannot tell it from a pause between blocks. So
// a block counts for at most smallStep, and the rest of its step counts only once a request's whole
// memory has gone by in such steps.
//
// When time goes back, attempts that were dated in the leap become valid again later. So the arc
// begins a new era, and refuses every attempt that does not name it, until it is past their dates.
// No sender can have named it in the leap. Refusing those dates outright would stop the arc when they come.

const (
	// probation is how much time must be counted before a leap is.
	probation = Memory + MaxLead + MaxLife
	// firstEra is above any count of attempts. An attempt names an era by taking it as its number.
	firstEra = 1 << 30
	// noEra stands for the era of an attempt that names none.
	noEra = 1
)

// timeline is a working copy of the arc's wire.Timeline. Each half of the arc has a copy, so that it
// outlives a split.
type timeline struct {
	wire.Timeline
	stored [2]int
	// stands is whether this block's time is no later than an earlier one's.
	stands bool
	// gap is how far this block takes the time on.
	gap wire.Time
}

func loadTimeline(state kv.Reader, arc ring.Arc) (t timeline) {
	for i, half := range arc.Halves() {
		key := timelineKey(half)
		value := state.Get(key)
		if t.stored[i] = storedBytes(key, value); i == 0 {
			decode(value, &t.Timeline)
		}
	}
	return t
}

func (b *block) openTimeline() {
	t := &b.timeline
	*t = loadTimeline(b.layer.Layer, b.Arc)
	b.noteUpgrade()
	if t.Began != b.Began { // an ending runs nothing, but senders may go by its time
		t.Began = b.Began
		t.pass(b.Began)
	}
	t.stands, t.gap = b.Time <= t.Highest, b.Time-t.Highest
	t.pass(b.Time)
}

func (b *block) saveTimeline() {
	b.timeline.Unsettled = b.timeline.Highest > b.upkeep.Settled.Add(MaxSkew) || b.timeline.Void >= b.upkeep.Settled || b.closed.any()
	value := b.encode(&b.timeline.Timeline)
	for i, half := range b.Arc.Halves() {
		b.set(timelineKey(half), b.timeline.stored[i], value)
	}
}

// pass takes in a block's time.
func (t *timeline) pass(now wire.Time) {
	switch {
	case now > t.Highest:
		t.advance(now - t.Highest)
	case now.Add(MaxSkew) < t.Highest:
		t.goBack(now)
	}
}

func (t *timeline) advance(by wire.Time) {
	step, oldest, newer := min(by, wire.Time(0).Add(smallStep)), &t.Leaps[0], &t.Leaps[1]
	t.Highest += by
	oldest.Owed, newer.Owed = max(oldest.Owed-step, 0), max(newer.Owed-step, 0)
	for oldest.Owed == 0 && t.Leaps != [2]wire.Leap{} {
		*oldest, *newer = *newer, wire.Leap{}
	}
	if by > step {
		leap := newer
		if oldest.Owed == 0 {
			leap = oldest
		}
		leap.By, leap.Owed = leap.By+by-step, wire.Time(0).Add(probation)
	}
}

func (t *timeline) goBack(to wire.Time) {
	// Eras follow the time, so that one number can suit all of a transaction's arcs.
	t.Era = uint32(min(max(int64(t.Era)+1, int64(to)/1000, firstEra), math.MaxUint32))
	t.Void = max(t.Void, t.Highest.Add(MaxLead+MaxLife))
	by := t.Highest - to
	for _, leap := range []*wire.Leap{&t.Leaps[1], &t.Leaps[0]} {
		undone := min(by, leap.By)
		leap.By, by = leap.By-undone, by-undone
	}
	t.Highest = to
}

// counted is the arc's time without the leaps that do not count yet.
func (t *timeline) counted() wire.Time { return t.Highest - t.Leaps[0].By - t.Leaps[1].By }

// voids reports whether the attempts of some era, up to a deadline, are all refused for good.
func (t *timeline) voids(era uint32, deadline wire.Time) bool {
	return era < t.Era && deadline <= t.Void
}

// forgetsBy is the time by which the arc forgets outcomes.
func (b *block) forgetsBy() wire.Time {
	return min(b.upkeep.Settled, b.timeline.counted())
}

// era is the one that the attempt names.
func (p *part) era() uint32 {
	if p.txn.Attempt < firstEra {
		return noEra
	}
	return p.txn.Attempt
}

// dropVoidFloor frees an id from a floor that was set in a leap, if the era refuses all that the floor did.
func (b *block) dropVoidFloor(m *wire.Memo) {
	switch {
	case m.Floor != 0 && m.Era == 0:
		m.Era = math.MaxUint32 // it is from earlier rules, so its attempt may have named any
	case b.timeline.voids(m.Era, m.Floor):
		m.Floor, m.Era = 0, 0
	}
}

// outdated reports whether the attempt may have been signed before time went back.
func (p *part) outdated() bool { return !p.reads && p.timeline.voids(p.era(), p.txn.Deadline) }

// EraOf is the era that a result tells the next attempt to name, or 0. It stands in the place of a
// floor, and is far below any true one.
func EraOf(result *wire.Result) uint32 {
	if result.Floor < firstEra || result.Floor > math.MaxUint32 {
		return 0
	}
	return uint32(result.Floor)
}

// halvesKeepEra is false while a split would leave a half without the era that it must insist on, or
// unable to see that it needs one. Any block mends that, a census too.
func halvesKeepEra(state kv.Reader, arc ring.Arc) bool {
	t := loadTimeline(state, arc)
	return t.stored[1] > 0 || !t.Unsettled
}
