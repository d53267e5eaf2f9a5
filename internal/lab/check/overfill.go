package check

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/placement"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// pressureShare is how much of its budget a peer fills before it must shed an arc.
const pressureShare = 0.9

// findOverfills gives the times at which the traffic's writes overfilled a holder of each arc, or made it split. That is a
// new cause for that arc alone, like a change of budget. Taking on an arc is the product's doing, and is none.
func (w *world) findOverfills() map[*succession][]time.Duration {
	times, r, every := map[*succession][]time.Duration{}, w.replay(), w.Scenario.Record.StatusEvery.Duration
	oversized, splitBytes := map[ring.Arc]bool{}, placement.SplitBytes(wire.Settings(w.Scenario.Ring))
	note := func(before, now *record.Sample) {
		for _, held := range now.Arcs {
			if oversized[held.Arc] || held.Bytes <= splitBytes {
				continue
			}
			oversized[held.Arc] = true
			was := holdingOf(before, held.Arc)
			for _, s := range w.atlas.holding(held.Arc) {
				if s.arc != held.Arc && was != nil && was.Bytes <= splitBytes {
					times[s] = append(times[s], now.At)
				}
			}
		}
		limit := uint64(pressureShare * float64(r.capacities[now.Peer]))
		if before == nil || placedBytes(now) <= limit || placedBytes(before) > limit ||
			!slices.EqualFunc(before.Arcs, now.Arcs, func(a, b record.Holding) bool { return a.Arc == b.Arc && a.Placed() == b.Placed() }) {
			return
		}
		for _, held := range now.Arcs {
			for _, s := range w.atlas.holding(held.Arc) {
				if held.Placed() {
					times[s] = append(times[s], now.At)
				}
			}
		}
	}
	for now := time.Duration(0); now <= w.Scenario.Duration.Duration+every; now += every {
		r.advance(now, note)
	}
	return times
}

func placedBytes(sample *record.Sample) (bytes uint64) {
	for _, held := range sample.Arcs {
		if held.Placed() {
			bytes += held.Bytes
		}
	}
	return bytes
}
