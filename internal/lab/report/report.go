// Package report turns the record of a run into a summary, and into files that show its verdicts and where its time went.
//
//	err := report.Publish(record, dir, os.Stdout) // an error unless every promise held
//
// A wait runs from when a request was due, and one that got no answer waits for ever.
package report

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
)

// Report is report.json. A figure that the run cannot give is null.
type Report struct {
	Scenario string `json:"scenario"`
	Runner   string `json:"runner"`
	Seed     uint64 `json:"seed"`
	Peers    int    `json:"peers"`

	Promises map[string]check.Promise `json:"promises"`
	// RecordedShare is the share of keys whose requests were kept. A promise's coverage is of those.
	RecordedShare float64           `json:"recorded_share"`
	Windows       map[string]Window `json:"windows"`

	SettleS                    *float64 `json:"settle_s"`
	LastUnsettledS             *float64 `json:"last_unsettled_s"`
	MaxCohortChangesAfterChurn int      `json:"max_cohort_changes_after_churn"`
	MaxCohortChanges           int      `json:"max_cohort_changes"`
	LoadedBytes                uint64   `json:"loaded_bytes"`
	LoadedUntilS               float64  `json:"loaded_until_s"`
	StoredBytes                uint64   `json:"stored_bytes"`
	MovedBytes                 uint64   `json:"moved_bytes"`
	BouncedBytes               uint64   `json:"bounced_bytes"`
	LongestOutageS             float64  `json:"longest_outage_s"`
	LongestOutageFromS         float64  `json:"longest_outage_from_s"`
	LongestOutageKey           string   `json:"longest_outage_key"`

	Placement check.Placement `json:"placement"`
	Cuts      []check.Cut     `json:"cuts"`
	Lulls     []check.Lull    `json:"lulls,omitzero"`

	CPUMsPerPeerS    float64 `json:"cpu_ms_per_peer_s,omitzero"`
	MemoryMiBPerPeer float64 `json:"memory_mib_per_peer,omitzero"`
	// ClientCPUMsPerS is for all the clients together, with the recording of them.
	ClientCPUMsPerS float64 `json:"client_cpu_ms_per_s,omitzero"`
	// Upkeep is a peer's costs in the drain, when no requests are sent.
	Upkeep *Costs `json:"upkeep,omitzero"`

	record  *record.Record
	verdict *check.Verdict
	// time has the main window first.
	time []timeSection
}

// Publish judges a record, writes the reports into dir and the summary to out, and returns Err.
func Publish(r *record.Record, dir string, out io.Writer) error {
	report, err := New(r)
	if err != nil {
		return err
	}
	if err := report.Save(dir); err != nil {
		return err
	}
	if len(report.time) > 0 {
		report.time[0].writeMarkdown(out)
	}
	report.Summarise(out)
	fmt.Fprintln(out, "report:", filepath.Join(dir, "report.html"), "(time.md has every window, and trace.txt every arc)")
	return report.Err()
}

// New judges a record and works out its figures.
func New(r *record.Record) (*Report, error) {
	verdict, err := check.Run(r)
	if err != nil {
		return nil, err
	}
	p, err := plan.New(r.Scenario)
	if err != nil {
		return nil, err
	}
	report := &Report{
		Scenario: r.Scenario.Name, Runner: r.Runner, Seed: r.Scenario.Seed, Peers: r.Scenario.Peers,
		Promises: map[string]check.Promise{}, Windows: map[string]Window{},
		MaxCohortChangesAfterChurn: verdict.MaxCohortChangesInQuiet, MaxCohortChanges: verdict.MaxCohortChanges,
		StoredBytes: verdict.StoredBytes, MovedBytes: verdict.MovedBytes, BouncedBytes: verdict.BouncedBytes,
		LongestOutageS: verdict.Outage.Span.Seconds(), LongestOutageFromS: verdict.Outage.From.Seconds(),
		LongestOutageKey: verdict.Outage.Key, Placement: verdict.Placement, Cuts: verdict.Cuts, Lulls: verdict.Lulls,
		RecordedShare: p.Sample, record: r, verdict: verdict,
	}
	for _, promise := range verdict.Promises {
		report.Promises[promise.Name] = promise
	}
	for _, window := range r.Scenario.Windows {
		w := windowOf(r, int(window.From.Seconds()), int(window.To.Seconds()))
		w.Lookups = lookupsOf(r.Lookups, window.From.Duration, window.To.Duration)
		w.Slowest = slowestOf(r.Splits, window.From.Duration, window.To.Duration)
		w.measureClasses(r, p, window.From.Duration, window.To.Duration)
		report.Windows[window.Name] = w
	}
	if n := len(verdict.Lulls); n > 0 {
		report.SettleS, report.LastUnsettledS = verdict.Lulls[n-1].SettleS, verdict.Lulls[n-1].LastUnsettledS
	}
	report.LoadedBytes, report.LoadedUntilS = r.Loading.Bytes, r.Loading.Until.Seconds()
	report.measureCosts()
	report.measureTime(p)
	return report, nil
}

// Err names the promises that fail the run, if there are any.
func (r *Report) Err() error {
	var failed []string
	for _, promise := range r.verdict.Promises {
		if promise.Failed() {
			failed = append(failed, fmt.Sprintf("%s is %s", promise.Name, promise.Status))
		}
	}
	if len(failed) == 0 {
		return nil
	}
	return errors.New("not every promise held: " + strings.Join(failed, ", "))
}

// Save writes report.json, report.html, time.md and trace.txt into a directory that exists.
func (r *Report) Save(dir string) error {
	data, err := json.Marshal(r, json.Deterministic(true), jsontext.WithIndent("  "), jsontext.AllowInvalidUTF8(true))
	if err != nil {
		return err
	}
	var page, tables, trace bytes.Buffer
	for _, section := range r.time {
		section.writeMarkdown(&tables)
	}
	writeTrace(r.record, &trace)
	if err := r.writePage(&page); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, "report.json"), append(data, '\n'), 0o644),
		os.WriteFile(filepath.Join(dir, "report.html"), page.Bytes(), 0o644),
		os.WriteFile(filepath.Join(dir, "time.md"), tables.Bytes(), 0o644),
		os.WriteFile(filepath.Join(dir, "trace.txt"), trace.Bytes(), 0o644),
	)
}
