package overlay

import (
	"slices"
	"time"
)

const (
	lossWindow = 2 * time.Minute
	lossLasts  = time.Hour
)

func (s *sizer) loss() float64 {
	if s.witnessedLoss || s.now()-s.table.self.since >= lossLasts {
		return s.lossSeen()
	}
	return max(s.lossSeen(), s.lossReported())
}

// lossReported is the median of what the neighbours have seen. A peer that started during a cut
// never knew those that are missing.
func (s *sizer) lossReported() float64 {
	var room [2 * neighboursPerSide]uint8
	reports := room[:0]
	for _, e := range s.table.all {
		if e.has(neighbour) && e.state == up && e.linked {
			reports = append(reports, e.lostPercent)
		}
	}
	slices.Sort(reports)
	if len(reports) == 0 {
		return 0
	}
	return min(1, float64(reports[(len(reports)-1)/2])/100)
}

func (s *sizer) lossSeen() float64 {
	var times []time.Duration
	for _, e := range s.table.all {
		if e.missed && e.has(neighbour) && s.now()-e.since < lossLasts {
			times = append(times, e.since)
		}
	}
	slices.Sort(times)
	var lost, first int
	for i, at := range times {
		for at-times[first] > lossWindow {
			first++
		}
		lost = max(lost, i-first+1)
	}
	if lost == 0 {
		return 0
	}
	return min(1, float64(lost)/float64(min(s.table.live+lost, 2*neighboursPerSide)))
}
