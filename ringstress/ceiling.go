package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort"
)

// The least that the manual asks for a peer, and the most that it says a peer then uses.
const (
	allowedMB, allowedFiles = 1000, 1024
	statedMB                = 700
)

// ceiling runs peers under those limits, through a large copy and through bursts of large values.
func init() {
	scenarios["ceiling"] = func(flags *flag.FlagSet) func() bool {
		s := shape{cohort: 4, standbys: 1, limits: []string{fmt.Sprint("--data=", allowedMB*1000*1000), fmt.Sprint("--nofile=", allowedFiles)}}
		flags.IntVar(&s.peers, "peers", 4, "")
		flags.IntVar(&s.arcPeers, "arc-peers", 16, "1 makes several arcs")
		flags.DurationVar(&s.wan.delay, "delay", 0, "one way; peers then use UDP")
		copyMB := flags.Int("copy", 1000, "MB in the arc that a newcomer copies, or 0")
		clients, apps := flags.Int("clients", 300, "in the bursts, or 0"), flags.Int("apps", 16, "")
		rounds := flags.Int("rounds", 2, "of each burst")
		return func() bool {
			s.hosts = s.wan.delay > 0
			c := &ceiling{ring: newRing("ceiling", s), held: true}
			defer c.close()
			if *copyMB > 0 {
				c.copies(*copyMB)
			}
			if *clients > 0 {
				c.bursts(*clients, *apps, *rounds)
			}
			return c.held && len(c.crashes) == 0
		}
	}
}

type ceiling struct {
	*ring
	held bool
}

// during measures the peers and another app's small writes while some work runs. That app must be served within 15 s of its end.
func (c *ceiling) during(name string, work func(m *meter)) {
	db, ctx := c.open(), context.Background()
	defer db.Close()
	put := func(i int) error { _, err := db.Put(ctx, fmt.Sprint("small", i), nil); return err }
	var large, small meter
	var wg sync.WaitGroup
	var over atomic.Bool
	files := 0
	wg.Go(func() {
		for !over.Load() {
			offer(&wg, 5, time.Second, &small, put)
			_, most := c.usage()
			files = max(files, most.fds)
		}
	})
	work(&large)
	over.Store(true)
	_, served := until(15*time.Second, func() bool { return put(0) == nil })
	wg.Wait()
	_, most := c.usage()
	say("%s: [%v] beside it [%v]; a peer's peak so far is %.0f MB, and it had %d files", name, large.take(), small.take(), most.peak, files)
	c.held = c.held && served && most.peak <= statedMB
}

func noise(bytes int) []byte {
	value := make([]byte, bytes)
	get(rand.Read(value))
	return value
}

func (c *ceiling) copies(megabytes int) {
	db, ctx := get(ringcohort.Open(c.newApp("archive"))), context.Background()
	defer db.Close()
	c.during("loading", func(m *meter) {
		parallel(16, 20*megabytes, func(i int) { // small values once kept whole pieces in memory
			key, value := fmt.Sprint("k", i), noise([]int{100_000, 300}[i%2])
			_, saved := until(time.Minute, func() bool {
				due := now()
				_, err := db.Put(ctx, key, value)
				m.note(due, err)
				return err == nil
			})
			if !saved {
				panic("the ring took no write for a minute")
			}
		})
	})
	c.during("a newcomer copies", func(*meter) {
		p := c.join()
		took, copied := until(10*time.Minute, func() bool {
			s := c.status(p)
			return s != nil && len(s.Arcs) > 0 && s.Stored >= int64(megabytes)*1e6 && !slices.ContainsFunc(s.Arcs, func(a arcStatus) bool { return !a.Current || a.Copying })
		})
		say("copied: %v, after %v, with a peak of %.0f MB", copied, took, p.usage().peak)
		c.held = c.held && copied
	})
}

func (c *ceiling) bursts(clients, apps, rounds int) {
	ctx, value := context.Background(), noise(1_000_000)
	files, dbs := make([]string, apps), make([]*ringcohort.Client, clients)
	for i := range files {
		files[i] = c.newApp(fmt.Sprint("app", i))
	}
	parallel(8, clients, func(i int) { dbs[i] = get(ringcohort.Open(files[i%apps])) })
	defer parallel(8, clients, func(i int) { dbs[i].Close() })
	photo := func(i int) string { return fmt.Sprint("photo", i%(4*apps)) }
	for i := range 4 * apps {
		until(time.Minute, func() bool { _, err := dbs[i%apps].Put(ctx, photo(i), value); return err == nil })
	}
	burst := func(name string, request func(db *ringcohort.Client, i int) error) {
		c.during(name, func(m *meter) {
			parallel(3*clients, 3*clients, func(i int) {
				for range rounds {
					due := now()
					m.note(due, request(dbs[i%clients], i%clients))
				}
			})
		})
	}
	burst("puts of 1 MB", func(db *ringcohort.Client, i int) error { _, err := db.Put(ctx, photo(i), value); return err })
	burst("gets of 1 MB", func(db *ringcohort.Client, i int) error { _, err := db.Get(ctx, photo(i)); return err })
	putParts := func(db *ringcohort.Client, i, bytes int) error {
		var txn ringcohort.Txn
		for k := range 4 {
			txn.Ops = append(txn.Ops, ringcohort.Op{Kind: ringcohort.OpPut, Key: fmt.Sprint("part", i, "-", k), Value: value[:bytes/4]})
		}
		_, err := db.Do(ctx, txn)
		return err
	}
	burst("transactions of 1 MB on 4 keys", func(db *ringcohort.Client, i int) error { return putParts(db, i, len(value)) })
	var locked atomic.Int64
	ended := now()
	parallel(clients, clients, func(i int) {
		if _, free := until(2*time.Minute, func() bool { return putParts(dbs[i], i, 0) == nil }); !free {
			locked.Add(1)
		}
	})
	say("%v later, %d clients' keys are still locked", now()-ended, locked.Load())
	c.held = c.held && locked.Load() == 0
}
