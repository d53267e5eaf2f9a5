package search

import (
	"cmp"
	"slices"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// epoch is all that the liar knows of one cohort's agreement.
type epoch struct {
	*lineage.Cohort
	blocks map[wire.Hash]*block
	// hashed spares hashing a block once for each receiver.
	hashed map[*wire.Block]*block
	cards  map[wire.ID]wire.Card
	// certs are the true certificates in the order that they came, and high the highest.
	certs []*wire.Cert
	high  *wire.Cert
	// byBlock finds them, and end is the latest that ends the epoch.
	byBlock map[wire.Hash]*wire.Cert
	end     *wire.Cert
	// offered are the liars' own proposals, and read the blocks that a proved read has committed.
	offered []*wire.Proposal
	read    []wire.Hash
	// shown is the highest round whose certificate a voter has been shown in a proposal.
	shown wire.Round
	// uncertified are proposals that may yet get enough ballots.
	uncertified []*wire.Proposal
	ballots     map[wire.Round][]signature
	complaints  map[uint64][]signature
	timeouts    map[uint64][]signature
	// term is the latest that is known to have begun, and own those that the liars have led.
	term uint64
	own  []uint64
	// base is what the last run of blocks that the liars proposed began from.
	base *wire.Cert
	// shadow runs blocks to learn what voters will sign. It commits nothing, so it can run every fork.
	shadow *blocklog.Log
}

type block struct {
	safety.Block
	run *blocklog.Block
}

// signature is one voter's. high is the round that a timeout reports.
type signature struct {
	seat  int
	value wire.Signature
	high  wire.Round
}

func (w *world) addEpoch(record wire.Cohort) {
	cohort, err := lineage.NewCohort(record)
	if err != nil || w.epochOf(cohort.ID) != nil {
		return
	}
	w.epochs = append(w.epochs, &epoch{
		Cohort: cohort, byBlock: map[wire.Hash]*wire.Cert{}, blocks: map[wire.Hash]*block{}, hashed: map[*wire.Block]*block{}, cards: map[wire.ID]wire.Card{},
		ballots: map[wire.Round][]signature{}, complaints: map[uint64][]signature{}, timeouts: map[uint64][]signature{},
	})
}

func (w *world) epochOf(cohort wire.Hash) *epoch {
	for _, e := range w.epochs {
		if e.ID == cohort {
			return e
		}
	}
	return nil
}

// latest is the last epoch that a certificate has begun.
func (w *world) latest() *epoch {
	e := w.epochs[0]
	for e.successor(w) != nil {
		e = e.successor(w)
	}
	return e
}

func (e *epoch) successor(w *world) *epoch {
	if e.end == nil {
		return nil
	}
	return w.epochOf(e.end.Vote.Commit.Next[0])
}

func (e *epoch) hear(w *world, from wire.Key, m wire.Message) {
	seat := e.Seat(from)
	switch m := m.(type) {
	case *wire.Proposal:
		e.hearProposal(w, m)
		if named := safety.RoundOf(m.Certified); named.After(e.shown) {
			e.shown = named
		}
	case *wire.Manifest:
		if m.Proposal != nil {
			e.hear(w, from, m.Proposal)
		}
	case *wire.Chain:
		for i := range m.Blocks {
			e.addBlock(w, &m.Blocks[i])
		}
		e.addCert(w, m.Commit)
		e.addCert(w, m.High)
	case *wire.Ballot:
		e.ballots[m.Round] = append(e.ballots[m.Round], signature{seat: seat, value: m.Signature})
	case *wire.Complaint:
		e.complaints[m.Term] = append(e.complaints[m.Term], signature{seat: seat, value: m.Signature})
	case *wire.Timeout:
		e.timeouts[m.End.Term] = append(e.timeouts[m.End.Term], signature{seat, m.Signature, safety.RoundOf(m.High)})
		e.addCert(w, m.High)
		if !w.lies(w.Peer(from)) {
			e.term = max(e.term, m.End.Term)
		}
	}
}

func (e *epoch) hearProposal(w *world, p *wire.Proposal) {
	if e.hashed[&p.Block] == nil {
		whole := e.withCards(&p.Block)
		e.addBlock(w, whole)
		e.hashed[&p.Block] = e.hashed[whole]
		e.addCert(w, p.Certified)
		e.uncertified = append(e.uncertified, p)
	}
}

// withCards puts back the cards that a proposal only names.
func (e *epoch) withCards(b *wire.Block) *wire.Block {
	whole := *b
	whole.Entries = slices.Clone(b.Entries)
	for i := range whole.Entries {
		card := &whole.Entries[i].Signed.Grant.Card
		if name := wire.ID(card.Signature[:]); card.Key == (wire.Key{}) {
			*card = cmp.Or(e.cards[name], *card)
		} else {
			e.cards[name] = *card
		}
	}
	return &whole
}

func (e *epoch) addBlock(w *world, record *wire.Block) {
	if e.hashed[record] != nil {
		return
	}
	hashed := safety.HashBlock(record)
	if e.blocks[hashed.Hash()] == nil {
		e.blocks[hashed.Hash()] = &block{Block: hashed}
	}
	e.hashed[record] = e.blocks[hashed.Hash()]
	for _, next := range record.Next {
		w.addEpoch(next)
	}
}

func (e *epoch) certOf(block wire.Hash) *wire.Cert { return e.byBlock[block] }

func (e *epoch) addCert(w *world, cert *wire.Cert) {
	if cert == nil || cert.Vote.Cohort != e.ID || e.certOf(cert.Vote.Block) != nil || !e.certifies(w, cert) {
		return
	}
	e.certs, e.term = append(e.certs, cert), max(e.term, cert.Vote.Round.Term)
	e.byBlock[cert.Vote.Block] = cert
	if commit := cert.Vote.Commit; commit != nil && len(commit.Next) > 0 {
		e.end = cert
	}
	if e.high == nil || cert.Vote.Round.After(e.high.Vote.Round) {
		e.high = cert
	}
}

// certifies counts for itself, since the product's own check may be what is at fault.
func (e *epoch) certifies(w *world, cert *wire.Cert) bool {
	var offered []signature
	for seat := range e.Voters {
		if cert.Quorum.Signers&(1<<seat) != 0 && len(offered) < len(cert.Quorum.Signatures) {
			offered = append(offered, signature{seat: seat, value: cert.Quorum.Signatures[len(offered)]})
		}
	}
	return len(e.sound(w, lineage.PurposeVote, &cert.Vote, offered)) >= e.Quorum()
}

// sound keeps the signatures that are of a statement.
func (e *epoch) sound(w *world, purpose string, statement wire.Record, offered []signature) []signature {
	trust := w.Peers[0].Trust
	digest := trust.Digest(purpose, statement)
	return slices.DeleteFunc(slices.Clone(offered), func(s signature) bool {
		return s.seat < 0 || !trust.Verify(identity.Claim{Key: e.Voters[s.seat].ID, Digest: digest, Signature: s.value})
	})
}

// gather gives the liars' signatures of a statement, and the sound ones among those overheard.
func (e *epoch) gather(w *world, purpose string, statement wire.Record, overheard []signature) []signature {
	all := e.sound(w, purpose, statement, overheard)
	for _, liar := range w.seated(e.Cohort, w.liars) {
		all = append(all, signature{seat: e.Seat(liar.ID()), value: w.sign(liar, purpose, statement)})
	}
	return bySeat(all)
}

// bySeat sorts signatures, and keeps each voter's first.
func bySeat(all []signature) []signature {
	slices.SortStableFunc(all, func(a, b signature) int { return a.seat - b.seat })
	return slices.CompactFunc(all, func(a, b signature) bool { return a.seat == b.seat })
}

func quorumOf(signatures []signature) (quorum wire.Quorum) {
	for _, s := range signatures {
		quorum.Signers, quorum.Signatures = quorum.Signers|1<<s.seat, append(quorum.Signatures, s.value)
	}
	return quorum
}

// run gives a block's results, or nil if it or an ancestor is unknown.
func (e *epoch) run(w *world, hash wire.Hash) *blocklog.Block {
	if !e.openShadow(w) {
		return nil
	}
	if stored := e.shadow.Find(hash); stored != nil {
		return stored
	}
	b := e.blocks[hash]
	if b == nil {
		return nil
	}
	if b.run == nil {
		if parent := e.run(w, b.Record().Parent); parent != nil {
			b.run = e.shadow.Execute(b.Block, parent)
		}
	}
	return b.run
}

// openShadow starts from a copy of some holder's disk.
func (e *epoch) openShadow(w *world) bool {
	for _, p := range w.Peers {
		if e.shadow != nil {
			break
		}
		if arc := p.Holding(0); arc != nil && arc.Cohort == e.ID && arc.Current {
			disk := *p.Disk()
			disk.Restore(disk.Backup())
			e.shadow = blocklog.Open(kv.NewLazy(p.Process(), &disk, 0), e.Cohort)
		}
	}
	return e.shadow != nil
}

// statements are what a voter might sign for a proposal, the right one first.
func (e *epoch) statements(w *world, p *wire.Proposal) []wire.Vote {
	plain := wire.Vote{Cohort: e.ID, Round: p.Block.Round, Height: p.Block.Height, Block: e.hashed[&p.Block].Hash()}
	if p.Certified == nil {
		return []wire.Vote{plain}
	}
	named := e.run(w, p.Certified.Vote.Block)
	if named == nil {
		return []wire.Vote{plain}
	}
	committing := plain
	committing.Commit = new(named.Outcome())
	committing.Commit.Block, committing.Commit.Between = named.Hash, uint8(p.Block.Height-named.Height-1)
	if p.Block.Round.Term == p.Certified.Vote.Round.Term {
		return []wire.Vote{committing, plain}
	}
	return []wire.Vote{plain, committing}
}

// certify adds the liars' signatures to a proposal's ballots, and gives nil if they are too few.
func (e *epoch) certify(w *world, p *wire.Proposal) *wire.Cert {
	if cert := e.certOf(e.hashed[&p.Block].Hash()); cert != nil {
		return cert
	}
	ballots := e.ballots[p.Block.Round]
	if len(ballots)+e.Faults() < e.Quorum() {
		return nil
	}
	for _, vote := range e.statements(w, p) {
		if signatures := e.gather(w, lineage.PurposeVote, &vote, ballots); len(signatures) >= e.Quorum() {
			cert := &wire.Cert{Vote: vote, Quorum: quorumOf(signatures)}
			e.addCert(w, cert)
			return cert
		}
	}
	return nil
}

// certifyAll makes every certificate that the liars could, those of honest proposals too.
func (e *epoch) certifyAll(w *world) {
	e.uncertified = slices.DeleteFunc(e.uncertified, func(p *wire.Proposal) bool { return e.certify(w, p) != nil })
}

// ancestry lists the known blocks up to one, oldest first, and at most so many.
func (e *epoch) ancestry(tip wire.Hash, limit int) (path []*block) {
	for b := e.blocks[tip]; b != nil && len(path) < limit; b = e.blocks[b.Record().Parent] {
		path = append(path, b)
	}
	slices.Reverse(path)
	return path
}
