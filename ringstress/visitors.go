package main

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
)

// memories are what a new client may begin with: nothing, what the last one left, what the first one left, or that with bytes changed.
var memories = []string{"blank", "recent", "stale", "damaged"}

// visitors makes a new client for each request. The requests go to the workers' keys, and are judged with theirs.
func visitors(t *trial) func(context.Context) {
	t.logs = append(t.logs, t.dir+"/visitors.jsonl")
	w := &worker{recorder: newRecorder(t.app, t.dir+"/visitors.jsonl", hubSide), zero: t.zero}
	first := t.dir + "/first.memory"
	t.learnEveryArc(first)
	return func(ctx context.Context) {
		parallel(len(memories), len(memories), func(i int) {
			memory, rng := memories[i], rand.New(rand.NewPCG(rand.Uint64(), 0))
			dir := t.dir + "/" + memory + ".memory"
			repeat(ctx, 700*time.Millisecond, func(n int) {
				path := dir + "/seen"
				if memory == "blank" {
					path = ""
				} else if memory != "recent" || n == 0 {
					must(os.RemoveAll(dir))
					sh("cp", "-a", first, dir)
				}
				if memory == "damaged" {
					t.expect("cohorts_are_remembered", damage(path+".cohorts") > 0, "%s.cohorts is empty", path)
				}
				db, id := t.open(ringcohort.Remember(path)), fmt.Sprint(memory, ".", n)
				defer db.Close()
				w.do(db, call{ID: id, Kind: "reg", Steps: []step{
					[]step{{F: "get", Key: w.key(rng, "reg", 12)}, {F: "put", Key: "once/" + id, Value: id}}[n%2]}}, timeout)
			})
		})
	}
}

// learnEveryArc leaves in a new folder what a client remembers after using the whole ring.
func (t *trial) learnEveryArc(dir string) {
	must(os.Mkdir(dir, 0o700))
	db := t.open(ringcohort.Remember(dir + "/seen"))
	parallel(32, 64, func(i int) {
		must(insist(db, fmt.Sprint(filepath.Base(dir), i), ringcohort.Op{Kind: ringcohort.OpPut, Key: fmt.Sprint("ready", i)}))
	})
	must(db.Close())
}

// damage changes one bit in each file, and counts them.
func damage(dir string) (files int) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if bytes, _ := os.ReadFile(path); len(bytes) > 0 {
			bytes[rand.N(len(bytes))] ^= 1 << rand.N(8)
			must(os.WriteFile(path, bytes, 0o600))
			files++
		}
		return nil
	})
	return files
}

// checkVisitors wants nine in ten of each kind answered, while every arc must serve.
func checkVisitors(e *evidence, v verdicts) {
	sent, served := map[string]int{}, map[string]int{}
	for _, c := range e.Calls {
		if memory, _, _ := strings.Cut(c.ID, "."); slices.Contains(memories, memory) && !c.Final &&
			slices.ContainsFunc(e.Borne, func(s span) bool { return c.Start >= s.From && c.Start+timeout <= s.To }) {
			if sent[memory]++; answered(c.Code) {
				served[memory]++
			}
		}
	}
	for memory, n := range sent {
		v.check("new_clients_are_served", 10*served[memory] >= 9*n, "%d of %d with a %s memory", served[memory], n, memory)
	}
}

func spoilVisitors(real *evidence) []spoiling {
	stale := func(c call) bool { return strings.HasPrefix(c.ID, "stale.") && !c.writes() }
	if !slices.ContainsFunc(real.Calls, stale) {
		return nil
	}
	return []spoiling{{"a client that its old cohorts strand", "new_clients_are_served", func(e *evidence) {
		for i, c := range e.Calls {
			if stale(c) {
				e.Calls[i].Code, e.Calls[i].Results = "unavailable", nil
			}
		}
	}}}
}

// roundTrips makes the network so slow that a wait can be counted in round trips. It needs -delay.
func roundTrips(t *trial) {
	const roundTrip, tries = 200 * time.Millisecond, 9
	dir := t.dir + "/trips.memory"
	t.learnEveryArc(dir)
	t.wire.weather.Store(&weather{delay: roundTrip / 2})
	defer t.wire.weather.Store(&t.wan)
	t.phase(fmt.Sprint("a round trip takes ", roundTrip), 15)
	for _, c := range []struct {
		name, memory string
		inUse        bool
		trips        [2]float64
	}{{"a first contact", "", false, [2]float64{3, 5}}, {"a remembered arc", dir + "/seen", false, [2]float64{2, 4}}, {"an arc in use", "", true, [2]float64{2, 3}}} {
		for kind, verb := range []string{"read", "write"} {
			trips := make([]float64, tries)
			parallel(3, tries, func(i int) {
				db, key := t.open(ringcohort.Remember(c.memory)), fmt.Sprint("ready", i)
				defer db.Close()
				do := []func() error{
					func() error { _, err := db.Get(context.Background(), key); return err },
					func() error { _, err := db.Put(context.Background(), key, nil); return err },
				}[kind]
				if c.inUse {
					_ = do() // the next shows a failure
				}
				start := now()
				if trips[i] = unbounded; do() == nil {
					trips[i] = float64(now()-start) / float64(roundTrip)
				}
			})
			slices.Sort(trips)
			t.measure("round_trips", 1, trips[tries/2], c.trips[kind]+.9, "the median %s of %s, among %.1f", verb, c.name, trips)
		}
	}
}

// turnover replaces the oldest peers, two at a time, with a checkpoint and a restart on the way. Receipts must stay short, and good with no network.
func turnover(t *trial) {
	var receipts []string
	receiptBytes := func() float64 {
		file := fmt.Sprint("receipt", len(receipts), ".json")
		until(time.Minute, func() bool {
			_, status := t.command(hub, time.Minute, "put", "receipted", "", "--app", t.app, "--remember", "off", "--receipt", file)
			return status == 0
		})
		receipts = append(receipts, file)
		return float64(len(get(os.ReadFile(t.dir + "/" + file))))
	}
	bare, departures := receiptBytes(), 0
	replace := func(pairs int) {
		for range pairs {
			leavers := slices.DeleteFunc(t.live(), func(p *peer) bool { return p.n < 2 })[:2]
			t.join()
			t.join()
			t.phase(fmt.Sprint(leavers, " leave"), 0)
			each(leavers, func(p *peer) { t.retire(p, p.beginLeaving()) })
			time.Sleep(3 * time.Second)
			departures += len(leavers)
			// 3 kB, and 2 kB each time that two thirds of the holders have left, in base64.
			turns := departures * 3 / (2 * (t.cohort + t.standbys))
			t.measure("receipts_stay_short", -bare, receiptBytes()-bare, float64(3000+2000*turns)*4/3, "bytes more than the first, %d departures after the anchor", departures)
		}
	}
	replace(8)
	if t.appHost[0].clock != "" { // a checkpoint moves no anchor within a quarter of the day
		t.skip(7 * time.Hour)
		departures = 0
	}
	t.restartAll()
	t.decree("checkpoint", "--timeout", "4s")
	t.spread()
	replace(2)
	offline := t.newHost(true)
	t.filter(t.part([]*host{offline})...)
	defer t.filter()
	for _, file := range receipts {
		out, status := t.command(offline, time.Minute, "verify", file, "--app", t.app, "--remember", "off")
		t.expect("valid_receipts", status == 0, "%s: %s", file, out)
	}
}
