// Package handoff makes verified, resumable copies of arcs.
//
// A receiver surveys a cohort's voters, picks a height, and asks them all to keep a snapshot at
// that height. A few of them scan theirs into a manifest of bucket hashes and sign for it. Meanwhile the
// receiver fetches the buckets that differ from its own, from any voter with the snapshot.
//
// Invariants:
//   - Nothing is written unless it hashes to a bucket of a manifest, or of its beginning, that more than f voters of one panel signed.
//   - A copy is done only when every bucket of one manifest matches and the disk has synced.
//   - A signature counts only for the question that it names, whoever delivered it.
//   - A whole copy is not changed until its verified replacement is on the disk.
//   - The data on disk is the only record of progress, so a crash or a new manifest loses none.
//   - Heights, timeouts and strikes decide how long a copy takes, never what it holds.
package handoff

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Source is an arc that this peer holds.
type Source interface {
	Cohort() *lineage.Cohort
	// Base is the committed state that is on the disk now.
	Base() wire.Base
	// DriveTo commits empty blocks up to height on the coordinator, and elsewhere does nothing.
	DriveTo(height uint64)
	// Admits reports whether a peer that is not a member may copy the arc.
	Admits(peer wire.Key) bool
}

// Peers says where other peers are.
type Peers interface {
	Addr(id wire.Key) host.Addr
	Down(id wire.Key) bool
}

// Config is what a Copier runs on.
type Config struct {
	Host host.Host
	Disk kv.Disk
	// Hashes lies beneath Disk.
	Hashes *Hashes
	Trust  *identity.Trust
	Signer identity.Signer
	Peers  Peers
	// Source returns nil for a cohort whose arc this peer does not hold.
	Source func(cohort wire.Hash) Source
	// Busy reports whether writes are slowing, so that scans should pause.
	Busy func() bool
	// Lateness is how late this peer's timers, or its coordinators', have been. It may be nil.
	Lateness func() time.Duration
	// Awaits reports whether a seat in an arc waits for a peer's copy. It may be nil.
	Awaits func(arc ring.Arc, peer wire.Key) bool
	Room   *room.Meter
	// Line may be nil.
	Line host.Line
	// WindowBytes bounds the memory of all copies' fetches, but for one bucket each.
	WindowBytes uint64
	// Declared is nil except in the lab.
	Declared Declared
}

// Copier makes one peer's copies and serves other peers'. It runs no timers while idle.
type Copier struct {
	config Config
	self   wire.Key
	copies []*Copy
	// lastSeq numbers this peer's latest question.
	lastSeq uint64
	// urgentPieces counts those that have come for copies that a seat waits for.
	urgentPieces uint64

	snapshots []*snapshot
	scanTurn  int
	// scanning and serving are set while a slice or a piece is being read.
	scanning, serving bool
	scanner, reaper   *host.Alarm
	driving           map[wire.Hash]pace
	// lastTurns has the uploadTurn of each receiver's last piece, since the uploader was last idle.
	lastTurns map[wire.Key]uint64

	uploads     []upload
	uploadTurn  uint64
	uploader    *host.Alarm
	uploading   pace
	trickle     trickle
	uploadLimit uint64

	bytesIn, bytesOut uint64
}

// New makes an idle Copier.
func New(config Config) *Copier {
	c := &Copier{config: config, self: config.Signer.Key(), driving: map[wire.Hash]pace{}, lastTurns: map[wire.Key]uint64{}}
	c.scanner = host.NewAlarm(config.Host, c.scanSlice)
	c.reaper = host.NewAlarm(config.Host, c.expire)
	c.uploader = host.NewAlarm(config.Host, c.uploadNext)
	return c
}

// Receive reports whether the message was one of this package's.
func (c *Copier) Receive(from host.Sender, m wire.Message) bool {
	switch m.(type) {
	case *wire.CopyAsk, *wire.CopyReport, *wire.CopyFetch, *wire.CopyPiece:
	default:
		return false
	}
	if !from.IsPeer() {
		return true
	}
	c.bytesIn += encodedBytes(m)
	switch m := m.(type) {
	case *wire.CopyAsk:
		c.onAsk(from.Addr, m)
	case *wire.CopyReport:
		for _, k := range slices.Clone(c.copies) {
			k.onReport(from.Addr, m)
		}
	case *wire.CopyFetch:
		c.onFetch(from.Addr, m)
	case *wire.CopyPiece:
		for _, k := range slices.Clone(c.copies) {
			k.onPiece(from.ID, m)
		}
	}
	return true
}

func admits(source Source, peer wire.Key) bool {
	return source.Cohort().Has(peer) || source.Admits(peer)
}

// Serving reports whether this peer keeps a snapshot for any copy.
func (c *Copier) Serving() bool { return len(c.snapshots) > 0 }

// Moved is the bytes of all the messages that copies have received and sent.
func (c *Copier) Moved() (in, out uint64) { return c.bytesIn, c.bytesOut }

func (c *Copier) send(to host.Addr, m wire.Message) {
	c.bytesOut += encodedBytes(m)
	c.config.Host.Send(to, m)
}

func (c *Copier) sendBulk(to host.Addr, m wire.Message) {
	c.bytesOut += encodedBytes(m)
	c.config.Host.SendBulk(to, m)
}

// encodedBytes does not encode a piece, whose estimate is close. That of a small message is twice too large.
func encodedBytes(m wire.Message) uint64 {
	if piece, isPiece := m.(*wire.CopyPiece); isPiece {
		return uint64(m.Msgsize()) + min(piece.Filler, bucketBytes)
	}
	return uint64(len(wire.Append(nil, m)))
}
