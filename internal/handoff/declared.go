package handoff

import "github.com/lanternfield/ringcohort/internal/ring"

// Declared is the lab's account of data that a scenario declares and does not store. A copy
// fetches it as filler, through the same windows and queues, so that it costs what real data would.
type Declared interface {
	// Total is the declared bytes of the whole ring.
	Total() uint64
	// Upper is those in an arc's upper half, which no census finds.
	Upper(arc ring.Arc) uint64
	// Missing is the declared bytes of an arc that this peer lacks.
	Missing(arc ring.Arc) uint64
	Arrived(arc ring.Arc, bytes uint64)
	// Dropped says that the peer has deleted an arc.
	Dropped(arc ring.Arc)
}

func (k *Copy) fillers() (buckets []bucket) {
	declared := k.copier.config.Declared
	if declared == nil {
		return nil
	}
	for left := declared.Missing(k.cohort.Arc.Arc); left > 0; left -= min(left, bucketBytes) {
		buckets = append(buckets, bucket{bytes: min(left, bucketBytes), filler: true})
	}
	return buckets
}
