package host

import "time"

// Bucket limits a rate. It starts full.
type Bucket struct{ fullAt time.Duration }

// Take reports whether there is room for work that counts as cost, with up to burst done early.
func (b *Bucket) Take(now, cost, burst time.Duration) bool {
	next := max(b.fullAt, now) + cost
	if next > now+burst {
		return false
	}
	b.fullAt = next
	return true
}

// Owed is how much of the work taken is still ahead of its time.
func (b *Bucket) Owed(now time.Duration) time.Duration { return max(b.fullAt-now, 0) }

// Give makes room for that much more work, unless the bucket is full.
func (b *Bucket) Give(cost time.Duration) { b.fullAt -= cost }
