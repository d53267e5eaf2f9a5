package main

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort"
)

// A busy key and a client's first request each take paths of their own through the ring. Their calls are judged with the rest.

const (
	devices = 8 // clients of each worker that share the busy keys
	// hotFor is how long a key is busy before the next takes over, which keeps the search for an order small.
	hotFor = 20 * time.Second
)

// crowd is a worker's share of the load on the busy keys.
type crowd struct {
	clients []*ringcohort.Client
	// lastRead is a get of the busy record. A swap that goes by it is often doomed.
	lastRead atomic.Pointer[call]
}

// crowded makes a request on the busy counter or the busy record, or one with no steps if it has made a read instead.
// Each add comes with a put that lies anywhere in the ring, so the read-back shows whether both halves applied.
func (w *worker) crowded(id string, rng *rand.Rand, db *ringcohort.Client) call {
	window := int((now() - w.zero) / hotFor)
	counter, record := fmt.Sprint("tally/hot", window, "/a"), fmt.Sprint("reg/hot", window)
	switch n, old := rng.IntN(100), w.lastRead.Load(); {
	case n < 22:
		return call{ID: id, Kind: "tally", Steps: []step{{F: "add", Key: counter, Amount: 1}, {F: "put", Key: "once/" + id, Value: id}}}
	case n < 40:
		return call{ID: id, Kind: "tally", Steps: []step{{F: "get", Key: counter}}}
	case n < 42:
		return call{ID: id, Kind: "reg", Steps: []step{{F: "put", Key: record, Value: id}}}
	case n < 48 && old != nil && old.Steps[0].Key == record:
		read := old.Results[0]
		return call{ID: id, Kind: "reg", Steps: []step{{F: "cas", Key: record, Value: id, Expect: read.Value, Version: read.Version}}}
	}
	if got := w.do(db, call{ID: id, Kind: "reg", Steps: []step{{F: "get", Key: record}}}, timeout); got.Code == "ok" && got.Results[0].Value != "" {
		w.lastRead.Store(&got)
	}
	return call{}
}

// newcomer is a client that has made no request. Half of them remember what their side's earlier clients have learned.
func (w *worker) newcomer(rng *rand.Rand) *ringcohort.Client {
	return get(ringcohort.Connect(w.app, ringcohort.Remember([]string{"", w.memory}[rng.IntN(2)])))
}

// stalls stops one arc for about as long as a client waits before it gives an attempt up, while the others serve.
// The arc comes back as that client, or a finisher in its place, is deciding what became of the attempt.
func stalls(t *trial) {
	t.phase("arcs stall, and apps die or are cut off meanwhile", 0)
	for range 24 {
		stalled, side := t.voters(t.f()+1), t.rng.IntN(sides)
		each(stalled, freeze)
		time.Sleep(t.between(.5, 2.5))
		undo := func() {}
		switch t.rng.IntN(4) {
		case 0:
			t.killApp(side)
		case 1:
			undo = t.pauseApp(side)
		case 2:
			t.filter(t.part(t.appHost[side : side+1])[t.rng.IntN(2)])
			undo = func() { t.filter() }
		}
		time.Sleep(t.between(0, 2))
		each(stalled, thaw)
		time.Sleep(t.between(0, 2))
		undo()
		time.Sleep(t.between(1, 3))
	}
}
