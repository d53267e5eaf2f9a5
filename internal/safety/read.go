package safety

import (
	"errors"
	"math"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Reads use no lease and no disk write. A saved write was known as certified by q voters before
// any later read began, and any two sets of q share an honest voter. That voter either has
// applied the write or will not sign, so a stale answer cannot collect q signatures.

// Question is a query, marked with what the voter knew once it had seen the query's nonce.
type Question struct {
	query *wire.Query
	known uint64
}

// Ask marks a query. An earlier mark lets more be signed, so ask as soon as the query comes.
func (v *Voter) Ask(query *wire.Query) Question {
	if !v.restart.done {
		return Question{query, math.MaxUint64} // it may have known more, and forgotten
	}
	return Question{query, heightOf(v.High())}
}

// Query is what was asked.
func (q Question) Query() *wire.Query { return q.query }

// Known is the height up to which certified blocks bear on the question.
func (q Question) Known() uint64 { return q.known }

func heightOf(cert *wire.Cert) uint64 {
	if cert == nil {
		return 0
	}
	return cert.Vote.Height
}

// State is what answers are read from, and what is certified beyond it.
type State struct {
	Applied wire.BlockName
	// Unapplied leads from there to the block of the voter's highest certificate.
	Unapplied []Unapplied
}

// Unapplied is a block that has been run, and whose changes are not in the state.
type Unapplied struct {
	Block
	// Touches reports whether the changes could alter a query's answer.
	Touches func(*wire.Query) bool
}

// Fresh reports whether no unapplied block up to a height touches a query or ends the epoch.
func (s State) Fresh(query *wire.Query, known uint64) bool {
	for _, b := range s.Unapplied {
		if b.record.Height > known {
			break
		}
		if len(b.record.Next) > 0 || b.Touches(query) {
			return false
		}
	}
	return true
}

// reaches reports whether the state and its unapplied blocks account for all that a certificate covers.
func (s State) reaches(high *wire.Cert) bool {
	last := s.Applied.Hash
	for _, b := range s.Unapplied {
		if b.record.Parent != last {
			return false
		}
		last = b.hash
	}
	return heightOf(high) <= s.Applied.Height || last == high.Vote.Block
}

// SignedReads is a voter's signature of a round of answers.
type SignedReads struct {
	Vote      wire.ReadVote
	Tree      merkle.Tree
	Signature wire.Signature
}

// SignReads signs the answers that a state gave to questions, if every one is fresh.
func (v *Voter) SignReads(state State, questions []Question, answers []wire.Answer) (SignedReads, error) {
	switch {
	case v.maySign() != nil:
		return SignedReads{}, v.maySign()
	case len(answers) != len(questions):
		return SignedReads{}, errors.New("there is not one answer for each question")
	case !state.reaches(v.High()):
		return SignedReads{}, errors.New("a certified block is left out of account")
	}
	leaves := make([]wire.Hash, len(answers))
	for i, q := range questions {
		if answers[i].Query != q.query.Hash() {
			return SignedReads{}, errors.New("an answer is to another question")
		}
		if !state.Fresh(q.query, q.known) {
			return SignedReads{}, errors.New("a certified block that is not yet applied bears on an answer")
		}
		leaves[i] = answers[i].Hash()
	}
	tree := merkle.New(leaves)
	vote := wire.ReadVote{Cohort: v.cohort.ID, Answers: tree.Root(), Count: uint32(len(answers))}
	return SignedReads{vote, tree, v.sign(lineage.PurposeRead, &vote)}, nil
}
