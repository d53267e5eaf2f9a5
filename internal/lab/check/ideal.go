package check

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// outward gives peers, which are in order of position, nearest to a centre first.
func outward(peers []record.Peer, centre ring.Position) iter.Seq[record.Peer] {
	return func(yield func(record.Peer) bool) {
		n := len(peers)
		right, _ := slices.BinarySearchFunc(peers, centre, func(p record.Peer, at ring.Position) int { return cmp.Compare(p.Position, at) })
		left := right + n - 1
		for range n {
			next := peers[right%n]
			if other := peers[left%n]; centre-other.Position < next.Position-centre {
				next, left = other, left-1
			} else {
				right++
			}
			if !yield(next) {
				return
			}
		}
	}
}

// offers reports whether a reach, which spreads evenly to both sides of a peer, takes in a centre.
func offers(peer record.Peer, reach float64, centre ring.Position) bool {
	return reach > 0 && math.Ldexp(float64(centre.Distance(peer.Position)), -64) <= reach/2
}

// publicSeats is f + 1.
func (w *world) publicSeats() int {
	seats := int(w.Scenario.Ring.Voters)
	return seats - 2*seats/3
}

// idealVoters are the nearest eligible peers, in order of index. A cohort needs f + 1 voters that
// accept connections, and the nearest that do displace the farthest that do not.
func (w *world) idealVoters(centre ring.Position, eligible func(record.Peer) bool) []int {
	seats := int(w.Scenario.Ring.Voters)
	var voters []int
	public := 0
	private := func(peer int) bool { return !w.plan.Members[peer].Class.Public() }
	for peer := range outward(w.byPosition, centre) {
		if len(voters) == seats && public >= w.publicSeats() {
			break
		}
		if !eligible(peer) || len(voters) == seats && private(peer.Index) {
			continue
		}
		for i := len(voters) - 1; len(voters) == seats; i-- {
			if private(voters[i]) {
				voters = slices.Delete(voters, i, i+1)
			}
		}
		if voters = append(voters, peer.Index); !private(peer.Index) {
			public++
		}
	}
	slices.Sort(voters)
	return voters
}
