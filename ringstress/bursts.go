package main

import (
	"fmt"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort"
)

// bursts asks more of home uplinks than they carry, and then pauses the whole ring under contended transactions.
// Any request may be refused meanwhile, but the usual load must be served again within seconds. It needs -delay.
func bursts(t *trial) {
	t.logs = append(t.logs, t.dir+"/bursts.jsonl")
	rec := newRecorder(t.app, t.dir+"/bursts.jsonl", hubSide)
	put := func(db *ringcohort.Client, id string) call {
		return rec.do(db, call{ID: id, Kind: "reg", Steps: []step{{F: "put", Key: "once/" + id, Value: id}}}, timeout)
	}
	clients := make([]*ringcohort.Client, 24)
	for i := range clients {
		clients[i] = t.open()
		defer clients[i].Close()
		put(clients[i], fmt.Sprint("hello", i))
	}
	limit := func(mbit float64, hosts ...*host) {
		for _, h := range hosts {
			h.uplink.limit(mbit)
		}
	}
	limit(10, t.machines...)
	t.phase("24 clients send 1,600 writes of 12 kB in 20 s, to peers on 10 Mbit/s", 0)
	var wg sync.WaitGroup
	offer(&wg, 80, 20*time.Second, new(meter), func(i int) error {
		put(clients[i%len(clients)], fmt.Sprint("fat", i))
		return nil
	})
	wg.Wait()
	t.bear("after the burst", 35)

	limit(10, hub)
	t.phase("one client on 10 Mbit/s puts 30 values of 1 MiB at once", 0)
	parallel(30, 30, func(i int) { put(clients[0], fmt.Sprint("big", i)) })
	t.phase("they have ended", 12)
	const later = 10
	saved := 0
	for i := range later {
		if put(clients[0], fmt.Sprint("fat.later", i)).Code == "ok" {
			saved++
		}
		time.Sleep(500 * time.Millisecond)
	}
	t.expect("serves_again", saved >= later-1, "that client then saved %d of %d writes of 12 kB", saved, later)
	limit(0, hub)
	limit(0, t.machines...)

	all := t.live()
	each(all, freeze)
	t.phase("every peer pauses", 3)
	each(all, thaw)
	t.bear("after the pause", 30)
}
