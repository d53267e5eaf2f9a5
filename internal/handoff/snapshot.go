package handoff

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// leaseTime also keeps the log for a receiver that has finished and is about to replay it.
	leaseTime = 30 * time.Second
	// maxSnapshotAge bounds how long a copy can pin the log and overwritten data.
	maxSnapshotAge = time.Hour
	shareTime      = 10 * time.Second
	busyScanPause  = 10 * time.Millisecond
)

// snapshot is an arc's state at one height, or the promise to keep it on getting there.
type snapshot struct {
	cohort *lineage.Cohort
	height uint64
	made   time.Duration
	leases []*lease

	state    kv.Snapshot // nil until the height is reached
	base     wire.Base
	recall   recall
	writer   *manifestWriter // nil except during a scan
	manifest []byte          // as far as any scan has got
	parts    []part
	vouch    *wire.Vouch // nil until a scan ends
	// auditing asks for a scan that trusts no remembered hash, and audited says that the vouch is from one.
	auditing, audited bool
}

// lease is one receiver's interest in a snapshot. A receiver has one in a cohort, so it can cost
// a voter one snapshot, and can never crowd out another's.
type lease struct {
	question wire.CopyQuestion
	renewed  time.Duration
	// asker is where the question came from, unless it was this peer's own.
	asker host.Addr
}

// findLease returns nils if the receiver has none.
func (c *Copier) findLease(cohort wire.Hash, receiver wire.Key) (*snapshot, *lease) {
	for _, s := range c.snapshots {
		for _, l := range s.leases {
			if s.cohort.ID == cohort && l.question.Receiver == receiver {
				return s, l
			}
		}
	}
	return nil, nil
}

func (c *Copier) findSnapshot(cohort wire.Hash, height uint64) *snapshot {
	for _, s := range c.snapshots {
		if s.height == height && s.cohort.ID == cohort {
			return s
		}
	}
	return nil
}

// take must be called while the disk is at the snapshot's height.
func (c *Copier) take(s *snapshot, base wire.Base) {
	s.state, s.base = c.config.Disk.Snapshot(), base
	s.recall = c.config.Hashes.recall(s.cohort.Arc.Arc)
	c.scanner.Within(0)
}

// Committed must be called after every committed block, before the next is written.
func (c *Copier) Committed(source Source) {
	for _, s := range c.snapshots {
		if s.state != nil || s.cohort.ID != source.Cohort().ID {
			continue
		}
		if base := source.Base(); base.Height == s.height {
			c.take(s, base)
			c.reportAll(s)
		}
	}
}

// Pinned is the lowest height that a copy is being served from, or may go back to. The log above it must be kept.
func (c *Copier) Pinned(cohort wire.Hash) (height uint64, ok bool) {
	for _, s := range c.snapshots {
		if s.state != nil && s.cohort.ID == cohort && (!ok || s.height < height) {
			height, ok = s.height, true
		}
	}
	for _, k := range c.copies {
		if k.replacement != nil && k.phase == vouching && k.cohort.ID == cohort && (!ok || k.height < height) {
			height, ok = k.height, true
		}
	}
	return height, ok
}

// DropSnapshots closes every snapshot, for a store that needs the room that they pin. Their
// receivers start again at a later height.
func (c *Copier) DropSnapshots() {
	for _, s := range c.snapshots {
		s.leases = nil
	}
	c.expire()
}

// expire drops lapsed leases, and the snapshots that have none left.
func (c *Copier) expire() {
	now := c.config.Host.Elapsed()
	c.snapshots = slices.DeleteFunc(c.snapshots, func(s *snapshot) bool {
		s.leases = slices.DeleteFunc(s.leases, func(l *lease) bool { return now-l.renewed >= leaseTime })
		over := len(s.leases) == 0 || now-s.made >= maxSnapshotAge
		if over && s.state != nil {
			s.state.Close()
		}
		return over
	})
	if len(c.snapshots) > 0 {
		c.reaper.Within(leaseTime / 4)
	}
}

func (s *snapshot) wantsScan() bool {
	return s.state != nil && (s.vouch == nil || s.auditing != s.audited) && slices.ContainsFunc(s.leases, func(l *lease) bool { return l.question.Scan })
}

func (s *snapshot) awaitedByCopy() bool {
	return s.wantsScan() && slices.ContainsFunc(s.leases, func(l *lease) bool { return l.question.Scan && !l.question.Gentle })
}

// scanSlice hashes a little of one snapshot. They take turns, so a large arc holds up no small one.
func (c *Copier) scanSlice() {
	for i := 0; i < len(c.snapshots) && !c.scanning; i++ {
		c.scanTurn = (c.scanTurn + 1) % len(c.snapshots)
		if s := c.snapshots[c.scanTurn]; s.wantsScan() {
			c.scan(s)
			return
		}
	}
}

// scan reads aside, so that a slow disk holds up no vote. Nothing else touches the writer meanwhile.
func (c *Copier) scan(s *snapshot) {
	if s.writer == nil {
		s.writer = &manifestWriter{left: arcRanges(s.cohort), audits: s.auditing}
		if !s.auditing {
			s.writer.known = s.recall.reusable()
		}
	}
	w, state := s.writer, s.state
	c.scanning = true
	state.Aside(func() {
		for hashed := uint64(0); hashed < sliceBytes && len(w.left) > 0; {
			hashed += w.addBucket(state)
		}
	}, func() {
		if c.scanning = false; s.writer == w && slices.Contains(c.snapshots, s) {
			c.scanned(s)
		}
		if slices.ContainsFunc(c.snapshots, (*snapshot).awaitedByCopy) {
			c.scanner.Within(c.scanPause())
		} else {
			c.scanner.Within(busyScanPause)
		}
	})
}

// scanned tells the receivers if a slice has ended a part, or the whole.
func (c *Copier) scanned(s *snapshot) {
	w := s.writer
	if len(w.left) > 0 && len(w.parts) <= len(s.parts) {
		return
	}
	if s.manifest, s.parts = w.manifest, w.parts; len(w.left) == 0 {
		c.config.Hashes.remember(s.recall, w.leaves)
		s.writer, s.audited = nil, w.audits
		s.vouch = &wire.Vouch{Base: s.base, Manifest: sha256.Sum256(s.manifest)}
	}
	c.reportAll(s)
}

func (c *Copier) scanPause() time.Duration {
	if c.config.Busy() {
		return busyScanPause
	}
	return 0
}
