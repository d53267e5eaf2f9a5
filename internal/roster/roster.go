// Package roster is one holder's view of the other members of its cohort: who may be up, how to
// send to them, and how to count their signatures. Every part of a replica shares one.
package roster

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/parcel"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Roster lasts for one epoch.
type Roster struct {
	Host      host.Host
	Peers     host.Peers
	Trust     *identity.Trust
	Directory *lineage.Directory
	Parcels   *parcel.Store
	Quotas    *Quotas
	Cohort    *lineage.Proved
	Voter     *safety.Voter
	Self      wire.Key
	// OwnUplink is the bytes a second that this peer's uplink is known to carry, or 0.
	OwnUplink func() float64
	// Spent takes the arc's figures, and may be nil.
	Spent *spent.Arc
	// Seat is this peer's index among the voters, or -1.
	Seat int
	// Closed is set once the replica has stopped, which any certificate can bring about.
	Closed bool

	// forgers has a bit for each voter whose signature has failed, and so is checked on its own.
	forgers uint64
	// forged is set for good once any has.
	forged bool
}

// Down reports whether another peer seems to be.
func (r *Roster) Down(id wire.Key) bool { return id != r.Self && r.Peers.Down(id) }

// Reachable counts the voters that may be up, this one included.
func (r *Roster) Reachable() int {
	if !r.Voter.Recovered() {
		return bits.OnesCount64(r.Voter.Heard())
	}
	return len(r.Cohort.Voters) - bits.OnesCount64(r.DownSeats())
}

// QuorumLost reports whether too few voters may be up to make a super-majority.
func (r *Roster) QuorumLost() bool { return r.Reachable() < r.Cohort.Quorum() }

// DownSeats has a bit for each voter that is down.
func (r *Roster) DownSeats() (seats uint64) {
	for seat, voter := range r.Cohort.Voters {
		if r.Down(voter.ID) {
			seats |= 1 << seat
		}
	}
	return seats
}

// Absent has the seats of the voters that are down, if the others make a super-majority. Whatever
// was sent to them would pile up, and all arrive when a cut healed. Fetching it costs far less.
func (r *Roster) Absent() uint64 {
	if seats := r.DownSeats(); bits.OnesCount64(seats) <= r.Cohort.Faults() {
		return seats
	}
	return 0
}

// QuorumRTT is the round trip to the farthest of the fastest super-majority.
func (r *Roster) QuorumRTT() time.Duration {
	rtts := r.rtts(0)
	slices.Sort(rtts)
	return rtts[r.Cohort.Quorum()-1]
}

// Farthest has the seats of so many other voters with the longest round trips, apart from some.
func (r *Roster) Farthest(count int, apart uint64) (seats uint64) {
	if count <= 0 {
		return 0
	}
	rtts := r.rtts(apart)
	for range count {
		if longest := slices.Max(rtts); longest > 0 {
			seat := slices.Index(rtts, longest)
			seats, rtts[seat] = seats|1<<seat, 0
		}
	}
	return seats
}

// rtts is the round trip to each seat, and 0 for this one and some others.
func (r *Roster) rtts(apart uint64) []time.Duration {
	rtts := make([]time.Duration, len(r.Cohort.Voters))
	for seat, voter := range r.Cohort.Voters {
		if seat != r.Seat && apart&(1<<seat) == 0 {
			rtts[seat] = r.Peers.RTT(voter.ID)
		}
	}
	return rtts
}
