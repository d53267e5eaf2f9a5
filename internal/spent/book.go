package spent

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// stallGrace is how late a timer may be on a machine that is well.
	stallGrace = 10 * time.Millisecond
	probeGap   = 50 * time.Millisecond
)

// Tag is the start of an attempt's hash, by which a client and a coordinator can speak of the same one.
type Tag uint32

// TagOf cuts a hash down.
func TagOf(hash wire.Hash) Tag { return Tag(binary.BigEndian.Uint32(hash[:])) }

// Change is the end of a term or of an epoch, as one voter saw it. Epoch and Term are those that follow.
type Change struct {
	Arc         ring.Arc
	Epoch, Term uint64
	Why         string
}

// These reasons for a Change are signs of a fault.
const (
	WhyDown   = "the coordinator was down"
	WhySilent = "the coordinator was silent"
)

// Listener hears of single events, which a Book does not keep.
type Listener interface {
	// Answered follows each vote that the peer has answered as coordinator.
	Answered(arc ring.Arc, tag Tag, queue, rounds time.Duration)
	Changed(Change)
}

// Book is one peer's figures since it started. It keeps an arc's for good, since a peer can only ever hold those around it.
type Book struct {
	// Listener and SentBytes may be nil.
	Listener  Listener
	SentBytes func() uint64

	elapsed func() time.Duration
	began   time.Duration
	peer    Figures
	arcs    []*Arc
	// syncing counts the waits for the disk. OnDisk has been counted up to diskFrom, and Stalled up to stallFrom.
	syncing             int
	diskFrom, stallFrom time.Duration
	// older and newer are the totals at the last two calls of Turn.
	older, newer Figures
	// probed is when the uplink was last sampled. backlog has the samples since Strain looked.
	probed, looked time.Duration
	backlog        Histogram
	strain         *wire.Load
}

// NewBook begins now.
func NewBook(elapsed func() time.Duration) *Book {
	now := elapsed()
	return &Book{elapsed: elapsed, began: now, looked: now}
}

// TimeSync is called as a wait for the disk begins, and wraps what ends it.
func (b *Book) TimeSync(done func()) func() {
	asked := b.countDisk(1)
	return func() {
		b.peer.Syncs.Add(b.countDisk(-1) - asked)
		done()
	}
}

func (b *Book) countDisk(more int) (now time.Duration) {
	if now = b.elapsed(); b.syncing > 0 {
		b.peer.OnDisk += now - b.diskFrom
	}
	b.syncing, b.diskFrom = b.syncing+more, now
	return now
}

// Rang follows a timer that was due at some time.
func (b *Book) Rang(due time.Duration) {
	if now := b.elapsed(); now-due > stallGrace {
		b.peer.Stalled, b.stallFrom = b.peer.Stalled+now-max(due, b.stallFrom), now
	}
}

// Heard follows each message. Now and then it notes how long a reply would wait for the uplink.
func (b *Book) Heard(uplink interface{ Wait() time.Duration }) {
	now := b.elapsed()
	if now-b.probed < probeGap {
		return
	}
	wait := uplink.Wait()
	b.probed = now
	b.backlog.Add(wait)
	for _, a := range b.arcs {
		if a.leads {
			a.figures.Uplink.Add(wait)
		}
	}
}

func (b *Book) sentBytes() uint64 {
	if b.SentBytes == nil {
		return 0
	}
	return b.SentBytes()
}

// Totals is a copy of all that it has counted.
func (b *Book) Totals() (totals Figures) {
	b.peer.Span, b.peer.SentBytes = b.countDisk(0)-b.began, b.sentBytes()
	totals.Merge(&b.peer)
	totals.Arcs = make([]ArcFigures, len(b.arcs))
	for i, a := range b.arcs {
		a.Leads(a.leads)
		totals.Arcs[i].Arc = a.figures.Arc
		totals.Arcs[i].Merge(&a.figures)
	}
	return totals
}

// Turn ages what Recent gives.
func (b *Book) Turn() { b.older, b.newer = b.newer, b.Totals() }

// Recent is what it has counted since the last Turn but one.
func (b *Book) Recent() Figures { return new(b.Totals()).Since(&b.older) }

// Arc is where one arc's figures go. A nil one counts nothing.
type Arc struct {
	book    *Book
	figures ArcFigures
	// Led has been counted up to ledTo, when the peer had sent so many bytes.
	leads bool
	ledTo time.Duration
	sent  uint64
	// firstCame and lastCame are of the votes that it has taken since a block last had a result, or 0.
	firstCame, lastCame time.Duration
}

// Of gives the same Arc in every epoch, and nil for a nil Book.
func (b *Book) Of(arc ring.Arc) *Arc {
	if b == nil {
		return nil
	}
	i := slices.IndexFunc(b.arcs, func(a *Arc) bool { return a.figures.Arc == arc })
	if i < 0 {
		i, b.arcs = len(b.arcs), append(b.arcs, &Arc{book: b, figures: ArcFigures{Arc: arc}})
	}
	return b.arcs[i]
}

// Committed counts a block with so many results.
func (a *Arc) Committed(writes int) {
	if a != nil {
		a.figures.Blocks++
		a.figures.Writes += uint64(writes)
	}
	if a != nil && writes > 0 {
		a.firstCame, a.lastCame = 0, 0
	}
}

// Leads says whether the peer coordinates from now on.
func (a *Arc) Leads(leads bool) {
	if a == nil {
		return
	}
	now, sent := a.book.elapsed(), a.book.sentBytes()
	if a.leads {
		a.figures.Led, a.figures.LedBytes = a.figures.Led+now-a.ledTo, a.figures.LedBytes+sent-a.sent
	}
	a.leads, a.ledTo, a.sent = leads, now, sent
}

// Read counts queries that a coordinator has taken.
func (a *Arc) Read(queries int) {
	if a != nil {
		a.figures.Reads += uint64(queries)
	}
}

// Refused counts requests that were turned away for overload.
func (a *Arc) Refused(requests int) {
	if a != nil {
		a.figures.Refused += uint64(requests)
	}
}

// Came notes a step that a voter has taken. In an arc that commits nothing the role keeps moving, so all of them count.
func (a *Arc) Came(ticket wire.Ticket, now time.Duration) {
	if a == nil || ticket.Step != wire.StepVote {
		return
	}
	if a.lastCame == 0 || now-a.lastCame >= strainLife {
		a.firstCame = now
	}
	a.lastCame = now
}

// Answered times a step that a coordinator has seen through. Only votes count, since most other steps wait for a block on purpose.
func (a *Arc) Answered(ticket wire.Ticket, queue, rounds time.Duration) {
	if a == nil || ticket.Step != wire.StepVote {
		return
	}
	a.figures.Queue.Add(queue)
	a.figures.Rounds.Add(rounds)
	a.figures.Wait.Add(queue + rounds)
	if l := a.book.Listener; l != nil {
		l.Answered(a.figures.Arc, TagOf(ticket.Body), queue, rounds)
	}
}

// Changed notes the beginning of a term or of an epoch.
func (a *Arc) Changed(epoch, term uint64, why string) {
	if a != nil && a.book.Listener != nil {
		a.book.Listener.Changed(Change{Arc: a.figures.Arc, Epoch: epoch, Term: term, Why: why})
	}
}
