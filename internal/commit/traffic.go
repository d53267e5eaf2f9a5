package commit

import (
	"maps"
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Asking all arcs at once is fastest, but leaves an intent on every key for a while. The arc that
// is asked last needs none. Only a coordinator sees all of a key's traffic, so it decides which
// keys are worth that, and clients that know nothing of each other all get the same word.

const (
	// busyLoad is the load, in reads a second, from which a key goes last.
	busyLoad = 16
	// crowdedLoad is that from which even a short intent holds up more than going last on a word costs.
	crowdedLoad = 40
	// warmReads is the reads a second from which a key would rather not keep an intent while a busy one goes last.
	warmReads = 4
	// A transaction that meets an intent waits for whole blocks, so it counts as many reads.
	conflictLoad = 8
	// loadSpan is about how far back a load is measured.
	loadSpan = 2 * time.Second
	// maxNotes bounds each of the tables that only guide a choice.
	maxNotes = 4096
)

// keyTraffic measures how much a coordinator's keys are used.
type keyTraffic map[appKey]*traffic

type appKey struct {
	app  wire.ID
	name wire.Name
}

// A use is a way to use a key. Uses of one kind share it, but for useWrite.
type use uint8

const (
	useQuery use = iota
	useGet
	useAdd
	useInsert
	useWrite
	uses
)

func useOf(op *wire.Op) use {
	switch op.Kind {
	case wire.OpGet:
		return useGet
	case wire.OpAdd:
		return useAdd
	case wire.OpInsert:
		return useInsert
	}
	return useWrite
}

// traffic is how often a key was used in a second, as of at.
type traffic struct {
	rates [uses]float64
	at    time.Duration
}

func (t *traffic) fade(now time.Duration) {
	left := max(0, 1-float64(now-t.at)/float64(loadSpan))
	for u := range t.rates {
		t.rates[u] *= left
	}
	t.at = now
}

func (t *traffic) txnRate() float64 {
	return t.rates[useGet] + t.rates[useAdd] + t.rates[useInsert] + t.rates[useWrite]
}

// loadOn is how much of the traffic an intent with the given use would hold up. Transactions that
// can share the key count too, since any of their intents freezes it if another arc goes out.
func (t *traffic) loadOn(u use) float64 {
	queries, sharing := t.rates[useQuery], 0.0
	if u == useGet || u == useInsert {
		queries = 0
	}
	if u != useWrite {
		sharing = t.rates[u]
	}
	return queries + sharing + conflictLoad*(t.txnRate()-sharing)
}

func (k keyTraffic) count(key appKey, u use, now time.Duration) {
	t := k[key]
	if t == nil {
		k.makeRoom(now)
		t = &traffic{at: now}
		k[key] = t
	}
	t.fade(now)
	t.rates[u] += 1 / loadSpan.Seconds()
}

func (k keyTraffic) countTxn(app wire.ID, t *wire.Txn, now time.Duration) {
	for i := range t.Ops {
		k.count(appKey{app, t.Ops[i].Name}, useOf(&t.Ops[i]), now)
	}
}

// makeRoom keeps the busiest half at most, so that a flood of other keys cannot hide a busy one.
func (k keyTraffic) makeRoom(now time.Duration) {
	if len(k) < maxNotes {
		return
	}
	for least := 1.0; len(k) > maxNotes/2; least *= 2 {
		maps.DeleteFunc(k, func(_ appKey, t *traffic) bool {
			t.fade(now)
			return t.loadOn(useWrite) < least
		})
	}
}

// busyUse is what a transaction's intent would hold up on the busiest of its keys in an arc.
type busyUse struct {
	at   ring.Position
	load uint32
	// crowded is whether it has that load, or its transactions alone make it busy. Then it gets no intents at all: its arc
	// could not afford their resolutions, nor the key the risk of each.
	crowded bool
	// unread is whether nearly all of the load could share the intent.
	unread bool
}

// busiest is zero unless the transaction has a busy key in the arc, or is paired and has a warm one.
func (k keyTraffic) busiest(app wire.ID, arc ring.Arc, t *wire.Txn, paired bool, now time.Duration) (busiest busyUse) {
	for i := range t.Ops {
		op := &t.Ops[i]
		traffic := k[appKey{app, op.Name}]
		if traffic == nil {
			continue
		}
		traffic.fade(now)
		load := traffic.loadOn(useOf(op))
		warm := paired && min(load, traffic.rates[useQuery]) >= warmReads
		if (warm || load >= busyLoad) && load >= float64(busiest.load) && arc.Contains(op.Name.Position(app)) {
			busiest = busyUse{op.Name.Position(app), uint32(min(load, math.MaxInt32)), traffic.txnRate() >= busyLoad || load >= crowdedLoad, load-traffic.rates[useOf(op)] < 1}
		}
	}
	return busiest
}
