package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// countedPost counts the requests for votes, signed or not, that it is given.
type countedPost struct {
	worldPost
	votes *int
}

func (p countedPost) submit(at ring.Position, entry wire.Entry, insists bool, done func(courier.Delivery)) errand {
	if entry.Step == wire.StepVote || entry.Step == wire.StepProbe {
		*p.votes++
	}
	return p.worldPost.submit(at, entry, insists, done)
}

// An intent waits for an arc that is out, while other intents come and go.
func TestABackupFinisherRestsBetweenTriesOnABusyArc(t *testing.T) {
	const seat, cut = 18, 20 * time.Minute
	w, d, x, y := bank(t)
	w.abandon(d, transfer(x, y, 30))
	a, other, votes := w.arcs[0], w.arcs[1], 0
	other.out = true
	a.finisher.Stop()
	backup := newFinisher(w, countedPost{w.newPost(false), &votes}, w.State, a.Context.Arc, 1+seat)
	var last wire.Hash
	for i := range int(cut / time.Second) {
		next, id := wire.Hash{}, txntest.ID(i)
		copy(next[:], id[:])
		backup.Committed([]wire.Result{
			{Ticket: wire.Ticket{Body: next, Step: wire.StepVote}, Verdict: wire.VerdictYes},
			{Ticket: wire.Ticket{Body: last, Step: wire.StepResolve}, Verdict: wire.VerdictDone},
		})
		last = next
		w.pass(time.Second)
	}
	require.NotZero(t, votes)
	require.LessOrEqual(t, votes, 2*int(cut/backup.delay), "each try asks two arcs")

	other.out = false
	w.pass(backup.delay + 3*jobTime)
	require.Zero(t, w.intents())
}
