package liars_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The coordinator commits nothing, and tells every client that it is overloaded. No other voter
// knows that a write waits until a client turns to it, however soon each request is given up.
func TestACoordinatorThatSaysOverloadedCannotKeepAClientFromTheOthers(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second} {
		w := servers(t, voters)
		w.round()
		liar, cohort := w.Coordinator(0), w.Arc(0).Cohort
		var client host.Addr
		liar.Intercept(func(to host.Addr, m wire.Message) wire.Message {
			if to.ID == w.writer.ID() {
				client = to
			}
			return m
		})
		require.NoError(t, w.writer.Put("k", "v"))
		w.Filter(func(from, to *sim.Host, m wire.Message) bool {
			submit, ok := m.(*wire.Submit)
			if ok && to == liar.Host && from == w.writer.Host {
				liar.Process().Send(client, &wire.Refusal{Cohort: cohort, Reason: wire.ReasonOverloaded, Requests: txn.Bodies(submit.Entries)})
			}
			return !ok || to != liar.Host
		})
		w.writer.Timeout = timeout
		began := w.Elapsed()
		for w.writer.Put("k", "v") != nil {
			require.Less(t, w.Elapsed()-began, 20*time.Second, "with a timeout of %v", timeout)
		}
	}
}

// The coordinator and those next in turn all say that they are overloaded, to a client whose writes keep coming.
func TestLiarsThatSayOverloadedCannotKeepABusyClientFromTheOthers(t *testing.T) {
	t.Parallel()
	for _, liars := range []int{3, faults} {
		for _, timeout := range []time.Duration{time.Second, 5 * time.Second} {
			w := servers(t, voters)
			w.round()
			gang, cohort := w.nextCoordinators()[:liars], w.Arc(0).Cohort
			var client host.Addr
			gang[0].Intercept(func(to host.Addr, m wire.Message) wire.Message {
				if to.ID == w.writer.ID() {
					client = to
				}
				return m
			})
			require.NoError(t, w.writer.Put("k", "v"))
			w.Filter(func(from, to *sim.Host, m wire.Message) bool {
				submit, ok := m.(*wire.Submit)
				if !ok || !slices.Contains(simring.Hosts(gang...), to) {
					return true
				}
				if from == w.writer.Host {
					for _, liar := range gang {
						liar.Process().Send(client, &wire.Refusal{Cohort: cohort, Reason: wire.ReasonOverloaded, Requests: txn.Bodies(submit.Entries)})
					}
				}
				return false
			})
			w.writer.Timeout = timeout
			var calls []*simring.Call
			for began := w.Elapsed(); !slices.ContainsFunc(calls, func(c *simring.Call) bool { return c.Done && c.Err == nil }); w.Run(200 * time.Millisecond) {
				require.Less(t, w.Elapsed()-began, time.Duration(liars)*7*time.Second, "%d liars, and a timeout of %v", liars, timeout)
				calls = append(calls, w.writer.Go(putAll("", "v", fmt.Sprint("k", len(calls)))))
			}
		}
	}
}
