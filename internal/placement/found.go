package placement

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// maxFoundingDepth keeps a charter's list of anchors within what can be decoded.
const maxFoundingDepth = 20

// Depth is the prefix length at which an arc spans fewer than ArcPeers of the given peers.
func Depth(peers int, settings wire.Settings) (depth uint8) {
	for settings.ArcPeers > 0 && peers>>depth >= int(settings.ArcPeers) && depth < maxFoundingDepth {
		depth++
	}
	return depth
}

// Found makes the first cohort of every arc of the given depth, in order. The founders must be
// sorted by position.
func Found(settings wire.Settings, founders []wire.Founder, depth uint8, now wire.Time) ([]wire.Cohort, error) {
	members := make([]wire.Member, len(founders))
	for i := range founders {
		card := &founders[i].Card
		members[i] = wire.Member{ID: card.Key, Position: identity.Position(card), Public: founders[i].Addr != ""}
		if i > 0 && members[i-1].Position >= members[i].Position {
			return nil, errors.New("the founders must be sorted by position, with each listed once")
		}
	}
	public := countPublic(members)
	switch {
	case public == 0:
		return nil, errors.New("no founder accepts connections: give at least one an address")
	case settings.Voters == 0:
		return nil, errors.New("a cohort needs at least one voter")
	case depth > maxFoundingDepth:
		return nil, fmt.Errorf("a ring starts with at most %d arcs", 1<<maxFoundingDepth)
	}
	wantPublic := min(public, keptSeats(int(settings.Voters)))
	offered := func(i int, arc ring.Arc) bool {
		return founders[i].Reach == 0 || Covers(members[i].Position, founders[i].Reach, arc)
	}
	var cohorts []wire.Cohort
	for _, arc := range ring.Divide(depth) {
		// Founders that did not offer take the votes, and only the votes, that nobody else will.
		var willing, unwilling []wire.Member
		for i := range outwardFrom(arc.Centre(), members) {
			if offered(i, arc) {
				willing = append(willing, members[i])
			} else {
				unwilling = append(unwilling, members[i])
			}
			if len(willing) >= Floor(settings) && countPublic(willing) >= wantPublic {
				break
			}
		}
		voters, standbys := Ideal(settings, arc, willing)
		if len(voters) < int(settings.Voters) || countPublic(voters) < wantPublic {
			voters, standbys = seatVoters(int(settings.Voters), slices.Concat(willing, unwilling))
			standbys = slices.DeleteFunc(standbys, func(m wire.Member) bool { return !slices.Contains(willing, m) })
			voters, standbys = nearestFirst(arc, voters), standbys[:min(len(standbys), int(settings.Standbys))]
		}
		cohorts = append(cohorts, wire.Cohort{
			Arc: wire.Arc{Arc: arc}, Rules: lineage.Rules, Start: wire.Start{Time: now}, Voters: voters, Standbys: standbys,
		})
	}
	return cohorts, nil
}

// outwardFrom yields the indexes of members, which are sorted by position, nearest first.
func outwardFrom(centre ring.Position, members []wire.Member) iter.Seq[int] {
	return func(yield func(int) bool) {
		n := len(members)
		up, _ := slices.BinarySearchFunc(members, centre, func(m wire.Member, p ring.Position) int { return cmp.Compare(m.Position, p) })
		down := up + n - 1
		for range n {
			next := up % n
			if centre.Compare(members[down%n].Position, members[next].Position) < 0 {
				next = down % n
				down--
			} else {
				up++
			}
			if !yield(next) {
				return
			}
		}
	}
}
