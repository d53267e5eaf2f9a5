package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// Window is the requests that were due in a span of time, and what the peers did meanwhile.
type Window struct {
	// Classes leaves out new clients and devices, which are in Cold. All and Streams have both.
	Classes `json:",inline"`
	Cold    Classes          `json:"cold"`
	All     Classes          `json:"all"`
	Streams map[string]Waits `json:"streams"`
	// Apart has the groups of streams that Classes, Cold and All leave out, from every kind of client.
	Apart   map[string]Classes `json:"apart,omitempty"`
	Slowest *Slowest           `json:"slowest,omitzero"`
	Lookups *Lookups           `json:"lookups,omitzero"`

	Costs   *Costs            `json:"costs,omitzero"`
	Burdens map[string]Burden `json:"classes,omitzero"`
	// BusiestUplinkShare is of its limit, for the peer that used most of its own. It is 0 if none has one.
	BusiestUplinkShare float64 `json:"busiest_uplink_share"`

	ClientCPUMsPerRequest float64   `json:"client_cpu_ms_per_request,omitzero"`
	SlowestArcs           []Laggard `json:"slowest_arcs,omitzero"`
	SlowestHosts          []Laggard `json:"slowest_hosts,omitzero"`
}

// Classes divides requests by what they do. Write includes transfers.
type Classes struct {
	Read     Waits `json:"read"`
	Write    Waits `json:"write"`
	Transfer Waits `json:"transfer"`
}

// Waits describes some requests. A failed check is an answer, and a refusal is not.
type Waits struct {
	Offered  int          `json:"offered"`
	Answered int          `json:"answered"`
	P50      Milliseconds `json:"p50_ms"`
	P99      Milliseconds `json:"p99_ms"`
	P999     Milliseconds `json:"p999_ms"`
	// Outcomes has the abandoned too, which do not count as offered.
	Outcomes map[record.Outcome]int `json:"outcomes"`
}

// Milliseconds is a wait, which may be infinite.
type Milliseconds float64

// MarshalJSON writes infinity, which JSON lacks, as a number that every parser takes and that no
// comparison mistakes for a short wait, as it might null.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m.infinite() {
		return []byte("1e308"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', -1, 64), nil
}

func (m Milliseconds) infinite() bool { return math.IsInf(float64(m), 1) }

func (m Milliseconds) String() string {
	if m.infinite() {
		return "∞"
	}
	return fmt.Sprintf("%.1f", float64(m))
}

// windowOf covers the seconds from `from` up to, and without, `to`.
func windowOf(r *record.Record, from, to int) Window {
	seconds := r.Seconds
	index := func(at int) int {
		i, _ := slices.BinarySearchFunc(seconds, at, func(s record.Second, at int) int { return s.At - at })
		return i
	}
	seconds = seconds[index(from):index(to)]
	streams := r.Scenario.Streams
	classes := func(apart string, cold ...bool) Classes {
		of := func(classes ...record.Class) Waits {
			return waitsOf(seconds, func(s record.Slot) bool {
				return streams[s.Stream].Apart == apart && slices.Contains(cold, s.Cold) && slices.Contains(classes, s.Class)
			})
		}
		return Classes{Read: of(record.Read), Write: of(record.Write, record.Transfer), Transfer: of(record.Transfer)}
	}
	w := Window{Classes: classes("", false), Cold: classes("", true), All: classes("", false, true), Streams: map[string]Waits{}, Apart: map[string]Classes{}}
	for _, stream := range streams {
		if _, done := w.Apart[stream.Apart]; !done && stream.Apart != "" {
			w.Apart[stream.Apart] = classes(stream.Apart, false, true)
		}
		w.Streams[stream.Name] = waitsOf(seconds, func(s record.Slot) bool { return streams[s.Stream].Name == stream.Name })
	}
	return w
}

func waitsOf(seconds []record.Second, counted func(record.Slot) bool) Waits {
	w, counts := Waits{Outcomes: map[record.Outcome]int{}}, map[time.Duration]int{}
	for _, second := range seconds {
		if !counted(second.Slot) {
			continue
		}
		for outcome, n := range second.Outcomes {
			if w.Outcomes[outcome] += n; outcome != record.Abandoned {
				w.Offered += n
			}
		}
		for wait, n := range second.Waits {
			counts[wait] += n
			w.Answered += n
		}
	}
	if w.Offered == 0 {
		return w
	}
	waits := slices.Sorted(maps.Keys(counts))
	quantile := func(perMille int) Milliseconds {
		rank := (w.Offered*perMille + 999) / 1000
		for _, wait := range waits {
			if rank -= counts[wait]; rank <= 0 {
				return Milliseconds(wait.Microseconds()) / 1000
			}
		}
		return Milliseconds(math.Inf(1))
	}
	w.P50, w.P99, w.P999 = quantile(500), quantile(990), quantile(999)
	return w
}
