package replica

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// flushDelay is how long a commit waits for the sync of the next vote.
const flushDelay = 50 * time.Millisecond

// flushingStore makes a commit durable if no vote does. A holder that forgot it in a crash would take
// a history without that block for an ordinary change of term.
type flushingStore struct {
	safety.Store
	flush *host.Alarm
}

func newFlushingStore(clock host.Clock, store safety.Store) *flushingStore {
	return &flushingStore{store, host.NewAlarm(clock, func() { store.AfterSync(func() {}) })}
}

func (s *flushingStore) AfterSync(done func()) {
	s.flush.Clear()
	s.Store.AfterSync(done)
}

// Observe takes in a certificate that has not been checked, and fetches from a peer whatever
// blocks it needs. It reports false for a forgery that would have been news.
func (r *Replica) Observe(from wire.Key, cert *wire.Cert) bool {
	if r.roster.Closed || !r.fetcher.IsNews(cert) {
		return true
	}
	checked, err := r.voter.Check(cert)
	if err != nil {
		return false
	}
	r.absorb(from, checked)
	return true
}

// absorb takes in a true certificate. It may end the epoch, and so close the replica.
func (r *Replica) absorb(from wire.Key, checked safety.Cert) {
	cert := checked.Record()
	if r.fetcher.Conflicts(cert) {
		r.forked(cert)
		return
	}
	vote, wasBehind := &cert.Vote, r.fetcher.Behind()
	if vote.Round.After(r.voter.HighRound()) {
		if r.log.Find(vote.Block) != nil || vote.Height <= r.log.Root().Height {
			r.voter.Raise(checked)
			r.terms.Progressed()
			r.fetcher.Raised()
		} else {
			r.fetcher.Want(from, cert)
		}
	}
	if wasBehind && !r.fetcher.Behind() {
		r.Owner.Moved(r)
	}
	if vote.Round.Term > r.terms.Term() {
		r.terms.Enter(vote.Round.Term)
	}
	if vote.Commit != nil {
		if b := r.log.Find(vote.Commit.Block); b != nil {
			r.commitThrough(b, cert)
		}
	}
}

func (r *Replica) commitThrough(last *blocklog.Block, cert *wire.Cert) {
	// Execution is deterministic, so only this peer's own data can be at fault.
	if last != r.log.Root() && !last.Confirms(cert.Vote.Commit) {
		r.Log.Error("this peer's results differ from the certified ones; repairing its data. Check the disk and memory",
			"arc", r.cohort.Arc.Arc, "height", last.Height)
		r.Close()
		r.Owner.Stranded(r)
		return
	}
	r.log.SetLastCommit(cert)
	for _, b := range r.log.Uncommitted(last) {
		if b == last {
			r.apply(b, cert)
		} else {
			r.apply(b, nil)
		}
	}
	if last.Heirs != nil {
		r.end(cert)
	}
}

// apply commits a child of the root, and tells all who wait for it.
func (r *Replica) apply(b *blocklog.Block, cert *wire.Cert) {
	defer txn.Blame(r.cohort.Arc.Arc)
	if cert != nil {
		r.mempool.Weigh(b)
	}
	r.log.Commit(b, cert)
	r.pace.follow(b.Time, r.Host.Elapsed())
	if len(b.Entries) > 0 {
		r.store.flush.Within(flushDelay)
	}
	r.terms.Committed(b.Height)
	r.challenger.Committed(b.Size)
	r.mempool.Answer(b, cert)
	if r.lead != nil {
		r.lead.standbys.Advanced(b.Size)
	}
	if b.Heirs != nil {
		return
	}
	r.Owner.Committed(r, b, cert)
	if r.log.SegmentFull(r.Host.Elapsed()) {
		r.Prune()
	}
}
