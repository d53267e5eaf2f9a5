package placement

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Seat is one arc that this peer holds, as a voter, a standby or an invited learner.
type Seat interface {
	Cohort() *lineage.Proved
	// Base is the committed state on this peer's disk.
	Base() wire.Base
	// Halves is the sizes that a split would give, if the arc can split now. A large one cannot
	// until its coordinator has called TakeCensus.
	Halves() (sizes [2]uint64, ok bool)
	TakeCensus()
	// Passing is the bytes of request ids, and of whatever else goes by itself.
	Passing() uint64
	// Reserved is the bytes that imports have been promised, or have asked for.
	Reserved() uint64
	Coordinator() wire.Key
	// Recovered is whether the seat has learned, since this peer started, where the arc stands.
	Recovered() bool
	// Leading is whether this peer coordinates, and is current.
	Leading() bool
	// Propose tries to end the epoch with one cohort, or with two halves that have the same
	// members. Only Arc, Rules, Voters and Standbys are given. It may be dropped.
	Propose(next []wire.Cohort, reports []wire.SeatReport)
	// Complain asks for the next coordinator, and takes effect once f + 1 voters have.
	Complain()
	// ExpectEnd says whether a change is owed, during which a coordinator cannot choose its heir.
	ExpectEnd(owed bool)
	// Supplies is whether this peer keeps every committed block above a height.
	Supplies(height uint64) bool
	// Near is whether those are quick to fetch.
	Near(height uint64) bool
	// CatchUp fetches new blocks.
	CatchUp()
	// Barred is whether there is evidence that keeps a peer out of this arc, and Expose sends it.
	Barred(id wire.Key) bool
	Expose(id, to wire.Key)
	// Excuse stops a voter's being charged, for now, with not voting.
	Excuse(id wire.Key)
}

// Holdings is the data that this peer keeps.
type Holdings interface {
	Seats() []Seat
	// Unable lists the cohorts in which this peer has a vote, and cannot use it until it has copied the arc, or its disk answers.
	Unable() []*lineage.Proved
	// Cohort finds a proved cohort that is not known to have ended, or nil. Enquire asks a peer for its proof.
	Cohort(id wire.Hash) *lineage.Proved
	Enquire(id wire.Hash, of host.Addr)
	// Keeps is whether the peer has a released copy of some of an arc.
	Keeps(arc ring.Arc) bool
	// Learn copies a cohort's arc and follows it through later epochs. It appears among the
	// seats once it has been copied.
	Learn(cohort *lineage.Proved) error
	Copying(arc ring.Arc) (done, total uint64, ok bool)
	// Unlearn stops learning an arc. It does nothing to a member's seat.
	Unlearn(arc ring.Arc)
	// StoredBytes is the certified sizes of held arcs, and of released copies that are still kept.
	StoredBytes() uint64
	// Shed deletes released copies, the farthest first, until no more than a limit is stored.
	Shed(limitBytes uint64)
}
