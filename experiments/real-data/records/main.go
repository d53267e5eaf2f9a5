// Records fills a ring with real data, probes it, and reads all of it back. A key's value follows from its number,
// so the only record that it needs is one byte for each key, which says what the writer was told.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	rc "github.com/lanternfield/ringcohort"
)

var (
	appFile  = flag.String("app", "", "the app's file; what clients were told is kept beside it")
	set      = flag.String("set", "rec", "names the keys")
	kind     = flag.String("kind", "record", "record (500 to 2,000 bytes), small (20 bytes), counter, or entry (40 bytes in a collection)")
	from     = flag.Int("from", 0, "the first key")
	to       = flag.Int("to", 0, "the key after the last")
	group    = flag.Int("group", 0, "keys in each group, or entries in each collection")
	batch    = flag.Int("batch", 1, "keys in each transaction")
	inFlight = flag.Int("in-flight", 512, "transactions under way")
	rate     = flag.Float64("rate", 0, "transactions a second, or for live, writes")
	reads    = flag.Float64("reads", 100, "reads of the set a second, for live")
	rewrite  = flag.Bool("rewrite", false, "fill writes random keys of the range again, until it is stopped")
	expires  = flag.Int64("expires", 0, "when the keys expire, in Unix seconds")
	duration = flag.Duration("for", 24*time.Hour, "when to stop")
	every    = flag.Duration("every", 10*time.Second, "how often to print a line")
	gone     = flag.Bool("gone", false, "verify expects no key to exist")
)

// What the writer was told of a key.
const (
	unsent = iota
	unknown
	saved
)

var wrong atomic.Int64

func complain(format string, args ...any) {
	if wrong.Add(1) <= 20 {
		log.Printf("WRONG: "+format, args...)
	}
}

func name(i int) string {
	switch {
	case *kind == "entry":
		return fmt.Sprintf("%s/%d", *set, i / *group)
	case *group > 0:
		return fmt.Sprintf("{%s%d}member/%09d", *set, i / *group, i)
	}
	return fmt.Sprintf("%s/member/%09d", *set, i)
}

func value(i int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(i))
	random := rand.NewChaCha8(seed)
	size := map[string]int{"record": 500 + int(random.Uint64()%1501), "small": 20, "entry": 40}[*kind]
	v := make([]byte, max(size, 8))
	_, _ = random.Read(v)
	copy(v, seed[:8])
	return v
}

func op(i int) rc.Op {
	o := rc.Op{Kind: rc.OpPut, Key: name(i), Value: value(i)}
	switch *kind {
	case "counter":
		o.Kind, o.Value, o.Amount = rc.OpAdd, nil, int64(i+1)
	case "entry":
		o.Kind = rc.OpInsert
	}
	if *expires > 0 {
		o.ExpiresAt = time.Unix(*expires, 0)
	}
	return o
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func openTold() []byte {
	const mostKeys = 64 << 20
	f := must(os.OpenFile(*appFile+"."+*set+".told", os.O_RDWR|os.O_CREATE, 0o600))
	must(0, f.Truncate(mostKeys))
	return must(syscall.Mmap(int(f.Fd()), 0, mostKeys, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
}

// waits has the waits of answered requests, and counts the others by their code.
type waits struct {
	sync.Mutex
	ms     []float64
	failed map[string]int
}

func (w *waits) add(since time.Time, err error) {
	w.Lock()
	defer w.Unlock()
	if err == nil {
		w.ms = append(w.ms, time.Since(since).Seconds()*1000)
		return
	}
	code := err.Error()
	if e, ok := errors.AsType[*rc.Error](err); ok {
		code = string(e.Code)
	}
	if w.failed == nil {
		w.failed = map[string]int{}
	}
	w.failed[code]++
}

func (w *waits) take(label string) string {
	w.Lock()
	defer w.Unlock()
	line := fmt.Sprintf("%s=%d", label, len(w.ms))
	if slices.Sort(w.ms); len(w.ms) > 0 {
		line += fmt.Sprintf(" p50=%.1f p99=%.1f max=%.0f", w.ms[len(w.ms)/2], w.ms[len(w.ms)*99/100], w.ms[len(w.ms)-1])
	}
	if w.failed != nil {
		line += fmt.Sprint(" failed=", w.failed)
	}
	w.ms, w.failed = nil, nil
	return line
}

type meter struct{ recent, all waits }

func (m *meter) add(since time.Time, err error) { m.recent.add(since, err); m.all.add(since, err) }

// write sends a transaction, and again under the same id, until it is saved or told to stop.
func write(stop context.Context, db *rc.Client, m *meter, due time.Time, ops ...rc.Op) bool {
	txn := rc.Txn{Ops: ops}
	for {
		_, err := db.Do(context.Background(), txn)
		m.add(due, err)
		e, _ := errors.AsType[*rc.Error](err)
		if err == nil || stop.Err() != nil {
			return err == nil
		}
		if !errors.Is(err, rc.ErrUnavailable) && !errors.Is(err, rc.ErrOutcomeUnknown) {
			if time.Sleep(time.Second); rand.IntN(100) == 0 || !errors.Is(err, rc.ErrFull) {
				log.Print(err)
			}
		}
		if e != nil && e.RequestID != "" {
			txn.RequestID = e.RequestID
		}
		time.Sleep(rand.N(500 * time.Millisecond))
	}
}

// each hands batches of the range to the workers.
func each(stop context.Context, work func(first, end int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	began := time.Now()
	for range *inFlight {
		workers.Go(func() {
			for stop.Err() == nil {
				n := int(next.Add(1) - 1)
				first := *from + n**batch
				if *rewrite {
					first = *from + rand.IntN(*to-*from)
				}
				if first >= *to {
					return
				}
				if *rate > 0 {
					time.Sleep(time.Until(began.Add(time.Duration(float64(n) / *rate * 1e9))))
				}
				work(first, min(first+*batch, *to))
			}
		})
	}
	workers.Wait()
}

func report(line func() string) {
	for range time.Tick(*every) {
		log.Print(line())
	}
}

func fill(stop context.Context, db *rc.Client) {
	told := openTold()
	var m meter
	var keys, size atomic.Int64
	began := time.Now()
	go report(func() string { return fmt.Sprintf("keys=%d %s", keys.Load(), m.recent.take("writes")) })
	each(stop, func(first, end int) {
		var ops []rc.Op
		for i := first; i < end; i++ {
			ops, told[i] = append(ops, op(i)), max(told[i], unknown)
		}
		if write(stop, db, &m, time.Now(), ops...) {
			for i, o := range ops {
				told[first+i] = saved
				keys.Add(1)
				size.Add(int64(len(o.Key) + len(o.Value)))
			}
		}
	})
	s := time.Since(began).Seconds()
	log.Printf("result keys=%d user_mb=%.1f s=%.1f keys_per_s=%.0f %s", keys.Load(), float64(size.Load())/1e6, s, float64(keys.Load())/s, m.all.take("writes"))
}

// judge compares a read of key i with what its writer had been told before the read began.
func judge(i int, told byte, got rc.Result, err error) error {
	switch {
	case errors.Is(err, rc.ErrNotFound):
		if told == saved && !*gone {
			complain("%s was saved, and is absent", name(i))
		}
	case err != nil:
		return err
	case *gone:
		complain("%s still exists", name(i))
	case *kind == "counter" && got.Number != int64(i+1), *kind != "counter" && !bytes.Equal(got.Value, value(i)):
		complain("%s has the wrong contents", name(i))
	}
	return nil
}

func verify(stop context.Context, db *rc.Client) {
	told := openTold()
	var m meter
	var found atomic.Int64
	began := time.Now()
	if *batch = 1; *kind == "entry" {
		*batch = *group
	}
	go report(func() string { return fmt.Sprintf("found=%d %s", found.Load(), m.recent.take("reads")) })
	each(stop, func(first, end int) {
		for stop.Err() == nil {
			sent, before := time.Now(), slices.Clone(told[first:end])
			got, err := db.Get(context.Background(), name(first))
			if *kind != "entry" {
				if err == nil {
					found.Add(1)
				}
				err = judge(first, before[0], got, err)
			} else if err == nil || errors.Is(err, rc.ErrNotFound) {
				err = nil
				found.Add(int64(len(got.Items)))
				judgeEntries(first, before, got.Items)
			}
			if m.add(sent, err); err == nil {
				return
			}
			time.Sleep(rand.N(500 * time.Millisecond))
		}
	})
	log.Printf("result found=%d saved=%d wrong=%d s=%.1f %s", found.Load(), bytes.Count(told[*from:*to], []byte{saved}), wrong.Load(), time.Since(began).Seconds(), m.all.take("reads"))
}

func judgeEntries(first int, told []byte, items []rc.Item) {
	seen := map[int]bool{}
	for _, item := range items {
		i := int(binary.BigEndian.Uint64(item.Value))
		if seen[i] || i < first || i >= first+len(told) || !bytes.Equal(item.Value, value(i)) {
			complain("entry %d of %s is wrong or doubled", i, name(first))
		}
		seen[i] = true
	}
	for i := range told {
		if told[i] == saved && !seen[first+i] {
			complain("entry %d of %s was saved, and is absent", first+i, name(first))
		}
	}
}

// live offers steady traffic. A write adds 1 to a counter and puts a record, in one transaction. A read of a counter must
// lie between the adds saved before it began and those sent before it ended, and never below an earlier read.
func live(stop context.Context, db *rc.Client) {
	const counters = 256
	told, run := openTold(), time.Now().UnixNano()
	var sent, done, seen [counters]atomic.Int64
	var w, r meter
	var calls sync.WaitGroup
	counter := func(c int) string { return fmt.Sprintf("{live%d-%d}count", run, c) }
	check := func(c int) error {
		least := max(done[c].Load(), seen[c].Load())
		got, err := db.Get(context.Background(), counter(c))
		if err != nil && !errors.Is(err, rc.ErrNotFound) {
			return err
		}
		if most := sent[c].Load(); got.Number < least || got.Number > most {
			complain("%s is %d, not from %d to %d", counter(c), got.Number, least, most)
		}
		seen[c].Store(max(least, got.Number))
		return nil
	}
	offer := func(rate float64, call func(due time.Time)) {
		for due := time.Now(); rate > 0 && stop.Err() == nil; time.Sleep(time.Until(due)) {
			at := due
			calls.Go(func() { call(at) })
			due = due.Add(time.Duration(rand.ExpFloat64() / rate * 1e9))
		}
	}
	calls.Go(func() {
		offer(*rate, func(due time.Time) {
			c := rand.IntN(counters)
			sent[c].Add(1)
			ops := []rc.Op{{Kind: rc.OpAdd, Key: counter(c), Amount: 1}, {Kind: rc.OpPut, Key: counter(c) + "/record", Value: make([]byte, 1250)}}
			once, cancel := context.WithCancel(stop)
			if cancel(); write(once, db, &w, due, ops...) {
				done[c].Add(1)
			}
		})
	})
	calls.Go(func() {
		offer(*reads, func(due time.Time) {
			if *to == 0 || rand.IntN(5) == 0 {
				r.add(due, check(rand.IntN(counters)))
				return
			}
			i := *from + rand.IntN(*to-*from)
			before := told[i]
			got, err := db.Get(context.Background(), name(i))
			r.add(due, judge(i, before, got, err))
		})
	})
	go report(func() string { return w.recent.take("writes") + " " + r.recent.take("reads") })
	calls.Wait()
	for c, failures := 0, 0; c < counters; c++ {
		for check(c) != nil {
			if failures++; failures > 24 {
				log.Fatal("cannot read the counters back")
			}
		}
	}
	log.Printf("result wrong=%d %s %s", wrong.Load(), w.all.take("writes"), r.all.take("reads"))
}

// lines writes the range as a file for `ringcohort import`.
func lines() {
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	for i := *from; i < *to; i++ {
		must(0, json.NewEncoder(out).Encode(map[string]any{"key": name(i), "value_base64": value(i)}))
	}
}

func main() {
	log.SetFlags(log.Ltime)
	log.SetOutput(os.Stdout)
	if len(os.Args) < 2 {
		log.Fatal("usage: records fill|live|verify|lines [flags], records inspect HOME/data, or records due HOME/data ns|np")
	}
	must(0, flag.CommandLine.Parse(os.Args[2:]))
	switch os.Args[1] {
	case "lines":
		lines()
		return
	case "inspect":
		inspect(flag.Arg(0))
		return
	case "due":
		due(flag.Arg(0), flag.Arg(1))
		return
	}
	db := must(rc.Open(*appFile, rc.Remember("")))
	stop, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	stop, cancel := context.WithTimeout(stop, *duration)
	map[string]func(context.Context, *rc.Client){"fill": fill, "live": live, "verify": verify}[os.Args[1]](stop, db)
	cancel()
	if db.Close(); wrong.Load() > 0 {
		os.Exit(1)
	}
}
