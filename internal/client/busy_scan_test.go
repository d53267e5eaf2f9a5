package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// 200 accounts in two arcs pay each other at random. No key is busy, and nothing fails.
func TestALedgerInUseCanBeScanned(t *testing.T) {
	t.Parallel()
	for _, perSecond := range []int{2, 20, 60} {
		t.Run(fmt.Sprint(perSecond, " transfers a second"), func(t *testing.T) {
			r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(26), 2)
			payer, auditor := r.NewApp("shop"), r.NewApp("shop")
			account := func() string { return fmt.Sprint("account", r.Rand().IntN(200)) }
			for i := range 200 {
				payer.Go(client.Txn{Ops: []client.Op{addOp(fmt.Sprint("account", i), 100)}})
			}
			r.Run(5 * time.Second)

			var transfers []*simring.Call
			var pages, failed int
			var last error
			var scan func(page client.Page, err error)
			cursor := ""
			scan = func(page client.Page, err error) {
				if pages++; err != nil {
					failed, last = failed+1, err
				} else {
					cursor = page.Next
				}
				auditor.Client.Scan(cursor, 0, 5*time.Second, scan)
			}
			for end := r.Elapsed() + time.Minute; r.Elapsed() < end; r.Run(time.Duration(r.Rand().ExpFloat64() * float64(time.Second) / float64(perSecond))) {
				transfers = append(transfers, payer.Go(client.Txn{Ops: []client.Op{addOp(account(), -1), addOp(account(), 1)}}))
				if len(transfers) == 2*perSecond {
					auditor.Client.Scan("", 0, 5*time.Second, scan)
				}
			}
			t.Logf("%d of %d pages failed: %v", failed, pages, last)
			failures := failed
			for _, transfer := range transfers {
				_, err := transfer.Wait()
				require.NoError(t, err)
			}
			require.Zero(t, failures)
		})
	}
}
