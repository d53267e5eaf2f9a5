package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// twoArcs gives a key in each arc of a ring whose messages are often late.
func twoArcs(t *testing.T) (w *world, a, b string) {
	t.Helper()
	w = newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(10), Arcs: 2,
		Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 64},
	})
	a, b = "a", "b"
	for w.app.Position(a)>>63 == w.app.Position(b)>>63 {
		b += "b"
	}
	w.SetChaos(sim.Chaos{Repeat: 0.05, Delay: 0.2, MaxDelay: 150 * time.Millisecond})
	return w, a, b
}

func addToBoth(a, b string) client.Txn {
	return client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: a, Amount: 1}, {Kind: client.OpAdd, Key: b, Amount: 1}}}
}

// counters reads keys one after another, as proved reads. It leaves out any that get no answer.
func (w *world) counters(keys ...string) (numbers []int64) {
	w.t.Helper()
	for _, key := range keys {
		got, err := w.app.Get(key)
		if codeOf(err) != client.CodeUnavailable {
			require.NoError(w.t, err)
			numbers = append(numbers, got.Number)
		}
	}
	require.GreaterOrEqual(w.t, len(numbers), len(keys))
	return numbers
}

// Two clients each check both keys and write a different one. Exactly one may win.
func TestNoWriteSkewAcrossArcs(t *testing.T) {
	t.Parallel()
	w, a, b := twoArcs(t)
	apps := []*simring.App{w.NewApp("shop"), w.NewApp("shop")}
	for i := range 40 {
		w.put(a, "on call")
		w.put(b, "on call")
		both := []client.Check{{Key: a, Exists: new(true)}, {Key: b, Exists: new(true)}}
		first := apps[0].Go(client.Txn{Checks: both, Ops: []client.Op{{Kind: client.OpDelete, Key: a}}})
		w.Run(time.Duration(i) * 3 * time.Millisecond)
		_, err := apps[1].Go(client.Txn{Checks: both, Ops: []client.Op{{Kind: client.OpDelete, Key: b}}}).Wait()
		_, firstErr := first.Wait()
		require.ElementsMatch(t, []client.Code{"", client.CodeCheckFailed}, []client.Code{codeOf(firstErr), codeOf(err)})
		reply, getErr := w.app.Do(client.Op{Kind: client.OpGet, Key: a}, client.Op{Kind: client.OpGet, Key: b})
		require.NoError(t, getErr)
		require.Equal(t, []bool{firstErr != nil, err != nil}, []bool{reply.Results[0].Found, reply.Results[1].Found})
	}
}

func TestNoReadSeesPartOfATransaction(t *testing.T) {
	t.Parallel()
	w, a, b := twoArcs(t)
	writer, last := w.NewApp("shop"), int64(0)
	var write func()
	write = func() {
		writer.Go(addToBoth(a, b))
		w.After(230*time.Millisecond, write)
	}
	write()
	for range 30 {
		reply, err := w.app.Do(client.Op{Kind: client.OpGet, Key: a}, client.Op{Kind: client.OpGet, Key: b})
		require.NoError(t, err)
		require.Equal(t, reply.Results[0].Number, reply.Results[1].Number)
		// What one read has seen of a transaction, no later read of its other key may miss.
		seen := append([]int64{last, reply.Results[0].Number}, w.counters(a, b, a)...)
		require.IsNonDecreasing(t, seen)
		last = seen[len(seen)-1]
	}
	require.Greater(t, last, int64(30))
}

func TestOneRequestThroughTwoClientsAppliesOnce(t *testing.T) {
	t.Parallel()
	w, a, b := twoArcs(t)
	apps := []*simring.App{w.NewApp("shop"), w.NewApp("shop")}
	for i := range int64(40) {
		txn := addToBoth(a, b)
		txn.RequestID = fmt.Sprint("request", i)
		// Each client seals the item differently, so the two sendings have different bodies.
		txn.Ops = append(txn.Ops, client.Op{Kind: client.OpAppend, Key: "log", Value: []byte("item")})
		first := apps[0].Go(txn)
		w.Run(time.Duration(i) * 5 * time.Millisecond)
		second, err := apps[1].Go(txn).Wait()
		require.NoError(t, err)
		reply, err := first.Wait()
		require.NoError(t, err)
		require.Equal(t, reply.Results[2].Item, second.Results[2].Item)
		require.Equal(t, []int64{i + 1, i + 1}, w.counters(a, b))
	}
	log, err := w.app.Get("log")
	require.NoError(t, err)
	require.Len(t, log.Items, 40)
}

// Case 9. Only one arc is sent the request, and the client dies when that arc has voted.
func TestDeathBetweenTwoArcsVotesLeavesAllOrNothing(t *testing.T) {
	t.Parallel()
	for _, alsoDies := range []string{"nobody", "the first coordinator", "the second coordinator"} {
		t.Run(alsoDies, func(t *testing.T) {
			w, a, b := twoArcs(t)
			doomed, voted := w.NewApp("shop"), false
			_, err := doomed.Go(addToBoth(a, b)).Wait()
			require.NoError(t, err)
			w.Run(3 * time.Second)
			w.pass = func(from, to *sim.Host, m wire.Message) bool {
				if _, ok := m.(*wire.Receipt); ok && to == doomed.Host {
					voted = true
					return false
				}
				submit, ok := m.(*wire.Submit)
				return !ok || from != doomed.Host || submit.Position>>63 == w.app.Position(a)>>63
			}
			doomed.Go(addToBoth(a, b))
			require.True(t, w.RunUntil(2*time.Second, func() bool { return voted }))
			doomed.Kill()
			if key, ok := map[string]string{"the first coordinator": a, "the second coordinator": b}[alsoDies]; ok {
				w.coordinator(key).PowerOff()
			}
			w.app.Timeout = 8 * time.Second
			got := w.counters(a, b)
			require.Equal(t, got[0], got[1])
			w.put("other", "v")
			_, err = w.app.Do(client.Op{Kind: client.OpDelete, Key: a}, client.Op{Kind: client.OpDelete, Key: b})
			require.NoError(t, err)
		})
	}
}

// withQueuedResolution has a key behind an intent. It gives each round that carries the resolution to decided, which says whether it arrives.
func withQueuedResolution(t *testing.T, decided func(from *sim.Host, m *wire.DecidedRound) bool) (w *world, key string) {
	w, a, b := twoArcs(t)
	w.SetChaos(sim.Chaos{})
	w.counters(a, b)
	_, err := w.app.Go(addToBoth(a, b)).Wait()
	require.NoError(t, err)
	// Every proposal is lost, and so are the first sendings of the resolutions, which then queue behind a window of puts.
	resolves := 0
	w.pass = func(from, _ *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.DecidedRound:
			return decided(from, m)
		case *wire.Submit:
			if m.Entries[0].Step == wire.StepResolve {
				resolves++
				return resolves > 2
			}
		case *wire.Proposal:
			return false
		}
		return true
	}
	for range safety.Window {
		w.app.Go(putOf("{"+a+"}other", "v"))
		w.Run(25 * time.Millisecond)
	}
	return w, a
}

func TestRoundsThatTimeOutStopCarryingResolutions(t *testing.T) {
	t.Parallel()
	const leastTimeout = 250 * time.Millisecond // the client's own resend may get a round before that
	first := map[*sim.Host]time.Duration{}
	w, a := withQueuedResolution(t, func(from *sim.Host, _ *wire.DecidedRound) bool {
		if first[from] == 0 {
			first[from] = from.Elapsed()
		}
		require.Less(t, from.Elapsed()-first[from], leastTimeout)
		return false
	})
	w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: a}}})
	w.Run(2 * time.Second)
	require.NotEmpty(t, first)
}

func TestAGetSeesPastAnIntentWhoseResolutionIsStillQueued(t *testing.T) {
	t.Parallel()
	decided := 0
	w, a := withQueuedResolution(t, func(*sim.Host, *wire.DecidedRound) bool { decided++; return true })
	require.Equal(t, []int64{1}, w.counters(a))
	require.NotZero(t, decided)
}
