package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A lying coordinator runs a retraction without its secret, so the reader hears that its lock stands. It plays the secret later.
func TestAReadThatWasTakenBackIsOfOneInstant(t *testing.T) {
	for name, lies := range map[string]bool{"an honest coordinator": false, "a lying one": true} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, 2, simring.Servers(24))
			arcs := ring.Divide(1)
			x, y := s.keyIn(arcs[0]), s.keyIn(arcs[1])
			transfer := client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: x, Amount: -1}, addTo(y)}}
			audit := client.Txn{Checks: []client.Check{{Key: x, Exists: new(true)}}, Ops: []client.Op{getOf(x), getOf(y)}}
			reader := s.NewApp("shop")
			_, err := s.app.Go(transfer).Wait()
			require.NoError(t, err)
			before, err := reader.Go(audit).Wait()
			require.NoError(t, err)

			var kept *wire.Submit
			liar := s.Coordinator(arcs[0].Start)
			s.Filter(func(from, to *sim.Host, m wire.Message) bool {
				submit, ok := m.(*wire.Submit)
				if !ok {
					return true
				}
				entry := &submit.Entries[0]
				if from == reader.Host && entry.Step == wire.StepProbe && len(entry.Signed.Words) > 0 {
					kept = new(*submit)
					if kept.Entries = slices.Clone(submit.Entries); lies {
						entry.Signed.Words = nil
					}
				}
				slow := arcs[1].Contains(submit.Position) && entry.Step == wire.StepVote && len(entry.Signed.Txns[0].Checks) > 0
				return !slow
			})
			call := reader.Go(audit)
			require.True(t, s.RunUntil(3*time.Second, func() bool { return kept != nil }), "set-up: it is taken back")
			s.Run(600 * time.Millisecond)
			accomplice := s.app.Process()
			accomplice.After(0, func() { accomplice.Send(liar.Addr(), kept) })
			s.Run(300 * time.Millisecond)
			paid := s.app.Go(transfer)
			s.Run(time.Second)
			s.Filter(nil)
			after, err := call.Wait()
			require.NoError(t, err)
			_, err = paid.Wait()
			require.NoError(t, err)
			sum := func(r client.Reply) int64 { return r.Results[0].Number + r.Results[1].Number }
			require.Equal(t, sum(before), sum(after), "the read saw half of a transfer")
		})
	}
}
