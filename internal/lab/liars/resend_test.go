package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The first sending commits. The resend comes within the hour, from a clock that is 29 minutes
// fast, and reaches only a liar.
func TestAResendWithinTheHourFromAFastClockAppliesOnce(t *testing.T) {
	t.Parallel()
	w := servers(t, 28)
	pay := client.Txn{RequestID: "invoice 17", Ops: []client.Op{{Kind: client.OpAdd, Key: "account", Amount: -30}}}
	_, err := w.writer.Go(pay).Wait()
	require.NoError(t, err)
	w.Run(35 * time.Minute)

	phone := w.Connect(w.Genesis.App("shop"), sim.HostConfig{ClockOffset: 29 * time.Minute})
	var kept *wire.Submit
	phone.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Step == wire.StepVote {
			kept = submit
			return nil
		}
		return m
	})
	_, err = phone.Go(pay).Wait()
	require.ErrorIs(t, err, &client.Error{Code: client.CodeOutcomeUnknown})
	_, err = w.writer.Go(pay).Wait() // as the error advises
	require.NoError(t, err)

	w.Run(28*time.Minute + 30*time.Second)
	w.Voters(0)[3].Process().Send(w.Coordinator(0).Addr(), kept)
	w.Run(5 * time.Second)
	got, err := w.reader.Get("account")
	require.NoError(t, err)
	require.EqualValues(t, -30, got.Number)
}
