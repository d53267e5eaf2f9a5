package overlay

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Peers find each other with one question: which live peers near here do I lack? The asker
// abbreviates those that it has as marks, so an answer with no news is a few bytes.

const (
	everyone      = 255
	maxPoints     = 8
	maxMarks      = 2*neighboursPerSide + 32
	maxFound      = 48
	maxDirections = 4 // contacts near a point that the answerer's neighbours do not cover
	versionBits   = 8 // of a mark; the others name the peer

	// An answer is taken for answerLife. A question with none by then is forgotten.
	answerLife = 2 * maxPatience
)

// finder asks and answers the question.
type finder struct {
	*loop
	table *table
	open  []question
}

type question struct {
	*wire.Find
	// to is zero for a joining address, whose owner is not known.
	to       wire.Key
	asked    time.Duration
	answered func(from host.Sender, found *wire.Found)
}

// mark abbreviates a peer and the version of its contact.
func mark(position ring.Position, seq, salt uint64) uint32 {
	mix := func(x uint64) uint32 {
		var source rand.PCG
		source.Seed(x, salt)
		return uint32(source.Uint64())
	}
	return mix(uint64(position))<<versionBits | mix(seq)>>(32-versionBits)
}

// newFind has a fresh salt, and as yet no marks.
func (f *finder) newFind(within span, each uint8, points ...ring.Position) *wire.Find {
	return &wire.Find{Salt: f.host.Rand().Uint64(), Points: points, Each: each, First: within.first, Last: within.last}
}

func (f *finder) ask(to host.Addr, m *wire.Find, answered func(host.Sender, *wire.Found)) {
	now := f.now()
	f.open = slices.DeleteFunc(f.open, func(q question) bool { return now-q.asked > answerLife })
	f.open = append(f.open, question{Find: m, to: to.ID, asked: now, answered: answered})
	slices.Sort(m.Marks)
	f.host.Send(to, m)
}

func (f *finder) onFound(from host.Sender, m *wire.Found) {
	i := slices.IndexFunc(f.open, func(q question) bool { return q.Salt == m.Salt && (q.to == from.ID || q.to == wire.Key{}) })
	if i < 0 || len(m.Contacts) > maxFound || len(m.Unmatched) > maxMarks || slices.Contains(m.Contacts, nil) {
		return
	}
	q := f.open[i]
	f.open = slices.Delete(f.open, i, i+1)
	q.answered(from, m)
}

func (f *finder) onFind(from host.Sender, m *wire.Find) {
	if len(m.Points) > maxPoints || len(m.Marks) > maxMarks {
		return
	}
	t, asked := f.table, span{m.First, m.Last}
	reply := &wire.Found{Salt: m.Salt, First: t.span.first, Last: t.span.last}
	var matched [maxMarks]bool
	for _, point := range m.Points {
		left, public := int(m.Each), m.Public
		if !t.span.contains(point) {
			left, public = min(left, maxDirections), true
		}
		for e := range t.nearest(point) {
			if left == 0 {
				break
			}
			// A peer that is asked for by its position is named even if it is down here.
			if e.id == from.ID || !asked.contains(e.position) || e.position != point && (e.state != up || public && !e.dialable()) {
				continue
			}
			left--
			same := match(m.Marks, mark(e.position, e.seq(), m.Salt), &matched)
			if !same && e.contact != nil && len(reply.Contacts) < maxFound && !slices.Contains(reply.Contacts, e.contact) {
				reply.Contacts = append(reply.Contacts, e.contact)
			}
		}
	}
	if slices.ContainsFunc(m.Points, t.span.contains) {
		for i, theirs := range m.Marks {
			if !matched[i] {
				reply.Unmatched = append(reply.Unmatched, theirs)
			}
		}
	}
	f.host.Send(from.Addr, reply)
}

// match notes the sorted marks that name a peer, and reports whether one has its version too.
func match(marks []uint32, mine uint32, matched *[maxMarks]bool) (same bool) {
	i, _ := slices.BinarySearch(marks, mine>>versionBits<<versionBits)
	for ; i < len(marks) && marks[i]>>versionBits == mine>>versionBits; i++ {
		matched[i], same = true, same || marks[i] == mine
	}
	return same
}

func unmatched(found *wire.Found, position ring.Position, seq uint64) bool {
	_, is := slices.BinarySearch(found.Unmatched, mark(position, seq, found.Salt))
	return is
}
