package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/spent"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type statusCommand struct {
	homeFlag
	// JSON gives output that a program can read; the gain was not measured. It is off because people read the plain form more
	// easily. Turn it on in scripts. See journal/bugs/R173-null-warnings.md.
	JSON bool `help:"Print JSON."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	status, err := c.Home.Status(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(status)
	}
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	estimate := "unknown"
	if status.SizeEstimate > 0 {
		estimate = fmt.Sprintf("about %.0f peers", status.SizeEstimate)
	}
	fmt.Fprintf(out, "id\t%s\nposition\t%s\nring size\t%s\nreach\t%.3g%% of the ring\nstored\t%s of %s\ncopied\t%s in, %s out\ntraffic\t%s in, %s out\ncheckpoint\t%v\n",
		status.ID, status.Position, estimate, 100*status.Reach, humanize.Bytes(status.StoredBytes), humanize.Bytes(status.Capacity),
		humanize.Bytes(status.HandoffBytesIn), humanize.Bytes(status.HandoffBytesOut),
		humanize.Bytes(status.ReceivedBytes), humanize.Bytes(status.SentBytes), status.Checkpoint)
	printCosts(out, status)
	if status.MonthLimitBytes > 0 {
		fmt.Fprintf(out, "this month\t%s of %s\n", humanize.Bytes(status.MonthBytes), humanize.Bytes(status.MonthLimitBytes))
	}
	fmt.Fprintf(out, "reachable\t%s\n", howReached(status.Reachable))
	fmt.Fprint(out, "\nARC\tEPOCH\tROLE\tHEIGHT\tSIZE\tVOTERS UP\tCOORDINATOR\tSTATE\n")
	for _, arc := range status.Arcs {
		fmt.Fprintf(out, "%s\t%d\t%s\t%d\t%s\t%d of %d\t%.8s\t%s\n",
			arc.Arc, arc.Epoch, arc.Role, arc.Height, humanize.Bytes(arc.Bytes), arc.Reachable, len(arc.Voters), arc.Coordinator, stateOf(arc))
	}
	printLoads(out, status.Arcs)
	if status.Leaving {
		fmt.Fprintln(out, "\nThe peer is leaving.")
	}
	for _, warning := range status.Warnings {
		fmt.Fprintln(out, "warning:", warning)
	}
	return out.Flush()
}

// leastForPace is how long a peer must have run for its pace to say anything of a month.
const leastForPace, month = 10 * time.Minute, 30 * 24 * time.Hour

func printCosts(out io.Writer, s *node.Status) {
	fmt.Fprintf(out, "on disk\t%s, with logs and room to work\n", humanize.Bytes(s.DiskBytes))
	if s.CPUS > 0 && s.UptimeS > 0 {
		fmt.Fprintf(out, "cpu\t%.1f%% of a core, since it started\n", 100*s.CPUS/s.UptimeS)
	}
	if s.UptimeS < leastForPace.Seconds() {
		fmt.Fprintf(out, "a month\tnot known until it has run for %.0f minutes\n", leastForPace.Minutes())
		return
	}
	monthly := func(bytes, copies uint64) string {
		return humanize.Bytes(uint64(float64(bytes-min(bytes, copies)) * month.Seconds() / s.UptimeS))
	}
	fmt.Fprintf(out, "a month\tat this pace, and without copies: %s of traffic", monthly(s.SentBytes+s.ReceivedBytes, s.HandoffBytesIn+s.HandoffBytesOut))
	if s.WrittenBytes > 0 {
		fmt.Fprintf(out, ", and %s written to disk", monthly(s.WrittenBytes, s.HandoffBytesIn))
	}
	fmt.Fprintln(out)
}

func printLoads(out io.Writer, arcs []node.ArcStatus) {
	if len(arcs) > 0 {
		fmt.Fprint(out, "\nLAST MINUTE\t"+loadColumns)
	}
	for _, arc := range arcs {
		printLoad(out, arc.Arc, &arc.Load, spent.Why(&arc.Load, spent.Unknown))
	}
}

const loadColumns = "WRITES/S\tREADS/S\tP50 MS\tP99 MS\tQUEUE\tROUNDS\tSYNC\tUPLINK\tSLOWED BY\n"

// printLoad leaves out the waits that the holder has not seen.
func printLoad(out io.Writer, arc string, l *wire.Load, why []spent.Reason) {
	waits := "-\t-\t-\t-"
	if l.WaitP99Ms > 0 {
		waits = fmt.Sprintf("%.0f\t%.0f\t%.0f\t%.0f", l.WaitP50Ms, l.WaitP99Ms, l.QueueMs, l.RoundsMs)
	}
	fmt.Fprintf(out, "%s\t%.1f\t%.1f\t%s\t%.0f\t%.0f%%\t%s\n", arc, l.WritesPerS, l.ReadsPerS, waits, l.SyncMs, 100*l.Sending, cmp.Or(spent.Explain(why), "-"))
}

func howReached(r node.Reachable) string {
	text := "no, so it only dials out"
	switch {
	case r.Public && r.Confirmed:
		text = "yes, at " + r.Address
	case r.Public:
		text = "unconfirmed, at " + r.Address
	case r.Advice == "":
		text = "not yet: it is finding out"
	}
	if r.Public && r.Mapping != "" {
		text += ", which the router opened by " + r.Mapping
	}
	if r.Advice != "" {
		text += "\n\t" + strings.ReplaceAll(r.Advice, ". ", ".\n\t")
	}
	return text
}

func stateOf(arc node.ArcStatus) string {
	switch {
	case arc.Role == node.RoleReleasing:
		return "handed over, until the next cohort commits"
	case arc.Copying:
		return fmt.Sprintf("copying, %s of %s", humanize.Bytes(arc.CopiedBytes), humanize.Bytes(arc.CopyBytes))
	case !arc.Current:
		return "catching up"
	}
	return "current"
}
