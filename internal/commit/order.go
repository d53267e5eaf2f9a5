package commit

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// busyFor is how long an arc's word that a position is busy stands. Asking again costs a round trip
// only where two of a transaction's keys are busy.
const busyFor = 10 * time.Second

// A key is another's rival if it has one part in rivalShare of its load, or is read while that is not. For a quieter one's sake the busiest takes no intent,
// which would hold up more reads than it spared, and freeze it if the payer were cut off as the other arc went out.
const rivalShare = 8

// chooseLeader has a payment's busiest key go first if one elsewhere is read too often to keep an intent while it goes last.
// That one's would stand in reads' way for four round trips. Half a round trip behind the leader, it does for one, and the leader's for two.
func (a *attempt) chooseLeader() {
	busiest := a.busiest(ring.Arc{})
	if a.leader != nil || busiest == nil || !a.mayLead(*busiest) {
		return
	}
	cohort, least := a.post.cohortAt(*busiest), a.busy.loadAt(*busiest, a.host.Elapsed())/rivalShare
	rival := func(p ring.Position) bool {
		load := a.busy.loadAt(p, a.host.Elapsed())
		return !cohort.Arc.Contains(p) && (load > least || a.busy[*busiest].unread && load > 0 && !a.busy[p].unread)
	}
	if cohort != nil && slices.ContainsFunc(a.open, rival) {
		a.leader = busiest
	}
}

// mayLead reports whether a position is open and busy, in a payment whose arcs will hear from each other.
// An attempt that has grown slow may be waiting for an arc that is out.
func (a *attempt) mayLead(at ring.Position) bool {
	return a.host.Elapsed()-a.began < slowAfter && slices.Contains(a.open, at) && a.busy.loadAt(at, a.host.Elapsed()) >= busyLoad &&
		len(a.positions) <= txn.MaxPartners && txn.IsPayment(&a.signed.Txns[0])
}

// isAudit reports whether a transaction is a plain read. That locks only if several of its keys are busy,
// and would hold up the others' writes for twice as long if one went last.
func isAudit(t *wire.Txn) bool { return len(t.Checks) == 0 && !txn.Writes(t) }

// busyKeys is the positions that coordinators have asked to go last.
type busyKeys map[ring.Position]busyKey

type busyKey struct {
	load            uint32
	crowded, unread bool
	// since is when it was first found busy, and heard when last.
	since, heard time.Duration
}

func (b busyKeys) note(word *wire.Postponed, now time.Duration) {
	if len(b) >= maxNotes {
		clear(b)
	}
	since := now
	if old, noted := b[word.At]; noted && now < old.heard+2*busyFor {
		since = old.since
	}
	b[word.At] = busyKey{word.Load, word.Crowded, word.Unread, since, now}
}

// isCrowded reports whether a key takes no intents, and its arc need not be asked for its load. One that has only just become busy may be far busier by now.
func (b busyKeys) isCrowded(p ring.Position, now time.Duration) bool {
	key := b[p]
	return key.crowded && now-key.heard < max(key.heard-key.since, loadSpan/4)
}

func (b busyKeys) loadAt(p ring.Position, now time.Duration) uint32 {
	if key := b[p]; now < key.heard+busyFor {
		return key.load
	}
	return 0
}
