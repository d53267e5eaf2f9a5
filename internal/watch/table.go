// Package watch is a peer's table of who wants to hear when keys change. What it sends are hints, which
// no client believes, so the table is in memory only, reads no disk but for members' grants, and may refuse or forget anything.
//
// Its work follows the hints that it sends, and those are paced: a key that has changed leaves the
// index until its hint has gone, so further changes to it cost the same however many watch it.
package watch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// RenewEvery is how often a client repeats a lease. That also holds its router open for the hints.
	RenewEvery = link.KeepAlive
	// MaxNames is the most keys in one lease.
	MaxNames = txn.MaxKeys
	// tableNames bounds the keys of all leases. An app may hold no more than it leaves free, and one of its devices deviceNames.
	tableNames  = 1 << 16
	deviceNames = 1 << 10
)

// Arcs is what the table needs of its peer.
type Arcs interface {
	// Serving reports whether the peer will go on seeing a cohort's commits.
	Serving(cohort wire.Hash) (Seat, bool)
	// Redirection says who holds a position, to a client that knows a cohort.
	Redirection(at ring.Position, known wire.Hash) *wire.Located
}

// Seat is how far the peer has followed a cohort.
type Seat struct {
	Arc          ring.Arc
	Term, Height uint64
	// State has the grants of apps' members.
	State kv.Reader
}

// leaseID has the key of the card, so that no other can touch the lease.
type leaseID struct {
	holder wire.Key
	number uint64
}

type lease struct {
	leaseID
	// payer is the same for all of a member's passes.
	payer   wire.Key
	to      host.Addr
	app     wire.ID
	cohort  wire.Hash
	names   []wire.Name
	renewed time.Duration
	// changed has the names whose hint is owed.
	changed       []wire.Name
	queued, moved bool
}

// index finds leases, and keeps no empty set.
type index[K comparable] map[K]map[*lease]struct{}

func (x index[K]) add(key K, l *lease) {
	if x[key] == nil {
		x[key] = map[*lease]struct{}{}
	}
	x[key][l] = struct{}{}
}

func (x index[K]) remove(key K, l *lease) {
	if delete(x[key], l); len(x[key]) == 0 {
		delete(x, key)
	}
}

// take removes a key's leases, and gives them in an order that repeats.
func (x index[K]) take(key K) []*lease {
	set := x[key]
	if set == nil {
		return nil
	}
	delete(x, key)
	return slices.SortedFunc(maps.Keys(set), byNumber)
}

func byNumber(a, b *lease) int { return cmp.Compare(a.number, b.number) }

// counts keeps no zero.
type counts[K comparable] map[K]int

func (c counts[K]) add(key K, n int) {
	if c[key] += n; c[key] == 0 {
		delete(c, key)
	}
}

// Table has one peer's leases, in all of its arcs.
type Table struct {
	host host.Host
	arcs Arcs

	leases   map[leaseID]*lease
	byKey    index[txn.Change]
	byCohort index[wire.Hash]
	names    int
	ofApp    counts[wire.ID]
	ofHolder counts[wire.Key]
	review   *host.Alarm
	outbox
}

// NewTable makes an empty table, which has no timers.
func NewTable(h host.Host, arcs Arcs) *Table {
	t := &Table{
		host: h, arcs: arcs, leases: map[leaseID]*lease{}, byKey: index[txn.Change]{}, byCohort: index[wire.Hash]{},
		ofApp: counts[wire.ID]{}, ofHolder: counts[wire.Key]{},
	}
	t.review = host.NewAlarm(h, t.noteMoves)
	t.outbox = outbox{changedAt: map[txn.Change]uint64{}, queues: map[wire.ID][]*lease{}, alarm: host.NewAlarm(h, t.send)}
	return t
}

// Receive begins, renews, changes or ends a lease.
func (t *Table) Receive(from host.Sender, m *wire.Watch) {
	id := leaseID{from.ID, m.Lease}
	var covered []wire.Name
	if old := t.leases[id]; old != nil {
		if old.to == from.Addr && old.cohort == m.Cohort && !old.moved {
			if slices.Equal(old.names, m.Names) && from.Grant.Acting() == nil { // a member may have lost its right
				old.renewed = t.host.Elapsed()
				return
			}
			covered = without(old.names, old.changed)
		}
		t.drop(old)
	}
	if len(m.Names) == 0 {
		return
	}
	l := &lease{leaseID: id, payer: cmp.Or(from.Grant.Pass(), from.ID), to: from.Addr, app: from.Grant.Card.App, cohort: m.Cohort, names: m.Names, renewed: t.host.Elapsed()}
	switch seat, serving := t.arcs.Serving(m.Cohort); {
	case !serving:
		t.sendMoved(l)
	case !t.hasRoom(from.Grant, l) || !mayRead(from.Grant, seat, m.Names):
		t.host.Send(l.to, &wire.WatchHint{Lease: l.number, Event: wire.WatchRefused})
	default:
		t.add(l)
		if fresh := without(l.names, covered); len(fresh) > 0 {
			t.host.Send(l.to, &wire.WatchHint{Lease: l.number, Event: wire.WatchBegan, Term: seat.Term, Names: fresh})
		}
	}
}

func without(names, others []wire.Name) []wire.Name {
	return slices.DeleteFunc(slices.Clone(names), func(name wire.Name) bool { return slices.Contains(others, name) })
}

func (t *Table) hasRoom(grant *wire.Grant, l *lease) bool {
	n := len(l.names)
	return n <= MaxNames && t.ofApp[l.app]+n <= tableNames-t.names-n && (grant.Device == nil || t.ofHolder[l.payer]+n <= deviceNames)
}

func mayRead(grant *wire.Grant, seat Seat, names []wire.Name) bool {
	q := wire.Query{App: grant.Card.App, Ops: make([]wire.Op, len(names)), Acting: grant.Acting()}
	for i, name := range names {
		q.Ops[i] = wire.Op{Kind: wire.OpGet, Name: name}
	}
	return txn.AdmitQuery(grant, seat.Arc, &q) == nil && txn.MayWatch(seat.State, seat.Arc, &q)
}

func (t *Table) add(l *lease) {
	t.leases[l.leaseID] = l
	t.byCohort.add(l.cohort, l)
	t.arm(l, l.names)
	t.count(l, len(l.names))
}

func (t *Table) arm(l *lease, names []wire.Name) {
	for _, name := range names {
		t.byKey.add(txn.Change{App: l.app, Name: name}, l)
	}
}

func (t *Table) drop(l *lease) {
	delete(t.leases, l.leaseID)
	t.byCohort.remove(l.cohort, l)
	for _, name := range l.names {
		t.byKey.remove(txn.Change{App: l.app, Name: name}, l)
	}
	if !l.queued { // or else it keeps its room until it leaves the queue
		t.count(l, -len(l.names))
	}
}

func (t *Table) count(l *lease, names int) {
	t.names += names
	t.ofApp.add(l.app, names)
	t.ofHolder.add(l.payer, names)
}

// Committed notes what a block has changed. The hints go in a later event, after the block's own work.
func (t *Table) Committed(height uint64, changes []txn.Change) {
	for _, change := range changes {
		t.note(height, change)
		t.note(height, txn.Change{App: change.App, Name: wire.WholeGroup(change.Name.Group)})
	}
}

func (t *Table) note(height uint64, change txn.Change) {
	leases := t.byKey.take(change)
	if leases != nil || t.changedAt[change] != 0 {
		t.changedAt[change] = height
	}
	for _, l := range leases {
		l.changed = append(l.changed, change.Name)
		t.enqueue(l)
	}
}

// ReviewSoon is for when the peer may have stopped serving a cohort.
func (t *Table) ReviewSoon() {
	if len(t.byCohort) > 0 {
		t.review.Within(0)
	}
}

func (t *Table) noteMoves() {
	var moved []*lease
	for cohort := range t.byCohort {
		if _, serving := t.arcs.Serving(cohort); !serving {
			moved = append(moved, t.byCohort.take(cohort)...)
		}
	}
	slices.SortFunc(moved, byNumber)
	for _, l := range moved {
		l.moved = true
		t.enqueue(l)
	}
}

// Sweep drops the leases that have missed two renewals.
func (t *Table) Sweep() {
	for _, l := range t.leases {
		if t.host.Elapsed()-l.renewed > 2*RenewEvery {
			t.drop(l)
		}
	}
}
