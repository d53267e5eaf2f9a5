package overlay

import (
	"iter"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
)

const (
	// The top level of fingers divides the ring evenly. Each further level is finer by
	// levelRatio, and so spans a little more than the gap that the level above can leave.
	slotsPerLevel = 32
	levelRatio    = 20
	levels        = 3
	topStep       = (1 << 64) / slotsPerLevel
	// finestStep, in gaps between peers, is where levels stop: the neighbours then span the level above's step.
	finestStep = 4

	maxSeeks    = 12
	reseekEvery = 8 * time.Second
)

// slot is a place where a finger belongs.
type slot struct {
	index  int
	target ring.Position
	step   uint64 // the distance to the next slot
}

// slots lists a peer's slots down to the given level. A peer that only dials out is asked the way
// by nobody, and keeps just enough fingers to judge the ring's size and to look things up itself.
func slots(self ring.Position, public bool, levels int) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		count, step := topSlots(public), uint64(topStep)
		if !public {
			step, levels = step*2, 1
		}
		for level := range levels {
			first := self - ring.Position(step*uint64(count/2)-step/2)
			for i := range count {
				if !yield(slot{level*slotsPerLevel + i, first + ring.Position(step*uint64(i)), step}) {
					return
				}
			}
			step /= levelRatio
		}
	}
}

func topSlots(public bool) int {
	if public {
		return slotsPerLevel
	}
	return slotsPerLevel / 2
}

// levelsAround is how many levels a peer needs whose neighbours have the given span.
func levelsAround(near span) int {
	n := 1
	for step := uint64(topStep) / levelRatio; n < levels && step >= finestStep*near.gap(); step /= levelRatio {
		n++
	}
	return n
}

func (t *table) slots() iter.Seq[slot] {
	return slots(t.self.position, t.self.public, levelsAround(t.span))
}

// fingers starts the searches for the peers that the table lacks: fingers, and members without an address.
type fingers struct {
	*loop
	table    *table
	searcher *searcher
	upkeep   *upkeep

	// good marks slots whose finger is near enough, and tried those that have had their search.
	good, tried [levels * slotsPerLevel]bool
	wanting     bool // some slot is neither
	nextReseek  time.Duration
	turn        int
}

// filling finds the usable peer that lies nearest the middle of a slot, or nil.
func (t *table) filling(s slot, usable func(*entry) bool) *entry {
	for e := range t.nearest(s.target) {
		if s.target.Distance(e.position) > s.step/2 {
			break
		}
		if e != t.self && usable(e) {
			return e
		}
	}
	return nil
}

func (f *fingers) tieFingers() {
	for s := range f.table.slots() {
		good := f.table.span.contains(s.target)
		// A neighbour that fills a top-level slot is a source of size samples, which must stay fresh.
		if !good || s.index < slotsPerLevel && !f.table.span.whole() {
			if e := f.table.filling(s, (*entry).worthAsking); e != nil {
				e.ties |= finger
				good = good || s.target.Distance(e.position) <= s.step/4
			}
		}
		if f.good[s.index] && !good {
			f.tried[s.index] = false
		}
		f.good[s.index] = good
		f.wanting = f.wanting || !good && !f.tried[s.index]
	}
}

func (f *fingers) find(now time.Duration) {
	reseek := now >= f.nextReseek
	if reseek {
		f.nextReseek = now + reseekEvery
		f.turn++
		f.reopenSlot()
	}
	for i, e := range f.table.hot {
		// A member that is down may have moved. Only neighbours are found again unasked.
		moved := reseek && e.state == down && !e.has(neighbour) && (f.turn+i)%4 == 0
		if e.has(member) && e.public && (moved || !e.dialable() && (reseek || e.state == unheard)) {
			f.seek(e.position, 0)
		}
	}
	if !f.wanting || !f.searcher.neighbours.settled || f.upkeep.rationed() && (f.seeking() > 0 || len(f.upkeep.greetings) > 0) {
		return
	}
	for s := range f.table.slots() {
		if !f.good[s.index] && !f.tried[s.index] {
			if !f.seek(s.target, s.step/8) {
				return
			}
			f.tried[s.index] = true
			if f.upkeep.rationed() {
				return
			}
		}
	}
	f.wanting = false
}

// reopenSlot gives one of the slots that have no good finger another search, each in its turn.
func (f *fingers) reopenSlot() {
	var open []int
	for s := range f.table.slots() {
		if f.tried[s.index] && !f.good[s.index] {
			open = append(open, s.index)
		}
	}
	if len(open) > 0 {
		f.tried[open[f.turn%len(open)]], f.wanting = false, true
	}
}

// seek starts a search for one peer, and reports whether one is now under way.
func (f *fingers) seek(target ring.Position, enough uint64) bool {
	if f.seeking() >= maxSeeks || f.table.isolated {
		return false
	}
	s := f.searcher.start(target, 1)
	if s != nil {
		s.enough = enough
	}
	return s != nil
}

func (f *fingers) seeking() (count int) {
	for _, s := range f.searcher.others {
		if s.single() && s.until > 0 {
			count++
		}
	}
	return count
}
