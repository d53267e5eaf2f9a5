package members_test

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (c *club) statement(of *simring.App, from, to time.Time) members.Statement {
	c.t.Helper()
	s, err := of.Members().Statement(c.t.Context(), "", coin, from, to)
	require.NoError(c.t, err)
	return s
}

// bringIn writes payments from bo into ada's history, as an import does.
func (c *club) bringIn(dates []time.Time) {
	account := client.AccountGroup(addressOf(c.ada), coin)
	for batch := range slices.Chunk(dates, client.MaxTxnSteps-1) {
		ops := []client.Op{{Kind: client.OpAdd, Key: client.Record{Kind: txn.RecordFunds, Of: account}.Key(), Amount: int64(len(batch))}}
		for _, date := range batch {
			entry, err := json.Marshal(client.PaymentRecord{From: addressOf(c.bo), To: addressOf(c.ada), Amount: 1, Time: wire.TimeOf(date)})
			require.NoError(c.t, err)
			ops = append(ops, client.Op{Kind: client.OpInsert, Key: client.Record{Kind: txn.RecordHistory, Of: account}.Key(), Value: entry})
		}
		c.must(c.owner.Go(client.OnRecords(client.Txn{Ops: ops})).Wait())
	}
}

func TestEveryCutOffSumsToZeroThoughPaymentsOverlapAndAClockIsWrong(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	all := []*simring.App{c.ada, c.bo, c.Connect(c.eve.File, sim.HostConfig{ClockOffset: 20 * time.Second})}
	for round := range 40 {
		for i, payer := range all {
			payer.Go(client.Txn{Ops: []client.Op{pay(all[(i+1+round%2)%3], int64(1+i))}})
		}
		byOwner := pay(c.eve, 1)
		byOwner.From = addressOf(c.bo).String()
		c.owner.Go(client.Txn{Ops: []client.Op{byOwner}})
		c.Run(70 * time.Millisecond)
	}
	c.Run(time.Minute)
	halves := map[string][]time.Time{}
	for i, member := range all {
		whole := c.statement(member, time.Time{}, time.Time{})
		require.Equal(t, []any{int64(0), c.books()[i], false}, []any{whole.Opening, whole.Closing, whole.Trimmed})
		for _, p := range whole.Entries {
			halves[p.Transaction] = append(halves[p.Transaction], p.Time)
		}
	}
	require.Greater(t, len(halves), 150)
	var dates []time.Time
	for _, times := range halves {
		require.Equal(t, []time.Time{times[0], times[0]}, times)
		dates = append(dates, times[0])
	}
	slices.SortFunc(dates, time.Time.Compare)
	for _, cut := range slices.Compact(dates) {
		var opening, closing int64
		for _, member := range all {
			s := c.statement(member, cut, cut.Add(time.Millisecond))
			opening, closing = opening+s.Opening, closing+s.Closing
		}
		require.Equal(t, []int64{0, 0}, []int64{opening, closing})
	}
}

func TestAPeriodTakesReadsByItsOwnPaymentsAndNotByTheHistorys(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.ada, c.bo = c.enrol("ada"), c.enrol("bo")
	const payments = 50_000
	dates := make([]time.Time, payments)
	for i := range dates {
		dates[i] = c.Now().Add(time.Duration(i-payments) * 10 * time.Minute).Truncate(time.Millisecond)
	}
	c.bringIn(dates)
	phone, reads := c.ada.Members(), 0
	do := phone.Do
	phone.Do = func(ctx context.Context, t client.Txn) (client.Reply, error) {
		reads++
		return do(ctx, t)
	}
	const month = 30 * 24 * 6
	for _, period := range []struct{ first, end, reads int }{{0, month, 2}, {20_000, 20_000 + month, 2}, {777, 800, 1}, {0, payments - 1, 13}} {
		reads = 0
		s, err := phone.Statement(t.Context(), "", coin, dates[period.first], dates[period.end])
		require.NoError(t, err)
		require.Equal(t, []int{period.first, period.end, period.end - period.first, period.reads}, []int{int(s.Opening), int(s.Closing), len(s.Entries), reads})
	}

	// A trim between its pages has it begin again.
	first := c.statement(c.ada, dates[5000], dates[5001]).Entries[0]
	phone.Do = func(ctx context.Context, request client.Txn) (client.Reply, error) {
		defer func() { require.NoError(t, c.admin.TrimHistory(ctx, "ada", coin, first.ID)) }()
		phone.Do = do
		return do(ctx, request)
	}
	s, err := phone.Statement(t.Context(), "", coin, dates[0], dates[6000])
	require.NoError(t, err)
	require.Equal(t, []any{true, int64(5001), int64(6000), 999}, []any{s.Trimmed, s.Opening, s.Closing, len(s.Entries)})
}

func TestAStatementSaysIfItsPeriodHasBeenTrimmed(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	c.must(c.bo.Do(pay(c.ada, 7)))
	both := c.statement(c.ada, time.Time{}, time.Time{}).Entries
	require.NoError(t, c.admin.TrimHistory(t.Context(), "ada", coin, both[1].ID))
	for _, payments := range []int{0, 1} {
		early, later := c.statement(c.ada, both[1].Time, time.Time{}), c.statement(c.ada, both[1].Time.Add(time.Millisecond), time.Time{})
		require.Equal(t, []any{true, false, payments}, []any{early.Trimmed, later.Trimmed, len(later.Entries)})
		c.must(c.ada.Do(pay(c.bo, 1)))
	}
	history, err := c.ada.Members().History(t.Context(), "", coin, 0, 0)
	require.NoError(t, err)
	require.Len(t, history.Entries, 2)
}

func TestOnlyAnAccountsHolderAndTheOwnerHaveItsStatement(t *testing.T) {
	t.Parallel()
	c := newClub(t, 1)
	_, err := c.eve.Members().Statement(t.Context(), addressOf(c.ada).String(), coin, time.Time{}, time.Time{})
	require.ErrorIs(t, err, errDenied)
	_, err = c.eve.Members().Report(t.Context(), coin, time.Time{})
	require.ErrorIs(t, err, errDenied)
	_, err = c.admin.Statement(t.Context(), "ada", coin, c.Now(), c.Now().Add(-time.Second))
	require.ErrorIs(t, err, errInvalid)
	s, err := c.admin.Statement(t.Context(), "ada", coin, time.Time{}, c.Now())
	require.NoError(t, err)
	require.EqualValues(t, -7, s.Closing)
}

func TestAPayeeHearsOfAPaymentAtOnce(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	var funds int64
	var watcher *client.Watcher
	key := client.Record{Kind: txn.RecordFunds, Of: client.AccountGroup(addressOf(c.bo), coin)}.Key()
	watcher = c.bo.Client.WatchRecord(key, c.bo.Timeout, func(got client.Result, err error) {
		require.NoError(t, err)
		funds = got.Number
		watcher.Next()
	})
	for paid := range int64(5) {
		c.Run(3 * time.Second)
		c.must(c.eve.Do(pay(c.bo, 1)))
		c.Run(500 * time.Millisecond)
		require.Equal(t, 108+paid, funds)
	}
}
