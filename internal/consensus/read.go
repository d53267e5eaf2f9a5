package consensus

import (
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Reads use no lease and no disk write. A saved write was known as certified by q voters before
// any later read began, and any two sets of q share an honest voter. That voter either has
// applied the write or will not sign, so a stale answer cannot collect q signatures.

func heightOf(cert *wire.Cert) uint64 {
	if cert == nil {
		return 0
	}
	return cert.Vote.Height
}

// isFresh is the freshness rule: no certified block that is not yet applied bears on the query.
func (r *Replica) isFresh(query *wire.Query, certified []*block) bool {
	for _, b := range certified {
		if b.next != nil || len(b.Entries) > 0 && txn.Touches(b.layer, r.cohort.Arc.Arc, query) {
			return false
		}
	}
	return true
}

func (r *Replica) readVote(answers []wire.Answer) (wire.ReadVote, merkle.Tree) {
	leaves := make([]wire.Hash, len(answers))
	for i := range answers {
		leaves[i] = answers[i].Hash()
	}
	tree := merkle.New(leaves)
	return wire.ReadVote{Cohort: r.cohort.ID, Answers: tree.Root(), Count: uint32(len(answers))}, tree
}

func (r *Replica) onReadRound(from wire.Key, round *wire.ReadRound, decided []wire.Entry) {
	if ballot := r.signReads(from, round, r.safety.High, decided); ballot != nil {
		r.send(from, ballot)
	}
}

// signReads signs the answers in this voter's committed state, if they are fresh as of known,
// its highest certificate when it first saw the nonces.
func (r *Replica) signReads(from wire.Key, round *wire.ReadRound, known *wire.Cert, decided []wire.Entry) *wire.ReadBallot {
	switch {
	case round == nil || !r.recovery.done || len(round.Queries) > maxRoundQueries:
		return nil
	case round.Height > r.root.Height:
		r.lag(from)
		return nil
	case round.Height < r.root.Height:
		r.sendNews(from)
	}
	var certified []*block
	if heightOf(known) > r.root.Height {
		tip := r.certified(known)
		if tip == nil {
			return nil
		}
		certified = r.uncommitted(tip)
	}
	answers, size, view := make([]wire.Answer, len(round.Queries)), 0, r.view(decided)
	for i := range round.Queries {
		query, ok := &round.Queries[i], false
		if size < maxRoundBytes && r.isFresh(query, certified) {
			answers[i], ok = view.Answer(query)
		}
		if !ok {
			return nil
		}
		size += answers[i].Msgsize()
	}
	vote, _ := r.readVote(answers)
	r.doubtful = r.doubtful || round.Height == r.root.Height && vote.Answers != round.Answers
	return &wire.ReadBallot{Cohort: r.cohort.ID, ID: round.ID, Signature: r.sign(lineage.PurposeRead, &vote)}
}
