package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

// hotkeys runs light multi-key loads on a few keys, with no peer fault and no retries. Each case has its own app and four clients.
// In the middle third, a share of the writes have a deadline of 1 to 20 ms; their clients stay alive.
// It passes if 99% of the other requests are answered in every window.
func init() {
	scenarios["hotkeys"] = func(flags *flag.FlagSet) func() bool {
		cases := flags.String("cases", "bank:12:0,bank:12:5,lists:12:0,lists:12:5", "WORK:KEYS:PERCENT_CANCELLED")
		windows := flags.Int("windows", 9, "of 10 s")
		blip := flags.Duration("blip", 0, "freeze every peer for this long, once, after 20 s")
		return func() bool { return hotkeys(strings.Split(*cases, ","), *windows, *blip) }
	}
}

func hotkeys(cases []string, windows int, blip time.Duration) bool {
	r := newRing("hotkeys", shape{peers: 8, cohort: 4, arcPeers: 4})
	defer r.close()
	var wg sync.WaitGroup
	meters, start, length := make([][2]meter, len(cases)), now(), time.Duration(windows)*10*time.Second
	for n, name := range cases {
		var work string
		var keys, percent int
		get(fmt.Sscan(strings.ReplaceAll(name, ":", " "), &work, &keys, &percent))
		app, dbs := r.newApp(fmt.Sprint("app", n)), make([]*ringcohort.Client, 4)
		for i := range dbs {
			dbs[i] = get(ringcohort.Open(app))
		}
		for i := 0; i < keys && work == "bank"; i++ {
			get(dbs[0].Add(context.Background(), account(i), 100000))
		}
		request := func(ctx context.Context, write bool) (err error) {
			db, order, txn := dbs[rand.N(4)], rand.Perm(keys), ringcohort.Txn{}
			if work == "bank" && write {
				_, err = db.Transfer(ctx, account(order[0]), account(order[1]), 1)
				return err
			}
			for _, i := range order[:map[string]int{"bank": 12, "lists": 2 + rand.N(3)}[work]] {
				how := rand.N(5)
				if !write || how < 3 {
					txn.Ops = append(txn.Ops, ringcohort.Op{Kind: ringcohort.OpGet, Key: account(i)})
				}
				if write && how >= 2 {
					txn.Ops = append(txn.Ops, ringcohort.Op{Kind: ringcohort.OpAppend, Key: account(i), Value: []byte("x")})
				}
			}
			_, err = db.Do(ctx, txn)
			return err
		}
		wg.Go(func() {
			offer(&wg, 20, length, &meters[n][0], func(int) error {
				if since := now() - start; since > length/3 && since < 2*length/3 && rand.N(100) < percent {
					ctx, cancel := context.WithTimeout(context.Background(), time.Duration(1+rand.N(20))*time.Millisecond)
					defer cancel()
					_ = request(ctx, true) // it is meant to be abandoned
					return nil
				}
				return request(context.Background(), true)
			})
		})
		wg.Go(func() {
			offer(&wg, 6, length, &meters[n][1], func(int) error { return request(context.Background(), false) })
		})
	}
	if blip > 0 {
		time.AfterFunc(20*time.Second, func() { each(r.all, freeze); time.Sleep(blip); each(r.all, thaw) })
	}
	held, tick := true, time.Tick(10*time.Second)
	last, _ := r.usage()
	for range windows {
		<-tick
		mean, _ := r.usage()
		say("peers use %.2f cores; the clients have used %.1f s", (mean.cpu-last.cpu)*8/10, usageOf(os.Getpid()).cpu)
		last = mean
		for n, name := range cases {
			w, g := meters[n][0].take(), meters[n][1].take()
			fmt.Printf("    %-12s W[%v] R[%v]\n", name, w, g)
			held = held && 100*(w.failures()+g.failures()) <= len(w.waits)+len(g.waits)
		}
	}
	wg.Wait()
	return held
}
