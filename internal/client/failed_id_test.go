package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
)

// From the sixth on, the payee is read so often that its arc asks to vote last.
func TestTheIDOfAFailedTransferIsUsedUpAtABusyPayee(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	payer, payee := keyInHalf(app, 0, "a"), keyInHalf(app, 1, "b")
	take := addOp(payer, -5)
	take.Min = new(int64)
	for i := range 10 {
		for j := 0; j < 60 && i >= 5; j++ {
			app.Go(client.Txn{Ops: []client.Op{getOp(payee)}})
			r.Run(5 * time.Millisecond)
		}
		id := fmt.Sprint("payment ", i)
		_, err := app.Go(client.Txn{RequestID: id, Ops: []client.Op{take, addOp(payee, 5)}}).Wait()
		require.ErrorIs(t, err, &client.Error{Code: client.CodeCheckFailed})
		_, err = app.Go(client.Txn{RequestID: id, Ops: []client.Op{addOp(payee, 1)}}).Wait()
		require.ErrorIs(t, err, &client.Error{Code: client.CodeInvalid}, id)
	}
}
