package spent

import (
	"math/bits"
	"slices"
	"time"
)

// The first buckets are one unit wide. Each later doubling has 2^fineBits, so none is wider than an eighth of its start.
const (
	unit     = 250 * time.Microsecond
	fineBits = 3
	longest  = time.Hour
)

// Histogram counts waits. The zero value is empty, and it takes only as much memory as its longest wait needs.
type Histogram struct {
	Buckets []uint32
	Total   time.Duration
}

func bucketOf(wait time.Duration) int {
	units := uint64(wait / unit)
	shift := max(bits.Len64(units)-fineBits-1, 0)
	return shift<<fineBits + int(units>>shift)
}

func startOf(bucket int) time.Duration {
	shift := max(bucket>>fineBits-1, 0)
	return unit * time.Duration(bucket-shift<<fineBits) << shift
}

// Add counts one wait.
func (h *Histogram) Add(wait time.Duration) {
	wait = min(max(wait, 0), longest)
	bucket := bucketOf(wait)
	h.reach(bucket + 1)
	h.Buckets[bucket]++
	h.Total += wait
}

func (h *Histogram) reach(length int) {
	if more := length - len(h.Buckets); more > 0 {
		h.Buckets = append(h.Buckets, make([]uint32, more)...)
	}
}

// Merge counts another's waits too.
func (h *Histogram) Merge(other Histogram) {
	h.reach(len(other.Buckets))
	for i, n := range other.Buckets {
		h.Buckets[i] += n
	}
	h.Total += other.Total
}

// Since is a new histogram, of the waits that an earlier copy lacks. That is right even if a count has wrapped round.
func (h Histogram) Since(before Histogram) Histogram {
	later := Histogram{Buckets: slices.Clone(h.Buckets), Total: h.Total - before.Total}
	for i, n := range before.Buckets {
		later.Buckets[i] -= n
	}
	for n := len(later.Buckets); n > 0 && later.Buckets[n-1] == 0; n-- {
		later.Buckets = later.Buckets[:n-1]
	}
	return later
}

// Count is how many waits it has.
func (h Histogram) Count() uint64 { return h.Below(2 * longest) }

// Below counts the waits that were shorter than a bound. It is exact if that is a power of two of milliseconds.
func (h Histogram) Below(bound time.Duration) (count uint64) {
	for _, n := range h.Buckets[:min(bucketOf(bound), len(h.Buckets))] {
		count += uint64(n)
	}
	return count
}

// Mean is exact, and 0 if there are no waits.
func (h Histogram) Mean() time.Duration { return h.Total / time.Duration(max(h.Count(), 1)) }

// Quantile is the wait that a share of them did not exceed, taking a bucket's to be spread evenly.
func (h Histogram) Quantile(share float64) time.Duration {
	if h.Total == 0 {
		return 0
	}
	rank := share * float64(h.Count())
	for i, n := range h.Buckets {
		if n > 0 && rank <= float64(n) {
			return startOf(i) + time.Duration(rank/float64(n)*float64(startOf(i+1)-startOf(i)))
		}
		rank -= float64(n)
	}
	return startOf(len(h.Buckets))
}
