package handoff

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const maxAuditFailures = 8

// Verdict is what an audit found.
type Verdict uint8

// The verdicts.
const (
	// Unchecked means that too few voters vouched for a state that this peer had too.
	Unchecked Verdict = iota
	Sound
	Rotten
)

// audit is a copy that stops at the manifest, and compares it with the peer's own.
type audit struct {
	done     func(Verdict)
	own      *snapshot
	deadline time.Duration
}

// Audit compares a held arc with a manifest that more than f other voters sign. It writes nothing,
// and the holder carries on meanwhile.
func (c *Copier) Audit(cohort *lineage.Cohort, done func(Verdict)) *Copy {
	k := c.newCopy(cohort, nil)
	k.audit = &audit{done: done, deadline: k.host.Elapsed() + maxSnapshotAge}
	return k
}

// stepAudit keeps this peer's own snapshot at the height that the voters are asked about.
func (k *Copy) stepAudit() {
	c, a, now := k.copier, k.audit, k.host.Elapsed()
	source := c.config.Source(k.cohort.ID)
	if source == nil || k.failures > maxAuditFailures || now > a.deadline {
		k.conclude(Unchecked)
		return
	}
	a.own = nil
	if k.phase != vouching {
		return
	}
	// The lease has no route, so this peer's own vouch never counts towards the f + 1.
	q := k.question(c.self)
	q.Scan = true
	a.own = c.hold(source, &lease{question: q, renewed: now})
	if a.own == nil {
		k.moving, k.lead = true, min(2*max(k.lead, minLead), maxLead)
		k.retry()
	} else if !a.own.auditing {
		a.own.auditing, a.own.writer = true, nil
		c.scanner.Within(c.scanPause())
	}
}

func (k *Copy) compare(agreed *wire.Vouch) {
	switch own := k.audit.own; {
	case own == nil || !own.audited:
	case wire.Sum("vouch", own.vouch) == wire.Sum("vouch", agreed):
		k.conclude(Sound)
	default:
		k.conclude(Rotten)
	}
}

func (k *Copy) conclude(verdict Verdict) {
	k.Cancel()
	k.audit.done(verdict)
}
