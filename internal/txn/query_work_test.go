package txn_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// countedStore counts the bytes that a store has had to read.
type countedStore struct {
	kv.Reader
	bytes int
}

func (c *countedStore) Get(key []byte) []byte {
	value := c.Reader.Get(key)
	c.bytes += len(value)
	return value
}

func (c *countedStore) Scan(within kv.Range, visit func(key, value []byte) bool) {
	c.Reader.Scan(within, func(key, value []byte) bool {
		c.bytes += len(key) + len(value)
		return visit(key, value)
	})
}

// A whole block may read 32 MiB. A round of reads has up to 2,048 queries, and every voter runs each.
func TestOneQueryReadsLessThanAWholeBlockMay(t *testing.T) {
	a := newArc(t, ring.Arc{})
	photo := strings.Repeat("p", 1<<20)
	for i := range 200 {
		a.do(put(a.NameIn(ring.Arc{}, i), photo))
	}
	var gets []wire.Op
	for range txn.MaxOps {
		gets = append(gets, get(a.NameIn(ring.Arc{}, 0)))
	}
	for name, q := range map[string]*wire.Query{
		"a scan by an app with no keys": {App: wire.ID{9}, Ops: []wire.Op{{Kind: wire.OpScan, Limit: 1}}},
		"one value 512 times":           a.query(gets...),
	} {
		t.Run(name, func(t *testing.T) {
			store := &countedStore{Reader: a.State}
			answer, _ := txn.Answer(store, ring.Arc{}, q)
			t.Logf("a query of %d bytes read %d MiB, for an answer of %d bytes", len(wire.Bytes(q)), store.bytes>>20, len(wire.Bytes(&answer)))
			require.LessOrEqual(t, store.bytes, 32<<20)
		})
	}
}
