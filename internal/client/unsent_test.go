package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A busy client's first attempts get a certified no, here for a slow clock. It signs their second
// attempts in one batch, and some time out before they are sent. The coordinator has the first
// attempts and the batch's signature, and that is all it needs to have the unsent ones applied.
func TestAWriteThatEndsUnavailableIsNeverApplied(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(19), Arcs: 1, Settings: wire.Settings{Voters: 19, ArcPeers: 1000},
	})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	app, liar := r.NewApp("shop"), r.Coordinator(0)
	require.NoError(t, app.Put("warm", "up"))
	app.StepClock(-time.Minute)

	// The liar uses only what the client sends to it.
	var seen []wire.Signed
	r.Filter(func(from, to *sim.Host, m wire.Message) bool {
		if submit, ok := m.(*wire.Submit); ok && from == app.Host && to == liar.Host {
			for i := range submit.Entries {
				seen = append(seen, submit.Entries[i].Signed)
			}
		}
		return true
	})
	var calls []*simring.Call
	for i := range 200 {
		app.Timeout = []time.Duration{time.Second, 5 * time.Second}[i%2]
		calls = append(calls, app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: fmt.Sprint("account", i), Amount: -30}}}))
	}
	// The client's process stalls for a second, soon after the first refusals have come.
	r.Run(100 * time.Millisecond)
	before := app.Traffic().BytesIn
	require.True(t, r.RunUntil(time.Second, func() bool { return app.Traffic().BytesIn > before+2000 }), "set-up: the receipts come")
	r.Run(11 * time.Millisecond)
	app.Freeze()
	r.Run(time.Second)
	app.Thaw()
	r.Run(500 * time.Millisecond)

	var sent []wire.Txn
	for _, signed := range seen {
		sent = append(sent, signed.Txns...)
	}
	var rebuilt []wire.Entry
	for _, signed := range seen {
		for _, guess := range sent {
			guess.Attempt, guess.Deadline = guess.Attempt+1, signed.Txns[0].Deadline
			isGuess := func(other wire.Txn) bool { return other.ID == guess.ID && other.Attempt == guess.Attempt }
			if slices.Contains(signed.Bodies, guess.Hash()) && !slices.ContainsFunc(sent, isGuess) {
				entry := wire.Entry{Step: wire.StepVote, Signed: signed}
				entry.Signed.Txns = []wire.Txn{guess}
				rebuilt = append(rebuilt, entry)
			}
		}
	}
	t.Logf("the liar rebuilt %d attempts that it was never sent", len(rebuilt))
	if len(rebuilt) > 0 {
		other := r.Voters(0)[5]
		liar.Process().Send(other.Addr(), &wire.Submit{Cohort: r.Arc(0).Cohort, Entries: rebuilt})
	}
	r.Run(10 * time.Second)

	reader, refused, applied := r.NewApp("shop"), 0, 0
	for i, call := range calls {
		require.True(t, call.Done)
		if errors.Is(call.Err, &client.Error{Code: client.CodeUnavailable}) {
			got, err := reader.Get(fmt.Sprint("account", i))
			require.NoError(t, err)
			if refused++; got.Found {
				applied++
			}
		}
	}
	require.Zero(t, applied, "of %d writes that ended unavailable, these were applied", refused)
}
