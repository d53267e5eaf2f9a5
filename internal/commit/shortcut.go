package commit

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A client carries each arc's vote to the others, which takes a round trip. Coordinators also tell
// each other, which takes half of one. Nothing depends on that, so nothing is acknowledged or resent.

// Block is a block that has been run, as its coordinator has it.
type Block struct {
	Arc     ring.Arc
	Entries []wire.Entry
	Results []wire.Result
	Tree    *merkle.Tree
}

func (b *Block) proven(i int) wire.Proven {
	return wire.Proven{Result: b.Results[i], Index: uint32(i), Path: b.Tree.Path(i)}
}

// TellAwaited follows Gate.Sort. It asks other arcs to say when they have certified the votes that it has put off.
func (p Partners) TellAwaited() {
	out := shortcuts{courier: p.Courier, from: p.Arc}
	for _, vote := range p.Gate.awaiting {
		out.add(&vote.entry.Signed.Txns[0], func(m *wire.Shortcut) { m.Awaited = append(m.Awaited, vote.sentBack.Body) })
	}
	p.Gate.awaiting = nil
	out.send()
}

// TellCertified tells other arcs of the yeses in a block that has just been certified, if they wait for that.
// Few do, and in a large ring each message costs both coordinators a handshake.
func (p Partners) TellCertified(b Block) {
	isNews := func(_ *wire.Txn, result *wire.Result) bool {
		key := openKey{b.Arc, result.Ticket.Body}
		vote, word := p.Gate.open.get(key), p.Gate.urged.get(key)
		return result.Verdict == wire.VerdictYes && (vote != nil && vote.first || word != nil && word.awaited)
	}
	b.tell(p.Courier, isNews, func(m *wire.Shortcut, i int) { m.Certified = append(m.Certified, b.Results[i].Ticket.Body) })
}

// TellCommitted gives other arcs the votes in a block that cert commits. It leaves out the yeses that a signer's word
// will stand for, which costs their voters no signatures to check.
func TellCommitted(c *courier.Courier, b Block, cert *wire.Cert) {
	isNews := func(t *wire.Txn, r *wire.Result) bool {
		return r.Verdict.No() || r.Verdict.Yes() && !txn.IsProvisional(t)
	}
	b.tell(c, isNews, func(m *wire.Shortcut, i int) {
		if m.Votes == nil {
			m.Votes = &wire.Receipt{Cert: *cert}
		}
		vote := b.proven(i)
		vote.Result = vote.Result.Bare()
		m.Votes.Results = append(m.Votes.Results, vote)
	})
}

// tell sends each other arc one message, to which it adds the index of each vote that is news there.
func (b *Block) tell(c *courier.Courier, isNews func(*wire.Txn, *wire.Result) bool, add func(m *wire.Shortcut, i int)) {
	out, i := shortcuts{courier: c, from: b.Arc}, 0
	for e := range b.Entries {
		entry := &b.Entries[e]
		for j := range entry.Signed.Txns {
			if entry.Step == wire.StepVote && isNews(&entry.Signed.Txns[j], &b.Results[i]) {
				out.add(&entry.Signed.Txns[j], func(m *wire.Shortcut) { add(m, i) })
			}
			i++
		}
	}
	out.send()
}

// Partners is the other arcs of the votes that one arc's coordinator has queued.
type Partners struct {
	Gate    *Gate
	Courier *courier.Courier
	Arc     ring.Arc
}

// Urgency implements txn.Partners.
func (p Partners) Urgency(body wire.Hash) txn.Urgency { return p.Gate.urgency(openKey{p.Arc, body}) }

// Tell implements txn.Partners.
func (p Partners) Tell(proposed, inTheWay []wire.Hash) {
	out := shortcuts{courier: p.Courier, from: p.Arc}
	for _, body := range proposed {
		if vote := p.Gate.open.get(openKey{p.Arc, body}); vote != nil && vote.first {
			out.add(&vote.entry.Signed.Txns[0], func(m *wire.Shortcut) { m.Proposed = append(m.Proposed, body) })
		}
	}
	for _, body := range inTheWay {
		if vote := p.Gate.open.get(openKey{p.Arc, body}); vote != nil && !vote.inTheWay {
			vote.inTheWay = true
			out.add(&vote.entry.Signed.Txns[0], func(m *wire.Shortcut) { m.InTheWay = append(m.InTheWay, body) })
		}
	}
	out.send()
}

// shortcuts gathers one message for each other arc.
type shortcuts struct {
	courier  *courier.Courier
	from     ring.Arc
	partners []courier.Partner
	messages map[courier.Partner]*wire.Shortcut
}

func (s *shortcuts) add(t *wire.Txn, add func(*wire.Shortcut)) {
	for _, to := range s.partnersIn(t) {
		if s.messages == nil {
			s.messages = map[courier.Partner]*wire.Shortcut{}
		}
		if s.messages[to] == nil {
			s.partners, s.messages[to] = append(s.partners, to), &wire.Shortcut{From: wire.Arc{Arc: s.from}}
		}
		add(s.messages[to])
	}
}

func (s *shortcuts) send() {
	for _, to := range s.partners {
		s.courier.Tell(to, s.messages[to])
	}
}

// partnersIn leaves out the arcs that are not known yet.
func (s *shortcuts) partnersIn(t *wire.Txn) (partners []courier.Partner) {
	others := elsewhere(t, s.from)
	if len(others) > txn.MaxPartners {
		return nil
	}
	for _, at := range others {
		if p, known := s.courier.PartnerAt(at); known && !slices.Contains(partners, p) {
			partners = append(partners, p)
		}
	}
	return partners
}
