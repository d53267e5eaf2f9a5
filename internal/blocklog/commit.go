package blocklog

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// busyChanges is the size from which a block's changes are worth staging. Those of a quiet arc
// would only cost a timer.
const busyChanges = 32

// Commit applies a child of the root. cert is nil if only a descendant's certificate commits it.
func (l *Log) Commit(b *Block, cert *wire.Cert) {
	l.makeRoot(b, cert, b.Heirs == nil && (b.Layer.Len() >= busyChanges || l.disk.Staging()))
	b.Prior, b.Layer = nil, nil
	l.segment.bytes += b.Size
	l.tail.add(b.Size)
}

// makeRoot makes a child of the root the root. Data and base change in one write, so a block is
// applied exactly once.
func (l *Log) makeRoot(b *Block, cert *wire.Cert, staged bool) {
	j := &l.journal
	b.earliest, b.latest = l.termTimesWith(b)
	// The stored base stays before an epoch's last block: the owner records the ending itself.
	if b.Heirs == nil {
		base := b.Base(l.cohort.ID)
		b.Layer.Set(j.key(baseRecord), wire.Bytes(&base))
	}
	records := l.noteMilestones(b)
	if cert != nil {
		records = append(records, kv.Change{Key: j.keyAt(certRecord, b.Height), Value: wire.Bytes(cert)})
	}
	var survivors []*Block
	for _, other := range l.pending {
		// In a long run each block's parent is the last survivor, so that is tried before any search.
		follows := len(survivors) > 0 && survivors[len(survivors)-1] == other.Prior
		switch {
		case other.Prior == b:
			other.Layer.Rebase(l.disk)
			survivors = append(survivors, other)
		case follows || slices.Contains(survivors, other.Prior):
			survivors = append(survivors, other)
		case other != b:
			records = append(records, kv.Change{Key: j.blockKey(other)})
		}
	}
	if staged {
		l.disk.WriteAhead(append(records, kv.Change{Key: j.key(markRecord), Value: slices.Clone(b.Hash[:])}))
		l.disk.Stage(b.Layer)
	} else {
		l.disk.Write(append(b.Layer.Changes(), records...))
	}
	l.root, l.pending = b, survivors
	l.applied = append(l.applied[max(len(l.applied)-maxUncommitted, 0):], b.Hash)
	l.datings = append(l.datings[max(len(l.datings)-maxUncommitted, 0):], b.dating())
}
