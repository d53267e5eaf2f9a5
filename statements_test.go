package ringcohort_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestReportsSumToZeroAndAWatchMissesNothingWhileMembersPay(t *testing.T) {
	ctx, patient := t.Context(), []ringcohort.Option{ringcohort.Remember(""), ringcohort.Timeout(time.Minute)}
	connect := func(app *ringcohort.App, err error) *ringcohort.Client {
		require.NoError(t, err)
		db, err := ringcohort.Connect(app, patient...)
		require.NoError(t, err)
		t.Cleanup(func() { db.Close() })
		return db
	}
	file, err := ringcohort.LoadApp(peertest.Start(t, peertest.Config{Depth: new(uint8(2))}).OwnerFile(t))
	owner := connect(file, err)
	var phones []*ringcohort.Client
	for i := range 4 {
		invitation, err := owner.Invite(ctx, fmt.Sprint("m", i), 0)
		require.NoError(t, err)
		require.NoError(t, owner.OpenAccount(ctx, fmt.Sprint("m", i), ringcohort.Account{Currency: "hours", CreditLimit: 1 << 30}))
		phones = append(phones, connect(ringcohort.Join(ctx, invitation.Link, patient...)))
	}
	written, err := phones[1].Pay(ctx, phones[0].Address(), 5, "hours")
	require.NoError(t, err)
	receipt, err := json.Marshal(written.Receipt)
	require.NoError(t, err)
	proved, err := ringcohort.VerifyReceipt(file, receipt)
	require.NoError(t, err)
	first, err := phones[0].History(ctx, "", "hours", 0, 0)
	require.NoError(t, err)
	require.Len(t, first.Entries[0].Transaction, 32)
	require.True(t, strings.HasPrefix(proved.Transaction.String(), first.Entries[0].Transaction))

	const last = 1 << 20
	var paying, watching sync.WaitGroup
	var seen []ringcohort.Payment
	watching.Go(func() {
		balance := int64(5)
		for news, err := range phones[0].WatchAccount(ctx, "", "hours", first.Entries[0].ID) {
			assert.NoError(t, err)
			for _, p := range news.Entries {
				if balance += p.Amount; p.From == news.Address {
					balance -= 2 * p.Amount
				}
			}
			assert.True(t, news.More || balance == news.Balance.Balance)
			if seen = append(seen, news.Entries...); len(seen) > 0 && seen[len(seen)-1].Amount == last {
				return
			}
		}
	})
	busy, stop := context.WithCancel(ctx)
	defer stop()
	for i, phone := range phones {
		paying.Go(func() {
			for n := 0; busy.Err() == nil; n++ {
				_, err := phone.Pay(ctx, phones[(i+1+n%3)%4].Address(), int64(1+i), "hours")
				assert.NoError(t, err)
			}
		})
	}
	report := func(at time.Time) ringcohort.Report {
		for {
			report, err := owner.Report(ctx, "hours", at)
			if !errors.Is(err, ringcohort.ErrUnavailable) { // a starved machine may find no instant
				require.NoError(t, err)
				require.Len(t, report.Accounts, 4)
				require.Zero(t, report.Sum)
				return report
			}
		}
	}
	for range 3 {
		report(time.Time{})
		report(time.Now())
	}
	stop()
	paying.Wait()
	_, err = phones[1].Pay(ctx, phones[0].Address(), last, "hours")
	require.NoError(t, err)
	watching.Wait()
	whole, err := phones[0].Statement(ctx, "", "hours", time.Time{}, time.Time{})
	require.NoError(t, err)
	require.ElementsMatch(t, whole.Entries, append(seen, first.Entries...))
	cut := whole.Entries[len(whole.Entries)/2].Time
	early, err := phones[0].Statement(ctx, "", "hours", time.Time{}, cut)
	require.NoError(t, err)
	require.Equal(t, early.Closing, report(cut).Accounts[0].Balance)

	_, err = owner.Report(ctx, "eggs", time.Time{})
	require.ErrorIs(t, err, ringcohort.ErrNotFound)
	for _, err = range phones[0].WatchAccount(ctx, phones[1].Address(), "hours", 0) {
	}
	require.ErrorIs(t, err, ringcohort.ErrDenied)
}
