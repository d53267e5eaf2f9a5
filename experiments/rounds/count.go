//go:build ignore

// Command count simulates a scenario, and counts what a peer does each second in one of its windows.
// A seed gives the same counts on any machine.
//
//	go run experiments/rounds/count.go -peers 80 -window storm scenarios/home-storm.json
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/report"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var (
	counts   = map[string]float64{}
	counting bool
)

type scheme struct{ identity.Scheme }

func (s scheme) Signer(seed identity.Seed) identity.Signer { return signer{s.Scheme.Signer(seed)} }

func (s scheme) Verify(claims ...identity.Claim) bool {
	if why := purpose(); why != "" {
		counts["signatures checked"] += float64(len(claims))
		counts["signatures checked: "+why] += float64(len(claims))
	}
	return s.Scheme.Verify(claims...)
}

type signer struct{ identity.Signer }

func (s signer) Sign(digest wire.Hash) wire.Signature {
	if purpose() != "" {
		counts["signatures made"]++
	}
	return s.Signer.Sign(digest)
}

// purposes names work by its nearest caller. A client's has none of them.
var purposes = [][2]string{
	{"roster.(*Ballots)", "ballots"}, {"admitReceipt", "other arcs' receipts"}, {"txn.(*gate)", "apps' requests"},
	{"(*Replica).Observe", "certificates"}, {"takeChain", "certificates, late"}, {"internal/node.", "other"}, {"signDurably", "other"},
}

func purpose() string {
	if !counting {
		return ""
	}
	var callers [24]uintptr
	for _, caller := range callers[:runtime.Callers(3, callers[:])] {
		if why := purposeAt(caller); why != "" {
			return why
		}
	}
	return ""
}

var known = map[uintptr]string{}

func purposeAt(caller uintptr) string {
	why, ok := known[caller]
	if !ok {
		name := runtime.FuncForPC(caller - 1).Name()
		if i := slices.IndexFunc(purposes, func(p [2]string) bool { return strings.Contains(name, p[0]) }); i >= 0 {
			why = purposes[i][1]
		}
		known[caller] = why
	}
	return why
}

func countMessage(_ host.Addr, m wire.Message) wire.Message {
	if counting {
		kind := reflect.TypeOf(m).Elem().Name()
		if p := wire.ProposalIn(m); p != nil && len(p.Block.Entries) == 0 {
			kind += ", empty"
		} else if p != nil {
			counts[fmt.Sprint("proposals that begin with step ", p.Block.Entries[0].Step)]++
		}
		counts["messages"]++
		counts["messages: "+kind]++
	}
	return m
}

func countTraffic(p *plan.Plan, run *simrun.Run, sign float64) {
	counting = sign < 0
	shares := map[string]float64{}
	for _, member := range p.Members {
		shares[member.Class.Name] += 1 / float64(p.Peers)
	}
	for i, peer := range run.Ring.Peers {
		t, class := peer.Traffic(), p.Members[i].Class.Name
		counts["kB sent by a "+class] += sign * float64(t.BytesOut) / 1000 / shares[class]
		counts["kB received by a "+class] += sign * float64(t.BytesIn) / 1000 / shares[class]
		counts["packets"] += sign * float64(t.PacketsOut)
		counts["syncs"] += sign * float64(t.Syncs)
		counts["kB"] += sign * float64(t.BytesOut) / 1000
	}
	for kind, bytes := range run.Ring.SentByKind() {
		counts["kB: "+kind] += sign * float64(bytes) / 1000
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func printLine(made *report.Report, window string, peerSeconds float64) {
	w, rate := made.Windows[window], func(what string) float64 { return counts[what] / peerSeconds }
	fmt.Printf("write=%v/%v read=%v/%v unanswered=%d blocks=%.1f read_rounds=%.1f packets=%.1f syncs=%.1f checks=%.0f kB=%.1f broken=%v",
		w.Write.P50, w.Write.P99, w.Read.P50, w.Read.P99, w.All.Write.Offered-w.All.Write.Answered,
		rate("messages: Proposal")+rate("messages: Proposal, empty"), rate("messages: ReadRound"),
		rate("packets"), rate("syncs"), rate("signatures checked"), rate("kB"), made.Err())
	for _, group := range slices.Sorted(maps.Keys(w.Apart)) {
		fmt.Printf(" %q=%v/%v", group, w.Apart[group].Write.P50, w.Apart[group].Write.P99)
	}
	fmt.Println()
}

func main() {
	overrides := scenario.Overrides{Peers: flag.Int("peers", 80, "founding peers"), Seed: flag.Uint64("seed", 1, "seed")}
	name := flag.String("window", "storm", "the window to count in")
	arcPeers, brief := flag.Uint("arc-peers", 0, "replaces ring.arc_peers"), flag.Bool("brief", false, "print one line")
	flag.Parse()
	s := must(scenario.Load(flag.Arg(0), overrides))
	if *arcPeers != 0 {
		s.Ring.ArcPeers = uint16(*arcPeers)
	}
	p := must(plan.New(s))
	at := slices.IndexFunc(p.Windows, func(w scenario.Window) bool { return w.Name == *name })
	if at < 0 {
		log.Fatalf("the scenario has no window %q", *name)
	}
	from, to := p.Windows[at].From.Duration, p.Windows[at].To.Duration

	sim.Scheme = scheme{sim.Scheme}
	run := must(simrun.New(p, simrun.Options{Workers: 1}))
	for _, peer := range run.Ring.Peers {
		peer.Intercept(countMessage)
	}
	run.Ring.At(p.Warmup.Duration+from, func() { countTraffic(p, run, -1) })
	run.Ring.At(p.Warmup.Duration+to, func() { countTraffic(p, run, 1) })
	if *brief {
		printLine(must(report.New(run.Finish())), *name, float64(p.Peers)*(to-from).Seconds())
		return
	}
	dir := must(os.MkdirTemp("", "count"))
	defer os.RemoveAll(dir)
	if err := report.Publish(run.Finish(), dir, os.Stdout); err != nil {
		log.Print(err)
	}
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		if rate := counts[what] / float64(p.Peers) / (to - from).Seconds(); rate >= 0.0005 {
			fmt.Printf("%9.3f %s\n", rate, what)
		}
	}
}
