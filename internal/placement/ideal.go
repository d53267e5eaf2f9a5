package placement

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Covers reports whether an offer of reach, made from a position, takes in an arc's centre.
func Covers(from ring.Position, reach float64, arc ring.Arc) bool {
	return reach >= 1 || reach > 0 && reachNeeded(from, arc) <= reach
}

// reachNeeded is the least reach that covers an arc's centre.
func reachNeeded(from ring.Position, arc ring.Arc) float64 {
	return float64(arc.Centre().Distance(from)) / (1 << 63)
}

// Ideal is the cohort that an arc should have, given the eligible peers in any order: those that
// are live, are not leaving and offer a reach that covers it. The nearest vote and the next stand
// by. If fewer than f + 1 voters would accept connections, the nearest peers that do take the
// farthest seats. Both lists are nearest first.
func Ideal(settings wire.Settings, arc ring.Arc, eligible []wire.Member) (voters, standbys []wire.Member) {
	voters, rest := seatVoters(int(settings.Voters), nearestFirst(arc, eligible))
	return voters, rest[:min(len(rest), int(settings.Standbys))]
}

// Floor is how many live holders an arc keeps by making new copies: one for each place, or 32 by default.
func Floor(settings wire.Settings) int { return int(settings.Voters) + int(settings.Standbys) }

func nearestFirst(arc ring.Arc, members []wire.Member) []wire.Member {
	centre, sorted := arc.Centre(), slices.Clone(members)
	slices.SortFunc(sorted, func(a, b wire.Member) int { return centre.Compare(a.Position, b.Position) })
	return sorted
}
