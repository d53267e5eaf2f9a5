// Package rostertest is one holder for the tests of a replica's parts. Its time, its disk and every
// other voter's key are in the test's hands.
package rostertest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/parcel"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/safety/safetytest"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Holder is a voter in a cohort of seven.
type Holder struct {
	*roster.Roster
	// Keys signs as any voter, and Ring as an app.
	Keys *safetytest.Cohort
	Ring *txntest.Ring
	Disk *kv.Lazy
	Log  *blocklog.Log
	// Sent is oldest first.
	Sent []Letter
	// Gone is the peers that are down.
	Gone map[wire.Key]bool

	now    time.Duration
	timers []*timer
	random *rand.Rand
}

// Letter is a message that the holder sent.
type Letter struct {
	To      wire.Key
	Message wire.Message
}

// RTT is the round trip to every peer.
const RTT = 80 * time.Millisecond

// Started is the voter in a seat, which has yet to learn where the arc stands.
func Started(t require.TestingT, seat int) *Holder {
	h := &Holder{Keys: safetytest.NewCohort(7), Ring: txntest.NewRing(t), Gone: map[wire.Key]bool{}, now: time.Hour, random: rand.New(rand.NewPCG(1, 1))}
	h.Keys.Trust = h.Ring.Trust
	surroundings, signer := surroundings{h}, h.Keys.Signers[seat]
	h.Disk = kv.NewLazy(surroundings, disk{memory: kv.NewMemory(), host: surroundings}, 1<<20)
	h.Disk.Write(blocklog.Begin(h.Keys.Cohort, false))
	h.Log = blocklog.Open(h.Disk, h.Keys.Cohort)
	h.Roster = &roster.Roster{
		Host: surroundings, Peers: surroundings, Trust: h.Ring.Trust, Directory: h.Ring.Directory,
		Parcels: parcel.NewStore(surroundings, signer.Key(), surroundings, func() {}),
		Quotas:  roster.NewQuotas(surroundings, h.Ring.Trust, time.Minute),
		Cohort:  &lineage.Proved{Cohort: h.Keys.Cohort}, Self: signer.Key(), Seat: seat,
		Voter: safety.Open(safety.Config{Trust: h.Ring.Trust, Signer: signer, Cohort: h.Keys.Cohort, Store: h.Log}),
	}
	return h
}

// New is the voter in a seat, which knows that nothing has happened.
func New(t require.TestingT, seat int) *Holder {
	h := Started(t, seat)
	for other := range h.Keys.Signers {
		if other != seat {
			_, err := h.Voter.Hear(h.Standing(other, nil))
			require.NoError(t, err)
		}
	}
	require.True(t, h.Voter.Recover())
	return h
}

// ID is the voter in a seat.
func (h *Holder) ID(seat int) wire.Key { return h.Cohort.Voters[seat].ID }

// Standing is a voter's answer to the holder's probe.
func (h *Holder) Standing(seat int, high *wire.Cert) *wire.Standing {
	standing := &wire.Standing{Probe: h.Voter.Probe(), Voter: h.ID(seat), High: high}
	standing.Signature = h.Keys.Sign(seat, "standing", standing)
	return standing
}

// Put is an app's write of so many bytes to its n-th key.
func (h *Holder) Put(n, bytes int) wire.Entry {
	op := wire.Op{Kind: wire.OpPut, Name: h.Ring.NameIn(ring.Arc{}, n), Value: make([]byte, bytes)}
	return h.Ring.Vote(wire.Txn{App: h.Ring.Grant.Card.App, ID: txntest.ID(n), Deadline: wire.TimeOf(h.Host.Now()).Add(time.Minute), Ops: []wire.Op{op}})
}

// Add runs and keeps a block.
func (h *Holder) Add(parent *blocklog.Block, round wire.Round, entries ...wire.Entry) *blocklog.Block {
	record := &wire.Block{Round: round, Height: parent.Height + 1, Parent: parent.Hash, Time: wire.TimeOf(h.Host.Now()), Entries: entries}
	b := h.Log.Execute(safety.HashBlock(record), parent)
	h.Log.Keep(b)
	return b
}

// Certify makes a pending block's certificate, and the voter's highest.
func (h *Holder) Certify(b *blocklog.Block) *wire.Cert {
	var commit *wire.Commit
	if b.Round == b.Prior.Round.Next() && b.Parent != h.Cohort.ID {
		commit = new(b.Prior.Outcome())
		commit.Block = b.Parent
	}
	cert := h.Keys.Certify(b.Hashed, commit)
	checked, _ := h.Voter.Check(cert) // it is true
	h.Voter.Raise(checked)
	return cert
}

// Take removes the sent messages of one type, and gives them with their receivers' seats.
func Take[M wire.Message](h *Holder) (messages []M, seats []int) {
	h.Sent = slices.DeleteFunc(h.Sent, func(l Letter) bool {
		m, ok := l.Message.(M)
		if ok {
			messages, seats = append(messages, m), append(seats, h.Cohort.Seat(l.To))
		}
		return ok
	})
	return messages, seats
}

// Run lets time pass.
func (h *Holder) Run(d time.Duration) {
	end := h.now + d
	for len(h.timers) > 0 && h.timers[0].due <= end {
		next := h.timers[0]
		h.timers, h.now = h.timers[1:], next.due
		next.fire()
	}
	h.now = end
}

type timer struct {
	due  time.Duration
	fire func()
}

func (t *timer) Stop() { t.fire = func() {} }

// surroundings is the holder's host.Host and host.Peers.
type surroundings struct{ h *Holder }

func (s surroundings) Now() time.Time         { return time.UnixMilli(int64(txntest.Epoch)).Add(s.h.now) }
func (s surroundings) Elapsed() time.Duration { return s.h.now }
func (s surroundings) Rand() *rand.Rand       { return s.h.random }
func (s surroundings) Send(to host.Addr, m wire.Message) {
	s.h.Sent = append(s.h.Sent, Letter{to.ID, m})
}
func (s surroundings) SendBulk(to host.Addr, m wire.Message) { s.Send(to, m) }
func (s surroundings) Addr(id wire.Key) host.Addr            { return host.Addr{ID: id} }
func (s surroundings) Down(id wire.Key) bool                 { return s.h.Gone[id] }
func (s surroundings) RTT(wire.Key) time.Duration            { return RTT }

func (s surroundings) After(wait time.Duration, fire func()) host.Timer {
	t := &timer{s.h.now + max(wait, 0), fire}
	s.h.timers = append(s.h.timers, t)
	slices.SortStableFunc(s.h.timers, func(a, b *timer) int { return cmp.Compare(a.due, b.due) })
	return t
}

// disk has only what a log uses, and syncs in no time.
type disk struct {
	kv.Disk
	memory *kv.Memory
	host   host.Host
}

func (d disk) Get(key []byte) []byte                              { return d.memory.Get(key) }
func (d disk) Scan(within kv.Range, visit func(_, _ []byte) bool) { d.memory.Scan(within, visit) }
func (d disk) Write(changes []kv.Change, cleared ...kv.Range)     { d.memory.Write(changes, cleared...) }
func (d disk) AfterSync(done func())                              { d.host.After(0, done) }
