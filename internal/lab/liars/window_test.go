package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// follow proposes an empty child of a term's first block, which is still in flight.
func (p *puppet) follow(first wire.Vote, timeouts *wire.TermProof) wire.Vote {
	block := wire.Block{Round: first.Round.Next(), Height: first.Height + 1, Parent: first.Block, Time: wire.TimeOf(p.Now())}
	p.tell(p.voters[1:], &wire.Proposal{Cohort: p.cohort, Block: block, Certified: p.high, Term: timeouts})
	return wire.Vote{Round: block.Round}
}

// openWith shows every voter each of some rival first blocks, and gives the votes that they ask for.
func (p *puppet) openWith(timeouts *wire.TermProof, edits ...func(*wire.Block)) (votes []wire.Vote) {
	for _, edit := range edits {
		block := wire.Block{Round: wire.Round{Term: p.term}, Height: p.high.Vote.Height + 1, Parent: p.high.Vote.Block, Time: wire.TimeOf(p.Now())}
		edit(&block)
		p.tell(p.voters[1:], &wire.Proposal{Cohort: p.cohort, Block: block, Certified: p.high, Term: timeouts})
		votes = append(votes, wire.Vote{Round: block.Round, Height: block.Height, Block: safety.HashBlock(&block).Hash()})
		p.Run(100 * time.Millisecond)
	}
	return votes
}

func unchanged(*wire.Block) {}

func TestOnlyTheChildOfTheBlockThatAVoterSignedGetsItsVote(t *testing.T) {
	t.Parallel()
	getsVotes := func(rival int, withTimeouts bool) bool {
		p := takeOver(servers(t, voters))
		timeouts := p.renew()
		rivals := p.openWith(timeouts, unchanged, unchanged)
		if !withTimeouts {
			timeouts = nil
		}
		return p.getsVotes(p.follow(rivals[rival], timeouts))
	}
	require.True(t, getsVotes(0, true))
	require.False(t, getsVotes(1, true))
	require.False(t, getsVotes(0, false))
}

// A certificate for the child would commit its parent, which nobody has judged sound.
func TestABlockThatBreaksARuleCannotHideBehindItsChild(t *testing.T) {
	t.Parallel()
	p := takeOver(servers(t, voters))
	timeouts := p.renew()
	broken := p.openWith(timeouts, func(b *wire.Block) { b.Full = true })[0]
	require.False(t, p.getsVotes(p.follow(broken, timeouts)))
}

func TestNothingIsWrittenBehindAnEndingThatIsStillInFlight(t *testing.T) {
	t.Parallel()
	for _, entries := range [][]wire.Entry{nil, probes(1, 1)} {
		w := servers(t, 28)
		w.round()
		liar, voter := w.Coordinator(0), w.Voters(0)[5]
		var ending *wire.Proposal
		var child *wire.Proposal
		liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			p, ok := m.(*wire.Proposal)
			switch {
			case !ok || p == child:
				return m
			case len(p.Block.Next) > 0:
				ending = p
			case ending != nil:
				return nil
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
		require.True(t, w.RunUntil(2*time.Minute, func() bool { return ending != nil }))
		last := &ending.Block
		child = &wire.Proposal{Cohort: ending.Cohort, Certified: ending.Certified, Block: wire.Block{
			Round: last.Round.Next(), Height: last.Height + 1, Parent: safety.HashBlock(last).Hash(), Time: last.Time, Entries: entries,
		}}
		liar.Process().Send(voter.Addr(), child)
		w.Run(400 * time.Millisecond)
		require.True(t, signed[last.Round])
		require.Equal(t, entries == nil, signed[child.Block.Round])
	}
}
