package overlay

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	surveyEvery    = 8 * time.Second
	surveyPartners = 24 // of the nearest public peers
	joinPartners   = 3
	openSurveys    = 8
	slowingSurveys = 3

	maxMarks      = 2*neighboursPerSide + 32
	maxSurveyed   = 48
	maxDirections = 4 // contacts for an asker whose neighbourhood is elsewhere

	maxKnockWait = time.Minute
	versionBits  = 8 // of a mark; the others name the peer
)

// surveyor repairs the neighbourhood by comparing it with one neighbour's at a time. Joining is
// the same thing done faster: each answer names nearer peers to ask.
type surveyor struct {
	due  time.Duration
	open []uint64 // salts
	// settled is whether a neighbour has had nothing to add since this peer started.
	settled bool
	// clockwise is the side that the last partner was on.
	clockwise bool
	// fruitless counts the latest answers that added nothing. One may be a liar's, or from a
	// neighbour that is behind too, so surveys slow down only step by step.
	fruitless int
	doors     []door
}

// door is one of the addresses to join through.
type door struct {
	salt      uint64
	due, wait time.Duration
	answered  bool
}

// mark abbreviates a peer and the version of its contact.
func mark(e *entry, salt uint64) uint32 {
	mix := func(x uint64) uint32 {
		var source rand.PCG
		source.Seed(x, salt)
		return uint32(source.Uint64())
	}
	return mix(uint64(e.position))<<versionBits | mix(e.seq())>>(32-versionBits)
}

// pick draws one of the n peers nearest p that pass a test, or nil.
func (o *Overlay) pick(p ring.Position, n int, wanted func(*entry) bool) *entry {
	pool := o.closest(p, n, wanted)
	if len(pool) == 0 {
		return nil
	}
	return pool[o.host.Rand().IntN(len(pool))]
}

func (e *entry) worthAsking() bool { return e.state != down && e.dialable() }

func (o *Overlay) survey(now time.Duration) {
	s := &o.surveyor
	if now < s.due {
		return
	}
	partners, wait := surveyPartners, surveyEvery>>(slowingSurveys-s.fruitless)
	if !s.settled {
		partners, wait = joinPartners, minRetry
	} else if slices.ContainsFunc(o.all, func(e *entry) bool { return e.has(neighbour) && e.state == up && e.contact == nil }) {
		wait = min(wait, minRetry)
	}
	usable := (*entry).worthAsking
	if s.settled && !o.span.whole() {
		// Only a partner on the same side knows the farthest neighbours, so the sides take turns.
		s.clockwise, partners = !s.clockwise, partners/2
		usable = func(e *entry) bool { return e.worthAsking() && (int64(e.position-o.self.position) > 0) == s.clockwise }
	}
	if partner := o.pick(o.self.position, partners, usable); partner != nil {
		salt := o.host.Rand().Uint64()
		s.open = append(s.open[max(0, len(s.open)+1-openSurveys):], salt)
		s.due = now + wait
		o.sendSurvey(partner.to(), salt)
	}
}

// knock tries each joining address until it has answered, since the others may lead only to peers
// that are as lost as this one. It starts again whenever this peer is isolated.
func (o *Overlay) knock(now time.Duration) {
	for i := range o.surveyor.doors {
		d := &o.surveyor.doors[i]
		if now < d.due || d.answered && !o.isolated {
			continue
		}
		if d.wait == 0 {
			d.salt = o.host.Rand().Uint64()
		}
		longest := maxKnockWait
		if o.isolated {
			longest = minRetry
		}
		d.wait = min(max(2*d.wait, roundEvery), longest)
		d.due, d.answered = now+d.wait, false
		o.sendSurvey(host.Addr{Dial: o.cfg.Join[i]}, d.salt)
	}
}

func (o *Overlay) sendSurvey(to host.Addr, salt uint64) {
	m := &wire.Survey{Salt: salt, First: o.span.first, Last: o.span.last, Marks: make([]uint32, 0, o.live)}
	for _, e := range o.ring[1:] {
		if e.state == up && e.has(neighbour) && len(m.Marks) < maxMarks {
			m.Marks = append(m.Marks, mark(e, salt))
		}
	}
	slices.Sort(m.Marks)
	o.host.Send(to, m)
}

func (o *Overlay) onSurvey(from host.Sender, m *wire.Survey) {
	if len(m.Marks) > maxMarks {
		return
	}
	asker, asked := identity.Position(&from.Grant.Card), span{m.First, m.Last}
	reply := &wire.Surveyed{Salt: m.Salt, First: o.span.first, Last: o.span.last}
	near, limit := o.span.contains(asker), maxSurveyed
	if !near {
		limit = maxDirections
	}
	var matched [maxMarks]bool
	for e := range o.nearest(asker) {
		if e.state != up || e.id == from.ID || !asked.contains(e.position) {
			continue
		}
		mine := mark(e, m.Salt)
		i, _ := slices.BinarySearch(m.Marks, mine>>versionBits<<versionBits)
		same := false
		for ; i < len(m.Marks) && m.Marks[i]>>versionBits == mine>>versionBits; i++ {
			matched[i], same = true, same || m.Marks[i] == mine
		}
		if !same && e.contact != nil && (near || e.public) && len(reply.Contacts) < limit {
			reply.Contacts = append(reply.Contacts, e.contact)
		}
	}
	for i, theirs := range m.Marks {
		if near && !matched[i] {
			reply.Unmatched = append(reply.Unmatched, theirs)
		}
	}
	o.host.Send(from.Addr, reply)
}

// expected reports whether a salt is that of an unanswered survey, and closes the survey.
func (s *surveyor) expected(salt uint64) bool {
	if i := slices.Index(s.open, salt); i >= 0 {
		s.open = slices.Delete(s.open, i, i+1)
		return true
	}
	i := slices.IndexFunc(s.doors, func(d door) bool { return d.salt == salt && d.wait > 0 && !d.answered })
	if i >= 0 {
		s.doors[i].answered = true
	}
	return i >= 0
}

func (o *Overlay) onSurveyed(from host.Sender, m *wire.Surveyed) {
	s := &o.surveyor
	if len(m.Contacts) > maxSurveyed || len(m.Unmatched) > maxMarks || !s.expected(m.Salt) {
		return
	}
	fruitful := false
	s.fruitless = min(s.fruitless+1, slowingSurveys)
	for _, c := range m.Contacts {
		if !o.wants(c) {
			continue
		}
		unknown := o.byID[c.Card.Key] == nil
		s.fruitless = 0
		if !o.hearOf(from, c) {
			break // a bad signature costs its sender the rest
		}
		fruitful = fruitful || unknown || len(m.Contacts) == maxSurveyed
	}
	theirs := span{m.First, m.Last}
	if fruitful {
		s.due = 0
	} else if theirs.contains(o.self.position) {
		s.settled = true
	}
	teller := o.byID[from.ID]
	if teller == nil || len(m.Unmatched) == 0 {
		return
	}
	for _, e := range o.ring[1:] {
		if !e.has(neighbour) || !theirs.contains(e.position) {
			continue
		}
		if _, unmatched := slices.BinarySearch(m.Unmatched, mark(e, m.Salt)); unmatched {
			o.doubt(e, teller)
		}
	}
}
