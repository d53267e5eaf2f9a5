package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// A write with a long timeout is held up on its way, and its caller gives up. Another client resends it with a short
// timeout, and is told `full`. Room is then freed, and the first sending arrives.
func TestAWriteWhoseResendWasToldFullDoesNotApply(t *testing.T) {
	t.Parallel()
	t.Run("cancelled", func(t *testing.T) { resendToAFullApp(t, true, 0) })
	t.Run("still running", func(t *testing.T) { resendToAFullApp(t, false, 0) })
}

func TestACallThatIsCutOffForLongDoesNotApplyAfterItsResendWasToldFull(t *testing.T) {
	t.Parallel()
	resendToAFullApp(t, false, 70*time.Second)
}

func resendToAFullApp(t *testing.T, cancels bool, longer time.Duration) {
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(19), 1)
	file := *r.Genesis.App("shop")
	file.Grant.Card.QuotaBytes = 100_000
	file.Grant.Card = identity.Admit(r.Genesis.ID, r.Genesis.Admission, file.Grant.Card)
	first, second := r.Connect(&file, sim.HostConfig{}), r.Connect(&file, sim.HostConfig{})
	require.NoError(t, first.Put("old", string(make([]byte, 95_000))))
	save := client.Txn{RequestID: "upload 17", Ops: []client.Op{{Kind: client.OpPut, Key: "new", Value: make([]byte, 10_000)}}}

	release := first.HoldUp()
	first.Timeout = 30*time.Second + longer
	call := first.Go(save)
	r.Run(time.Second)
	if cancels {
		call.Cancel()
		first.Intercept(nil)
	}

	_, err := second.Go(save).Wait()
	require.ErrorIs(t, err, &client.Error{Code: client.CodeFull})
	_, err = second.Do(client.Op{Kind: client.OpDelete, Key: "old"})
	require.NoError(t, err)
	r.Run(longer)
	first.Intercept(nil)
	release()
	r.Run(2 * time.Second)
	got, err := second.Get("new")
	require.NoError(t, err)
	require.Zero(t, got.Version, "the request was refused as full, and then applied")

	_, err = second.Go(save).Wait()
	require.NoError(t, err, "the id can still be used once there is room")
}
