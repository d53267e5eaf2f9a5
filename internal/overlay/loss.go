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
	if s.needsReports() {
		return max(s.lossSeen(), s.lossReported())
	}
	return s.lossSeen()
}

func (s *sizer) needsReports() bool {
	return !s.witnessedLoss && s.now()-s.table.self.since < lossLasts
}

// renewReports asks again, less and less often, while this peer believes in a wide loss that it has not seen.
// Reports come only with pings, and a busy link has none.
func (s *sizer) renewReports(now time.Duration) {
	if !s.needsReports() || 100*s.lossReported() < wideLossPercent {
		return
	}
	for _, e := range s.table.all {
		if e.reportsLoss() && e.lostPercent >= wideLossPercent && now-e.tried >= min((now-s.table.self.since)/2, calmSilence) {
			s.upkeep.greet(e)
		}
	}
}

func (e *entry) reportsLoss() bool { return e.has(neighbour) && e.state == up && e.linked }

// lossReported is the median of what the neighbours have seen. A peer that started during a cut
// never knew those that are missing.
func (s *sizer) lossReported() float64 {
	var room [2 * neighboursPerSide]uint8
	reports := room[:0]
	for _, e := range s.table.all {
		if e.reportsLoss() {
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
	lost := s.lostTogether()
	if lost == 0 {
		return 0
	}
	return min(1, float64(lost)/float64(min(s.table.live+lost, 2*neighboursPerSide)))
}

// lostTogether is the most of the missing neighbours that went within lossWindow.
func (s *sizer) lostTogether() (lost int) {
	var times []time.Duration
	for _, e := range s.table.all {
		if e.missed && e.has(neighbour) && s.now()-e.since < lossLasts {
			times = append(times, e.since)
		}
	}
	slices.Sort(times)
	first := 0
	for i, at := range times {
		for at-times[first] > lossWindow {
			first++
		}
		lost = max(lost, i-first+1)
	}
	return lost
}
