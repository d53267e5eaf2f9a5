package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
)

func TestALockAcrossACutIsNotBlamedOnItsSoundArc(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	low, high := keyInHalf(app, 0, "a"), keyInHalf(app, 1, "b")
	_, err := app.Do(addOp(low, 1), addOp(high, 1))
	require.NoError(t, err)
	r.Run(time.Second)
	silenceUpperHalf(r)
	app.Go(client.Txn{NeedsReceipt: true, Ops: []client.Op{addOp(low, 1), addOp(high, -1)}}) // so it is not taken back
	r.Run(time.Second)
	for _, op := range []client.Op{getOp(low), {Kind: client.OpDelete, Key: low}} {
		_, err = app.Do(op)
		require.ErrorContains(t, err, "may be locked", op.Kind)
		require.NotContains(t, err.Error(), "voters answered")
	}
	_, err = app.Get(high)
	require.ErrorContains(t, err, "voters answered")
}
