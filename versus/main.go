// Versus measures Ringcohort beside etcd and CometBFT on one Linux machine. `ringlab versus` builds
// and runs it, and docs/lab/versus.md gives the method.
//
// Every system gets the same cores, disk, keys, values, clock and search for its best setup. Only
// work that the system acknowledged is counted, and a wrong answer ends the comparison.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Out      string        `required:"" type:"path" placeholder:"DIR" help:"Where results go. The servers' data is there meanwhile, so use a real disk."`
	Systems  []string      `default:"${systems}" enum:"${systems}" help:"Which systems to run, of ${systems}."`
	Works    []string      `default:"${works}" enum:"${works}" help:"Which works to run, of ${works}."`
	Rounds   int           `default:"3" help:"Runs of each system at each work."`
	Duration time.Duration `default:"10s" help:"The measured part of a run."`
	WarmUp   time.Duration `default:"3s" help:"The load before it, which is not counted."`
	Trial    time.Duration `default:"2s" help:"The measured part of each step in the search for a system's best setup."`
	InFlight []int         `placeholder:"N" help:"Requests in flight to try, instead of each system's own list."`
	Procs    []int         `placeholder:"N" help:"Servers' GOMAXPROCS to try, instead of each system's own list."`
	Modes    []string      `placeholder:"MODE" help:"Modes to try, for the systems that have any of them."`
	Keys     int           `default:"100000" help:"How many keys or accounts."`
	Arcs     int           `default:"4" enum:"1,2,4,8,16,32" help:"Ringcohort's arcs."`
	// Profile shows where the time goes: it found signatures to be 4% of a voter's, and lookups 19%. It is off because it
	// builds the peers with a profiling port. Turn it on to explain a result. See journal/throughput.md.
	Profile bool   `help:"Write CPU and allocation profiles of Ringcohort's busiest peer, its median peer and the load generator to DIR/profiles."`
	Source  string `hidden:"" env:"RINGCOHORT_SOURCE" default:".." type:"path"`
}

func (o *options) Validate() error {
	switch {
	case o.Rounds < 1:
		return errors.New("--rounds must be at least 1")
	case o.Duration < time.Second || o.Trial <= 0 || o.WarmUp < 0:
		return errors.New("--duration must be at least 1s, --trial positive, and --warm-up not negative")
	case o.Keys < 2:
		return errors.New("--keys must be at least 2")
	case slices.ContainsFunc(slices.Concat(o.InFlight, o.Procs), func(n int) bool { return n < 1 }):
		return errors.New("--in-flight and --procs take positive numbers")
	}
	return nil
}

// bench is what all runs share.
type bench struct {
	options
	machine machine
	keys    *keyspace
}

// entry is one system at one work.
type entry struct {
	system *system
	work   *work
	result
}

func main() {
	log.SetFlags(log.Ltime)
	var b bench
	parsed := kong.Parse(&b.options, kong.Name("ringlab versus"), kong.Description("Measures Ringcohort beside etcd and CometBFT."),
		kong.Vars{"systems": systemNames(), "works": workNames()})
	ctx, restore := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer restore()
	parsed.FatalIfErrorf(b.compare(ctx))
}

func (b *bench) compare(ctx context.Context) (err error) {
	entries := b.entries()
	if len(entries) == 0 {
		return errors.New("none of those systems can do those works: CometBFT's kvstore has puts only")
	}
	if err := os.MkdirAll(b.Out, 0o755); err != nil {
		return err
	}
	if b.machine, err = survey(b.Out); err != nil {
		return err
	}
	if err := b.build(ctx, entries); err != nil {
		return err
	}
	if err := b.machine.pinSelf(); err != nil {
		return err
	}
	debug.SetGCPercent(400) // the generator has memory to spare, and must not be the limit
	b.keys = newKeyspace(b.Keys)
	for _, e := range entries {
		if err := b.search(ctx, e); err != nil {
			return fmt.Errorf("%s %s: %w", e.system.name, e.work.name, err)
		}
	}
	for round := 1; round <= b.Rounds; round++ {
		for _, e := range entries {
			if err := b.round(ctx, e, round); err != nil {
				return fmt.Errorf("%s %s: %w", e.system.name, e.work.name, err)
			}
		}
	}
	return b.report(entries)
}

// entries come work by work, so that the runs which are compared are close in time.
func (b *bench) entries() (entries []*entry) {
	for _, w := range works {
		for _, s := range systems {
			if slices.Contains(b.Works, w.name) && slices.Contains(b.Systems, s.name) && (w.putsOnly || !s.putsOnly) {
				entries = append(entries, &entry{system: s, work: w})
			}
		}
	}
	return entries
}

func (b *bench) round(ctx context.Context, e *entry, round int) error {
	return b.onFreshCluster(ctx, e, e.Setup, func(c *cluster, j job) error {
		span := span{warmUp: b.WarmUp, measured: b.Duration}
		if e.work.perSecond > 0 {
			span.warmUp *= 3 // it takes this many requests for every client to have made its connections
		}
		if b.Profile && c.pprof != nil {
			span.profileTo = filepath.Join(b.Out, "profiles", fmt.Sprintf("%s-%s-%d", e.system.name, e.work.name, round))
		}
		r, err := measure(ctx, c, j, e.Setup, span)
		if err != nil {
			return err
		}
		if r.Done == 0 {
			return fmt.Errorf("no request succeeded in round %d: %s", round, r.FirstFailure)
		}
		log.Printf("round %d: %s %s: %s", round, e.system.name, e.work.name, r)
		e.add(r)
		return nil
	})
}
