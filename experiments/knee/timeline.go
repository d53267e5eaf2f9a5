package main

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

var (
	showTimeline = flag.Bool("timeline", false, "show each second's offered load, goodput, coordinator and bytes, in place of each step's bytes")
	cores        = flag.Int("cores", 0, "how many cores all the peers share; with none, their work takes no time")
	syncTime     = flag.Duration("sync", 0, "how long the arc's holders take to sync")
	hitches      = flag.Int("hitches", 0, "make the coordinator's next syncs take 3 s, in so many steps after the first")
	handoffs     = flag.Int("handoffs", 0, "have a voter leave in so many steps after the first")
)

// timeline is what happened in each second, from the end of the warm-up.
type timeline []second

type second struct {
	// waits are those of the writes and of the reads that were due in it. goodput counts those that were answered in it.
	waits   [2][]time.Duration
	goodput [2]int
	// unsent counts the requests that were refused with the promise that nothing changed.
	unsent int
	arc    string
}

func (t timeline) note(op *record.Op) {
	if op.Phase != record.Traffic || op.Due < 0 {
		return
	}
	due, wait, kind := &t[op.Due/time.Second], op.End-op.Due, 0
	if op.Class == record.Read {
		kind = 1
	}
	switch {
	case op.Outcome.Answered():
		t[min(int(op.End/time.Second), len(t)-1)].goodput[kind]++
	case wait < timeout:
		due.unsent++
		fallthrough
	default:
		wait = unanswered
	}
	due.waits[kind] = append(due.waits[kind], wait)
}

// scheduleFaults adds those that are best seen on a timeline.
func (r *ramp) scheduleFaults(world *simring.Ring, warmup time.Duration, hot *arc) {
	for _, h := range hot.holders {
		if *syncTime > 0 {
			h.Disk().SetSync(*syncTime)
		}
	}
	for i := 1; i < len(r.steps); i++ {
		world.At(warmup+r.start(i), func() {
			h := hot.coordinator()
			if h != nil && i <= *hitches {
				h.Disk().SetSync(3 * time.Second)
				world.At(world.Elapsed()+time.Second/2, func() { h.Disk().SetSync(cmp.Or(*syncTime, 10*time.Millisecond)) })
			}
			if voters := world.Voters(hot.Start); i <= *handoffs {
				voters[slices.IndexFunc(voters, func(p *simring.Peer) bool { return p.Up() && p.Addr().Dial == "" })].Leave()
			}
		})
	}
}

// sending is what a holder has sent in this second, and its bytes on the wire before that.
type sending struct {
	meter
	before uint64
}

func (t timeline) watch(world *simring.Ring, warmup time.Duration, hot *arc) {
	sent := make([]sending, len(hot.holders))
	for i := range len(t) + 1 {
		world.At(warmup+time.Duration(i)*time.Second, func() {
			if i > 0 {
				t[i-1].arc = describeArc(world, hot, sent)
			}
			for i, h := range hot.holders {
				sent[i].before = h.Traffic().BytesOut
				sent[i].reset()
				h.Intercept(sent[i].count)
			}
		})
	}
}

func describeArc(world *simring.Ring, hot *arc, sent []sending) string {
	status, lead, others := world.Arc(hot.Start), hot.coordinator(), map[string]int{}
	line := fmt.Sprintf("epoch %d term %d", status.Epoch, status.Term)
	for i, h := range hot.holders {
		if h == lead {
			mbit := float64(h.Traffic().BytesOut-sent[i].before) * 8e-6
			line += fmt.Sprintf(", %v sends %.0f of %.0f, %d ms behind: %s", h, mbit, h.mbit, h.Process().Backlog().Milliseconds(), largest(sent[i].byKind))
			continue
		}
		for name, bytes := range sent[i].byKind {
			others[name] += bytes
		}
	}
	return line + "; others: " + largest(others)
}

// largest names the kinds of message with the most bytes, in Mbit.
func largest(byKind map[string]int) string {
	var parts []string
	names := slices.SortedFunc(maps.Keys(byKind), func(a, b string) int { return cmp.Or(byKind[b]-byKind[a], cmp.Compare(a, b)) })
	for _, name := range names[:min(len(names), 5)] {
		if mbit := float64(byKind[name]) * 8e-6; mbit >= 1 {
			parts = append(parts, fmt.Sprintf("%s %.0f", name, mbit))
		}
	}
	return strings.Join(parts, " ")
}

func (t timeline) print() {
	fmt.Println("second: for writes and for reads, offered, answered in the end, their median and p99 in ms, and goodput; refused unsent")
	var all [2][]time.Duration
	for i, s := range t {
		line := fmt.Sprintf("%3d:", i)
		for kind, waits := range s.waits {
			all[kind] = append(all[kind], waits...)
			line += fmt.Sprintf(" %s %4d |", describeWaits(waits), s.goodput[kind])
		}
		fmt.Printf("%s %4d  %s\n", line, s.unsent, s.arc)
	}
	fmt.Printf("all: %s | %s\n", describeWaits(all[0]), describeWaits(all[1]))
}

func describeWaits(waits []time.Duration) string {
	slices.Sort(waits)
	answered, _ := slices.BinarySearch(waits, unanswered)
	if answered == 0 {
		return fmt.Sprintf("%4d    0    -    -", len(waits))
	}
	return fmt.Sprintf("%4d %4d %4s %4s", len(waits), answered, millis(waits[answered/2]), millis(waits[answered*99/100]))
}
