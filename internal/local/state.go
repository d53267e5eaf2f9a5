package local

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
)

// state is what a store's records come to. Every tab computes the same from them, so nothing here reads a clock.
type state struct {
	replica
	outbox
	// searched has the columns that any tab has used, newest last. Each tab makes them before they are asked for.
	searched []column
}

// event is one record, unless that is a snapshot. It sets one field.
type event struct {
	page   *page
	queued *write
	// flight is noted before each sending.
	flight    *flight
	landing   *landing
	dismissed uint64
	// marker is a new id for that.
	marker   string
	searched []column
}

func (e *event) code(c *codec) {
	optional(c, &e.page, func(p *page) { p.code(c) })
	optional(c, &e.queued, func(w *write) { w.code(c) })
	optional(c, &e.flight, func(f *flight) { f.code(c) })
	optional(c, &e.landing, func(l *landing) { l.code(c) })
	c.uint(&e.dismissed)
	c.text(&e.marker)
	list(c, &e.searched, (*column).code)
}

func (s *state) apply(number uint64, e *event) {
	switch {
	case e.page != nil:
		if s.take(e.page) {
			s.retire(e.page.includes)
		}
	case e.queued != nil:
		s.writes, s.last = append(s.writes, *e.queued), e.queued.id
	case e.flight != nil:
		if s.flight == nil {
			s.turn = number
		}
		s.flight = e.flight
	case e.landing != nil:
		s.turn = number
		s.land(e.landing)
	case e.dismissed != 0:
		s.clashes = slices.DeleteFunc(s.clashes, func(w write) bool { return w.id == e.dismissed })
	case e.searched != nil:
		s.searched = append(s.searched, e.searched...)
		s.searched = s.searched[max(0, len(s.searched)-maxFields):]
	default:
		s.turn, s.marker = number, e.marker
	}
}

// replica is the group as it was at one instant, and the pages that will bring it to a later one.
type replica struct {
	table table
	asOf  time.Time
	// through is the copy's own marker at that instant: the table has the effects of no later write.
	through uint64
	// cursor follows the staged pages. It holds for an app file with these secrets.
	cursor, secrets string
	staged          []*page
}

// page is a page of the group's changes.
type page struct {
	rows            []row
	cursor, secrets string
	reset, more     bool
	// through is the copy's own marker, or 0 if the page lacks it.
	through uint64
	// asked is when the ring was asked for it, or zero if that is not known. Every write up to includes had landed by then.
	asked    time.Time
	includes uint64
}

func (p *page) code(c *codec) {
	list(c, &p.rows, (*row).code)
	c.text(&p.cursor)
	c.text(&p.secrets)
	c.bool(&p.reset)
	c.bool(&p.more)
	c.uint(&p.through)
	c.time(&p.asked)
	c.uint(&p.includes)
}

// take reports whether the page has brought the table to a new instant.
func (r *replica) take(p *page) bool {
	if p.reset {
		r.staged = nil
	}
	if r.cursor, r.secrets, r.staged = p.cursor, p.secrets, append(r.staged, p); p.more {
		return false
	}
	for _, p := range r.staged {
		if p.reset {
			r.table = table{{}}
		}
		for _, changed := range p.rows {
			r.table.set(changed)
		}
		r.through = max(r.through, p.through)
	}
	if r.staged = nil; !p.asked.IsZero() {
		r.asOf = p.asked
	}
	return true
}

// code leaves out the staged pages and the chunks' contents.
func (s *state) code(c *codec, sizes *[]uint64) {
	list(c, (*[]chunk)(&s.table), func(one *chunk, c *codec) { c.text(&one.first) })
	list(c, sizes, func(size *uint64, c *codec) { c.uint(size) })
	c.time(&s.asOf)
	c.uint(&s.through)
	c.text(&s.cursor)
	c.text(&s.secrets)
	list(c, &s.searched, (*column).code)
	c.text(&s.marker)
	c.uint(&s.turn)
	c.uint(&s.last)
	list(c, &s.writes, (*write).code)
	integer(c, &s.saved)
	list(c, &s.clashes, (*write).code)
	optional(c, &s.flight, func(f *flight) { f.code(c) })
	list(c, &s.recent, func(r *savedAt, c *codec) { c.uint(&r.id); c.uint(&r.version); c.bool(&r.strict) })
}

func codeCheck(check *client.Check, c *codec) {
	c.text(&check.Key)
	optional(c, &check.Version, c.uint)
	optional(c, &check.Exists, c.bool)
	optional(c, &check.AbsentSince, c.uint)
}

func codeTxn(t *client.Txn, c *codec) {
	list(c, &t.Checks, codeCheck)
	list(c, &t.Ops, func(op *client.Op, c *codec) {
		for _, text := range [...]*string{(*string)(&op.Kind), &op.Key, &op.Currency, &op.To, &op.From} {
			c.text(text)
		}
		c.bytes(&op.Value)
		integer(c, &op.Amount)
		optional(c, &op.Min, func(n *int64) { integer(c, n) })
		optional(c, &op.Max, func(n *int64) { integer(c, n) })
		c.uint(&op.Item)
		integer(c, &op.Keep)
		c.uint(&op.Unedited)
		integer(c, &op.TTL)
		c.time(&op.ExpiresAt)
		c.bool(&op.KeepTTL)
	})
}
