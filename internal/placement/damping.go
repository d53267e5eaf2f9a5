package placement

import "time"

// Damping is every rule that holds a change back. It is not a setting: peers run DefaultDamping,
// and the lab measures the ring with a rule switched off by setting its field to zero.
type Damping struct {
	// Calm is how long an arc must be still before it changes. It must be enough to hear of any join.
	Calm time.Duration
	// Grace is how long a voter may be away without losing its seat.
	Grace time.Duration
	// MaxWait is the longest that a change waits for an arc to be still. It is at least Calm and
	// Grace together, which bounds the changes after churn stops at two.
	MaxWait time.Duration
	// UrgentShare is the share of f voters that, once down, are replaced at once.
	UrgentShare float64
	// StandbyGrace is how long an absent member is waited for before its copy is made again.
	StandbyGrace time.Duration
	// Restraint is how long refills are held back while WideLoss of this peer's contacts are lost.
	Restraint time.Duration
	WideLoss  float64

	// Pressure is how long a peer must be short of room before it shrinks its reach. It leaves time to be replaced within a minute.
	Pressure time.Duration
	// Headroom is the share of the budget that a change of reach aims to leave free.
	Headroom float64
	// GrowthMargin is how much more reach must be affordable, throughout Dwell, before it grows.
	GrowthMargin float64
	// Dwell doubles each time reach shrinks after it has grown.
	Dwell time.Duration
}

// DefaultDamping is the rules that peers run.
func DefaultDamping() Damping {
	return Damping{
		Calm:         15 * time.Second,
		Grace:        30 * time.Second,
		MaxWait:      60 * time.Second,
		UrgentShare:  2.0 / 3,
		StandbyGrace: 3 * time.Minute,
		Restraint:    time.Hour,
		WideLoss:     0.15,
		Pressure:     30 * time.Second,
		Headroom:     0.3,
		GrowthMargin: 0.6,
		Dwell:        5 * time.Minute,
	}
}

var defaultDamping = DefaultDamping()

// doubled is a wait doubled some number of times, up to a limit.
func doubled(wait time.Duration, times int, limit time.Duration) time.Duration {
	return min(wait<<min(max(times, 0), 16), limit)
}

// spell times a condition that must hold without a break.
type spell struct {
	on    bool
	since time.Duration
}

// note records whether the condition holds now, and reports whether it has for the given time.
func (s *spell) note(holds bool, now, needed time.Duration) bool {
	if holds && !s.on {
		s.since = now
	}
	s.on = holds
	return holds && now-s.since >= needed
}

// length is how long the condition has held, or 0 if it does not.
func (s *spell) length(now time.Duration) time.Duration {
	if !s.on {
		return 0
	}
	return now - s.since
}
