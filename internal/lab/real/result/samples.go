package result

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/real/column"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// cohortBytes of a hash tell a million cohorts apart, but for one time in 500.
const cohortBytes = 6

// idsOf is in order of position, so that a cohort's voters have nearly the same numbers.
func idsOf(peers []record.Peer) (ids []column.Digest) {
	for _, peer := range slices.SortedFunc(slices.Values(peers), func(a, b record.Peer) int { return cmp.Compare(a.Position, b.Position) }) {
		ids = append(ids, peer.ID)
	}
	return ids
}

// shortenCohorts matters in a large ring, where no two of a host's peers share a cohort.
func shortenCohorts(r *record.Record, known []column.Digest) {
	short := func(id wire.Hash) wire.Hash {
		clear(id[cohortBytes:])
		return id
	}
	rank, voters := make(map[wire.Key]int, len(known)), map[wire.Hash][]wire.Key{}
	for i, id := range known {
		rank[id] = i
	}
	for id, keys := range r.Voters {
		voters[short(id)] = slices.SortedFunc(slices.Values(keys), func(a, b wire.Key) int { return rank[a] - rank[b] })
	}
	r.Voters = voters
	for i := range r.Samples {
		for j := range r.Samples[i].Arcs {
			held := &r.Samples[i].Arcs[j]
			held.Cohort = short(held.Cohort)
		}
	}
}

// coarsenSamples adds up the peers' costs before any sample is dropped, and keeps only the sums.
func coarsenSamples(r *record.Record) {
	r.Usage = append(r.Usage, r.SampledUsage()...)
	for i := range r.Samples {
		s := &r.Samples[i]
		s.CPU, s.MemoryBytes, s.Links, s.SentBytes, s.ReceivedBytes = 0, 0, 0, 0, 0
		s.At, s.SizeEstimate, s.StoredBytes = ceil(s.At, 100*time.Millisecond), math.Round(s.SizeEstimate), roundBytes(s.StoredBytes)
		for j := range s.Arcs {
			s.Arcs[j].Bytes = roundBytes(s.Arcs[j].Bytes)
		}
	}
	slices.SortStableFunc(r.Samples, func(a, b record.Sample) int { return a.Peer - b.Peer })
}

func roundBytes(n uint64) uint64 {
	const unit = 1 << 10
	return (n + unit/2) / unit * unit
}

// thinSamples keeps each process's first and last, those with news, and the last before an arc is
// given up. It leaves out the figures that no check reads.
func thinSamples(samples []record.Sample) (kept []record.Sample) {
	for i, s := range samples {
		if i > 0 && i+1 < len(samples) && !news(&samples[i-1], &s) && !lastWith(&s, &samples[i+1]) {
			continue
		}
		s.Arcs, s.HandoffBytesOut = slices.Clone(s.Arcs), 0
		for j := range s.Arcs {
			s.Arcs[j].Height, s.Arcs[j].CopiedBytes, s.Arcs[j].CopyBytes = 0, 0, 0
		}
		kept = append(kept, s)
	}
	return kept
}

// news reports whether a sample differs from the one before in more than its steadily growing totals.
func news(before, now *record.Sample) bool {
	same := func(a, b record.Holding) bool {
		return a.Cohort == b.Cohort && a.Role == b.Role && a.Coordinator == b.Coordinator && a.Copying == b.Copying
	}
	return before.Peer != now.Peer || before.Run != now.Run || before.Reach != now.Reach || before.Leaving != now.Leaving ||
		before.HandoffBytesIn != now.HandoffBytesIn || !slices.Equal(before.Barred, now.Barred) || !slices.EqualFunc(before.Arcs, now.Arcs, same)
}

// lastWith reports whether the next sample is of another process, or lacks one of the arcs.
func lastWith(now, next *record.Sample) bool {
	return next.Peer != now.Peer || next.Run != now.Run || slices.ContainsFunc(now.Arcs, func(held record.Holding) bool {
		return !slices.ContainsFunc(next.Arcs, func(still record.Holding) bool { return still.Arc.Overlaps(held.Arc) })
	})
}

// cutSamples drops those from over a second after the end. Where thinning has left out a process's last sample
// before then, the one before stands in, since it has no news. Otherwise the peer would seem to have stopped early.
func cutSamples(samples []record.Sample, end time.Duration, thinned bool) (kept []record.Sample) {
	for _, s := range samples {
		if s.At <= end+time.Second {
			kept = append(kept, s)
		} else if thinned && len(kept) > 0 {
			if last := kept[len(kept)-1]; last.Peer == s.Peer && last.Run == s.Run && last.At < end {
				last.At = end
				kept = append(kept, last)
			}
		}
	}
	return kept
}
