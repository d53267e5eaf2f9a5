package blocklog

import (
	"bytes"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Excludes reports whether another block is known to be committed at a block's height. Nothing is
// known of earlier epochs, or of blocks that have been pruned.
func (l *Log) Excludes(name wire.BlockName) (excluded bool) {
	if name.Height > l.root.Height || name.Height <= l.cohort.Start.Height {
		return false
	}
	if below := l.root.Height - name.Height; below < uint64(len(l.applied)) {
		return l.applied[len(l.applied)-1-int(below)] != name.Hash
	}
	wanted := l.journal.keyOf(name)
	l.disk.Scan(l.journal.between(blockRecord, name.Height, name.Height+1), func(key, _ []byte) bool {
		excluded = !bytes.Equal(key, wanted)
		return excluded
	})
	return excluded
}

// NoteFork keeps a true certificate that does not fit this log's history.
func (l *Log) NoteFork(rival *wire.Cert) { l.disk.Write([]kv.Change{l.journal.put(forkRecord, rival)}) }

// Forked reports whether there has been one.
func (l *Log) Forked() bool { return l.disk.Get(l.journal.key(forkRecord)) != nil }
