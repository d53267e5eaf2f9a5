package ringcohort_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestTheReceiptOfAWriteAcrossArcsCanBeSavedAtOnceOrAfterClose(t *testing.T) {
	t.Parallel()
	app := peertest.Start(t, peertest.Config{Depth: new(uint8(1))}).App
	var write ringcohort.Txn
	for i := range 40 {
		write.Ops = append(write.Ops, ringcohort.Op{Kind: ringcohort.OpAdd, Key: fmt.Sprint("account", i), Amount: 1})
	}
	for _, when := range []string{"at once", "after Close", "asked for"} {
		db, err := ringcohort.Connect(app)
		require.NoError(t, err)
		defer db.Close()
		write.NeedsReceipt = when == "asked for"
		reply, err := db.Do(t.Context(), write)
		require.NoError(t, err)
		if when == "after Close" {
			require.NoError(t, db.Close())
		}
		file, err := json.Marshal(reply.Receipt)
		require.NoError(t, err, when)
		proved, err := ringcohort.VerifyReceipt(app, file)
		require.NoError(t, err, when)
		require.Len(t, proved.Arcs, 2)
	}
}
