package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// partners is what other arcs have said, and what they were last told.
type partners struct {
	said               map[wire.Hash]txn.Urgency
	proposed, inTheWay []wire.Hash
}

func (p *partners) Urgency(body wire.Hash) txn.Urgency { return p.said[body] }

func (p *partners) Tell(proposed, inTheWay []wire.Hash) { p.proposed, p.inTheWay = proposed, inTheWay }

func queued(t *testing.T, a testArc, txns ...wire.Txn) (*txn.Pool, *partners) {
	pool, others := txn.NewPool(), &partners{said: map[wire.Hash]txn.Urgency{}}
	pool.Partners = others
	require.NoError(t, pool.Add(a.Vote(txns...), 0))
	return pool, others
}

func verdicts(receipts []wire.Receipt) (all []wire.Verdict) {
	for _, receipt := range receipts {
		all = append(all, resultOf(receipt).Verdict)
	}
	return all
}

func TestAVoteAcrossArcsWaitsForAnOlderIntentUnlessThatMayDeadlock(t *testing.T) {
	for ending, want := range map[string]wire.Verdict{"resolved": wire.VerdictYes, "in the way": wire.VerdictRetry, "no word": wire.VerdictRetry} {
		a, b, x, y := twoArcs(t)
		older, younger := a.request(put(x, "1"), put(y, "1")), a.request(put(x, "2"), put(y, "2"))
		a.expect(wire.VerdictYes, older)
		pool, others := queued(t, a, younger)
		now := time.Second
		require.Empty(t, a.Fill(pool, now))
		require.Empty(t, others.inTheWay)
		switch ending {
		case "resolved":
			a.resolve(older, b.expect(wire.VerdictYes, older))
		case "in the way":
			others.said[younger.Hash()] = txn.Urgency{InTheWay: true}
		default:
			now += 200 * time.Millisecond
		}
		require.Equal(t, []wire.Verdict{want}, verdicts(a.Fill(pool, now)), ending)
	}
}

func TestAnOlderVoteNamesTheIntentsThatKeepItWaiting(t *testing.T) {
	a, _, x, y := twoArcs(t)
	older, younger := a.request(get(x), get(y)), a.request(add(x, 1), add(y, 1))
	a.expect(wire.VerdictYes, younger)
	pool, others := queued(t, a, older)
	require.Empty(t, a.Fill(pool, 0))
	require.Empty(t, others.inTheWay)
	require.Empty(t, a.Fill(pool, 250*time.Millisecond))
	require.Equal(t, []wire.Hash{younger.Hash()}, others.inTheWay)
}

func TestReadersStopJoiningALockThatAWriteHasLongWaitedFor(t *testing.T) {
	a, _, x, y := twoArcs(t)
	a.expect(wire.VerdictYes, a.request(get(x), get(y)))
	pool, others := queued(t, a, a.request(add(x, 1), add(y, 1)), a.request(get(x), get(y)))
	require.Equal(t, []wire.Verdict{wire.VerdictYes}, verdicts(a.Fill(pool, 0)))
	late := a.request(get(x), get(y))
	require.NoError(t, pool.Add(a.Vote(late), time.Second))
	require.Empty(t, a.Fill(pool, time.Second))
	others.said[late.Hash()] = txn.Urgency{InTheWay: true}
	require.Len(t, a.Fill(pool, time.Second), 1, "the write may be waiting for it, through another")
}

func TestAVoteThatFollowsPassesOnlyReadsThatHaveNotWaitedLong(t *testing.T) {
	a, _, x, y := twoArcs(t)
	a.expect(wire.VerdictYes, a.request(add(x, 1), add(y, 1)))
	follower, other, late := a.request(add(x, 1), add(y, 1)), a.request(add(x, 1), add(y, 1)), a.request(add(x, 1), add(y, 1))
	pool, others := queued(t, a, follower, other)
	others.said[follower.Hash()], others.said[late.Hash()] = txn.Urgency{Follows: true}, txn.Urgency{Follows: true}
	read := a.query(get(x))
	require.Len(t, a.Fill(pool, 0, read), 1)
	require.Equal(t, []wire.Hash{follower.Hash()}, others.proposed)
	require.NoError(t, pool.Add(a.Vote(late), 0))
	require.Empty(t, a.Fill(pool, 250*time.Millisecond, read))
}

func TestAddsAreNotHeldForReadsOfAKeyWhoseIntentIsStuck(t *testing.T) {
	a, _, x, y := twoArcs(t)
	a.expect(wire.VerdictYes, a.request(add(x, 1), add(y, 1)))
	pool, _ := queued(t, a, a.request(add(x, 1), add(y, 1)))
	read := a.query(get(x))
	require.Empty(t, a.Fill(pool, 0, read))
	require.Len(t, a.Fill(pool, 1200*time.Millisecond, read), 1)
	require.NoError(t, pool.Add(a.Vote(a.request(add(x, 1), add(y, 1))), 4*time.Second))
	require.Len(t, a.Fill(pool, 4*time.Second, read), 1)
}

// One by one, they would never leave the key free.
func TestVotesThatAreHeldForReadsGoTogether(t *testing.T) {
	a, _, x, y := twoArcs(t)
	pool, _ := queued(t, a, a.request(add(x, 1), add(y, 1)))
	read := a.query(get(x))
	require.NoError(t, pool.Add(a.Vote(a.request(add(x, 1), add(y, 1))), time.Second))
	require.Empty(t, a.Fill(pool, time.Second, read))
	require.Len(t, a.Fill(pool, 1200*time.Millisecond, read), 2)
}
