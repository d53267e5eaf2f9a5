package couriertest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Voters is the size of every cohort, so a super-majority is 5 and f is 2.
const Voters = 7

// Ring is two arcs, each with its own voters, and as many peers again that hold nothing.
type Ring struct {
	*Host
	Trust *identity.Trust
	Peers []*Peer
	// Cohorts are those that serve now.
	Cohorts []*Cohort
	// Execute and Answer give honest peers' results, which by default are empty.
	Execute func(arc ring.Arc, entry *wire.Entry, txn *wire.Txn) wire.Result
	Answer  func(arc ring.Arc, q *wire.Query) wire.Answer

	steward identity.Signer
}

// Cohort is a real cohort, and what it takes to sign for it.
type Cohort struct {
	*lineage.Proved
	Peers []*Peer
	Term  uint64

	ring   *Ring
	height uint64
}

// New founds a ring with an 80 ms round trip.
func New() *Ring {
	r := &Ring{steward: identity.Ed25519.Signer(identity.Seed{0xff})}
	r.Host = &Host{OneWay: 40 * time.Millisecond, random: rand.New(rand.NewPCG(1, 2)), deliver: r.deliver}
	r.Execute = func(ring.Arc, *wire.Entry, *wire.Txn) wire.Result { return wire.Result{} }
	r.Answer = func(ring.Arc, *wire.Query) wire.Answer { return wire.Answer{} }
	charter := wire.Charter{
		Council:  wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: r.steward.Key(), Admission: r.steward.Key()}}},
		Settings: wire.Settings{Voters: Voters},
	}
	charter.Ring = identity.RingID(&charter.Council)
	for i := range 4 * Voters {
		p := &Peer{ring: r, signer: identity.Ed25519.Signer(identity.Seed{byte(i)})}
		p.Hint = wire.Hint{ID: p.signer.Key(), Addr: fmt.Sprintf("peer%d:1", i)}
		p.grant.Card = identity.Admit(charter.Ring, r.steward, wire.Card{Role: wire.RolePeer, Key: p.ID})
		r.Peers = append(r.Peers, p)
	}
	for i, arc := range ring.Divide(1) {
		c := r.Invent(arc, 0, r.Peers[i*Voters:][:Voters])
		r.Cohorts, charter.Anchors = append(r.Cohorts, c), append(charter.Anchors, c.Anchor())
	}
	signed := wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(r.steward, &charter)}}
	r.Trust = must(identity.NewTrust(identity.Ed25519, signed))
	return r
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Admit signs a card.
func (r *Ring) Admit(card wire.Card) wire.Card { return identity.Admit(r.Trust.Ring, r.steward, card) }

// Outsiders are the peers that hold nothing at first.
func (r *Ring) Outsiders() []*Peer { return r.Peers[2*Voters:] }

// At is the cohort that serves a position now.
func (r *Ring) At(p ring.Position) *Cohort {
	return r.Cohorts[slices.IndexFunc(r.Cohorts, func(c *Cohort) bool { return c.Arc.Contains(p) })]
}

// Invent makes a cohort that nobody has vouched for.
func (r *Ring) Invent(arc ring.Arc, epoch uint64, peers []*Peer) *Cohort {
	record := wire.Cohort{Arc: wire.Arc{Arc: arc}, Epoch: epoch, Rules: lineage.Rules}
	for _, p := range peers {
		record.Voters = append(record.Voters, wire.Member{ID: p.ID, Position: identity.Position(&p.grant.Card), Public: true})
	}
	return &Cohort{Proved: &lineage.Proved{Cohort: must(lineage.NewCohort(record))}, Peers: peers, ring: r}
}

// HandOver ends a cohort's epoch. With two arcs it is a split.
func (c *Cohort) HandOver(peers []*Peer, arcs ...ring.Arc) (next []*Cohort) {
	r := c.ring
	var end wire.Commit
	for _, arc := range arcs {
		heir := r.Invent(arc, c.Epoch+1, peers)
		record := heir.Cohort.Cohort
		record.Generation, record.Previous = c.Generation, c.ID
		heir.Cohort = must(lineage.NewCohort(record))
		next, end.Next = append(next, heir), append(end.Next, heir.ID)
	}
	for _, heir := range next {
		heir.Links = lineage.Extend(r.Trust, c.Links, wire.Link{Cohort: c.Cohort.Cohort, End: c.certify(&end)})
	}
	r.Cohorts = append(slices.DeleteFunc(r.Cohorts, func(old *Cohort) bool { return old == c }), next...)
	return next
}

// BridgeTo has the cohort's voters sign for a later one.
func (c *Cohort) BridgeTo(later *Cohort) wire.Link {
	vote := wire.BridgeVote(c.ID, later.ID)
	return wire.Link{Cohort: c.Cohort.Cohort, End: wire.Cert{Vote: vote, Quorum: c.sign(c.ring.Trust.Digest(lineage.PurposeBridge, &vote))}}
}

// Lead is the peer that coordinates now.
func (c *Cohort) Lead() *Peer { return c.Peers[c.Term%uint64(len(c.Peers))] }

func (c *Cohort) sign(digest wire.Hash) (quorum wire.Quorum) {
	for i, p := range c.Peers[:c.Quorum()] {
		quorum.Signers, quorum.Signatures = quorum.Signers|1<<i, append(quorum.Signatures, p.signer.Sign(digest))
	}
	return quorum
}

func (c *Cohort) certify(commit *wire.Commit) wire.Cert {
	c.height++
	vote := wire.Vote{Cohort: c.ID, Round: wire.Round{Term: c.Term}, Height: 1 + c.height, Commit: commit}
	return wire.Cert{Vote: vote, Quorum: c.sign(c.ring.Trust.Digest(lineage.PurposeVote, &vote))}
}

// Receipt commits whatever it is given.
func (c *Cohort) Receipt(m *wire.Submit) *wire.Receipt {
	receipt := new(wire.Receipt)
	var leaves []wire.Hash
	for i := range m.Entries {
		entry := &m.Entries[i]
		for j := range entry.Signed.Txns {
			txn := &entry.Signed.Txns[j]
			result := c.ring.Execute(c.Arc.Arc, entry, txn)
			result.Ticket, result.Arc = wire.Ticket{Body: txn.Hash(), Step: entry.Step}, c.Arc
			receipt.Results = append(receipt.Results, wire.Proven{Result: result, Index: uint32(len(leaves))})
			leaves = append(leaves, result.Hash())
		}
	}
	tree := merkle.New(leaves)
	for i := range leaves {
		receipt.Results[i].Path = tree.Path(i)
	}
	receipt.Cert = c.certify(&wire.Commit{Time: wire.TimeOf(c.ring.Now()), Results: tree.Root(), ResultCount: uint32(len(leaves))})
	return receipt
}

// Answers answers whatever it is asked.
func (c *Cohort) Answers(m *wire.Read) *wire.Answers {
	answers := new(wire.Answers)
	var leaves []wire.Hash
	for i := range m.Queries {
		answer := c.ring.Answer(c.Arc.Arc, &m.Queries[i])
		answer.Query = m.Queries[i].Hash()
		answers.Answers = append(answers.Answers, wire.ProvenAnswer{Answer: answer, Index: uint32(i)})
		leaves = append(leaves, answer.Hash())
	}
	tree := merkle.New(leaves)
	for i := range leaves {
		answers.Answers[i].Path = tree.Path(i)
	}
	answers.Vote = wire.ReadVote{Cohort: c.ID, Answers: tree.Root(), Count: uint32(len(leaves))}
	answers.Quorum = c.sign(c.ring.Trust.Digest(lineage.PurposeRead, &answers.Vote))
	return answers
}

// Located is what a member says of the cohort.
func (c *Cohort) Located(at ring.Position) *wire.Located {
	return &wire.Located{Position: at, Lineage: c.Proof(c.ring.Trust, 0, wire.Hash{}), Term: c.Term, Holds: true, Hints: Hints(c.Peers...)}
}

func (r *Ring) deliver(to host.Addr, m wire.Message) {
	for _, p := range r.Peers {
		if p.Addr == to.Dial && (to.ID == p.ID || to.ID == wire.Key{}) || p.linked && to.ID == p.ID {
			p.receive(m)
			return
		}
	}
}
