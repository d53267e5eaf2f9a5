package blocklog

import (
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A captured cohort can certify what no honest voter would sign, so fetched blocks have bounds too.

// seekBytes is what each access to the state counts for, beside the bytes that it reads.
const seekBytes = 1 << 10

// Overgrown reports whether no honest voter would sign a block, since too much before it is uncommitted.
func (l *Log) Overgrown(b *wire.Block, parent *Block) bool {
	return l.runThirds(b, parent) >= 3 || len(b.Entries)+len(b.Reports)+len(b.Next) > 0 && bytesOf(l.Uncommitted(parent)) > MaxRunBytes
}

// RunFetched runs a certified block, unless it asks for more work than voters allow. It adds the bytes that it reads to work.
func (l *Log) RunFetched(hashed safety.Block, parent *Block, work *int) (b *Block, err error) {
	b = l.Draft(hashed.Record(), parent)
	b.Layer.Rebase(counted{l.StateAfter(parent), work})
	digests := txn.Digests{Bodies: hashed.Bodies()}
	if digests.Bodies == nil {
		digests.Bodies = txn.Bodies(b.Entries)
	}
	err = l.run(b, &digests)
	b.Layer.Rebase(l.StateAfter(parent))
	b.Seal(hashed)
	return b, err
}

type counted struct {
	kv.Reader
	bytes *int
}

func (c counted) Get(key []byte) []byte {
	value := c.Reader.Get(key)
	*c.bytes += seekBytes + len(value)
	return value
}

func (c counted) Scan(within kv.Range, visit func(key, value []byte) bool) {
	*c.bytes += seekBytes
	c.Reader.Scan(within, func(key, value []byte) bool {
		*c.bytes += len(key) + len(value)
		return visit(key, value)
	})
}
