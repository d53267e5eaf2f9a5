package overlay

import (
	"iter"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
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

	maxSeeks     = 12
	maxSeekSteps = 6
	maxSought    = 4
	seekTimeout  = 4 * time.Second
	reseekEvery  = 8 * time.Second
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

func (o *Overlay) slots() iter.Seq[slot] {
	return slots(o.self.position, o.self.public, levelsAround(o.span))
}

// finder looks up the peers that the table lacks: fingers, and members without an address.
type finder struct {
	// good marks slots whose finger is near enough, and tried those that have had their search.
	good, tried [levels * slotsPerLevel]bool
	wanting     bool // some slot is neither
	seeks       []seek
	nextReseek  time.Duration
	turn        int
}

// seek is one iterative search.
type seek struct {
	target   ring.Position
	near     uint64 // it may stop within this distance
	asked    *entry
	steps    int
	deadline time.Duration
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

func (o *Overlay) tieFingers() {
	f := &o.finder
	for s := range o.slots() {
		good := o.span.contains(s.target)
		// A neighbour that fills a top-level slot is a source of size samples, which must stay fresh.
		if !good || s.index < slotsPerLevel && !o.span.whole() {
			if e := o.filling(s, (*entry).worthAsking); e != nil {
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

func (o *Overlay) find(now time.Duration) {
	f := &o.finder
	f.seeks = slices.DeleteFunc(f.seeks, func(s seek) bool {
		if now >= s.deadline {
			o.greet(s.asked)
		}
		return now >= s.deadline
	})
	reseek := now >= f.nextReseek
	if reseek {
		f.nextReseek = now + reseekEvery
		f.turn++
		o.reopenSlot()
	}
	for i, e := range o.hot {
		// A member that is down may have moved. Surveys find that out only for neighbours.
		moved := reseek && e.state == down && !e.has(neighbour) && (f.turn+i)%4 == 0
		if e.has(member) && e.public && (moved || !e.dialable() && (reseek || e.state == unheard)) {
			o.seek(e.position, 0)
		}
	}
	if !f.wanting || !o.surveyor.settled || o.rationed() && (len(f.seeks) > 0 || len(o.upkeep.greetings) > 0) {
		return
	}
	for s := range o.slots() {
		if !f.good[s.index] && !f.tried[s.index] {
			if !o.seek(s.target, s.step/8) {
				return
			}
			if f.tried[s.index] = true; o.rationed() {
				return
			}
		}
	}
	f.wanting = false
}

// reopenSlot gives one of the slots that have no good finger another search, each in its turn.
func (o *Overlay) reopenSlot() {
	f := &o.finder
	var open []int
	for s := range o.slots() {
		if f.tried[s.index] && !f.good[s.index] {
			open = append(open, s.index)
		}
	}
	if len(open) > 0 {
		f.tried[open[f.turn%len(open)]], f.wanting = false, true
	}
}

// seek starts a search, and reports whether one is now under way.
func (o *Overlay) seek(target ring.Position, near uint64) bool {
	f := &o.finder
	if slices.ContainsFunc(f.seeks, func(s seek) bool { return s.target == target }) {
		return true
	}
	// A random first step gets round a liar at the next attempt.
	first := o.pick(target, joinPartners, (*entry).livePublic)
	if first == nil || len(f.seeks) >= maxSeeks {
		return false
	}
	o.ask(seek{target: target, near: near}, first)
	return true
}

func (o *Overlay) ask(s seek, e *entry) {
	s.asked, s.steps, s.deadline = e, s.steps+1, o.now()+seekTimeout
	o.finder.seeks = append(o.finder.seeks, s)
	o.host.Send(e.to(), &wire.Seek{Position: s.target})
}

func (o *Overlay) onSeek(from host.Sender, m *wire.Seek) {
	reply := &wire.Sought{Position: m.Position}
	for _, e := range o.closest(m.Position, maxSought, func(e *entry) bool {
		return e.contact != nil && (e.livePublic() || e.position == m.Position)
	}) {
		reply.Contacts = append(reply.Contacts, e.contact)
	}
	o.host.Send(from.Addr, reply)
}

func (o *Overlay) onSought(from host.Sender, m *wire.Sought) {
	f := &o.finder
	i := slices.IndexFunc(f.seeks, func(s seek) bool { return s.target == m.Position && s.asked.id == from.ID })
	if i < 0 || len(m.Contacts) > maxSought {
		return
	}
	s := f.seeks[i]
	f.seeks = slices.Delete(f.seeks, i, i+1)
	for _, c := range m.Contacts {
		if c == nil || c.Card.Key == o.self.id {
			continue
		}
		distance := s.target.Distance(identity.Position(&c.Card))
		if distance >= s.target.Distance(s.asked.position) || o.verify(c) != nil {
			return
		}
		// It is kept for a while, or each search of an empty slot would check it again.
		e := o.guest(c.Card.Key, keepGuests)
		if e == nil {
			return
		}
		if o.record(e, c); distance == 0 {
			o.greet(e)
			return
		}
		if e.worthAsking() {
			if distance > s.near && s.steps < maxSeekSteps {
				o.ask(s, e)
			}
			return
		}
	}
}
