package report

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// quietAfter is how long into the drain the traffic's last requests may still be open.
const quietAfter = 5 * time.Second

// Costs are the means for a running peer. The simulator knows only the bytes.
type Costs struct {
	CPUMsPerS   float64 `json:"cpu_ms_per_s,omitzero"`
	MemoryMiB   float64 `json:"memory_mib,omitzero"`
	Connections float64 `json:"connections,omitzero"`
	// SentBytesPerS leaves out copies of arcs, which are CopyBytesPerS.
	SentBytesPerS float64 `json:"sent_bytes_per_s"`
	CopyBytesPerS float64 `json:"copy_bytes_per_s"`
	// ByKind splits those two together by kind of message, if the runner can.
	ByKind map[string]float64 `json:"bytes_per_s_by_kind,omitempty"`
}

func usageOf(r *record.Record) []record.Usage { return slices.Concat(r.Usage, r.SampledUsage()) }

// costsOf covers the ticks after from, up to to. It is nil if no peer was watched then.
func (r *Report) costsOf(usage []record.Usage, from, to time.Duration) *Costs {
	var sum record.Usage
	for i := range usage {
		if u := &usage[i]; from < u.At && u.At <= to {
			sum.Add(u)
		}
	}
	if sum.Watched == 0 {
		return nil
	}
	seconds, samples, copies := sum.Watched.Seconds(), float64(sum.Samples), min(sum.CopyBytes, sum.SentBytes)
	return &Costs{
		CPUMsPerS: 1000 * sum.CPU.Seconds() / seconds, MemoryMiB: float64(sum.MemoryBytes) / samples / (1 << 20),
		Connections: float64(sum.Links) / samples, SentBytesPerS: float64(sum.SentBytes-copies) / seconds, CopyBytesPerS: float64(copies) / seconds,
		ByKind: sentByKind(r.record.Sent, from, to, seconds),
	}
}

func sentByKind(totals []record.Sent, from, to time.Duration, peerSeconds float64) map[string]float64 {
	var first, last map[string]uint64
	for _, total := range totals {
		if total.At <= from {
			first = total.Bytes
		} else if total.At <= to {
			last = total.Bytes
		}
	}
	rates := map[string]float64{}
	for kind, bytes := range last {
		if bytes > first[kind] {
			rates[kind] = float64(bytes-first[kind]) / peerSeconds
		}
	}
	return rates
}

func (r *Report) measureCosts() {
	s, usage := r.record.Scenario, usageOf(r.record)
	for _, spec := range s.Windows {
		window := r.Windows[spec.Name]
		window.Costs = r.costsOf(usage, spec.From.Duration, spec.To.Duration)
		r.Windows[spec.Name] = window
	}
	if whole := r.costsOf(usage, 0, s.Duration.Duration); whole != nil {
		r.CPUMsPerPeerS, r.MemoryMiBPerPeer = whole.CPUMsPerS, whole.MemoryMiB
	}
	r.Upkeep = r.costsOf(usage, s.Duration.Duration+quietAfter, s.Duration.Duration+s.Drain.Duration)
	r.ClientCPUMsPerS = 1000 * r.record.ClientCPU.Seconds() / s.Duration.Seconds()
}
