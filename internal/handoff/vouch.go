package handoff

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxAhead is how far above its own height a voter promises a snapshot.
	maxAhead  = 4 * maxLead
	maxShared = 8
	// Asks buy at most driveStep empty blocks at a time, and one each driveInterval in the long run.
	driveStep     = 32
	driveInterval = 20 * time.Millisecond
	driveBurst    = 2 * time.Second
)

func (c *Copier) onAsk(from host.Addr, ask *wire.CopyAsk) {
	q := &ask.Question
	if q.Voter != c.self || q.Receiver != from.ID {
		return
	}
	source := c.config.Source(q.Cohort)
	s, held := c.findLease(q.Cohort, q.Receiver)
	leased := s != nil && q.Hold && q.Height == s.height // a lease outlasts its epoch, so that a long copy survives a handoff
	if !leased && (source == nil || !admits(source, q.Receiver)) || !soundAsk(c.config.Trust, ask) {
		return
	}
	switch {
	case !q.Hold:
		c.send(from, c.report(q, nil))
	case held != nil && q.Seq <= held.question.Seq:
		// A question that is late or replayed changes nothing, and gets the answer to the latest.
		c.send(from, c.report(&held.question, s))
	default:
		s = c.hold(source, &lease{question: *q, renewed: c.config.Host.Elapsed(), asker: from})
		c.send(from, c.report(q, s))
		if s != nil && s.state == nil {
			c.drive(source, s.height)
		}
	}
}

// hold moves the asker's lease to the height that it now wants. It returns nil if it cannot.
func (c *Copier) hold(source Source, asker *lease) *snapshot {
	q := &asker.question
	if old, held := c.findLease(q.Cohort, q.Receiver); old != nil {
		old.leases = slices.DeleteFunc(old.leases, func(l *lease) bool { return l == held })
	}
	defer c.expire()
	s := c.findSnapshot(q.Cohort, q.Height)
	if s == nil || s.state == nil {
		if source == nil {
			return nil
		}
		base := source.Base()
		if q.Height < base.Height || q.Height-base.Height > maxAhead {
			return nil
		}
		if s == nil {
			s = &snapshot{cohort: source.Cohort(), height: q.Height, made: asker.renewed}
			c.snapshots = append(c.snapshots, s)
		}
		if q.Height == base.Height {
			c.take(s, base)
		}
	}
	s.leases = append(s.leases, asker)
	if s.wantsScan() {
		c.scanner.Within(c.scanPause())
	}
	return s
}

// drive has a budget for each cohort. Blocks that one receiver asks for serve the others too.
func (c *Copier) drive(source Source, height uint64) {
	now, at, cohort := c.config.Host.Elapsed(), source.Base().Height, source.Cohort().ID
	maps.DeleteFunc(c.driving, func(_ wire.Hash, p pace) bool { return p.freeAt < now-driveBurst })
	if driving := c.driving[cohort]; driving.wait(now) == 0 {
		blocks := min(height-at, driveStep)
		driving.spend(now, time.Duration(blocks)*driveInterval, driveBurst)
		c.driving[cohort] = driving
		source.DriveTo(at + blocks)
	}
}

func (c *Copier) reportAll(s *snapshot) {
	for _, l := range s.leases {
		if l.asker != (host.Addr{}) {
			c.send(l.asker, c.report(&l.question, s))
		}
	}
}

// report says where this voter stands. s is nil if it keeps nothing for the question.
func (c *Copier) report(q *wire.CopyQuestion, s *snapshot) *wire.CopyReport {
	standing := wire.CopyStanding{Question: *q}
	if source := c.config.Source(q.Cohort); source != nil {
		base := source.Base()
		standing.Height, standing.Bytes = base.Height, base.Tally.Bytes
	}
	switch {
	case !q.Hold:
		standing.Shared = c.shared(q.Cohort)
	case s == nil:
		standing.Holding = wire.HoldingNever
	case s.state == nil:
		standing.Holding = wire.HoldingSoon
	default:
		standing.Holding, standing.Vouch, standing.Parts = wire.HoldingNow, s.vouch, s.partsVouch()
	}
	m := SignReport(c.config.Trust, c.config.Signer, standing)
	if standing.Vouch != nil && q.Scan && len(s.manifest) <= shortManifestBytes {
		m.Manifest = s.manifest
	}
	return m
}

// shared lists only young snapshots, or a stream of receivers would pin one for ever.
func (c *Copier) shared(cohort wire.Hash) (heights []uint64) {
	for _, s := range c.snapshots {
		if s.cohort.ID == cohort && s.state != nil && c.config.Host.Elapsed()-s.made < shareTime && len(heights) < maxShared {
			heights = append(heights, s.height)
		}
	}
	return heights
}
