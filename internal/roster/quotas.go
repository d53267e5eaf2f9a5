package roster

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Quotas puts the quotas that the council has set into transactions, and checks those in blocks.
//
// A block must run alike everywhere, so it names the quota, which the app's signature does not cover. Voters hear of
// a checkpoint at different times. So each goes on naming the old quota for one lag, and accepts it for three more.
//
// A quota that a change of council overtook may stay with some voters only, for good. They cannot drop it, nor the rest take it on
// one arc's word. So each also goes by any that more than f of a cohort say they have. One of those is honest: see models/quotas.pml.
type Quotas struct {
	host  host.Host
	trust *identity.Trust
	lag   time.Duration
	// now is the trust as it was last noticed, and former what it was before, oldest first.
	now    *identity.Trust
	former []formerTrust
	claims map[wire.Key]quotaClaim
}

// quotaClaim has the quotas in which another voter last said that it differs.
type quotaClaim struct {
	quotas map[wire.ID]uint64
	heard  time.Duration
}

type formerTrust struct {
	*identity.Trust
	ended time.Duration
}

// NewQuotas takes a lag that is no shorter than an entry can wait for its block.
func NewQuotas(h host.Host, t *identity.Trust, lag time.Duration) *Quotas {
	return &Quotas{host: h, trust: t, lag: lag, now: t.Fork(), claims: map[wire.Key]quotaClaim{}}
}

// Notice starts the lag, if there is a new checkpoint.
func (q *Quotas) Notice() {
	if q.now.Charter() != q.trust.Charter() {
		q.former, q.now = append(q.former, formerTrust{q.now, q.host.Elapsed()}), q.trust.Fork()
	}
	q.former = slices.DeleteFunc(q.former, func(f formerTrust) bool { return q.host.Elapsed()-f.ended > 4*q.lag })
	maps.DeleteFunc(q.claims, func(_ wire.Key, c quotaClaim) bool { return q.host.Elapsed()-c.heard > 4*q.lag })
}

// Hear takes a voter's answer to a swap of checkpoints.
func (q *Quotas) Hear(from wire.Key, answer *wire.CheckpointSwap) {
	delete(q.claims, from)
	if quotas := q.trust.QuotasClaimed(answer); len(quotas) > 0 {
		q.claims[from] = quotaClaim{quotas, q.host.Elapsed()}
	}
}

// InDispute reports whether other voters may go by other quotas, so that they should be asked.
func (q *Quotas) InDispute() bool {
	q.Notice()
	return len(q.claims)+len(q.now.OvertakenQuotas()) > 0
}

// claimed gives a quota that more than f of a cohort's voters have in place of this peer's, if there is one.
func (q *Quotas) claimed(c *lineage.Cohort, app wire.ID) (quota uint64, ok bool) {
	if len(q.claims) == 0 {
		return 0, false
	}
	counts := map[uint64]int{}
	for _, voter := range c.Voters {
		if quota, said := q.claims[voter.ID].quotas[app]; said && quota != q.now.QuotaOf(app) {
			if counts[quota]++; counts[quota] > c.Faults() {
				return quota, true
			}
		}
	}
	return 0, false
}

// Stamp gives the entry, or a copy, with its app's quota. A sender that names the newest gets it at once.
func (q *Quotas) Stamp(c *lineage.Cohort, entry *wire.Entry) *wire.Entry {
	q.Notice()
	grant := &entry.Signed.Grant
	quota := q.now.QuotaOf(grant.Card.App)
	if entry.Step != wire.StepVote {
		return entry
	}
	if theirs, ok := q.claimed(c, grant.Card.App); ok {
		quota = theirs
	} else if grant.Quota == quota {
		return entry
	} else if i := slices.IndexFunc(q.former, func(f formerTrust) bool { return q.host.Elapsed()-f.ended < q.lag }); i >= 0 {
		quota = q.former[i].QuotaOf(grant.Card.App)
	}
	stamped := *entry
	stamped.Signed.Grant.Quota = quota
	return &stamped
}

// Check refuses a proposal that gives an app any other quota, higher or lower.
func (q *Quotas) Check(c *lineage.Cohort, entries []wire.Entry) error {
	q.Notice()
	for i := range entries {
		grant := &entries[i].Signed.Grant
		if theirs, ok := q.claimed(c, grant.Card.App); ok && grant.Quota == theirs {
			continue
		}
		if entries[i].Step == wire.StepVote && grant.Quota != q.now.QuotaOf(grant.Card.App) &&
			!slices.ContainsFunc(q.former, func(f formerTrust) bool { return grant.Quota == f.QuotaOf(grant.Card.App) }) {
			return errors.New("it gives an app a quota that the council has not set")
		}
	}
	return nil
}
