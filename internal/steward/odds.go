package steward

import (
	"math"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/placement"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// These are fitted to a year of experiments/seats, whose colluders stay up and offer the most that they may.
const (
	// seatsPerHead is the colluders' share of the seats over their share of the peers.
	seatsPerHead = 1.7
	// drawsPerYear is how often each seat is, in effect, drawn afresh. Seats change far more
	// often, but mostly among the same few peers.
	drawsPerYear = 3.5
)

// CaptureOdds is the chance that, within a year, some cohort of a ring of so many peers has more
// colluding voters than it bears, if the given share of the peers collude.
func CaptureOdds(settings wire.Settings, peers int, colluding float64) float64 {
	voters := int(settings.Voters)
	faults, seatShare := voters-lineage.QuorumOf(voters), min(seatsPerHead*colluding, 1)
	var now float64
	for liars := faults + 1; liars <= voters; liars++ {
		now += binomial(voters, liars, seatShare)
	}
	// A draw captures a cohort that is at its bound if it gives an honest voter's seat to a colluder.
	draw := binomial(voters-1, faults, seatShare) * seatShare * (1 - seatShare)
	settings.ArcPeers = placement.Narrowest(settings) // arcs may come to be so many
	arcs := math.Ldexp(1, int(placement.Depth(peers, settings)))
	return -math.Expm1(arcs * (math.Log1p(-min(now, 1)) - drawsPerYear*float64(voters)*draw))
}

func binomial(n, k int, p float64) float64 {
	ways := 1.0
	for i := range k {
		ways *= float64(n-i) / float64(i+1)
	}
	return ways * math.Pow(p, float64(k)) * math.Pow(1-p, float64(n-k))
}
