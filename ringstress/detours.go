package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// In these rounds a cohort's messages pass through third peers, which then fail. They need -delay and a ring of one arc.

// relays leaves an arc only voters behind NAT. The public peers have no room for it, and carry all that those send and get.
func relays(t *trial) {
	const records = 3000
	db := openBlank(t.newApp("stock"))
	defer db.Close()
	stock(db, records)
	private := hostsOf(t.live()[2:])
	outside := slices.Concat(private, t.appHost[:], []*host{hub})
	t.filter(drop(private, outside), drop(outside, private)) // for good, as NAT is
	t.phones = 0                                             // those that join now accept connections
	founders := t.live()[:2]
	public := []*peer{founders[0], t.join("--capacity", "1MB"), founders[1], t.join("--capacity", "1MB")}
	t.phase("two more public peers join, with no room", 15)
	each(founders, (*peer).kill)
	t.phase(fmt.Sprint("the only public voters, ", founders, ", are down until they are replaced"), 0)
	took, replaced := until(2*time.Minute, func() bool { return t.seatsOf(founders) == 0 })
	t.expect("absent_voters_are_replaced", replaced, "%v after %v", founders, took)
	each(founders, func(p *peer) { p.wipe(); t.start(p, "--capacity", "1MB") })
	for _, p := range public {
		t.small[p] = true
	}
	t.bear("every voter is behind NAT", 24)
	for half := range slices.Chunk(public, 2) {
		each(half, (*peer).kill)
		t.bear(fmt.Sprint("the relays ", half, " are down"), 26)
		each(half, t.restart)
		t.phase("they are back", 30)
	}
	v := t.voters(t.f())
	each(v, func(p *peer) { p.kill(); p.wipe(); t.start(p) })
	t.bear(fmt.Sprint(v, ", a coordinator first, copy afresh through the relays"), 24)
	t.current(v)
	t.restartAll()
	t.intact(db, records)
	t.measure("round_reached_its_case", 0, float64(t.seatsOf(public)), 0, "voters that accept connections")
}

// helpers gives every peer an uplink that the coordinator's proposals nearly fill. The voters that pass them on then die, pause and go mute.
func helpers(t *trial) {
	const mbit, every, valueBytes, sampled = 10, 140 * time.Millisecond, 12_000, 3 * time.Second
	t.logs = append(t.logs, t.dir+"/helpers.jsonl")
	rec, db := newRecorder(t.app, t.dir+"/helpers.jsonl", hubSide), t.open()
	defer db.Close()
	for _, p := range t.live() {
		p.uplink.limit(mbit)
		defer p.uplink.limit(0)
	}
	ctx, stop := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	var ended, saved atomic.Int64
	defer writers.Wait()
	defer stop()
	writers.Go(func() {
		repeat(ctx, every, func(n int) {
			id := fmt.Sprint("fat", n)
			writers.Go(func() {
				if rec.do(db, call{ID: id, Kind: "reg", Steps: []step{{F: "put", Key: "once/" + id, Value: id}}}, timeout).Code == "ok" {
					saved.Add(1)
				}
				ended.Add(1)
			})
		})
	})
	// busiest gives up to f peers, after the coordinator, that send most of a copy of the writes or more.
	busiest := func() []*peer {
		peers, sent := t.live(), map[*peer]int64{}
		for _, p := range peers {
			sent[p] = -p.uplink.sent.Load()
		}
		time.Sleep(sampled)
		for _, p := range peers {
			sent[p] += p.uplink.sent.Load()
		}
		slices.SortFunc(peers, func(a, b *peer) int { return cmp.Compare(sent[b], sent[a]) })
		coordinator := t.voters(1)[0]
		peers = slices.DeleteFunc(peers, func(p *peer) bool { return p == coordinator || sent[p] < int64(sampled/every)*valueBytes*3/4 })
		return peers[:min(len(peers), t.f())]
	}
	t.bear("proposals fill the coordinator's uplink", 25)
	struck := 0
	for _, blow := range []struct {
		name     string
		do, undo func(v []*peer)
	}{
		{"die", func(v []*peer) { each(v, (*peer).kill) }, func(v []*peer) { each(v, t.restart) }},
		{"pause", func(v []*peer) { each(v, freeze) }, func(v []*peer) { each(v, thaw) }},
		{"go mute", func(v []*peer) { t.filter(t.part(hostsOf(v))[0]) }, func([]*peer) { t.filter() }},
	} {
		var v []*peer
		if _, found := until(30*time.Second, func() bool { v = busiest(); return len(v) > 0 }); found {
			struck++
			blow.do(v)
			t.bear(fmt.Sprint("the helpers ", v, " ", blow.name), 24)
			blow.undo(v)
			t.phase("they are back", 15)
		}
	}
	t.measure("helpers_only_delay", 90, 100*float64(saved.Load())/float64(ended.Load()), unbounded, "percent of the heavy writes saved")
	t.measure("round_reached_its_case", 1, float64(struck), unbounded, "blows that found a helper")
}
