// Command unanswered simulates a scenario, and lists the writes that were slow or got no answer, beside each change of an
// arc's coordinator or cohort. Run it from the repository's root:
//
//	go run ./experiments/unanswered -seed 3 -only hot,histories -paused 0.05 scenarios/target-storm.json
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lab/simrun"
	"github.com/lanternfield/ringcohort/internal/node"
)

var (
	seed   = flag.Uint64("seed", 1, "the run's seed")
	peers  = flag.Int("peers", 320, "the number of peers")
	only   = flag.String("only", "", "keep only the streams that are counted apart under these names")
	paused = flag.Float64("paused", 0, "the share of the time for which peers have no CPU")
	pause  = flag.Duration("pause", 300*time.Millisecond, "the mean length of those pauses")
	depose = flag.Duration("depose", 0, "this often, cut the power of the coordinator that has sent the most meanwhile")
	slow   = flag.Duration("slow", 3*time.Second, "the wait from which an answered write is listed")
	logTo  = flag.String("log", "", "a file for the peers' logs")
)

const lookEvery = 500 * time.Millisecond

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	s := must(scenario.Parse(must(os.ReadFile(flag.Arg(0))), scenario.Overrides{Seed: seed, Peers: peers}))
	if *only != "" {
		s.Streams = slices.DeleteFunc(s.Streams, func(stream scenario.Stream) bool { return !slices.Contains(strings.Split(*only, ","), stream.Apart) })
	}
	for i := 0; *paused > 0 && i < len(s.Classes); i++ {
		s.Classes[i].Paused, s.Classes[i].Pause.Duration = *paused, *pause
	}
	w := &watcher{Plan: must(plan.New(s)), waits: map[string][]time.Duration{}, unanswered: map[string]int{}, late: map[string]int{}, arcs: map[string]string{}, sent: map[*simring.Peer]uint64{}}
	var logs io.Writer
	if *logTo != "" {
		logs = must(os.Create(*logTo))
	}
	w.ring = must(simrun.New(w.Plan, simrun.Options{Workers: 1, Ended: w.ended, Log: logs})).Ring
	w.ring.Run(w.Warmup.Duration)
	for w.now() < w.Duration.Duration+10*time.Second {
		w.look()
		w.ring.Run(lookEvery)
	}
	for _, name := range slices.Sorted(maps.Keys(w.waits)) {
		waits := slices.Sorted(slices.Values(w.waits[name]))
		at := func(share float64) int64 { return waits[int(share*float64(len(waits)-1))].Milliseconds() }
		fmt.Printf("%s: %d of %d unanswered; %d / %d ms, and at most %d\n", name, w.unanswered[name], len(waits), at(0.5), at(0.99), at(1))
	}
}

type watcher struct {
	*plan.Plan
	ring *simring.Ring
	// waits and unanswered are by stream, and late counts what has yet to be listed.
	waits      map[string][]time.Duration
	unanswered map[string]int
	late       map[string]int
	// arcs has what was last said of each, and sent what each peer had sent at the last deposing.
	arcs map[string]string
	sent map[*simring.Peer]uint64
}

func (w *watcher) now() time.Duration { return w.ring.Elapsed() - w.Warmup.Duration }

func (w *watcher) ended(op *record.Op) {
	if op.Phase != record.Traffic || op.Class == record.Read {
		return
	}
	stream := &w.Streams[op.Stream]
	name := strings.TrimSpace(fmt.Sprint(stream.Apart, " ", stream.Op))
	w.waits[name] = append(w.waits[name], op.End-op.Due)
	if !op.Outcome.Answered() {
		w.unanswered[name]++
		w.late[fmt.Sprintf("UNANSWERED %s, new client %v: %s in %s: %.70s", name, op.Cold, op.Outcome, op.Arc, op.Message)]++
	} else if op.End-op.Due >= *slow {
		w.late[fmt.Sprintf("slow %s, new client %v", name, op.Cold)]++
	}
}

func (w *watcher) look() {
	for _, what := range slices.Sorted(maps.Keys(w.late)) {
		fmt.Printf("%6.1f s  %4d %s\n", w.now().Seconds(), w.late[what], what)
	}
	clear(w.late)
	if w.now()%(10*time.Second) == 0 {
		fmt.Printf("%6.1f s\n", w.now().Seconds())
	}
	var coordinators []*simring.Peer
	for _, p := range w.ring.Peers {
		if !p.Up() {
			continue
		}
		for _, arc := range p.Node.Status().Arcs {
			if arc.Role != node.RoleCoordinator {
				continue
			}
			coordinators = append(coordinators, p)
			if is := fmt.Sprintf("epoch %d, term %d, under %v on %s", arc.Epoch, arc.Term, p, w.Members[p.Index()].Class.Name); is != w.arcs[arc.Arc] {
				fmt.Printf("%6.1f s  arc %s: %s\n", w.now().Seconds(), arc.Arc, is)
				w.arcs[arc.Arc] = is
			}
		}
	}
	if *depose > 0 && w.now()%*depose == 0 && w.now() < w.Duration.Duration {
		w.deposeBusiest(coordinators)
	}
}

func (w *watcher) deposeBusiest(coordinators []*simring.Peer) {
	sent := func(p *simring.Peer) int { return int(p.Traffic().BytesOut - w.sent[p]) }
	if w.now() > 0 && len(coordinators) > 0 {
		busiest := slices.MaxFunc(coordinators, func(a, b *simring.Peer) int { return sent(a) - sent(b) })
		fmt.Printf("%6.1f s  %v loses power\n", w.now().Seconds(), busiest)
		busiest.PowerOff()
	}
	for _, p := range w.ring.Peers {
		w.sent[p] = p.Traffic().BytesOut
	}
}
