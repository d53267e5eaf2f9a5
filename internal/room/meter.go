package room

import (
	"encoding/binary"
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// graceShare is the part of the budget by which all arcs together may pass their rooms. An honest arc
// does, until its voters have said that it is full, and its holders must be able to follow it that far.
const graceShare = 16

// overdraftBytes of the store's working room let a holder on a full disk copy what it has missed.
const overdraftBytes = 16 << 20

// smallBlockBytes holds some deletes, which must pass before the arc is known to be full.
const smallBlockBytes = 16 << 10

// overrunKey keeps the grace that has been used, or each restart would give more.
var overrunKey = []byte("p/overrun")

// Config is what a Meter needs.
type Config struct {
	Clock  host.Clock
	Disk   kv.Disk
	Budget func() uint64
	// DiskBears, if set, reports whether the disk can take a block with entries, or a piece of a copy.
	DiskBears func(grows bool) bool
	// RoomFor is For, or more for an arc that is Vouched.
	RoomFor func(arc ring.Arc, budget uint64, stored []Stored) uint64
	// Claimed lists the arcs that the peer cannot delete, with the sizes that their cohorts give.
	Claimed func() []Stored
	// Footprint gives the places where an arc's records may be. The fuller one counts.
	Footprint func(ring.Arc) [2][]kv.Range
}

// Meter holds to their rooms the writes that a peer takes on a cohort's word: copies and fetched blocks.
// It counts them itself, since the cohort can give any size. It never deletes. A nil Meter allows everything.
type Meter struct {
	Config
	accounts []*account
	// overrun is how much of the grace has been used.
	overrun uint64
	// wary is set from a start with some of it used, until every arc has been weighed.
	wary  bool
	scale *scale
	// diskBytes is what the store could have in all, when it last had room.
	diskBytes uint64
}

// account is at least what is stored of one arc, but for blocks that the peer has voted for.
type account struct {
	Stored
	// weighed is whether Bytes has been checked against the disk. Until then it rests on the cohort's
	// word, grown is what has been added since, and due says that this is enough.
	weighed bool
	grown   uint64
	due     bool
	// surplus is by how much the last weighing exceeded the cohort's word.
	surplus uint64
}

// NewMeter has counted nothing yet.
func NewMeter(config Config) *Meter {
	overrun, _ := binary.Uvarint(config.Disk.Get(overrunKey)) // an absent count is 0
	return &Meter{Config: config, overrun: overrun, wary: overrun > 0}
}

func (m *Meter) setOverrun(bytes uint64) {
	if bytes != m.overrun {
		m.overrun = bytes
		m.Disk.Write([]kv.Change{{Key: overrunKey, Value: binary.AppendUvarint(nil, bytes)}})
	}
}

// Verdict says whether an arc may grow.
type Verdict uint8

// The verdicts.
const (
	Fits Verdict = iota
	// Weighing means that it is not known yet. The write must wait, but nobody is at fault and nothing need be deleted.
	Weighing
	// Full rests on accounts of which none is in doubt.
	Full
)

// Check says whether an arc may grow by so many bytes. With 0 it may take one write of any size.
func (m *Meter) Check(arc ring.Arc, growth uint64) Verdict {
	if m == nil {
		return Fits
	}
	if arc.Depth == 0 {
		return m.checkDisk(growth)
	}
	grace := m.Budget() / graceShare
	if a := m.accountOf(arc); !a.weighed && (m.wary || a.grown+growth > grace) {
		a.due = true
		m.Review()
		return Weighing
	}
	fits := func() bool {
		excess := m.excess(arc, growth)
		return excess == 0 || m.overrun+min(growth, excess) <= grace
	}
	if fits() {
		return Fits
	}
	m.Review() // any arc's account may still count what has been deleted, and grace may be owed
	switch {
	case m.scale != nil:
		return Weighing
	case fits():
		return Fits
	}
	return Full
}

// Bears reports whether a block leaves the store able to work, whoever signed it. A peer that
// went past that would exit, and be lost to its other arcs too.
func (m *Meter) Bears(b *wire.Block) bool {
	return len(b.Entries) == 0 || m.diskBears(!b.Full && b.Msgsize() > smallBlockBytes)
}

// BearsPiece is Bears for so many bytes of a copy. They take room even if they replace as many, until the copy ends.
func (m *Meter) BearsPiece(bytes uint64) bool { return m.diskBears(bytes > smallBlockBytes) }

func (m *Meter) diskBears(grows bool) bool {
	return m == nil || m.DiskBears == nil || m.DiskBears(grows)
}

// checkDisk is Check for the whole ring, which has no other arc to harm. So only the disk's end stops its copy.
func (m *Meter) checkDisk(growth uint64) Verdict {
	if growth == 0 {
		return Fits
	}
	used, free := m.Disk.Usage()
	if free > 0 || m.diskBytes == 0 {
		m.diskBytes = used + free
	}
	if used+growth > m.diskBytes+overdraftBytes {
		return Full
	}
	return Fits
}

// Took counts a write that makes an arc larger, or smaller, by at most so many bytes.
func (m *Meter) Took(arc ring.Arc, growth int64) {
	if m == nil || growth == 0 || arc.Depth == 0 {
		return
	}
	a, before := m.accountOf(arc), m.excess(arc, 0)
	a.Bytes, a.grown = uint64(max(int64(a.Bytes)+growth, 0)), a.grown+uint64(max(growth, 0))
	if growth < 0 {
		m.setOverrun(m.overrun - min(m.overrun, before, uint64(-growth)))
	} else {
		m.setOverrun(m.overrun + min(uint64(growth), m.excess(arc, 0)))
	}
	if !a.weighed && a.grown > m.Budget()/doubtShare {
		a.due = true
		m.Review()
	}
}

// Bytes is what the meter has counted of an arc.
func (m *Meter) Bytes(arc ring.Arc) (bytes uint64) {
	for _, a := range m.accounts {
		bytes += a.within(arc)
	}
	return bytes
}

// Deleted says that an arc's records are gone.
func (m *Meter) Deleted(arc ring.Arc) {
	m.accounts = slices.DeleteFunc(m.accounts, func(a *account) bool { return arc.Covers(a.Arc) })
}

// within takes the bytes of a wider arc to be evenly spread.
func (s Stored) within(arc ring.Arc) uint64 {
	if !s.Arc.Overlaps(arc) {
		return 0
	}
	return s.Bytes >> (max(arc.Depth, s.Arc.Depth) - s.Arc.Depth)
}

func sumWithin(all []Stored, arc ring.Arc) (bytes uint64) {
	for _, s := range all {
		bytes += s.within(arc)
	}
	return bytes
}

// accountOf opens an account with the cohort's word, and sets it to that if voted blocks have made it larger.
func (m *Meter) accountOf(arc ring.Arc) *account {
	i := slices.IndexFunc(m.accounts, func(a *account) bool { return a.Arc == arc })
	if i < 0 {
		i, m.accounts = len(m.accounts), append(m.accounts, &account{Stored: Stored{Arc: arc}})
	}
	claimed := sumWithin(m.Claimed(), arc)
	m.accounts[i].Bytes += claimed - min(claimed, m.Bytes(arc))
	return m.accounts[i]
}

func (m *Meter) sizes() []Stored {
	sizes := m.Claimed()
	for i := range sizes {
		sizes[i].Bytes = max(sizes[i].Bytes, m.Bytes(sizes[i].Arc))
	}
	return sizes
}

// excess is how far an arc would be past its room with some more bytes.
func (m *Meter) excess(arc ring.Arc, more uint64) uint64 {
	sizes := m.sizes()
	size := max(sumWithin(sizes, arc), m.Bytes(arc)) + more
	return size - min(size, m.RoomFor(arc, m.Budget(), sizes))
}
