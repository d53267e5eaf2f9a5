package load

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/txn"
)

const (
	sweepTimeout = 5 * time.Second
	sweepTries   = 4
	sweepPause   = time.Second
	// readBackSpan is the time over which the read-back spreads its keys.
	readBackSpan = 10 * time.Second
	// Overtime is how long after the drain a runner should wait for Done, before it calls Close.
	Overtime = 2 * time.Minute
)

// visitor sends a key's requests, and calls done after the last.
type visitor func(key record.Key, done func())

type turn struct {
	key record.Key
	due time.Duration
}

// preload leaves the warm-up's first quarter for peers to start, and its last for stragglers.
func (l *Load) preload() {
	keys := slices.DeleteFunc(l.own(), func(key record.Key) bool { return !l.Plan.Data[key.Data].Preload })
	if warmup := l.Plan.Warmup.Duration; l.Thrifty {
		l.preloadThriftily(keys, l.write)
	} else {
		l.sweep(l.evenly(keys, -warmup*3/4, warmup/2), math.MaxInt, l.write)
	}
}

func (l *Load) write(key record.Key, done func()) {
	step := record.Step{Key: key}
	switch data := &l.Plan.Data[key.Data]; data.Kind {
	case scenario.Value:
		step.Kind, step.Value = string(client.OpPut), l.newToken()
	case scenario.Counter:
		step.Kind, step.Amount = string(client.OpAdd), data.Balance
	case scenario.List:
		step.Kind, step.Value = string(client.OpAppend), l.newToken()
	case scenario.Collection:
		step.Kind, step.Value = string(client.OpInsert), l.newToken()
	}
	l.insist(record.Op{Phase: record.Preload, Class: record.Write, Steps: []record.Step{step}}, sweepTries, func(*record.Op) { done() })
}

func (l *Load) readAll() {
	l.readBack = true
	keys := l.touched()
	if l.Lane.parts() > 1 || l.Lane.Restarts > 0 {
		keys = l.own() // it cannot know which of them other lanes touched
	}
	read := func(key record.Key, done func()) { l.readFrom(key, 0, done) }
	if l.Thrifty {
		l.readBackThriftily(keys, read)
	} else {
		l.sweep(l.evenly(keys, l.Clock.Elapsed(), readBackSpan), math.MaxInt, read)
	}
}

func (l *Load) readFrom(key record.Key, after uint64, done func()) {
	op := record.Op{Phase: record.Final, Class: record.Read, Steps: []record.Step{{Kind: string(client.OpGet), Key: key, Item: after}}}
	if after != 0 {
		op.Steps[0].Limit = txn.MaxPage // a large ring's hottest list has tens of thousands of items
	}
	l.insist(op, sweepTries, func(op *record.Op) {
		if op.Outcome == record.OK && op.Results[0].More {
			if items := op.Results[0].Items; len(items) > 0 && items[len(items)-1].ID > after {
				l.readFrom(key, items[len(items)-1].ID, done)
				return
			}
		}
		done()
	})
}

// evenly spreads keys over a span, out of step with the other apps.
func (l *Load) evenly(keys []record.Key, from, span time.Duration) (turns []turn) {
	phase := l.random.Float64()
	for i, key := range keys {
		turns = append(turns, turn{key, from + time.Duration(float64(span)*(float64(i)+phase)/float64(len(keys)))})
	}
	return turns
}

// sweep visits each key once it is due, and fewer than limit are unfinished.
func (l *Load) sweep(turns []turn, limit int, visit visitor) {
	l.sweeping += len(turns)
	unfinished := 0
	var next func()
	done := func() {
		l.sweeping--
		if unfinished--; unfinished+1 == limit {
			next()
		}
	}
	next = func() {
		if len(turns) == 0 {
			return
		}
		t := turns[0]
		turns = turns[1:]
		l.at(t.due, func() {
			unfinished++
			if visit(t.key, done); unfinished < limit {
				next()
			}
		})
	}
	next()
}

// insist sends a request again while it gets no verdict. A write keeps its request id.
func (l *Load) insist(op record.Op, tries int, then func(*record.Op)) {
	op.Due, op.Timeout = l.Clock.Elapsed(), sweepTimeout
	if l.Thrifty && op.Phase == record.Preload && bulky(&l.Plan.Data[op.Steps[0].Key.Data]) {
		op.Timeout = bulkyTimeout
	}
	l.send(op, func(ended *record.Op) {
		if ended.Outcome.Answered() || tries == 1 {
			then(ended)
			return
		}
		if op.Class != record.Read {
			op.Request, op.Resent = ended.Request, true
		}
		l.at(ended.End+sweepPause, func() { l.insist(op, tries-1, then) })
	})
}
