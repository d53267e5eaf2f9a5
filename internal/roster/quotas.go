package roster

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Quotas puts the quotas that the council has set into transactions, and checks those in blocks.
//
// A block must run alike everywhere, so it names the quota, which the app's signature does not cover. Voters hear of
// a checkpoint at different times. So each goes on naming the old quota for one lag, and accepts it for three more.
type Quotas struct {
	host  host.Host
	trust *identity.Trust
	lag   time.Duration
	// now is the trust as it was last noticed, and former what it was before, oldest first.
	now    *identity.Trust
	former []formerTrust
}

type formerTrust struct {
	*identity.Trust
	ended time.Duration
}

// NewQuotas takes a lag that is no shorter than an entry can wait for its block.
func NewQuotas(h host.Host, t *identity.Trust, lag time.Duration) *Quotas {
	return &Quotas{host: h, trust: t, lag: lag, now: t.Fork()}
}

// Notice starts the lag, if there is a new checkpoint.
func (q *Quotas) Notice() {
	if q.now.Charter() != q.trust.Charter() {
		q.former, q.now = append(q.former, formerTrust{q.now, q.host.Elapsed()}), q.trust.Fork()
	}
	q.former = slices.DeleteFunc(q.former, func(f formerTrust) bool { return q.host.Elapsed()-f.ended > 4*q.lag })
}

// Stamp gives the entry, or a copy, with its app's quota. A sender that names the newest gets it at once.
func (q *Quotas) Stamp(entry *wire.Entry) *wire.Entry {
	q.Notice()
	grant := &entry.Signed.Grant
	quota := q.now.QuotaOf(grant.Card.App)
	if entry.Step != wire.StepVote || grant.Quota == quota {
		return entry
	}
	if i := slices.IndexFunc(q.former, func(f formerTrust) bool { return q.host.Elapsed()-f.ended < q.lag }); i >= 0 {
		quota = q.former[i].QuotaOf(grant.Card.App)
	}
	stamped := *entry
	stamped.Signed.Grant.Quota = quota
	return &stamped
}

// Check refuses a proposal that gives an app any other quota, higher or lower.
func (q *Quotas) Check(entries []wire.Entry) error {
	q.Notice()
	for i := range entries {
		grant := &entries[i].Signed.Grant
		if entries[i].Step == wire.StepVote && grant.Quota != q.now.QuotaOf(grant.Card.App) &&
			!slices.ContainsFunc(q.former, func(f formerTrust) bool { return grant.Quota == f.QuotaOf(grant.Card.App) }) {
			return errors.New("it gives an app a quota that the council has not set")
		}
	}
	return nil
}
