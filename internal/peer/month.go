package peer

import (
	"cmp"
	"math"
	"time"
)

// A peer's traffic follows the share of the ring that it holds. So a monthly limit sets a ceiling on its reach. The ceiling falls
// when the month is on course to pass the limit. It rises only when a month begins, and only to what a whole month can afford
// with room to spare, so that no arc is taken back just to be handed over again.

const (
	// spentShare of the limit leaves enough to hand the arcs over. A ceiling rises only within roomyShare.
	spentShare = 0.9
	roomyShare = 0.75
	// restingFade shrinks the rate of a peer that holds nothing, each month. Only by trying can it learn that its arc has grown quiet.
	restingFade = 0.95
	// A rate lowers it once it has been watched for a day, and is forgotten over about a week. Both are parts of a month.
	watchedParts, memoryParts = 30, 4
)

// month is a peer's count of its traffic, as it is stored.
type month struct {
	Start time.Time `json:"start"`
	Bytes uint64    `json:"bytes"`
	// Was is the Start that it had before it followed a clock back.
	Was time.Time `json:"was,omitzero"`
	// Counted is when it was last added to.
	Counted time.Time `json:"counted,omitzero"`
	// Last is the month before the last renewal, in case that was a leap of the clock.
	Last lastMonth `json:"last,omitzero"`
	// Limit is the one that Ceiling was worked out for.
	Limit   uint64  `json:"limit_bytes"`
	Ceiling float64 `json:"ceiling"`
	// These fade. They count the traffic other than copies while arcs were held, those seconds, and those times the share held.
	Steady       float64 `json:"steady_bytes"`
	Seconds      float64 `json:"seconds"`
	ShareSeconds float64 `json:"share_seconds"`
	// ArcShare is that of the widest arc when it last held any.
	ArcShare float64 `json:"arc_share"`
}

type lastMonth struct {
	Start time.Time `json:"start"`
	Bytes uint64    `json:"bytes"`
}

// stretch is what a peer has done since it was last looked at.
type stretch struct {
	length          time.Duration
	bytes, copies   uint64
	share, arcShare float64
}

func monthAround(now time.Time, firstDay int) (start, end time.Time) {
	if start = time.Date(now.Year(), now.Month(), firstDay, 0, 0, 0, 0, now.Location()); start.After(now) {
		start = start.AddDate(0, -1, 0)
	}
	return start, start.AddDate(0, 1, 0)
}

func (m *month) add(s stretch, now time.Time, limit uint64, firstDay int) {
	start, end := monthAround(now, firstDay)
	whole := end.Sub(start)
	// Neither a clock that is put back, nor another first day or time zone, wipes the count.
	if start.Equal(m.Was) {
		m.Start, m.Was = start, time.Time{}
	}
	if start.Equal(m.Last.Start) {
		m.Start, m.Bytes, m.Last = start, m.Bytes+m.Last.Bytes, lastMonth{}
	}
	later := start.Sub(m.Start) > whole/2
	renewed := later && start.After(m.Counted)
	if m.Counted = now; renewed {
		m.Last, m.Bytes = lastMonth{m.Start, m.Bytes}, 0
	}
	if later {
		m.Start, m.Was = start, time.Time{}
	} else if m.Start.After(end) && m.Bytes >= uint64(spentShare*float64(limit)) { // or a clock that leapt would rest it for years
		m.Start, m.Was = start, cmp.Or(m.Was, m.Start)
	}
	if m.Bytes += s.bytes; s.share > 0 {
		kept := math.Exp(-memoryParts * s.length.Seconds() / whole.Seconds())
		m.Steady = kept*m.Steady + float64(s.bytes-min(s.copies, s.bytes))
		m.Seconds, m.ShareSeconds, m.ArcShare = kept*m.Seconds+s.length.Seconds(), kept*m.ShareSeconds+s.share*s.length.Seconds(), s.arcShare
	}
	if renewed || limit > m.Limit {
		if m.Ceiling = max(m.Ceiling, m.affords(roomyShare*float64(limit), whole)); m.Ceiling == 0 && renewed {
			m.Steady *= restingFade
		}
	}
	m.Limit = limit
	left := spentShare*float64(limit) - float64(m.Bytes)
	if share := m.affords(left, end.Sub(now)); left <= 0 {
		m.Ceiling = 0
	} else if share < s.share && m.Seconds > whole.Seconds()/watchedParts {
		m.Ceiling = min(m.Ceiling, max(share, m.ArcShare))
	}
}

// affords is the share, in whole arcs, that some bytes pay for over some time.
func (m *month) affords(bytes float64, span time.Duration) float64 {
	if m.Seconds == 0 {
		return 1
	}
	share := bytes / span.Seconds() * m.ShareSeconds / max(m.Steady, 1)
	return min(math.Floor(share/m.ArcShare)*m.ArcShare, 1)
}
