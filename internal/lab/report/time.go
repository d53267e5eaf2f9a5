package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
)

// table is one of those that show where the time went. It is written as Markdown, and into the page.
type table struct {
	Title, Note string
	Head        []string
	Rows        [][]string
	// Words is how many of the first columns are not numbers. The last is not either, if it is Wordy.
	Words int
	Wordy bool
}

func (t *table) add(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		switch cell := cell.(type) {
		case time.Duration:
			row[i] = figure(ms(cell))
		case Milliseconds:
			row[i] = figure(float64(cell))
		case float64:
			row[i] = figure(cell)
		default:
			row[i] = fmt.Sprint(cell)
		}
	}
	t.Rows = append(t.Rows, row)
}

// Numeric reports whether a column has numbers.
func (t *table) Numeric(column int) bool {
	return column >= t.Words && (!t.Wordy || column < len(t.Head)-1)
}

func ms(d time.Duration) float64 { return 1000 * d.Seconds() }

func figure(x float64) string {
	switch {
	case Milliseconds(x).infinite():
		return "∞"
	case x > 0 && x < 9.95:
		return fmt.Sprintf("%.1f", x)
	}
	return fmt.Sprintf("%.0f", x)
}

func (t *table) writeMarkdown(out io.Writer) {
	line := func(cells []string) {
		fmt.Fprintf(out, "| %s |\n", strings.ReplaceAll(strings.Join(cells, " | "), "*", `\*`))
	}
	fmt.Fprintf(out, "**%s.** %s\n\n", t.Title, t.Note)
	line(t.Head)
	for column := range t.Head {
		fmt.Fprint(out, map[bool]string{false: "|---", true: "|--:"}[t.Numeric(column)])
	}
	fmt.Fprintln(out, "|")
	for _, row := range t.Rows {
		line(row)
	}
	fmt.Fprintln(out)
}

// timeSection is where one window's time went.
type timeSection struct {
	Title  string
	Tables []*table
}

func (s *timeSection) writeMarkdown(out io.Writer) {
	fmt.Fprintf(out, "### %s\n\n", s.Title)
	for _, t := range s.Tables {
		t.writeMarkdown(out)
	}
}

// span is a window's figures, gathered.
type span struct {
	*record.Record
	plan     *plan.Plan
	from, to time.Duration
	peers    []*peerSpan
	arcs     []*arcSpan
	hosts    []*hostSpan
	// usualRate is the median arc's requests a second.
	usualRate float64
}

func (s *span) has(at time.Duration) bool { return s.from <= at && at < s.to }

func (s *span) seconds() float64 { return (s.to - s.from).Seconds() }

// Laggard is one of a window's slowest arcs or hosts, and why it was.
type Laggard struct {
	Name string         `json:"name"`
	Why  []spent.Reason `json:"why"`
}

// gathered names each cause once, with its first two details.
func gathered(reasons []spent.Reason) (causes []spent.Reason) {
	doubled := map[spent.Cause]bool{}
	for _, r := range reasons {
		i := slices.IndexFunc(causes, func(c spent.Reason) bool { return c.Cause == r.Cause })
		if i < 0 {
			causes = append(causes, r)
		} else if !doubled[r.Cause] && causes[i] != r {
			causes[i].Detail, doubled[r.Cause] = causes[i].Detail+"; "+r.Detail, true
		}
	}
	return causes
}

func because(reasons []spent.Reason) string {
	return cmp.Or(spent.Explain(reasons), "nothing stands out")
}

// measureTime puts the main window first: the storm if there is one, or else the longest.
func (r *Report) measureTime(p *plan.Plan) {
	windows := slices.Clone(p.Windows)
	if len(r.record.Spent.Peers) == 0 {
		return
	}
	main := slices.MaxFunc(windows, func(a, b scenario.Window) int {
		return cmp.Or(cmp.Compare(count(a.Name == "storm"), count(b.Name == "storm")), cmp.Compare(a.To.Duration-a.From.Duration, b.To.Duration-b.From.Duration))
	})
	slices.SortStableFunc(windows, func(a, b scenario.Window) int { return count(b == main) - count(a == main) })
	votes := votesOf(r.record.Spent.Votes)
	for _, spec := range windows {
		s, w := &span{Record: r.record, plan: p, from: spec.From.Duration, to: spec.To.Duration}, r.Windows[spec.Name]
		s.gatherPeers()
		s.gatherArcs()
		s.gatherHosts()
		tables := []*table{s.waits(&w), s.phases(votes), s.spreads(), s.second(&w), s.slowestArcs(&w), s.slowestHosts(&w)}
		r.Windows[spec.Name] = w
		r.time = append(r.time, timeSection{
			Title:  fmt.Sprintf("Where the time went: %s, %.0f to %.0f s", spec.Name, s.from.Seconds(), s.to.Seconds()),
			Tables: slices.DeleteFunc(tables, func(t *table) bool { return len(t.Rows) == 0 }),
		})
	}
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

// quantile sorts the numbers. It is 0 if there are none.
func quantile[T cmp.Ordered](numbers []T, share float64) (at T) {
	if slices.Sort(numbers); len(numbers) > 0 {
		at = numbers[min(int(share*float64(len(numbers))), len(numbers)-1)]
	}
	return at
}

func each[T, V any](items []T, value func(T) V) (values []V) {
	for _, item := range items {
		values = append(values, value(item))
	}
	return values
}

func where[T any](items []T, wanted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !wanted(item) })
}

// spreads shows the long tail.
func (s *span) spreads() *table {
	t := &table{Title: "Half, 90% and the last", Note: "An arc's wait is from its coordinator's taking a write to the receipt.", Head: []string{"", "Half", "90%", "Last"}, Words: 1}
	add := func(name string, figures []float64) {
		if quantile(figures, 1) > 0 {
			t.add(name, quantile(figures, 0.5), quantile(figures, 0.9), quantile(figures, 1))
		}
	}
	timed := where(s.arcs, func(a *arcSpan) bool { return a.Wait.Count() > 0 })
	add(fmt.Sprintf("%d arcs: requests a second", len(s.arcs)), each(s.arcs, func(a *arcSpan) float64 { return a.rate }))
	add("Arcs: typical wait, ms", each(timed, func(a *arcSpan) float64 { return ms(a.Wait.Quantile(0.5)) }))
	add("Arcs: p99 wait, ms", each(timed, func(a *arcSpan) float64 { return ms(a.Wait.Quantile(0.99)) }))
	add("Arcs: unanswered requests", each(s.arcs, func(a *arcSpan) float64 { return float64(a.unanswered) }))
	add("Arcs: new terms", each(s.arcs, func(a *arcSpan) float64 { return float64(a.terms) }))
	add("Arcs: handoffs", each(s.arcs, func(a *arcSpan) float64 { return float64(a.handoffs) }))
	voters := where(s.peers, (*peerSpan).votes)
	add("Voters: CPU, ms/s", each(voters, func(p *peerSpan) float64 { return 1000 * p.share(p.CPU) }))
	add("Voters: a sync's wait, ms", each(voters, func(p *peerSpan) float64 { return ms(p.Syncs.Mean()) }))
	add("Voters: uplink busy, %", each(voters, func(p *peerSpan) float64 { return 100 * p.share(p.sending) }))
	add(fmt.Sprintf("%d hosts: busy, %%", len(s.hosts)), each(s.hosts, func(h *hostSpan) float64 { return 100 * h.busy }))
	add("Hosts: stolen, %", each(s.hosts, func(h *hostSpan) float64 { return 100 * h.stolen }))
	add("Hosts: their peers stalled, %", each(s.hosts, func(h *hostSpan) float64 { return 100 * h.share(h.Stalled) }))
	add("Hosts: clients' CPU, ms/s", each(s.hosts, func(h *hostSpan) float64 { return ms(h.clientCPU) / s.seconds() }))
	return t
}

type voteKey struct {
	arc ring.Arc
	tag spent.Tag
}

// votesOf keeps the longest timing of each attempt, since the others were of its repeats.
func votesOf(votes []record.Vote) map[voteKey]record.Vote {
	found := map[voteKey]record.Vote{}
	for _, v := range votes {
		if other := found[voteKey{v.Arc, v.Tag}]; v.Queue+v.Rounds >= other.Queue+other.Rounds {
			found[voteKey{v.Arc, v.Tag}] = v
		}
	}
	return found
}
