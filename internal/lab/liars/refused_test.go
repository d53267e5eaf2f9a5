package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// These are the checks that agreement makes beyond package safety's: of what a block holds, and of
// blocks that come with no proposal.

func TestABlockThatBreaksARuleGetsNoVote(t *testing.T) {
	t.Parallel()
	later := func(d time.Duration) func(*wire.Block) { return func(b *wire.Block) { b.Time = b.Time.Add(d) } }
	unsigned := wire.Entry{Step: wire.StepVote, Signed: wire.Signed{Txns: []wire.Txn{{Ops: []wire.Op{{Kind: wire.OpPut}}}}}}
	for name, edit := range map[string]func(*wire.Block){
		"its time goes back":        later(-time.Hour),
		"its time is ahead":         later(time.Minute),
		"it says full":              func(b *wire.Block) { b.Full = true },
		"it is too large":           func(b *wire.Block) { b.Entries = probes(1, 9) },
		"an entry is not its app's": func(b *wire.Block) { b.Entries = []wire.Entry{unsigned} },
		"nobody approved its heirs": func(b *wire.Block) { b.Next = []wire.Cohort{{Voters: []wire.Member{{Public: true}}}} },
	} {
		t.Run(name, func(t *testing.T) {
			p := takeOver(servers(t, voters))
			require.True(t, p.getsVotes(p.propose(p.high, later(time.Second))))
			require.False(t, p.getsVotes(p.propose(p.high, edit)))
		})
	}
}

// Time that stood still would keep requests from expiring.
func TestEntriesDatedLongAgoGetNoVote(t *testing.T) {
	t.Parallel()
	p := takeOver(servers(t, voters))
	then := wire.TimeOf(p.Now())
	p.Run(6 * time.Minute)
	require.True(t, p.getsVotes(p.propose(p.high, func(b *wire.Block) { b.Time = then })))
	require.False(t, p.getsVotes(p.propose(p.high, func(b *wire.Block) { b.Time, b.Entries = then, probes(1, 1) })))
}

// The next cohort starts from the state at the block that names it, so a later write would be lost.
func TestNothingIsWrittenAfterTheBlockThatEndsAnEpoch(t *testing.T) {
	t.Parallel()
	w := servers(t, 28)
	w.round()
	liar, voter := w.Coordinator(0), w.Voters(0)[5]
	var ending, after wire.Round
	liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		p, ok := m.(*wire.Proposal)
		switch {
		case ok && len(p.Block.Next) > 0:
			ending = p.Block.Round
		case ok && ending != wire.Round{} && p.Block.Round == ending.Next():
			after = p.Block.Round
			return edited(p, func(b *wire.Block) {
				b.Entries = []wire.Entry{txn.Unsigned(wire.StepProbe, wire.Txn{Ops: []wire.Op{{Kind: wire.OpPut}}})}
			})
		}
		return m
	})
	signed := map[wire.Round]bool{}
	voter.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if ballot, ok := m.(*wire.Ballot); ok {
			signed[ballot.Round] = true
		}
		return m
	})
	w.Voters(0)[8].Leave()
	require.True(t, w.RunUntil(2*time.Minute, func() bool { return after != wire.Round{} }))
	w.Run(100 * time.Millisecond)
	require.True(t, signed[ending])
	require.False(t, signed[after])
}

// The coordinator hides a resolution that nobody certified among those that a round of reads relies on.
func TestAReadRestsOnlyOnProvedResolutions(t *testing.T) {
	t.Parallel()
	p := takeOver(servers(t, voters))
	signs := func(entries ...wire.Entry) bool {
		clear(p.heard)
		round := wire.ReadRound{Cohort: p.cohort, Height: p.Arc(0).Height, Queries: []wire.Query{{Ops: []wire.Op{{Kind: wire.OpGet}}}}}
		p.tell(p.voters[1:2], &wire.DecidedRound{Round: round, Entries: entries})
		p.Run(time.Second)
		return len(heardOf[*wire.ReadBallot](p)) > 0
	}
	require.True(t, signs())
	forged := wire.Receipt{Cert: *p.high, Results: []wire.Proven{{Result: wire.Result{Verdict: wire.VerdictCheckFailed}}}}
	require.False(t, signs(txn.Unsigned(wire.StepResolve, wire.Txn{Ops: []wire.Op{{Kind: wire.OpPut}}}, forged)))
}

// A holder's results are wrong, as if its disk had rotted. It must not go on from them.
func TestAHolderWhoseResultsDifferStops(t *testing.T) {
	t.Parallel()
	w := servers(t, 28)
	w.round()
	w.Run(3 * time.Second)
	rotten := w.Voters(0)[9]
	rotten.Disk().Write(nil, txn.Ranges(ring.Arc{})...)
	_, err := w.writer.Do(client.Op{Kind: client.OpAdd, Key: "{g}count", Amount: 1})
	require.NoError(t, err)
	require.True(t, w.RunUntil(time.Second, func() bool { return rotten.Holding(0).Copying }))
}
