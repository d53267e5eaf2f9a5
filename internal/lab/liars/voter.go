package liars

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// neverVote answers pings and invitations, and signs nothing that agreement needs.
func neverVote(_ *Liar, _ host.Addr, m wire.Message) wire.Message {
	switch m.(type) {
	case *wire.Ballot, *wire.ReadBallot, *wire.Timeout, *wire.Complaint, *wire.SeatReport, *wire.Witness:
		return nil
	}
	return m
}

// voteBlindly signs the first block of a term at sight, which is the only vote that can be made
// without running the parent. The peer makes the rest.
func voteBlindly(l *Liar, from host.Sender, m wire.Message) bool {
	if p, ok := m.(*wire.Proposal); ok && p.Block.Round.Step == 0 {
		vote := &wire.Vote{Cohort: p.Cohort, Round: p.Block.Round, Height: p.Block.Height, Block: safety.HashBlock(&p.Block).Hash()}
		l.add(from.Addr, &wire.Ballot{Cohort: p.Cohort, Round: vote.Round, Signature: l.sign(lineage.PurposeVote, vote)})
	}
	return true
}

// claimToHaveNothing is a voter that stores nothing, as others see it: it votes, and has no block,
// certificate or copy to give.
func claimToHaveNothing(l *Liar, _ host.Addr, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Chain:
		return &wire.Chain{Cohort: m.Cohort, Pruned: true}
	case *wire.CopyPiece:
		return &wire.CopyPiece{Salt: m.Salt, Gone: true}
	case *wire.Timeout:
		return &wire.Timeout{End: m.End, Signature: l.sign("timeout", &wire.TermVote{Cohort: m.End.Cohort, Term: m.End.Term})}
	case *wire.Standing:
		if m.Voter == l.self.ID {
			standing := &wire.Standing{Probe: m.Probe, Voter: m.Voter}
			standing.Signature = l.sign("standing", standing)
			return standing
		}
	}
	return m
}

// signJunk spoils the batches in which a coordinator checks signatures.
func signJunk(_ *Liar, _ host.Addr, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Ballot:
		return changed(m, func(b *wire.Ballot) { b.Signature[0]++ })
	case *wire.ReadBallot:
		return changed(m, func(b *wire.ReadBallot) { b.Signature[0]++ })
	case *wire.Timeout:
		return changed(m, func(t *wire.Timeout) { t.Signature[0]++ })
	}
	return m
}

// falseQuorum is what one key can make of a quorum for a statement that nobody else signed.
func (l *Liar) falseQuorum(real wire.Quorum, own wire.Signature) wire.Quorum {
	switch l.Rand().IntN(4) {
	case 0: // true signatures, of something else
		return real
	case 1: // its own, repeated
		return wire.Quorum{Signers: real.Signers, Signatures: slices.Repeat([]wire.Signature{own}, len(real.Signatures))}
	case 2: // seats that the cohort lacks
		return wire.Quorum{Signers: bits.Reverse64(real.Signers), Signatures: real.Signatures}
	}
	return wire.Quorum{Signers: real.Signers, Signatures: []wire.Signature{own}}
}

// forge sends receipts for other results, and certificates of blocks that nobody voted for.
func forge(l *Liar, to host.Addr, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Receipt:
		result, commit := m.Results[0].Result, *m.Cert.Vote.Commit
		result.Verdict, result.Ops = wire.VerdictCheckFailed, nil
		commit.Results, commit.ResultCount = merkle.New([]wire.Hash{result.Hash()}).Root(), 1
		forged := &wire.Receipt{Cert: m.Cert, Results: []wire.Proven{{Result: result}}}
		forged.Cert.Vote.Commit = &commit
		forged.Cert.Quorum = l.falseQuorum(m.Cert.Quorum, l.sign(lineage.PurposeVote, &forged.Cert.Vote))
		return forged
	case *wire.Ballot:
		vote := wire.Vote{Cohort: m.Cohort, Round: wire.Round{Term: m.Round.Term + 1}, Height: 1 << 40}
		quorum := wire.Quorum{Signers: 1<<13 - 1, Signatures: slices.Repeat([]wire.Signature{m.Signature}, 13)}
		quorum = l.falseQuorum(quorum, l.sign(lineage.PurposeVote, &vote))
		l.add(to, &wire.Chain{Cohort: m.Cohort, High: &wire.Cert{Vote: vote, Quorum: quorum}})
		l.add(to, &wire.TermEnd{Cohort: m.Cohort, Term: vote.Round.Term, Complaints: quorum})
		l.add(to, m) // one vote, counted twice
	}
	return m
}

// replay sends each message along with an old one, and gives old lineages for new.
func replay(l *Liar, to host.Addr, m wire.Message) wire.Message {
	switch m.(type) {
	case *wire.Located, *wire.Chain, *wire.Proposal, *wire.Manifest, *wire.Shard, *wire.Ballot, *wire.ReadBallot, *wire.Receipt, *wire.Answers,
		*wire.Complaint, *wire.TermEnd, *wire.Timeout, *wire.Pass, *wire.Standing, *wire.Invite, *wire.Readiness, *wire.SeatReport, *wire.Owed:
	default:
		return m
	}
	if len(l.said) < remembered {
		l.said = append(l.said, m)
	} else if l.every(time.Second) {
		l.said[remembered/2+l.Rand().IntN(remembered/2)] = m // the oldest half stays
	}
	l.add(to, l.said[l.Rand().IntN(len(l.said))])
	if located, ok := m.(*wire.Located); ok {
		for _, said := range l.said {
			if old, ok := said.(*wire.Located); ok && old.Lineage != nil && old.Lineage.Cohort.Arc.Contains(located.Position) {
				return changed(old, func(old *wire.Located) { old.Position = located.Position })
			}
		}
	}
	return m
}

// answerStale answers every read with the first proof that it ever gathered, relabelled or not.
func answerStale(l *Liar, _ host.Addr, m wire.Message) wire.Message {
	answers, ok := m.(*wire.Answers)
	if !ok {
		return m
	}
	if l.answers == nil {
		l.answers = answers
		return m
	}
	return changed(l.answers, func(old *wire.Answers) {
		old.Answers = slices.Clone(old.Answers)
		switch asked := answers.Answers[0].Asked(); l.Rand().IntN(3) {
		case 0:
			old.Answers[0].Answer.Query = asked
		case 1:
			old.Answers[0].Shared = &wire.Shared{Query: asked, Root: asked, Count: 1}
		}
	})
}

// invent says that keys are absent, with a Merkle root to match.
func invent(l *Liar, _ host.Addr, m wire.Message) wire.Message {
	answers, ok := m.(*wire.Answers)
	if !ok {
		return m
	}
	answer := answers.Answers[0].Answer
	answer.Ops = slices.Clone(answer.Ops)
	for i := range answer.Ops {
		answer.Ops[i] = wire.OpResult{Op: answer.Ops[i].Op}
	}
	vote := wire.ReadVote{Cohort: answers.Vote.Cohort, Answers: merkle.New([]wire.Hash{answer.Hash()}).Root(), Count: 1}
	quorum := l.falseQuorum(answers.Quorum, l.sign(lineage.PurposeRead, &vote))
	return &wire.Answers{Vote: vote, Quorum: quorum, Answers: []wire.ProvenAnswer{{Answer: answer}}}
}
