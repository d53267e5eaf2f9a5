package placement

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Seats are kept for peers that accept connections, since an arc is slower through relays.

// keptSeats is how many seats go to peers that accept connections, so that one of them is honest.
func keptSeats(seats int) int { return max(seats-lineage.QuorumOf(seats), 0) + 1 }

// lastPublic is how many voters that accept connections a cohort needs, if the rest are to be sure of reaching each other.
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

// strandsVoters reports whether a change would leave so few voters that accept connections that
// the rest might never reach each other again.
func strandsVoters(cohort *lineage.Cohort, next []wire.Member) bool {
	return countPublic(next) < lastPublic(cohort) && countPublic(next) < countPublic(cohort.Voters)
}

// keepPublicSeats gives voters that are going their seats back from the farthest newcomers that only dial out,
// for as long as too few of the next voters would accept connections. They wait for successors that do.
func keepPublicSeats(cohort *lineage.Cohort, next, going []wire.Member) {
	going = slices.DeleteFunc(going, func(m wire.Member) bool { return !m.Public || has(next, m.ID) })
	for i := len(next) - 1; i >= 0 && len(going) > 0 && strandsVoters(cohort, next); i-- {
		if !next[i].Public && cohort.Seat(next[i].ID) < 0 {
			next[i], going = going[0], going[1:]
		}
	}
}

// relieve gives the seats that unwilling voters have only for accepting connections to able peers that do not,
// for as long as enough of the next voters would.
func relieve(cohort *lineage.Cohort, next, unwilling, able []wire.Member) {
	for i := len(next) - 1; i >= 0 && len(able) > 0; i-- {
		voter := next[i]
		if !has(unwilling, voter.ID) {
			continue
		}
		next[i] = able[0]
		if strandsVoters(cohort, next) {
			next[i] = voter
			return
		}
		able = able[1:]
	}
}

// keepIrreplaceable takes voters that no longer offer the arc for sound ones, if they are among the last
// that accept connections and no other offers. Copies for phones would fill no such seat.
func (a *arcState) keepIrreplaceable(members []member) {
	withdrawn := func(m member) bool {
		return m.votes && m.Public && m.marks == wire.MarkUnwilling && !a.seat.Barred(m.ID)
	}
	a.scarce = false
	if !slices.ContainsFunc(members, withdrawn) {
		return
	}
	h := a.holders(members)
	lacking := lastPublic(a.cohort.Cohort) - countPublic(h.live) - countPublic(a.strangers(a.overlay.Around(a.cohort.Arc.Centre()), h))
	for i := range members {
		if lacking > 0 && withdrawn(members[i]) && !members[i].absentAfter(0) {
			members[i].marks, a.scarce = 0, true
			lacking--
		}
	}
}
