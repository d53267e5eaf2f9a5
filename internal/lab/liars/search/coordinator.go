package search

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	purposeComplaint, purposeTimeout = "complaint", "timeout"
	// passGap is how often voters follow a coordinator's wish for another term.
	passGap = 200 * time.Millisecond
	// maxLargeBytes bounds one run's large blocks and values, which are most of the search's cost.
	maxLargeBytes = 24 << 20
)

func (e *epoch) leader(w *world, term uint64) *simring.Peer { return w.Peer(e.Coordinator(term)) }

// nextOwnTerm is false if no liar can coordinate.
func (e *epoch) nextOwnTerm(w *world, after uint64) (term uint64, ok bool) {
	for term = after + 1; term <= after+uint64(len(e.Voters)); term++ {
		if w.lies(e.leader(w, term)) {
			return term, true
		}
	}
	return 0, false
}

// renew begins the liars' next term. If an honest voter coordinates, the network loses what
// honest coordinators say until the voters ask for a liar.
func renew(w *world, d dice) {
	w.renewFor(w.audience(d, "who sees a term end"), pick(d, "the same liar leads", true, false))
}

func (w *world) renewFor(audience []*simring.Peer, sameLiar bool) {
	e := w.latest()
	term, ok := e.nextOwnTerm(w, e.term)
	if sameLiar && w.lies(e.leader(w, e.term)) {
		term = e.term + uint64(len(e.Coordinators()))
	}
	if !ok {
		return
	}
	var complaints []signature
	enough := func() bool {
		if len(e.complaints[term]) > 0 {
			complaints = e.gather(w, purposeComplaint, &wire.TermVote{Cohort: e.ID, Term: term}, e.complaints[term])
		}
		return len(complaints) > e.Faults()
	}
	if leader := e.leader(w, e.term); w.lies(leader) {
		w.Run(passGap)
		w.send(leader, &wire.Pass{Cohort: e.ID, Term: term}, w.honest...)
		w.RunUntil(beat, enough)
	}
	if !enough() {
		term += uint64(len(e.Coordinators())) // voters that lose patience ask for a round of turns later
		if !w.starve(enough) {
			return
		}
	}
	w.note("term %d is announced to %v", term, audience)
	e.term, e.own = max(e.term, term), append(e.own, term)
	w.send(e.leader(w, term), &wire.TermEnd{Cohort: e.ID, Term: term, Complaints: quorumOf(complaints)}, audience...)
	w.Run(beat)
}

// starve has a write wait, and lets no term begin or make progress, until done.
func (w *world) starve(done func() bool) bool {
	w.note("proposals and complaints are lost")
	order := &reflex{until: w.Elapsed() + 8*time.Second, network: true, react: func(m overheard) bool {
		return !slices.Contains([]string{"Proposal", "Complaint"}, kindOf(m.message))
	}}
	w.reflexes = append(w.reflexes, order)
	w.apps.add(w, func() {})
	ok := w.RunUntil(order.until-w.Elapsed(), done)
	order.until = 0
	return ok
}

// termProof is the timeouts that report the least, as many as there are up to a quorum, and the most that they report.
func (e *epoch) termProof(w *world, term uint64) (proof *wire.TermProof, high wire.Round) {
	all := slices.DeleteFunc(slices.Clone(e.timeouts[term]), func(s signature) bool { return s.seat < 0 || w.lies(w.Peer(e.Voters[s.seat].ID)) })
	all = bySeat(append(all, e.gather(w, purposeTimeout, &wire.TermVote{Cohort: e.ID, Term: term}, nil)...))
	slices.SortStableFunc(all, func(a, b signature) int { return compareRounds(a.high, b.high) })
	all = bySeat(all[:min(len(all), e.Quorum())])
	proof = &wire.TermProof{Timeouts: quorumOf(all)}
	for _, s := range all {
		proof.Highs = append(proof.Highs, s.high)
		if s.high.After(high) {
			high = s.high
		}
	}
	return proof, high
}

func compareRounds(a, b wire.Round) int {
	switch {
	case a.After(b):
		return 1
	case b.After(a):
		return -1
	}
	return 0
}

// propose offers a run of blocks in one of the liars' terms, and shows nobody the last certificate.
func propose(w *world, d dice) {
	if renews := newDice(d.run, d.Uint64()); usually(d, "renew first", true, false) {
		renew(w, renews)
	}
	e := w.latest()
	term, ok := e.ownTerm(w, usually(d, "term", 0, 0, -1, -1, +1))
	if !ok {
		return
	}
	proof, reported := e.termProof(w, term)
	parent, audience := e.pickCert(d, "parent", reported), w.audience(d, "who sees a block")
	e.base = parent
	if usually(d, "forge", false, false, true) {
		parent = e.forge(w, d, parent, reported)
	}
	tip, certs := e.blockOf(parent), []*wire.Cert{parent}
	if earlier := recent(d, "offer built on", e.offered); usually(d, "build on an offer", false, true) && earlier != nil {
		tip, certs[0] = e.statements(w, earlier)[0], earlier.Certified
	}
	// Each block names the last certificate that is at least lag blocks old.
	lag := usually(d, "lag", 0, 1, safety.Window-1, safety.Window)
	for i := range lag + pick(d, "blocks in a row", 1, 1, 2, 2, 3) {
		p := &wire.Proposal{Cohort: e.ID, Block: draft(w, d, term, tip), Certified: certs[max(i-lag, 0)], Term: proof}
		cert := e.offer(w, p, audience)
		if cert == nil && lag == 0 {
			return
		}
		tip, certs = e.statements(w, p)[0], append(certs, cmp.Or(cert, certs[i]))
	}
}

// blockOf names the block of a certificate, or the epoch's start.
func (e *epoch) blockOf(cert *wire.Cert) wire.Vote {
	if cert == nil {
		return wire.Vote{Height: e.Start.Height, Block: e.ID}
	}
	return cert.Vote
}

// ownTerm is the liars' latest term, the one before, or one that has not begun.
func (e *epoch) ownTerm(w *world, offset int) (term uint64, ok bool) {
	if w.lies(e.leader(w, e.term)) && !slices.Contains(e.own, e.term) {
		e.own = append(e.own, e.term)
	}
	if offset > 0 || len(e.own) == 0 {
		return e.nextOwnTerm(w, e.term)
	}
	return e.own[max(len(e.own)-1+offset, 0)], true
}

// pickCert gives a true certificate, or nil for the epoch's start.
func (e *epoch) pickCert(d dice, question string, reported wire.Round) *wire.Cert {
	other := recent(d, question+" among", e.certs)
	switch pick(d, question, "highest", "highest", "reported", "last base", "last base", "below the highest", "any", "any") {
	case "reported":
		if at := slices.IndexFunc(e.certs, func(c *wire.Cert) bool { return c.Vote.Round == reported }); at >= 0 {
			return e.certs[at]
		}
	case "last base":
		if e.base != nil {
			return e.base
		}
	case "below the highest":
		if e.high != nil && e.blocks[e.high.Vote.Block] != nil {
			return e.certOf(e.blocks[e.high.Vote.Block].Record().Parent)
		}
	case "any":
		return other
	}
	return e.high
}

// forge changes what a certificate says. Only the liars sign the result.
func (e *epoch) forge(w *world, d dice, cert *wire.Cert, reported wire.Round) *wire.Cert {
	if cert == nil {
		return nil
	}
	forged, other := *cert, recent(d, "forged from", e.certs)
	switch pick(d, "forged field", "reported round", "reported round", "round", "block") {
	case "reported round":
		forged.Vote.Round, forged.Vote.Commit = reported, nil
	case "round":
		forged.Vote.Round, forged.Vote.Commit = other.Vote.Round, nil
	case "block":
		if p := recent(d, "forged for", e.uncertified); p != nil {
			forged.Vote = e.statements(w, p)[0]
		}
	}
	if pick(d, "borrow signatures", true, false) {
		return &forged
	}
	forged.Quorum = quorumOf(e.gather(w, lineage.PurposeVote, &forged.Vote, nil))
	return &forged
}

// child is the plain, empty block that follows one.
func child(w *world, term uint64, parent wire.Vote) wire.Block {
	b := wire.Block{Round: wire.Round{Term: term}, Height: parent.Height + 1, Parent: parent.Block, Time: wire.TimeOf(w.Now())}
	if parent.Round.Term == term {
		b.Round = parent.Round.Next()
	}
	return b
}

// draft is a child with any contents.
func draft(w *world, d dice, term uint64, parent wire.Vote) wire.Block {
	b := child(w, term, parent)
	if d.rarely("skip a round") {
		b.Round.Step++
	}
	if d.rarely("misdate") {
		b.Time = b.Time.Add(anyOf(d, []time.Duration{-time.Hour, -time.Second, 29 * time.Second, time.Hour}))
	}
	b.Full = d.rarely("say full")
	b.Entries = w.pickEntries(d)
	return b
}

func (w *world) pickEntries(d dice) []wire.Entry {
	if d.about("large blocks").IntN(12) == 0 {
		return w.filler(pick(d, "block size", 0, blocklog.MaxBlockBytes/3, blocklog.MaxBlockBytes*7/8, blocklog.MaxBlockBytes*7/8, blocklog.MaxBlockBytes+1))
	}
	submit := recent(d, "entry", heardOf[*wire.Submit](w))
	switch pick(d, "entries", "none", "overheard", "filler") {
	case "overheard":
		if submit != nil && submit.Msgsize() < smallBytes {
			return submit.Entries
		}
	case "filler":
		return w.filler(1)
	}
	return nil
}

var zeros = make([]byte, 1<<20)

// filler is entries of about a size. They are probes, for which a peer needs no app's card.
func (w *world) filler(bytes int) (entries []wire.Entry) {
	for w.apps.afford(bytes) && bytes > 0 {
		value := zeros[:min(bytes, len(zeros))]
		w.apps.largeBytes += len(value)
		entries = append(entries, txn.Unsigned(wire.StepProbe, wire.Txn{ID: w.apps.newID(), Ops: []wire.Op{{Kind: wire.OpPut, Value: value}}}))
		bytes -= len(value)
	}
	return entries
}

// offer gives the block's certificate, if the audience and the liars make one.
func (e *epoch) offer(w *world, p *wire.Proposal, audience []*simring.Peer) *wire.Cert {
	e.hearProposal(w, p)
	e.offered = append(e.offered, p)
	w.send(e.leader(w, p.Block.Round.Term), p, audience...)
	w.Run(beat + time.Duration(p.Block.Msgsize()>>17)*rtt/2)
	cert := e.certify(w, p)
	w.note("block %s of %d bytes, a child of %x naming %s, is offered to %v; certified: %v",
		nameOf(e.hashed[&p.Block].Hash(), p.Block.Round), p.Block.Msgsize(), p.Block.Parent[:2], e.describe(w, p.Certified), audience, cert != nil)
	return cert
}

func nameOf(hash wire.Hash, round wire.Round) string {
	return fmt.Sprintf("%x@%d.%d", hash[:2], round.Term, round.Step)
}

func (e *epoch) describe(w *world, cert *wire.Cert) string {
	switch {
	case cert == nil:
		return "nothing"
	case !e.certifies(w, cert):
		return "forged " + nameOf(cert.Vote.Block, cert.Vote.Round)
	}
	return nameOf(cert.Vote.Block, cert.Vote.Round)
}

// reveal shows a certificate that may have been hidden, with or without its blocks.
func reveal(w *world, d dice) {
	e := w.latest()
	chain, audience := e.anyChain(w, d), w.audience(d, "who sees a certificate")
	w.note("%v are shown %s with %d blocks; pruned: %v", audience, e.describe(w, chain.High), len(chain.Blocks), chain.Pruned)
	w.send(anyOf(d, w.liars), chain, audience...)
	w.Run(beat)
}

func (e *epoch) anyChain(w *world, d dice) *wire.Chain {
	chain := &wire.Chain{Cohort: e.ID, High: e.pickCert(d, "revealed", wire.Round{}), Pruned: pick(d, "pruned", false, false, true)}
	hidden := slices.DeleteFunc(slices.Clone(e.certs), func(c *wire.Cert) bool { return !c.Vote.Round.After(e.shown) })
	if secret := anyOf(d, hidden); usually(d, "reveal a secret", true, false) && secret != nil {
		chain.High = secret
	}
	chain.More, chain.Tail = d.rarely("more"), d.rarely("tail")
	if d.rarely("reveal a forgery") {
		chain.High = e.forge(w, d, chain.High, safety.RoundOf(e.high).Next())
	}
	if d.rarely("reveal two") {
		chain.Commit = recent(d, "revealed commit", e.certs)
	}
	if blocks := usually(d, "revealed blocks", 0, 1, 8); chain.High != nil {
		for _, b := range e.ancestry(chain.High.Vote.Block, blocks) {
			chain.Blocks = append(chain.Blocks, *b.Record())
		}
	}
	return chain
}
