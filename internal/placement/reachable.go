package placement

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Seats are kept for peers that accept connections, since an arc is slower through relays.

// keptSeats is how many seats go to peers that accept connections, so that one of them is honest.
func keptSeats(seats int) int { return max(seats-lineage.QuorumOf(seats), 0) + 1 }

// lastPublic is how many voters that accept connections a cohort needs, if nobody relays for the rest.
func lastPublic(cohort *lineage.Cohort) int { return cohort.Faults()/2 + 1 }

// seatVoters fills up to the given number of seats from peers in order of preference, and returns
// the others in the same order.
func seatVoters(seats int, ranked []wire.Member) (voters, rest []wire.Member) {
	seats = min(seats, len(ranked))
	voters, rest = make([]wire.Member, 0, seats), make([]wire.Member, 0, len(ranked)-seats)
	private := seats - min(keptSeats(seats), countPublic(ranked))
	for _, peer := range ranked {
		if len(voters) == seats || !peer.Public && private == 0 {
			rest = append(rest, peer)
			continue
		}
		voters = append(voters, peer)
		if !peer.Public {
			private--
		}
	}
	return voters, rest
}

// publicReserves picks the holders that would fill the kept seats which some voters leave unfilled. They stand by however far they are.
func publicReserves(voters, others []wire.Member, places int) []wire.Member {
	public := slices.DeleteFunc(slices.Clone(others), func(m wire.Member) bool { return !m.Public })
	return public[:min(len(public), places, max(keptSeats(len(voters))-countPublic(voters), 0))]
}

func countPublic(members []wire.Member) (public int) {
	for _, member := range members {
		if member.Public {
			public++
		}
	}
	return public
}

// keepIrreplaceable takes voters that no longer offer the arc for sound ones, if they are among the last that accept
// connections and no nearby peer would relay. The rest could not reach each other without them.
func (a *arcState) keepIrreplaceable(members []member) {
	withdrawn := func(m member) bool {
		return m.votes && m.Public && m.marks == wire.MarkUnwilling && !a.seat.Barred(m.ID)
	}
	a.scarce = false
	// One that offers nothing may be metered, and then relays nothing.
	relays := func(p overlay.Peer) bool {
		return p.Public && p.Live && p.Reach > 0 && !p.Leaving && !a.seat.Barred(p.ID)
	}
	if !slices.ContainsFunc(members, withdrawn) || slices.ContainsFunc(a.overlay.Around(a.cohort.Arc.Centre()), relays) {
		return
	}
	lacking := lastPublic(a.cohort.Cohort) - countPublic(a.holders(members).live)
	for i := range members {
		if lacking > 0 && withdrawn(members[i]) && !members[i].absentAfter(0) {
			members[i].marks, a.scarce = 0, true
			lacking--
		}
	}
}
