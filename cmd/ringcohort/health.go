package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternfield/ringcohort/internal/atlas"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// watchFlags are those of the commands that only look at the ring. They take no lock.
type watchFlags struct {
	stewardFlag
	accessFlags
	// JSON is for programs; the gain was not measured. It is off because people read the plain form more easily. Turn it on
	// in scripts. See journal/stewards-overview.md.
	JSON bool `help:"Print JSON."`
}

// showProgress says once a second how much of the ring a survey has covered, and tells also of each arc.
func showProgress(w *steward.Watch, also func(*client.Inspection)) {
	share, arcs, show := 0.0, 0, everySecond()
	w.Seen = func(arc ring.Arc, found *client.Inspection) {
		if also != nil {
			also(found)
		}
		share, arcs = share+math.Ldexp(1, -int(arc.Depth)), arcs+1
		show(fmt.Sprintf("asked %d arcs, %.0f%% of the ring", arcs, math.Floor(100*share)))
	}
}

// everySecond prints a line of progress if a second has passed since the last.
func everySecond() func(line string) {
	shown := time.Now()
	return func(line string) {
		if time.Since(shown).Seconds() >= 1 {
			fmt.Fprintln(os.Stderr, line)
			shown = time.Now()
		}
	}
}

type healthCommand struct {
	watchFlags
	// Metrics lets Prometheus alert on an arc that is out; the gain was not measured. It is off because the command then
	// never ends. Turn it on in a service. See journal/stewards-overview.md.
	Metrics string `placeholder:"ADDR" help:"Keep watching, and serve Prometheus metrics here."`
}

func (*healthCommand) Help() string {
	return "It exits 75 if an arc is out or silent.\n\n" + examples("health --steward steward", "health --steward steward --metrics :9480")
}

type healthReport struct {
	Healthy        int    `json:"healthy"`
	AtRisk         int    `json:"at_risk"`
	Out            int    `json:"out"`
	Silent         int    `json:"silent"`
	Peers          int    `json:"peers"`
	PeersDown      int    `json:"peers_down"`
	Bytes          uint64 `json:"bytes"`
	Checkpoint     uint64 `json:"checkpoint"`
	CheckpointAgeS int64  `json:"checkpoint_age_s"`
	// OldestAnchorAgeS is the longest that any arc has gone without a checkpoint renewing its anchor.
	OldestAnchorAgeS int64 `json:"oldest_anchor_age_s"`
	// Releases is the share of the voters' seats by the newest rules that their peers run. 0 is not known.
	Releases map[uint32]float64 `json:"releases"`
	Arcs     []atlas.Sighting   `json:"arcs"`
	atlas.Standouts
}

func newHealthReport(view *atlas.Overview, charter *wire.Charter) *healthReport {
	age := func(of wire.Time) int64 { return int64(time.Since(time.UnixMilli(int64(of))).Seconds()) }
	r := &healthReport{
		Peers: view.Peers, PeersDown: view.PeersDown, Arcs: view.Arcs, Standouts: view.Standouts, Releases: map[uint32]float64{},
		Checkpoint: charter.Serial, CheckpointAgeS: age(charter.Issued), OldestAnchorAgeS: age(identity.OldestAnchor(charter)),
	}
	seats, counts := 0, r.counts()
	for _, arc := range view.Arcs {
		*counts[arc.State]++
		r.Bytes, seats = r.Bytes+arc.Bytes, seats+arc.Voters
	}
	for rules, n := range view.SeatsByRules {
		r.Releases[rules] = float64(n) / float64(seats)
	}
	return r
}

func (r *healthReport) counts() map[string]*int {
	return map[string]*int{atlas.Healthy: &r.Healthy, atlas.AtRisk: &r.AtRisk, atlas.Out: &r.Out, atlas.Silent: &r.Silent}
}

func (c *healthCommand) Run(ctx context.Context) error {
	s, err := steward.Open(c.Steward)
	if err != nil {
		return err
	}
	w, err := s.Watch(c.access(), false)
	if err != nil {
		return err
	}
	defer w.Close()
	if c.Metrics != "" {
		return serveHealth(ctx, w, c.Metrics)
	}
	showProgress(w, nil)
	view, err := w.Survey(ctx)
	if view == nil {
		return err
	}
	report := newHealthReport(view, w.Charter())
	if err != nil {
		err = client.Errorf(client.CodeUnavailable, "%v", err)
	} else if waiting := report.waiting(); waiting > 0 {
		err = client.Errorf(client.CodeUnavailable, "%d of %d arcs are out though enough of their voters are up. After a power cut an arc waits for every holder, "+
			"in case a missing one has the last writes. Start the %d peers that are down. If some are gone for good, "+
			"`ringcohort checkpoint --accept-outage` ends the wait in the whole ring", waiting, len(report.Arcs), report.PeersDown)
	} else if report.Out+report.Silent > 0 {
		err = client.Errorf(client.CodeUnavailable, "%d of %d arcs are out or silent: start their peers, or see `ringcohort recover --all --dry-run`",
			report.Out+report.Silent, len(report.Arcs))
	}
	if c.JSON {
		return errors.Join(json.NewEncoder(os.Stdout).Encode(report), err)
	}
	report.print()
	return err
}

func waits(arc atlas.Sighting) bool { return arc.State == atlas.Out && arc.Up >= arc.Need }

// waiting counts the arcs that missing holders may be keeping out, though they have their super-majorities.
func (r *healthReport) waiting() (arcs int) {
	for _, arc := range r.Arcs {
		if waits(arc) && r.PeersDown > 0 {
			arcs++
		}
	}
	return arcs
}

// printVacancies tells of serving arcs whose voters are down. One survey cannot tell whether they will be replaced.
func (r *healthReport) printVacancies() {
	arcs := 0
	for _, arc := range r.Arcs {
		if arc.State != atlas.Silent && arc.State != atlas.Out && arc.Need <= arc.Up && arc.Up < arc.Voters {
			arcs++
		}
	}
	if arcs > 0 {
		fmt.Printf("%d arcs serve with voters down. If the same ones stay so for some minutes, no other peer has room for them: add peers, or raise their capacity\n", arcs)
	}
}

func (r *healthReport) print() {
	for _, arc := range r.Arcs {
		switch {
		case arc.State == atlas.Healthy:
		case waits(arc):
			fmt.Printf("arc %s: out: it committed nothing in time, though %d of %d voters seem to be up\n", arc.Arc, arc.Up, arc.Voters)
		case arc.State == atlas.Silent:
			fmt.Printf("arc %s: silent: no holder answered\n", arc.Arc)
		default:
			fmt.Printf("arc %s: %s: %d of %d voters are up, and %d must be\n", arc.Arc, arc.State, arc.Up, arc.Voters, arc.Need)
		}
	}
	fmt.Printf("%d arcs hold %s: %d healthy, %d at risk, %d out, %d silent\n", len(r.Arcs), humanize.Bytes(r.Bytes), r.Healthy, r.AtRisk, r.Out, r.Silent)
	fmt.Printf("%d peers hold them, of which %d are down\n", r.Peers, r.PeersDown)
	r.printVacancies()
	const dayS = 24 * 60 * 60
	fmt.Printf("checkpoint %d is %.1f days old, and the oldest anchor %.1f\n", r.Checkpoint, float64(r.CheckpointAgeS)/dayS, float64(r.OldestAnchorAgeS)/dayS)
	for _, rules := range slices.Sorted(maps.Keys(r.Releases)) {
		if rules != 0 {
			fmt.Printf("%.1f%% of the voters have a release with rules %d\n", 100*r.Releases[rules], rules)
		}
	}
	printStandouts("BUSIEST", r.Busiest)
	printStandouts("SLOWEST", r.Slowest)
}

func printStandouts(title string, arcs []atlas.Standout) {
	if len(arcs) == 0 {
		return
	}
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprint(out, "\n"+title+"\t"+loadColumns)
	for _, arc := range arcs {
		printLoad(out, arc.Arc, &arc.Load, arc.Why)
	}
	out.Flush()
}
