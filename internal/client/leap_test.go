package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const year = 365 * 24 * time.Hour

func step(r *simring.Ring, by time.Duration) {
	for _, h := range r.Hosts() {
		h.StepClock(by)
	}
}

// Every clock is a year ahead for two and a half hours, in which only the lower arc is written to.
func TestClocksThatWereAheadForHoursLeaveNothingBroken(t *testing.T) {
	t.Parallel()
	leapForHours(t, 15, 10*time.Minute)
}

// All of the lower arc's leap settles, so only the upper arc begins an era.
func TestAnArcInANewEraSharesTransactionsWithOneWhoseLeapHasSettled(t *testing.T) {
	t.Parallel()
	leapForHours(t, 170, time.Minute)
}

func leapForHours(t *testing.T, writes int, gap time.Duration) {
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(20), 2)
	app := r.NewApp("shop")
	a, b := keyInHalf(app, 0, "account"), keyInHalf(app, 1, "account")
	_, err := app.Do(addOp(a, 100), addOp(b, 100))
	require.NoError(t, err)
	r.Run(5 * time.Second)

	step(r, year)
	for range writes {
		_, err = app.Do(addOp(a, 0))
		require.NoError(t, err)
		r.Run(gap)
	}
	step(r, -year)
	r.Run(10 * time.Minute)

	var errs []error
	for _, step := range []struct {
		name string
		ops  []client.Op
	}{
		{"a write to the lower arc", []client.Op{addOp(a, 0)}},
		{"a write to the upper arc", []client.Op{addOp(b, 0)}},
		{"a transfer", []client.Op{addOp(a, -1), addOp(b, 1)}},
		{"a read of both", []client.Op{getOp(a), getOp(b)}},
		{"a read of both", []client.Op{getOp(a), getOp(b)}},
	} {
		for _, id := range []string{"", step.name} { // a new client's own id needs the voters' clocks
			call := r.NewApp("shop").Go(client.Txn{RequestID: id, Ops: step.ops})
			_, err := call.Wait()
			t.Logf("%s: %v after %v", step.name, err, call.Took)
			errs = append(errs, err)
			r.Run(10 * time.Second)
		}
	}
	require.NoError(t, errors.Join(errs...))
}

// Every clock is a year ahead for a few seconds. A write of that time reaches only a liar, and its
// sender resends it as the error advises. A year later the liar hands it to the coordinator.
func TestAnAttemptSignedDuringALeapAppliesOnce(t *testing.T) {
	t.Parallel()
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(19), 1)
	app := r.NewApp("shop")
	_, err := app.Do(addOp("account", 100))
	require.NoError(t, err)

	step(r, year)
	leapt := r.Elapsed()
	require.NoError(t, app.Put("other", "v"))
	var kept *wire.Submit
	app.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Step == wire.StepVote {
			kept = submit
			return nil
		}
		return m
	})
	pay := client.Txn{RequestID: "invoice 17", Ops: []client.Op{addOp("account", -30)}}
	_, err = app.Go(pay).Wait()
	require.ErrorIs(t, err, &client.Error{Code: client.CodeOutcomeUnknown})
	app.Intercept(nil)
	step(r, -year)
	r.Run(time.Minute)
	_, err = app.Go(pay).Wait()
	require.NoError(t, err)

	for range 20 { // the id is forgotten
		r.Run(10 * time.Minute)
		require.NoError(t, app.Put("other", "v"))
	}
	step(r, year-(r.Elapsed()-leapt)) // the rest of the year passes
	kept.Cohort = r.Arc(0).Cohort
	r.Voters(0)[3].Process().Send(r.Coordinator(0).Addr(), kept)
	r.Run(5 * time.Second)
	got, err := r.NewApp("shop").Get("account")
	require.NoError(t, err)
	require.EqualValues(t, 70, got.Number)
}

// Every clock is a year ahead for a few seconds, in which a write gets `full`. Its sender makes room,
// and sends it again once the clocks are right.
func TestARequestRefusedDuringALeapCanBeSentAgain(t *testing.T) {
	t.Parallel()
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(19), 1)
	file := *r.Genesis.App("shop")
	file.Grant.Card.QuotaBytes = 100_000
	file.Grant.Card = identity.Admit(r.Genesis.ID, r.Genesis.Admission, file.Grant.Card)
	app := r.Connect(&file, sim.HostConfig{})
	require.NoError(t, app.Put("old", string(make([]byte, 60_000))))

	step(r, year)
	save := client.Txn{RequestID: "upload 17", Ops: []client.Op{{Kind: client.OpPut, Key: "new", Value: make([]byte, 60_000)}}}
	_, err := app.Go(save).Wait()
	require.ErrorIs(t, err, &client.Error{Code: client.CodeFull})
	step(r, -year)
	r.Run(10 * time.Minute)

	app = r.Connect(&file, sim.HostConfig{})
	_, err = app.Do(client.Op{Kind: client.OpDelete, Key: "old"})
	require.NoError(t, err)
	var farthest wire.Time
	app.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Step == wire.StepVote {
			farthest = max(farthest, submit.Entries[0].Signed.Txns[0].Deadline)
		}
		return m
	})
	_, err = app.Go(save).Wait()
	lead := time.Duration(farthest-wire.TimeOf(r.Now())) * time.Millisecond
	t.Logf("the resend gave %v, and signed an attempt dated %v ahead", err, lead)
	require.Less(t, lead, 31*time.Minute)
	require.NoError(t, err)
}
