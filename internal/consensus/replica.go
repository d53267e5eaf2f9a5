// Package consensus is agreement inside one cohort, for one epoch of one arc.
//
// It is two-chain HotStuff (Jolteon) with rounds grouped into terms, each under one coordinator.
// A timeout gives up all the rest of a term, so rounds are used only by blocks, and an idle arc
// needs no timer. A block is committed by a certificate on a child in the very next round.
// Package safety decides what may be signed, and this one what is worth trying.
package consensus

import (
	"log/slog"
	"time"

	"github.com/lanternfield/ringcohort/internal/evidence"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/parcel"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Owner is the peer that runs a replica.
type Owner interface {
	// Approve judges the members of a proposed handoff or split.
	Approve(r *Replica, next []wire.Cohort) bool
	// Full tells a coordinator that the arc has no room, and AllowsFull lets a voter agree.
	Full(r *Replica) bool
	AllowsFull(r *Replica) bool
	// Admits reports whether a peer may be given a cohort's blocks.
	Admits(cohort *lineage.Cohort, peer wire.Key) bool
	// Pinned is the height above which blocks must be kept for a copy under way.
	Pinned(cohort wire.Hash) (uint64, bool)
	// Committed follows each block of the epoch.
	Committed(r *Replica, results []wire.Result)
	// Moved follows a change of term or of Current.
	Moved(r *Replica)
	// Ended hands over a closed replica, whose committed state is where next begin.
	Ended(r *Replica, end *wire.Cert, next []*lineage.Cohort)
	// Stranded says that the replica lags by more than the voters' blocks can mend.
	Stranded(r *Replica)
}

// Env is what all of a peer's replicas share.
type Env struct {
	Host      host.Host
	Disk      *kv.Lazy
	Trust     *identity.Trust
	Signer    identity.Signer
	Directory *lineage.Directory
	Peers     host.Peers
	Owner     Owner
	Log       *slog.Logger
	Evidence  *evidence.Book
	Grudges   Grudges
	Parcels   *parcel.Store
	// Lateness is how late this peer's timers have been ringing.
	Lateness func() time.Duration
}

// Replica is one holder's part in a cohort: a voter's, a standby's or a learner's.
type Replica struct {
	*Env
	cohort *lineage.Proved
	self   wire.Key
	// seat is this peer's index among the voters, or -1.
	seat   int
	closed bool
	// doubtful is set by a sign that this peer's data may be wrong, which proves nothing.
	doubtful bool

	journal journal
	safety  *safety.Voter
	term    uint64

	root    *block
	pending []*block
	// commit is the newest certificate that committed a block here.
	commit *wire.Cert

	voting   voting
	terms    terms
	catchUp  catchUp
	recovery recovery
	halt     halt
	desk     desk
	heavy    heavyApps
	// incomplete is the abridged messages that wait for their parcels.
	incomplete []incomplete
	standIns   reads
	pace       pace
	relief     relief
	roll       rollCall
	// txnsByHalf is what Load reports.
	txnsByHalf [2]uint64
	// lead is nil unless this process took the present term as its coordinator.
	lead *lead
}

// Open resumes the replica that Begin or Install left on the disk. It does not vote until a
// super-majority has told it where the arc stands.
func Open(env *Env, cohort *lineage.Proved) *Replica {
	r := open(env, cohort, safety.Open)
	r.beginRecovery()
	return r
}

// Succeed opens the replica for an epoch that directly follows the one that r has just ended.
func (r *Replica) Succeed(cohort *lineage.Proved) *Replica {
	next := open(r.Env, cohort, r.safety.Succeed)
	next.inheritRoll(r)
	next.inheritHeavy(r)
	next.relief.wearySince = r.relief.wearySince
	if !next.safety.Recovered() {
		next.beginRecovery()
		return next
	}
	next.enterTerm(0)
	if next.lead != nil {
		next.lead.open = true
		next.inheritDesk(r)
	}
	return next
}

func open(env *Env, cohort *lineage.Proved, openVoter func(safety.Config) *safety.Voter) *Replica {
	r := &Replica{Env: env, cohort: cohort, self: env.Signer.Key(), heavy: heavyApps{}, journal: journal{cohort: cohort.ID}}
	r.halt.on = halted(env.Disk, cohort)
	r.safety = openVoter(safety.Config{
		Trust: env.Trust, Signer: env.Signer, Cohort: cohort.Cohort, Store: promiseStore{env.Disk, &r.journal},
		Promises: r.journal.promises(env.Disk), Nonce: host.NewID(env.Host), Halted: r.halt.on,
	})
	r.seat = r.safety.Seat()
	r.terms.alarm = host.NewAlarm(env.Host, r.checkCoordinator)
	r.catchUp.alarm = host.NewAlarm(env.Host, r.retryFetch)
	r.recovery.alarm = host.NewAlarm(env.Host, r.continueRecovery)
	r.load()
	return r
}

// Close stops the replica, and leaves its records on the disk.
func (r *Replica) Close() {
	r.closed = true
	r.safety.Close()
	r.terms.alarm.Close()
	r.catchUp.alarm.Close()
	r.recovery.alarm.Close()
	r.stepDown()
}

// Cohort is the epoch that the replica belongs to.
func (r *Replica) Cohort() *lineage.Proved { return r.cohort }

// Base is the committed state that is on the disk.
func (r *Replica) Base() wire.Base { return r.root.base(r.cohort.ID) }

// Term is the latest that the replica knows of.
func (r *Replica) Term() uint64 { return r.term }

// Coordinator is who coordinates that term.
func (r *Replica) Coordinator() wire.Key { return r.cohort.Coordinator(r.term) }

// Current reports whether the replica has recovered and knows of no block that it lacks.
func (r *Replica) Current() bool { return r.safety.Recovered() && !r.behind() }

// Leading reports whether the replica is coordinating. It waits for no block that the timeouts did not report.
func (r *Replica) Leading() bool { return r.lead != nil && r.lead.open && r.safety.Recovered() }

// Blank reports whether the replica still knows nothing of votes that it may once have cast.
func (r *Replica) Blank() bool { return r.safety.Promises().Blank }

// Reachable counts the voters that may be up, this one included.
func (r *Replica) Reachable() int {
	if !r.safety.Recovered() {
		return r.answered()
	}
	count := 0
	for _, voter := range r.cohort.Voters {
		if !r.down(voter.ID) {
			count++
		}
	}
	return count
}

// Out reports whether too few voters may be up to make a super-majority.
func (r *Replica) Out() bool { return r.Reachable() < r.cohort.Quorum() }

// PeerChanged says that a peer has gone down or come back.
func (r *Replica) PeerChanged(id wire.Key) {
	switch {
	case id == r.Coordinator():
		r.terms.alarm.Within(0)
		if !r.down(id) {
			r.sendFetch(id)
		}
	case r.lead != nil && r.cohort.Has(id) && !r.down(id):
		r.sendFetch(id)
		clear(r.lead.lineages)
		r.lead.retries = 0
		r.lead.retry.Within(r.patience())
	}
}

func (r *Replica) down(id wire.Key) bool { return id != r.self && r.Peers.Down(id) }
