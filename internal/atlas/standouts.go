package atlas

import (
	"cmp"
	"slices"

	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// maxStandouts is the length of each list.
const maxStandouts = 5

// Standouts are the arcs with the most requests, and those whose writes wait longest. Idle arcs are in neither list.
type Standouts struct {
	// UsualPerS is the median arc's requests a second.
	UsualPerS float64    `json:"usual_requests_per_s"`
	Busiest   []Standout `json:"busiest"`
	Slowest   []Standout `json:"slowest"`
}

// Standout is one holder's word of an arc.
type Standout struct {
	Arc  string         `json:"arc"`
	Load wire.Load      `json:"load"`
	Why  []spent.Reason `json:"why"`
}

// StandoutsOf takes each arc's load by its name.
func StandoutsOf(loads map[string]wire.Load) (s Standouts) {
	var all []Standout
	for arc, load := range loads {
		all = append(all, Standout{Arc: arc, Load: load})
	}
	rank := func(by func(*wire.Load) float64) {
		slices.SortFunc(all, func(a, b Standout) int {
			return cmp.Or(cmp.Compare(by(&b.Load), by(&a.Load)), cmp.Compare(a.Arc, b.Arc))
		})
	}
	first := func(by func(*wire.Load) float64) []Standout {
		rank(by)
		list := []Standout{}
		for _, arc := range all[:min(len(all), maxStandouts)] {
			if arc.Why = append([]spent.Reason{}, spent.Why(&arc.Load, s.UsualPerS)...); by(&arc.Load) >= 1 {
				list = append(list, arc)
			}
		}
		return list
	}
	if rank((*wire.Load).RequestsPerS); len(all) > 0 {
		s.UsualPerS = all[len(all)/2].Load.RequestsPerS()
	}
	s.Busiest, s.Slowest = first((*wire.Load).RequestsPerS), first(func(l *wire.Load) float64 { return l.WaitP99Ms })
	return s
}
