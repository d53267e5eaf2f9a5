package commit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The keys are four accounts, two values and two lists.
const (
	accounts = 4
	values   = accounts
	lists    = values + 2
	keys     = lists + 2
)

// database is every key's contents, in a form that can be compared.
type database [keys]struct {
	exists bool
	number int64
	text   string
}

// request is one id's transaction, however many times it is sent.
type request struct {
	id            wire.ID
	checks        []wire.Check
	ops           []wire.Op
	sent, settled time.Duration
	outcome       Outcome
}

func textOf(result wire.OpResult) string {
	text := string(result.Value)
	for _, item := range result.Items {
		text += string(item.Value)
	}
	return text
}

// step runs a request on the whole database at once, and reports whether that explains its outcome.
func (db database) step(names []wire.Name, r *request) (bool, database) {
	before, explained := db, r.outcome.Code == Committed
	for _, check := range r.checks {
		if db[slices.Index(names, check.Name)].exists != (check.Kind == wire.CheckExists) {
			return r.outcome.Code == CheckFailed, before
		}
	}
	for i, op := range r.ops {
		key := &db[slices.Index(names, op.Name)]
		switch op.Kind {
		case wire.OpDelete:
			*key = database{}[0]
		case wire.OpPut:
			key.exists, key.text = true, string(op.Value)
		case wire.OpAppend:
			key.exists, key.text, key.number = true, key.text+string(op.Value), key.number+1
		case wire.OpAdd:
			key.exists, key.number = true, key.number+op.Amount
		}
		if op.Min != nil && key.number < *op.Min || op.Max != nil && key.number > *op.Max {
			return r.outcome.Code == CheckFailed, before
		}
		if explained && op.Kind == wire.OpGet {
			result := r.outcome.Results[i]
			explained = result.Number == key.number && textOf(result) == key.text && key.exists == (result.Version != 0)
		} else if explained && r.outcome.Results[i].Version != 0 {
			explained = r.outcome.Results[i].Number == key.number
		}
	}
	return explained, db
}

func drawRequest(t *rapid.T, names []wire.Name, n int) *request {
	r, mark := &request{id: txntest.ID(n + 1)}, wire.Blob(fmt.Sprint(n, ";"))
	pick := func(first, count int) wire.Name { return names[first+rapid.IntRange(0, count-1).Draw(t, "key")] }
	ceiling := int64(25)
	switch kind := rapid.IntRange(0, 7).Draw(t, "kind"); kind {
	case 0, 1, 2, 3:
		r.ops = transfer(pick(0, accounts), pick(0, accounts), rapid.Int64Range(1, 12).Draw(t, "amount"))
		switch kind {
		case 1:
			r.ops[1].Max, r.checks = &ceiling, []wire.Check{{Kind: wire.CheckExists, Name: r.ops[1].Name}}
		case 2:
			r.ops = append(r.ops, wire.Op{Kind: wire.OpAppend, Name: pick(lists, 2), Value: mark})
		}
	case 4: // write skew, if both of a pair could commit
		r.checks = []wire.Check{{Kind: wire.CheckVersion, Name: pick(values, 2)}}
		r.ops = []wire.Op{get(pick(0, keys)), {Kind: wire.OpPut, Name: pick(values, 2), Value: mark}}
	case 5:
		r.ops = []wire.Op{get(pick(values, 2)), {Kind: wire.OpDelete, Name: pick(values, 4)}}
	case 6:
		r.ops = []wire.Op{{Kind: wire.OpAppend, Name: names[lists], Value: mark}, {Kind: wire.OpAppend, Name: names[lists+1], Value: mark}}
	case 7:
		r.ops = []wire.Op{get(pick(0, keys)), get(pick(0, keys)), get(pick(0, keys))}
	}
	return r
}

func (w *world) send(d *Driver, r *request, timeout time.Duration) (cancel func()) {
	return d.Run(r.id, r.checks, r.ops, timeout, func(outcome Outcome) {
		switch {
		case outcome.Code == Unknown || outcome.Code == Unavailable:
		case r.outcome.Code == 0:
			r.outcome, r.settled = outcome, w.now
		case txn.Writes(&outcome.Txn):
			require.Equal(w.T, r.outcome.Code, outcome.Code, "a resend gets the first outcome")
			first, again := wire.OpResults(r.outcome.Results), wire.OpResults(outcome.Results)
			require.Equal(w.T, wire.Sum("", &first), wire.Sum("", &again), "a resend gets the first results")
		}
	})
}

// watcher reads keys as a voter does, and keeps the reads that saw past an intent.
type watcher struct {
	*world
	last  [keys]wire.OpResult
	early []*request
}

func (w *watcher) readAll(names []wire.Name) {
	for i, name := range names {
		a, ops := w.arcAt(name.Position(w.Grant.Card.App)), []wire.Op{get(name)}
		view := a.View(a.seen...)
		answer, ok := view.Answer(&wire.Query{App: w.Grant.Card.App, Ops: ops})
		if !ok {
			continue
		}
		now, last := answer.Ops[0], w.last[i]
		if now.Version != 0 && now.Version <= last.Version {
			require.Equal(w.T, last, now, "a version never falls, and names one state")
		}
		if w.last[i] = now; len(view.Used) > 0 && now.Version != last.Version {
			w.early = append(w.early, &request{ops: ops, sent: w.now, settled: w.now, outcome: Outcome{Code: Committed, Results: answer.Ops}})
		}
	}
	if w.rough {
		w.After(25*time.Millisecond, func() { w.readAll(names) })
	}
}

func TestHistoriesAreStrictlySerializable(t *testing.T) { checkHistories(t, false) }

func TestHistoriesOfBusyKeysAreStrictlySerializable(t *testing.T) {
	require.NotZero(t, checkHistories(t, true), "no arc got a word")
}

// checkHistories counts the votes that came with a word.
func checkHistories(t *testing.T, busy bool) (words int) {
	reached, earlyReads := map[wire.Verdict]int{}, 0
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, rapid.Uint64().Draw(t, "seed"))
		w.verdicts = reached
		drivers := []*Driver{w.newDriver(), w.newDriver(), w.newDriver()}
		var names []wire.Name
		opening, closing := &request{id: wire.ID{1}}, &request{id: wire.ID{2}}
		for i := range keys {
			names = append(names, w.NameIn(ring.Divide(2)[i*3%4], i))
			closing.ops = append(closing.ops, get(names[i]))
		}
		for _, account := range names[:accounts-1] {
			opening.ops = append(opening.ops, add(account, 10))
		}
		w.send(drivers[0], opening, time.Minute)
		w.pass(time.Second)

		w.rough = true
		history, reader := []*request{opening}, &watcher{world: w}
		reader.readAll(names)
		for n := range rapid.IntRange(2, 14).Draw(t, "requests") {
			r := drawRequest(t, names, n)
			history, r.sent = append(history, r), w.now
			if busy {
				w.makeBusy(r.ops[w.random.IntN(len(r.ops))].Name)
			}
			for _, d := range drivers[rapid.IntRange(0, 2).Draw(t, "first sender"):] {
				if cancel := w.send(d, r, w.upTo(8*time.Second)); w.random.IntN(3) == 0 {
					w.After(w.upTo(400*time.Millisecond), cancel)
				}
			}
			if w.pass(w.upTo(300 * time.Millisecond)); w.random.IntN(5) == 0 {
				w.split(w.arcs[w.random.IntN(len(w.arcs))])
			}
		}
		w.pass(8 * time.Second)
		w.rough = false
		w.pass(10 * time.Second)
		require.Zero(t, w.intents(), "every key is free")

		for _, r := range append(history, closing) {
			if r == closing {
				history, r.sent = append(history, r), w.now
			}
			w.send(drivers[0], r, time.Minute)
			w.pass(3 * time.Second)
			require.Contains(t, []Code{Committed, CheckFailed}, r.outcome.Code, r.outcome.Detail)
		}
		var total int64
		for _, account := range closing.outcome.Results[:accounts] {
			total += account.Number
		}
		require.EqualValues(t, 30, total)
		var operations []porcupine.Operation
		earlyReads += len(reader.early)
		for _, a := range w.arcs {
			words += len(a.seen) - len(slices.DeleteFunc(a.seen, hasWord))
		}
		for _, r := range append(history, reader.early...) {
			operations = append(operations, porcupine.Operation{Input: r, Call: int64(r.sent), Return: int64(r.settled)})
		}
		require.True(t, porcupine.CheckOperations(porcupine.Model{
			Init: func() any { return database{} },
			Step: func(state, input, _ any) (bool, any) { return state.(database).step(names, input.(*request)) },
		}, operations), "no serial order explains the outcomes")
	})
	require.NotZero(t, earlyReads, "no read saw past an intent")
	for _, verdict := range []wire.Verdict{wire.VerdictYes, wire.VerdictWait, wire.VerdictRetry, wire.VerdictDuplicate, wire.VerdictCheckFailed} {
		require.NotZero(t, reached[verdict], "no history reached verdict %d", verdict)
	}
	return words
}
