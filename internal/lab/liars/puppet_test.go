package liars_test

import (
	"bytes"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// puppet plays the coordinator by hand, with its own key and no other. Every other peer is honest.
type puppet struct {
	*world
	peer   *simring.Peer
	voters []*simring.Peer
	cohort wire.Hash
	term   uint64
	high   *wire.Cert
	own    map[wire.Message]bool
	heard  map[int][]wire.Message
	// shielded has the network lose the complaints that would depose it.
	shielded bool
}

func takeOver(w *world) *puppet {
	p := &puppet{world: w, own: map[wire.Message]bool{}, heard: map[int][]wire.Message{}}
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		if chain, ok := m.(*wire.Chain); ok && p.peer == nil && chain.High != nil && (p.high == nil || chain.High.Vote.Round.After(p.high.Vote.Round)) {
			p.high = chain.High
		}
		if _, complaint := m.(*wire.Complaint); complaint && p.shielded && to != p.peer.Host {
			return false
		}
		if _, agreement := wire.About(m); !agreement || p.peer == nil || to != p.peer.Host {
			return true
		}
		seat := slices.IndexFunc(p.voters, func(v *simring.Peer) bool { return v.Host == from })
		p.heard[seat] = append(p.heard[seat], m)
		return false
	})
	w.round()
	w.Run(time.Second)
	arc := w.Arc(0)
	p.peer, p.voters, p.cohort, p.term = w.Coordinator(0), w.Voters(0), arc.Cohort, arc.Term
	require.Equal(w.t, p.voters[0], p.peer)
	p.peer.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if _, agreement := wire.About(m); agreement && !p.own[m] {
			return nil
		}
		return m
	})
	return p
}

func (p *puppet) tell(to []*simring.Peer, m wire.Message) {
	p.own[m] = true
	for _, v := range to {
		p.peer.Process().Send(v.Addr(), m)
	}
}

func (p *puppet) sign(purpose string, statement wire.Record) wire.Signature {
	return p.peer.Signer.Sign(p.peer.Trust.Digest(purpose, statement))
}

// gather waits for need signatures, the puppet's own among them.
func (p *puppet) gather(need int, own wire.Signature, pick func(wire.Message) (wire.Signature, bool)) (quorum wire.Quorum) {
	if !p.RunUntil(30*time.Second, func() bool {
		quorum = wire.Quorum{Signers: 1, Signatures: []wire.Signature{own}}
		for seat := 1; seat < voters && len(quorum.Signatures) < need; seat++ {
			for _, m := range p.heard[seat] {
				if signature, ok := pick(m); ok {
					quorum.Signers, quorum.Signatures = quorum.Signers|1<<seat, append(quorum.Signatures, signature)
					break
				}
			}
		}
		return len(quorum.Signatures) == need
	}) {
		p.t.Fatal("honest voters refused to go along")
	}
	return quorum
}

// renew starts the puppet's next term, as any coordinator may.
func (p *puppet) renew() *wire.TermProof {
	p.Run(200 * time.Millisecond)
	p.term += voters
	p.tell(p.voters[1:], &wire.Pass{Cohort: p.cohort, Term: p.term})
	end := &wire.TermEnd{Cohort: p.cohort, Term: p.term}
	end.Complaints = p.gather(faults+1, p.sign("complaint", &wire.TermVote{Cohort: p.cohort, Term: p.term}), func(m wire.Message) (wire.Signature, bool) {
		c, ok := m.(*wire.Complaint)
		if !ok || c.Term != p.term {
			return wire.Signature{}, false
		}
		return c.Signature, true
	})
	p.tell(p.voters[1:], end)
	highs := map[wire.Signature]wire.Round{}
	proof := &wire.TermProof{}
	proof.Timeouts = p.gather(voters-faults, p.sign("timeout", &wire.TermVote{Cohort: p.cohort, Term: p.term}), func(m wire.Message) (wire.Signature, bool) {
		timeout, ok := m.(*wire.Timeout)
		if !ok || timeout.End.Term != p.term {
			return wire.Signature{}, false
		}
		highs[timeout.Signature] = timeout.High.Vote.Round
		return timeout.Signature, true
	})
	for _, signature := range proof.Timeouts.Signatures {
		proof.Highs = append(proof.Highs, highs[signature])
	}
	return proof
}

// propose renews the term, and shows its first block to 12 honest voters.
func (p *puppet) propose(parent *wire.Cert, edit func(*wire.Block)) wire.Vote {
	proof := p.renew()
	block := wire.Block{
		Round: wire.Round{Term: p.term}, Height: parent.Vote.Height + 1, Parent: parent.Vote.Block, Time: wire.TimeOf(p.Now()),
	}
	edit(&block)
	vote := wire.Vote{Cohort: p.cohort, Round: block.Round, Height: block.Height, Block: safety.HashBlock(&block).Hash()}
	p.tell(p.voters[1:voters-faults], &wire.Proposal{Cohort: p.cohort, Block: block, Certified: parent, Term: proof})
	return vote
}

func heardOf[M wire.Message](p *puppet) (all []M) {
	for _, heard := range p.heard {
		for _, m := range heard {
			if m, ok := m.(M); ok {
				all = append(all, m)
			}
		}
	}
	return all
}

// getsVotes reports whether any voter signs a block within 5 s.
func (p *puppet) getsVotes(vote wire.Vote) bool {
	return p.RunUntil(5*time.Second, func() bool {
		return slices.ContainsFunc(heardOf[*wire.Ballot](p), func(b *wire.Ballot) bool { return b.Round == vote.Round })
	})
}

// certify has those voters sign it. It shows nobody the certificate.
func (p *puppet) certify(parent *wire.Cert, entries ...wire.Entry) *wire.Cert {
	return p.certified(p.propose(parent, func(b *wire.Block) { b.Entries = entries }))
}

func (p *puppet) certified(vote wire.Vote) *wire.Cert {
	return &wire.Cert{Vote: vote, Quorum: p.gather(voters-faults, p.sign(lineage.PurposeVote, &vote), func(m wire.Message) (wire.Signature, bool) {
		ballot, ok := m.(*wire.Ballot)
		if !ok || ballot.Round != vote.Round {
			return wire.Signature{}, false
		}
		return ballot.Signature, true
	})}
}

// certifyLostBlock certifies 16 siblings, and gives the highest certificate whose block the voters have shed.
func (p *puppet) certifyLostBlock() *wire.Cert {
	var hidden []*wire.Cert
	p.shielded = true
	for range 16 {
		hidden = append(hidden, p.certify(p.high))
	}
	p.shielded = false
	for _, cert := range slices.Backward(hidden) {
		kept := false
		p.voters[1].Disk().Scan(blocklog.Records(p.cohort), func(key, _ []byte) bool {
			kept = bytes.HasSuffix(key, cert.Vote.Block[:])
			return !kept
		})
		if !kept {
			return cert
		}
	}
	p.t.Fatal("no block was shed")
	return nil
}
