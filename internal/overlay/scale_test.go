package overlay_test

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
)

// BenchmarkRing has 5% of the peers lie. It reports what starting together and then idling cost,
// the size estimate's error, hops and joins, and hops again while 5% vanish within a minute.
func BenchmarkRing(b *testing.B) {
	for _, n := range []int{32, 100, 300, 1000, 2000, 5000, 10000, 40000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				measureRing(b, n)
			}
		})
	}
}

func (c cost) report(b *testing.B, when string) {
	b.ReportMetric(c.messages, when+"-messages/s")
	b.ReportMetric(c.bytes, when+"-B/s")
	b.ReportMetric(max(c.dials, 0), when+"-dials/s")
	b.ReportMetric(c.wakeUps, when+"-wake-ups/s")
	b.ReportMetric(c.links, when+"-links")
}

// reportStart runs the first minute.
func reportStart(b *testing.B, w *world) {
	var mean, peak cost
	for range 60 {
		c := w.upkeep(time.Second)
		mean = cost{mean.messages + c.messages/60, mean.bytes + c.bytes/60, mean.dials + c.dials/60, mean.wakeUps + c.wakeUps/60, c.links}
		peak.messages, peak.dials = max(peak.messages, c.messages), max(peak.dials, c.dials)
	}
	mean.report(b, "start")
	b.ReportMetric(peak.messages, "start-peak-messages/s")
	b.ReportMetric(peak.dials, "start-peak-dials/s")
}

func measureRing(b *testing.B, n int) {
	const lookups = 5000
	depth := uint8(math.Ceil(math.Log2(float64(n) / 15)))
	w := newWorld(b, sim.Config{Seed: 1 + *seedOffset, Link: homeLink, Workers: min(runtime.GOMAXPROCS(0), 1+n/500)}, n)
	// The worst lie is the largest that still passes for an honest sample.
	lie(w.draw(0.05), 1.2)
	w.watchArcs(depth)
	reportStart(b, w)
	w.Run(10 * time.Second)
	w.upkeep(100*time.Second).report(b, "idle")
	b.ReportMetric(float64(w.condemned()), "false-alarms")
	errs := w.sizeErrors()
	b.ReportMetric(100*errs[n/2], "size-p50-%")
	b.ReportMetric(100*errs[n*99/100], "size-p99-%")

	apps := w.newApps(depth)
	reportHops := func(when string) {
		b.ReportMetric(100*w.walks(depth, 4*lookups).within(3), when+"-one-path-%")
		eight, one, misled := apps.lookUp(lookups, 8, false), apps.lookUp(lookups, 1, false), apps.lookUp(lookups, 8, true)
		w.Run(5 * time.Second)
		b.ReportMetric(100*eight.hops().within(3), when+"-cold-%")
		b.ReportMetric(100*one.hops().within(3), when+"-cold-one-seed-%")
		b.ReportMetric(100*misled.hops().within(3), when+"-cold-misled-%")
		b.ReportMetric(100*misled.hops().within(4), when+"-cold-misled-4-hops-%")
		b.ReportMetric(eight.asked(), when+"-peers-asked")
	}
	reportHops("calm")
	b.ReportMetric(timeJoins(w).Seconds(), "slowest-join-s")

	for _, p := range w.draw(0.05) {
		w.After(time.Duration(w.Rand().Int64N(int64(time.Minute))), p.PowerOff)
	}
	b.ReportMetric(w.upkeep(time.Minute).messages, "storm-messages/s")
	reportHops("storm") // as it ends, when tables are at their stalest

	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1024/float64(len(w.peers)), "KiB/peer")
}

// timeJoins starts 20 peers, and waits until each is live to the 64 nearest it, and they to it.
func timeJoins(w *world) time.Duration {
	var joiners []*peer
	doors := []string{w.any(true).addr(), w.any(true).addr()}
	for i := range 20 {
		joiners = append(joiners, w.join(i%2 == 0, doors...))
	}
	return w.within(time.Minute, func() error {
		for _, p := range joiners {
			for _, other := range nearest(w.peers, p.position, 64) {
				if p.UpFor(other.ID()) == 0 || other.UpFor(p.ID()) == 0 {
					return fmt.Errorf("%v and %v have not met", p, other)
				}
			}
		}
		return nil
	})
}
