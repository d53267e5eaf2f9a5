package consensus

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// What follows a commit: the block's changes reach the state, and its results those who wait.

func (r *Replica) commitThrough(last *block, cert *wire.Cert) {
	if r.diverged(last, cert.Vote.Commit) {
		return
	}
	r.commit = cert
	for _, b := range r.uncommitted(last) {
		if b == last {
			r.apply(b, cert)
		} else {
			r.apply(b, nil)
		}
	}
	if last.next != nil {
		r.end(cert)
	}
}

// busyChanges is the size from which a block's changes are worth staging. Those of a quiet arc
// would only cost a timer.
const busyChanges = 32

// makeRoot makes a child of the root the root. Data and base change in one write, so a block is
// applied exactly once. cert is nil if only a descendant's certificate commits the block.
func (r *Replica) makeRoot(b *block, cert *wire.Cert, staged bool) {
	j := &r.journal
	// The stored base stays before an epoch's last block: the owner records the ending itself.
	if b.next == nil {
		base := b.base(r.cohort.ID)
		b.layer.Set(j.key(baseRecord), wire.Bytes(&base))
	}
	var records []kv.Change
	if cert != nil {
		records = append(records, kv.Change{Key: j.keyAt(certRecord, b.Height), Value: wire.Bytes(cert)})
	}
	var survivors []*block
	for _, other := range r.pending {
		switch {
		case other.parent == b:
			other.layer.Rebase(r.Disk)
			survivors = append(survivors, other)
		case slices.Contains(survivors, other.parent):
			survivors = append(survivors, other)
		case other != b:
			records = append(records, kv.Change{Key: j.blockKey(other)})
		}
	}
	if staged {
		r.Disk.WriteAhead(append(records, kv.Change{Key: j.key(markRecord), Value: slices.Clone(b.hash[:])}))
		r.Disk.Stage(b.layer)
	} else {
		r.Disk.Write(append(b.layer.Changes(), records...))
	}
	r.root, r.pending = b, survivors
}

// apply commits a child of the root, and tells all who wait for it.
func (r *Replica) apply(b *block, cert *wire.Cert) {
	r.makeRoot(b, cert, b.next == nil && (b.layer.Len() >= busyChanges || r.Disk.Staging()))
	r.weigh(b)
	b.parent, b.layer = nil, nil

	r.answerWaiters(b, cert)
	r.queueForStandbys(b)
	if b.next != nil {
		return
	}
	r.countLoad(b.Entries)
	r.Owner.Committed(r, b.Results)
	j := &r.journal
	if j.segmentBytes += b.size; j.segmentFull(b, r.Host.Elapsed()) {
		r.Prune()
	}
}
