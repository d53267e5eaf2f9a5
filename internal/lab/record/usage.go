package record

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Usage adds up what peers used between their samples at one tick and those before.
type Usage struct {
	At time.Duration
	// MemoryBytes and Links are sums over Samples.
	Samples            int
	MemoryBytes, Links uint64
	// The rest was used in Watched. CopyBytes is the part of SentBytes that was copies of arcs.
	Watched, CPU         time.Duration
	SentBytes, CopyBytes uint64
}

// Add leaves At alone.
func (u *Usage) Add(more *Usage) {
	u.Samples, u.MemoryBytes, u.Links = u.Samples+more.Samples, u.MemoryBytes+more.MemoryBytes, u.Links+more.Links
	u.Watched, u.CPU = u.Watched+more.Watched, u.CPU+more.CPU
	u.SentBytes, u.CopyBytes = u.SentBytes+more.SentBytes, u.CopyBytes+more.CopyBytes
}

// Costed reports whether a sample says what its peer has used.
func (s *Sample) Costed() bool { return s.MemoryBytes > 0 || s.SentBytes > 0 }

// Tick is the time at which a sample was due.
func (r *Record) Tick(s *Sample) time.Duration {
	return s.At.Round(r.Scenario.Record.StatusEvery.Duration)
}

// SampledUsage is the usage that Samples show, in order of time. The record's Usage is on top of it.
func (r *Record) SampledUsage() []Usage {
	ticks := map[time.Duration]Usage{}
	r.Strides(func(before, now *Sample) {
		if !now.Costed() {
			return
		}
		u := Usage{At: r.Tick(now), Samples: 1, MemoryBytes: now.MemoryBytes, Links: now.Links}
		if before.Costed() {
			u.Watched, u.CPU = now.At-before.At, now.CPU-before.CPU
			u.SentBytes, u.CopyBytes = now.SentBytes-before.SentBytes, now.HandoffBytesOut-before.HandoffBytesOut
		}
		u.Add(new(ticks[u.At]))
		ticks[u.At] = u
	})
	return slices.SortedFunc(maps.Values(ticks), func(a, b Usage) int { return cmp.Compare(a.At, b.At) })
}

// Sent is what all the peers have sent by a time.
type Sent struct {
	At time.Duration
	// Bytes has a total for each kind of message.
	Bytes map[string]uint64
}

// Loading is what the preload saved.
type Loading struct {
	Keys int
	// Bytes takes each value to have its family's mean size.
	Bytes uint64
	// Until is when the last was answered.
	Until time.Duration
}

func (l *Loading) add(more Loading) {
	if l.Keys == 0 || more.Keys > 0 && more.Until > l.Until {
		l.Until = more.Until
	}
	l.Keys, l.Bytes = l.Keys+more.Keys, l.Bytes+more.Bytes
}
