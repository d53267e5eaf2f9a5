package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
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
func (w *world) verdictsOf(app *simring.App, a, b string) (verdicts [2]wire.Verdict) {
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		if receipt, ok := m.(*wire.Receipt); ok && to == app.Host {
			for i, key := range []string{a, b} {
				if result := &receipt.Results[0].Result; result.Ticket.Step == wire.StepVote && result.Arc.Contains(app.Position(key)) {
					verdicts[i] = result.Verdict
				}
			}
		}
		return true
	}
	_, err := app.Go(addToBoth(a, b)).Wait()
	require.NoError(w.t, err)
	return verdicts
}

func TestANewClientAsksTheBusiestKeyLast(t *testing.T) {
	const intent, last = wire.VerdictYes, wire.VerdictCommitted
	for name, c := range map[string]struct {
		reads [2]int
		want  [2]wire.Verdict
	}{
		"quiet":     {[2]int{2, 5}, [2]wire.Verdict{intent, intent}},
		"one busy":  {[2]int{2, 40}, [2]wire.Verdict{intent, last}},
		"both busy": {[2]int{90, 40}, [2]wire.Verdict{last, intent}},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b := twoArcs(t)
			w.SetChaos(sim.Chaos{})
			w.keepReading(map[string]int{a: c.reads[0], b: c.reads[1]}, a, b)
			require.Equal(t, c.want, w.verdictsOf(w.NewApp("shop"), a, b))
		})
	}
}
