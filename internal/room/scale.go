package room

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// An account can be wrong after a restart, a split, or deletes that the peer voted for. The arc's records
// are then read and added up, a slice at a time.

const (
	// doubtShare is the part of the budget by which an account may be wrong before that is worth doing.
	doubtShare = 256
	sliceBytes = 256 << 10
	slicePause = 2 * time.Millisecond
)

// scale is the weighing of one account.
type scale struct {
	account *account
	// grown is the account's own, as the weighing began.
	grown uint64
	// parts are the arcs that it is to be divided into, and found what the first has in each place so far.
	parts []Stored
	done  int
	left  [2][]kv.Range
	found [2]uint64
}

// Review begins to weigh an arc whose account is in doubt, if there is one.
func (m *Meter) Review() {
	if m.scale != nil {
		return
	}
	claimed, doubt := m.Claimed(), m.Budget()/doubtShare
	for _, s := range claimed {
		if m.wary {
			a := m.accountOf(s.Arc)
			a.due = !a.weighed
		}
	}
	for _, a := range m.accounts {
		parts := []Stored{{Arc: a.Arc}}
		switch word := sumWithin(claimed, a.Arc); {
		case slices.ContainsFunc(claimed, func(s Stored) bool { return s.Arc != a.Arc && a.Arc.Covers(s.Arc) }):
			halves := a.Arc.Halves()
			parts = []Stored{{Arc: halves[0]}, {Arc: halves[1]}}
		case a.due:
		case a.Bytes <= word+a.surplus+doubt, !slices.ContainsFunc(claimed, func(s Stored) bool { return s.Arc.Covers(a.Arc) }):
			continue
		}
		m.scale = &scale{account: a, grown: a.grown, parts: parts, left: m.Footprint(parts[0].Arc)}
		m.Clock.After(slicePause, m.weighSlice)
		return
	}
	m.wary = false
	m.regainGrace()
}

// regainGrace gives back what the arcs no longer use.
func (m *Meter) regainGrace() {
	if m.overrun == 0 {
		return
	}
	sizes, all := m.sizes(), uint64(0)
	for _, s := range sizes {
		all += s.Bytes - min(s.Bytes, For(s.Arc, m.Budget(), sizes))
	}
	m.setOverrun(min(m.overrun, all))
}

func (m *Meter) weighSlice() {
	s := m.scale
	for s.read(m.Disk) {
		s.parts[s.done].Bytes, s.found = max(s.found[0], s.found[1]), [2]uint64{}
		if s.done++; s.done == len(s.parts) {
			m.settle(s)
			return
		}
		s.left = m.Footprint(s.parts[s.done].Arc)
	}
	m.Clock.After(slicePause, m.weighSlice)
}

// read adds up a slice of the present part, and reports whether that was the last.
func (s *scale) read(disk kv.Reader) bool {
	bytes := 0
	for place := range s.left {
		for ; len(s.left[place]) > 0; s.left[place] = s.left[place][1:] {
			next, stopped := &s.left[place][0], false
			disk.Scan(*next, func(key, value []byte) bool {
				if stopped = bytes >= sliceBytes; stopped {
					next.Start = key
					return false
				}
				bytes, s.found[place] = bytes+len(key)+len(value), s.found[place]+uint64(len(key)+len(value))
				return true
			})
			if stopped {
				return false
			}
		}
	}
	return true
}

// settle puts what was found in the account's place. What came meanwhile may have been missed, so it is added.
func (m *Meter) settle(s *scale) {
	m.scale = nil
	if i := slices.Index(m.accounts, s.account); i >= 0 {
		m.accounts = slices.Delete(m.accounts, i, i+1)
		for _, part := range s.parts {
			m.open(part, s.account.grown-s.grown)
		}
		if !s.account.weighed { // what it took on trust may have been past its room
			m.setOverrun(max(m.overrun, min(s.account.grown, m.excess(s.account.Arc, 0))))
		}
	}
	m.Review()
}

func (m *Meter) open(found Stored, meanwhile uint64) {
	word := sumWithin(m.Claimed(), found.Arc)
	a := &account{Stored: found, weighed: true, surplus: found.Bytes - min(found.Bytes, word)}
	a.Bytes += meanwhile
	m.Deleted(found.Arc)
	if a.Bytes > 0 || slices.ContainsFunc(m.Claimed(), func(s Stored) bool { return s.Arc.Overlaps(a.Arc) }) {
		m.accounts = append(m.accounts, a)
	}
}
