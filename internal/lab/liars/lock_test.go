package liars_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A lying coordinator has one voter rely on a certificate that nobody else knows, and falls silent. Five more liars
// help to open terms from below it, and vote for nothing. So every block needs that voter, whose timeouts are lost.
func TestAVoterThatIsLockedAloneCostsOneTerm(t *testing.T) {
	t.Parallel()
	p := takeOver(servers(t, 28))
	hidden := p.certify(p.high)
	locked, silent := p.voters[voters-faults-1], p.voters[voters-faults+1:]
	child := wire.Block{Round: hidden.Vote.Round.Next(), Height: hidden.Vote.Height + 1, Parent: hidden.Vote.Block, Time: wire.TimeOf(p.Now())}
	p.tell(p.voters[voters-faults-1:voters-faults], &wire.Proposal{Cohort: p.cohort, Block: child, Certified: hidden})
	require.True(t, p.getsVotes(wire.Vote{Round: child.Round}), "set-up: it signs the vote to commit")

	p.peer.Kill()
	p.Filter(func(from, _ *sim.Host, m wire.Message) bool {
		switch m.(type) {
		case *wire.Timeout:
			return from != locked.Host
		case *wire.Ballot:
			return !slices.Contains(silent, p.Peer(from.ID()))
		}
		return true
	})
	require.NoError(t, p.writer.Put("after", "the liar"))
	require.LessOrEqual(t, p.Arc(0).Term, p.term+2*(voters+1), "one term is wasted at most")
	require.LessOrEqual(t, (p.Arc(0).Term-p.term)%voters, uint64(2), "and one successor's turn")
}
