package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// keepReading has another client get keys, each so many times a second, for a few seconds.
func (w *world) keepReading(rates map[string]int, keys ...string) {
	reader := w.NewApp("shop")
	for tick := range 400 {
		for _, key := range keys {
			if tick*rates[key]%100 < rates[key] {
				reader.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: key}}})
			}
		}
		w.Run(10 * time.Millisecond)
	}
}

// verdictsOf runs a transaction, and gives what the arcs of two keys voted.
func (w *world) verdictsOf(app *simring.App, a, b string, more ...client.Op) (verdicts [2]wire.Verdict) {
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		if shortcut, ok := m.(*wire.Shortcut); ok && shortcut.Certified != nil { // the last arc would then vote before its client asks
			return false
		}
		if receipt, ok := m.(*wire.Receipt); ok && to == app.Host {
			for i, key := range []string{a, b} {
				if result := &receipt.Results[0].Result; result.Ticket.Step == wire.StepVote && result.Arc.Contains(app.Position(key)) {
					verdicts[i] = result.Verdict
				}
			}
		}
		return true
	}
	_, err := app.Do(append(addToBoth(a, b).Ops, more...)...)
	require.NoError(w.t, err)
	return verdicts
}

func TestANewClientAsksTheBusiestKeyLast(t *testing.T) {
	t.Parallel()
	const intent, last = wire.VerdictYes, wire.VerdictCommitted
	for name, c := range map[string]struct {
		reads [2]int
		gets  bool
		want  [2]wire.Verdict
	}{
		"quiet":                      {[2]int{2, 5}, false, [2]wire.Verdict{intent, intent}},
		"one busy":                   {[2]int{2, 40}, false, [2]wire.Verdict{intent, last}},
		"both busy":                  {[2]int{90, 40}, true, [2]wire.Verdict{last, intent}},
		"but a payment's goes first": {[2]int{90, 40}, false, [2]wire.Verdict{intent, intent}},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b := twoArcs(t)
			w.SetChaos(sim.Chaos{})
			w.keepReading(map[string]int{a: c.reads[0], b: c.reads[1]}, a, b)
			var more []client.Op
			if c.gets {
				more = []client.Op{{Kind: client.OpGet, Key: a}}
			}
			require.Equal(t, c.want, w.verdictsOf(w.NewApp("shop"), a, b, more...))
		})
	}
}

// acquainted has two arcs that have shared transactions, and so know each other's coordinators.
func acquainted(t *testing.T) (w *world, a, b string) {
	w, a, b = twoArcs(t)
	w.SetChaos(sim.Chaos{})
	for range 3 {
		_, err := w.app.Go(citing(addToBoth(a, b))).Wait()
		require.NoError(t, err)
		w.Run(time.Second)
	}
	return w, a, b
}

func TestCoordinatorsFinishATransferBetweenThemselves(t *testing.T) {
	t.Parallel()
	for name, reads := range map[string]int{"at once": 0, "one last": 40} {
		t.Run(name, func(t *testing.T) {
			w, a, b := acquainted(t)
			w.keepReading(map[string]int{b: reads}, b)
			w.pass = func(_, to *sim.Host, _ wire.Message) bool { return to != w.app.Host }
			call := w.app.Go(citing(addToBoth(a, b)))
			w.Run(10 * time.Millisecond)
			call.Cancel()
			w.Run(500 * time.Millisecond)
			reader := w.NewApp("shop")
			reader.Timeout = 600 * time.Millisecond // less than a finisher would take
			for _, key := range []string{a, b} {
				got, err := reader.Get(key)
				require.NoError(t, err)
				require.EqualValues(t, 4, got.Number)
			}
		})
	}
}

func TestGoingLastCostsLessWithShortcutsAndWorksWithout(t *testing.T) {
	t.Parallel()
	took := map[string]time.Duration{}
	for name, change := range map[string]func(*wire.Shortcut) wire.Message{
		"true": func(m *wire.Shortcut) wire.Message { return m },
		"lost": func(*wire.Shortcut) wire.Message { return nil },
		"forged": func(m *wire.Shortcut) wire.Message {
			if m.Votes == nil {
				return m
			}
			forged, no := *m, m.Votes.Results[0]
			no.Result.Verdict = wire.VerdictFull
			forged.Votes = &wire.Receipt{Cert: m.Votes.Cert, Results: []wire.Proven{no}}
			return &forged
		},
	} {
		w, a, b := acquainted(t)
		for _, p := range w.Peers {
			p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
				if shortcut, ok := m.(*wire.Shortcut); ok {
					return change(shortcut)
				}
				return m
			})
		}
		w.keepReading(map[string]int{b: 40}, b)
		call := w.app.Go(addToBoth(a, b))
		_, err := call.Wait()
		require.NoError(t, err, name)
		require.Equal(t, []int64{4, 4}, w.counters(a, b), name)
		took[name] = call.Took
	}
	require.Less(t, took["true"], took["lost"]*5/6, "4.5 round trips in place of 6")
}

func TestCoordinatorsSayNothingOfATransferThatNeitherWaitsFor(t *testing.T) {
	t.Parallel()
	for reads, wanted := range map[int]bool{0: false, 40: true, 99: false} {
		w, a, b := acquainted(t)
		w.keepReading(map[string]int{b: reads}, b)
		told := false
		w.pass = func(_, _ *sim.Host, m wire.Message) bool {
			_, is := m.(*wire.Shortcut)
			told = told || is
			return true
		}
		_, err := w.app.Go(addToBoth(a, b)).Wait()
		require.NoError(t, err)
		require.Equal(t, wanted, told, reads)
	}
}

func TestABusyArcShowsLifeWithNoCertificateToAClientThatIsAboutToGiveItsWord(t *testing.T) {
	t.Parallel()
	w, a, b := acquainted(t)
	other, seen := w.NewApp("shop"), map[string]int{}
	pay := func() {
		for range 100 {
			other.Go(addToBoth("quiet", b))
			w.Run(20 * time.Millisecond)
		}
		call := w.app.Go(addToBoth(a, b))
		for !call.Done {
			other.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: b}}})
			w.Run(20 * time.Millisecond)
		}
		require.NoError(t, call.Err)
	}
	pay()
	pay()
	w.app.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Step == wire.StepProbe {
			seen["probes"]++
		}
		return m
	})
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		if _, ok := m.(*wire.Life); ok && to == w.app.Host {
			seen["certificates"]++
		} else if _, ok := m.(*wire.AskLast); ok && to == w.app.Host {
			seen["words"]++
		}
		return true
	}
	for seen["probes"] == 0 && seen["words"] < 5 {
		pay()
	}
	require.Equal(t, 1, seen["probes"])
	require.Zero(t, seen["certificates"])
	require.Positive(t, seen["words"])
}
