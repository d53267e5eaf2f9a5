// Package safetytest signs as every voter of a cohort, so that a test can make any history.
package safetytest

import (
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Cohort is a cohort and all of its keys. Its quorums leave out the first seats.
type Cohort struct {
	*lineage.Cohort
	Trust   *identity.Trust
	Signers []identity.Signer
}

// NewCohort makes a first epoch, whose voters all accept connections.
func NewCohort(voters int) *Cohort {
	c := &Cohort{}
	record := wire.Cohort{Rules: lineage.Rules}
	for seat := range voters {
		c.Signers = append(c.Signers, identity.Ed25519.Signer(identity.Seed{byte(seat)}))
		record.Voters = append(record.Voters, wire.Member{ID: c.Signers[seat].Key(), Public: true})
	}
	c = c.with(record)
	var err error
	if c.Trust, err = identity.NewTrust(identity.Ed25519, *c.Checkpoint(0)); err != nil {
		panic(err)
	}
	return c
}

// Checkpoint anchors the cohort. The first voter is the only steward.
func (c *Cohort) Checkpoint(serial uint64) *wire.SignedCharter {
	council := wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: c.Signers[0].Key()}}}
	charter := wire.Charter{
		Ring: identity.RingID(&council), Serial: serial, Council: council,
		Settings: wire.DefaultSettings, Anchors: []wire.Anchor{c.Anchor()},
	}
	return &wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(c.Signers[0], &charter)}}
}

// Next is the same voters in the epoch that begins at a height.
func (c *Cohort) Next(height uint64) *Cohort {
	record := c.Cohort.Cohort
	record.Epoch, record.Previous, record.Start.Height = c.Epoch+1, c.ID, height
	return c.with(record)
}

// UnderRules is the same voters under another version of the rules.
func (c *Cohort) UnderRules(rules uint32) *Cohort {
	record := c.Cohort.Cohort
	record.Rules = rules
	return c.with(record)
}

func (c *Cohort) with(record wire.Cohort) *Cohort {
	cohort, err := lineage.NewCohort(record)
	if err != nil {
		panic(err)
	}
	return &Cohort{cohort, c.Trust, c.Signers}
}

// Sign signs as one voter.
func (c *Cohort) Sign(seat int, purpose string, statement wire.Record) wire.Signature {
	return c.Signers[seat].Sign(c.Trust.Digest(purpose, statement))
}

func (c *Cohort) signAll(count int, purpose string, statement wire.Record) (quorum wire.Quorum) {
	for seat := len(c.Signers) - count; seat < len(c.Signers); seat++ {
		quorum.Signers, quorum.Signatures = quorum.Signers|1<<seat, append(quorum.Signatures, c.Sign(seat, purpose, statement))
	}
	return quorum
}

// Child is an empty block on top of a certified one, or of the epoch's start.
func (c *Cohort) Child(parent *wire.Cert, round wire.Round) safety.Block {
	if parent == nil {
		return safety.HashBlock(&wire.Block{Round: round, Height: c.Start.Height + 1, Parent: c.ID})
	}
	return safety.HashBlock(&wire.Block{Round: round, Height: parent.Vote.Height + 1, Parent: parent.Vote.Block})
}

// Certify has a super-majority sign a block. commit is what they say of its parent, or nil.
func (c *Cohort) Certify(b safety.Block, commit *wire.Commit) *wire.Cert {
	vote := wire.Vote{Cohort: c.ID, Round: b.Record().Round, Height: b.Record().Height, Block: b.Hash(), Commit: commit}
	return &wire.Cert{Vote: vote, Quorum: c.signAll(c.Quorum(), lineage.PurposeVote, &vote)}
}

// Certs certifies empty blocks in the first steps of term 0. The n-th is at index n, and the first is nil.
func (c *Cohort) Certs(count int) []*wire.Cert {
	certs := []*wire.Cert{nil}
	for i := range count {
		certs = append(certs, c.Certify(c.Child(certs[i], wire.Round{Step: uint64(i + 1)}), nil))
	}
	return certs
}

// End has more than f voters ask for a term.
func (c *Cohort) End(term uint64) *wire.TermEnd {
	return &wire.TermEnd{Cohort: c.ID, Term: term, Complaints: c.signAll(c.Faults()+1, "complaint", &wire.TermVote{Cohort: c.ID, Term: term})}
}

// Timeouts has a super-majority leave the terms before one, each reporting high.
func (c *Cohort) Timeouts(term uint64, high wire.Round) *wire.TermProof {
	proof := &wire.TermProof{Timeouts: c.signAll(c.Quorum(), "timeout", &wire.TermVote{Cohort: c.ID, Term: term, High: high})}
	for range c.Quorum() {
		proof.Highs = append(proof.Highs, high)
	}
	return proof
}

// Store is a safety.Store that syncs only when told to.
type Store struct {
	Synced  wire.Safety
	written *wire.Safety
	waiting []func()
}

// Save implements safety.Store.
func (s *Store) Save(promises *wire.Safety) { s.written = new(*promises) }

// AfterSync implements safety.Store.
func (s *Store) AfterSync(done func()) { s.waiting = append(s.waiting, done) }

// Sync makes what was saved durable, and tells those who wait.
func (s *Store) Sync() {
	if s.written != nil {
		s.Synced = *s.written
	}
	waiting := s.waiting
	s.waiting = nil
	for _, done := range waiting {
		done()
	}
}
