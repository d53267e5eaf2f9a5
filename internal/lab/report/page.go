package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// maxSteps bounds the points of a line, so that a simulated day makes a small page.
const maxSteps = 500

//go:embed page.html
var pageText string

var pageTemplate = template.Must(template.New("page").Parse(pageText))

// page is what page.html shows.
type page struct {
	*Report
	About   string
	Failure error
	Listed  []check.Promise
	Figures [][2]string
	Rows    []row
	Charts  []chart
	Time    []timeSection
	// Times label the time axis, Faults and Spans mark it, and Churn has a stroke for each step
	// in which a peer came or went by itself.
	Times         []tick
	Faults, Spans []band
	Churn         string
	StepSeconds   int
}

type band struct {
	X, Width float64
	Label    string
}

func (r *Report) writePage(out io.Writer) error {
	s := r.record.Scenario
	p := page{
		Report: r, About: s.About, Failure: r.Err(), Listed: r.verdict.Promises, Figures: r.figures(), Rows: r.rows(), Time: r.time,
		StepSeconds: int(math.Ceil(s.Duration.Seconds() / maxSteps)),
	}
	for at := 0.0; at <= s.Duration.Seconds(); at += roundStep(s.Duration.Seconds() / 12) {
		p.Times = append(p.Times, tick{p.x(time.Duration(at) * time.Second), fmt.Sprintf("%.0f s", at)})
	}
	for _, window := range s.Windows {
		p.Spans = append(p.Spans, p.band(window.From.Duration, window.To.Duration, window.Name))
	}
	for _, fault := range s.Faults {
		p.Faults = append(p.Faults, p.band(fault.At.Duration, fault.End(), describe(&fault)))
	}
	marked := -1
	for _, event := range r.record.Events {
		if step := p.stepOf(event.At); event.Fault < 0 && step != marked {
			p.Churn, marked = p.Churn+fmt.Sprintf("M%.1f 0v10", p.x(event.At)), step
		}
	}
	p.Charts = p.charts()
	return pageTemplate.Execute(out, p)
}

func (p *page) x(at time.Duration) float64 {
	return plotWidth * at.Seconds() / p.record.Scenario.Duration.Seconds()
}

func (p *page) stepOf(at time.Duration) int { return int(at/time.Second) / p.StepSeconds }

func (p *page) band(from, to time.Duration, label string) band {
	return band{X: p.x(from), Width: max(2, p.x(to-from)), Label: label}
}

func describe(f *scenario.Fault) string {
	text := fmt.Sprintf("%s: %d", f.Kind, f.Count)
	if f.Count == 0 {
		text = fmt.Sprintf("%s: %.3g%%", f.Kind, 100*f.Share)
	}
	for _, detail := range [][2]string{{", class ", f.Class}, {", disk ", f.Disk}, {", one way ", f.OneWay}, {", ", f.Behaviour}} {
		if detail[1] != "" {
			text += detail[0] + detail[1]
		}
	}
	if f.Times > 1 {
		text += fmt.Sprintf(", %d times", f.Times)
	}
	return text
}

func (p *page) charts() []chart {
	var steps []Window
	for at := 0; at < int(p.record.Scenario.Duration.Seconds()); at += p.StepSeconds {
		steps = append(steps, windowOf(p.record, at, at+p.StepSeconds))
	}
	each := func(name string, value func(w *Window) float64) series {
		s := series{name: name}
		for i := range steps {
			s.values = append(s.values, value(&steps[i]))
		}
		return s
	}
	wait := func(w *Waits, quantile Milliseconds) float64 {
		if w.Offered == 0 {
			return math.NaN()
		}
		return float64(quantile)
	}
	rate := func(n int) float64 { return float64(n) / float64(p.StepSeconds) }
	ended := func(name string, outcomes ...record.Outcome) series {
		return each(name, func(w *Window) (sum float64) {
			for _, outcome := range outcomes {
				sum += rate(w.Read.Outcomes[outcome] + w.Write.Outcomes[outcome])
			}
			return sum
		})
	}
	width := p.x(time.Duration(p.StepSeconds) * time.Second)
	return []chart{
		newChart("Latency, ms (a bar above the plot is infinite: no answer)", width, logarithmic,
			each("read p99", func(w *Window) float64 { return wait(&w.Read, w.Read.P99) }),
			each("write p99", func(w *Window) float64 { return wait(&w.Write, w.Write.P99) }),
			each("read p50", func(w *Window) float64 { return wait(&w.Read, w.Read.P50) }),
			each("write p50", func(w *Window) float64 { return wait(&w.Write, w.Write.P50) })),
		newChart("Throughput, requests a second", width, linear,
			each("reads answered", func(w *Window) float64 { return rate(w.Read.Answered) }),
			each("writes answered", func(w *Window) float64 { return rate(w.Write.Answered) }),
			each("reads offered", func(w *Window) float64 { return rate(w.Read.Offered) }),
			each("writes offered", func(w *Window) float64 { return rate(w.Write.Offered) })),
		newChart("Refusals, requests a second", width, linear,
			ended("unavailable", record.Unavailable), ended("outcome unknown", record.Unknown),
			ended("full", "full"), ended("other errors, or no reply", record.Hung, "invalid", "too_large", "denied")),
		newChart("Handoff traffic, bytes a second over all peers", width, linear, p.copied(len(steps))),
	}
}

// copied spreads what a peer fetched between two samples evenly over the steps between them.
func (p *page) copied(steps int) series {
	s := series{name: "copied", values: make([]float64, steps)}
	p.record.Strides(func(before, now *record.Sample) {
		moved := float64(now.HandoffBytesIn - before.HandoffBytesIn)
		from, to := p.stepOf(max(0, now.At-p.record.Scenario.Record.StatusEvery.Duration)), p.stepOf(max(0, now.At-1))
		for step := from; step <= to && step < steps; step++ {
			s.values[step] += moved / float64((to-from+1)*p.StepSeconds)
		}
	})
	return s
}
