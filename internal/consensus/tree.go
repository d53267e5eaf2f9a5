package consensus

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// block is a block that has been run. The root, the last one committed, has its state on the
// disk. Each pending block keeps its own changes in a layer over its parent's.
type block struct {
	*wire.Block
	hash wire.Hash
	// hashed is unset in a root that was read from the disk.
	hashed safety.Block
	parent *block
	layer  *kv.Layer
	txn.Effect
	tree merkle.Tree
	// next is the cohorts that this block, or an ancestor, hands over to.
	next []*lineage.Cohort
	size int
}

func rootAt(base wire.Base) *block {
	return &block{
		Block: &wire.Block{Round: base.Round, Height: base.Height, Time: base.Time},
		hash:  base.Block, Effect: txn.Effect{Tally: base.Tally}, tree: merkle.New(nil),
	}
}

func (b *block) base(cohort wire.Hash) wire.Base {
	return wire.Base{Cohort: cohort, Round: b.Round, Height: b.Height, Block: b.hash, Time: b.Time, Tally: b.Tally}
}

func (r *Replica) find(hash wire.Hash) *block {
	if r.root.hash == hash {
		return r.root
	}
	for _, b := range r.pending {
		if b.hash == hash {
			return b
		}
	}
	return nil
}

// certified is the block that a certificate names, or nil if it is unknown or behind the root.
// No certificate stands for the epoch's start.
func (r *Replica) certified(cert *wire.Cert) *block {
	if cert == nil {
		return r.find(r.cohort.ID)
	}
	return r.find(cert.Vote.Block)
}

// uncommitted lists the blocks after the root, up to and including tip.
func (r *Replica) uncommitted(tip *block) []*block {
	var path []*block
	for b := tip; b != r.root; b = b.parent {
		path = append(path, b)
	}
	slices.Reverse(path)
	return path
}

func (r *Replica) stateAfter(b *block) kv.Reader {
	if b == r.root {
		return r.Disk
	}
	return b.layer
}

func (r *Replica) newBlock(record *wire.Block, parent *block) *block {
	return &block{
		Block: record, parent: parent, next: parent.next,
		layer: kv.NewLayer(r.stateAfter(parent)), Effect: txn.Effect{Tally: parent.Tally},
	}
}

func (r *Replica) contextOf(b *block) txn.Context {
	return txn.Context{Arc: r.cohort.Arc.Arc, Rules: r.cohort.Rules, Height: b.Height, Time: b.Time, Began: r.cohort.Start.Time, Tally: b.parent.Tally, Full: b.Full}
}

// execute runs a block that is certified, or that this voter has judged valid. A block without
// entries changes nothing, so the state that an epoch hands over is fixed before it ends.
func (r *Replica) execute(hashed safety.Block, parent *block) *block {
	b := r.newBlock(hashed.Record(), parent)
	if len(b.Entries) > 0 {
		b.Effect = txn.Execute(b.layer, r.contextOf(b), b.Entries)
	}
	b.seal(hashed)
	return b
}

// check is execute for a proposal, which may ask for too much work.
func (r *Replica) check(hashed safety.Block, bodies []wire.Hash, parent *block) (b *block, err error) {
	b = r.newBlock(hashed.Record(), parent)
	if len(b.Entries) > 0 {
		b.Effect, err = txn.Check(b.layer, r.contextOf(b), b.Entries, bodies)
	}
	b.seal(hashed)
	return b, err
}

// earliestAfter is the least time that a block's child may have.
func (r *Replica) earliestAfter(b *block) wire.Time {
	at := txn.Context{Arc: r.cohort.Arc.Arc, Rules: r.cohort.Rules, Time: b.Time, Began: r.cohort.Start.Time}
	return txn.Settled(r.stateAfter(b), at)
}

// timeAfter dates a new block. Time goes back only from where wrong clocks have taken it.
func (r *Replica) timeAfter(tip *block) wire.Time {
	now := wire.TimeOf(r.Host.Now())
	if tip.Time > now.Add(maxClockLead) {
		return max(now, r.earliestAfter(tip))
	}
	return max(now, tip.Time)
}

func (b *block) seal(hashed safety.Block) {
	b.hashed, b.hash = hashed, hashed.Hash()
	leaves := make([]wire.Hash, len(b.Results))
	for i := range b.Results {
		leaves[i] = b.Results[i].Hash()
	}
	b.tree = merkle.New(leaves)
	for _, record := range b.Next {
		if cohort, err := lineage.NewCohort(record); err == nil {
			b.next = append(b.next, cohort)
		}
	}
}

// keep adds a block to the tree and writes it, unsynced.
func (r *Replica) keep(b *block) {
	stored := wire.Bytes(b.Block)
	b.size = len(stored)
	r.pending = append(r.pending, b)
	r.Disk.WriteAhead([]kv.Change{{Key: r.journal.blockKey(b), Value: stored}})
}

// outcome is how running a block came out, as a vote for its child reports it.
func (b *block) outcome() wire.Commit {
	commit := wire.Commit{Time: b.Time, Bytes: b.Tally.Bytes, Results: b.tree.Root(), ResultCount: uint32(len(b.Results))}
	for _, cohort := range b.next {
		commit.Next = append(commit.Next, cohort.ID)
	}
	return commit
}

// isNews reports whether a certificate would raise the high one or commit more.
func (r *Replica) isNews(cert *wire.Cert) bool {
	return cert != nil && (cert.Vote.Round.After(safety.RoundOf(r.safety.High())) ||
		cert.Vote.Commit != nil && cert.Vote.Height > r.root.Height+1)
}

// Observe takes in a certificate that has not been checked, and fetches from a peer whatever
// blocks it needs. It reports false for a forgery that would have been news.
func (r *Replica) Observe(from wire.Key, cert *wire.Cert) bool {
	if r.closed || !r.isNews(cert) {
		return true
	}
	checked, err := r.safety.Check(cert)
	if err != nil {
		return false
	}
	r.absorb(from, checked)
	return true
}

// absorb takes in a true certificate. It may end the epoch, and so close the replica.
func (r *Replica) absorb(from wire.Key, checked safety.Cert) {
	cert := checked.Record()
	vote, wasBehind := &cert.Vote, r.behind()
	if vote.Round.After(safety.RoundOf(r.safety.High())) {
		if r.find(vote.Block) != nil || vote.Height <= r.root.Height {
			r.safety.Raise(checked)
			r.noteProgress()
		} else {
			r.want(from, cert)
		}
	}
	if wasBehind && !r.behind() {
		r.Owner.Moved(r)
	}
	if vote.Round.Term > r.term {
		r.enterTerm(vote.Round.Term)
	}
	if vote.Commit != nil {
		if b := r.find(vote.Commit.Block); b != nil {
			r.commitThrough(b, cert)
		}
	}
}
