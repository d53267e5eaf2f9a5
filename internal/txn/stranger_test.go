package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestNoArcSpeaksOfAnAttemptThatHasNoKeyThere(t *testing.T) {
	a, b, x, _ := twoArcs(t)
	halves := b.Split()
	party, stranger := halves[0], halves[1]
	request := a.request(add(x, 1), add(a.NameIn(party.Arc, 0), 1))
	for _, verdict := range []wire.Verdict{wire.VerdictRetry, wire.VerdictYes} {
		word, vote := wire.Result{Ticket: wire.Ticket{Body: request.Hash(), Step: wire.StepVote}, Verdict: verdict}, a.Vote(request)
		for _, entry := range []wire.Entry{vote, txn.Unsigned(wire.StepResolve, request), txn.Unsigned(wire.StepProbe, request)} {
			entry.Evidence = []wire.Receipt{party.Forge(word)}
			require.NoError(t, a.Admit(entry))
			entry.Evidence = append(entry.Evidence, stranger.Forge(word))
			require.ErrorContains(t, a.Admit(entry), "none of the transaction's keys")
		}
	}
}

// A lying arc can certify two sets of results for one block. Voters must still admit what Fill packs.
func TestTwoCertificatesOfOneBlockAreNotJoined(t *testing.T) {
	a, b, x, y := twoArcs(t)
	pool := txn.NewPool()
	for range 2 {
		request := a.request(add(x, 1), add(y, 1))
		no := b.Forge(wire.Result{Ticket: wire.Ticket{Body: request.Hash(), Step: wire.StepVote}, Verdict: wire.VerdictRetry})
		require.NoError(t, pool.Add(txn.Unsigned(wire.StepResolve, request, no), 0))
	}
	require.Len(t, a.Fill(pool, 0), 2)
}
