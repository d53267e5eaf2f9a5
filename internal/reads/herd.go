package reads

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Equal queries that wait together are run, sent and signed once. The shared query's nonce is the Merkle root of their
// own hashes, so nobody could have signed its answer before each of them was asked. See models/herd.pml.

const (
	maxHerd = 256
	// readerBytes is roughly what one more reader costs.
	readerBytes = 128
)

// herd is the readers that share one waiting read, its own client first.
type herd struct {
	since   time.Duration
	clients []host.Addr
	// first is the query that began it. Most herds get no other reader, and have no nonces or queries.
	first   *wire.Query
	nonces  []wire.ID
	queries []wire.Hash
	// tree is made for its first round.
	tree merkle.Tree
}

// herdKey is the same for queries that differ only in their nonce.
type herdKey struct {
	app    wire.ID
	first  wire.Name
	amount int64
	limit  uint32
	// rest is 0 for a plain get, which is then spared a hash.
	rest wire.Hash
}

func herdKeyOf(q *wire.Query) herdKey {
	key := herdKey{app: q.App, first: q.Ops[0].Name, amount: q.Ops[0].Amount, limit: q.Ops[0].Limit}
	if !q.IsPlainGet() {
		bare := *q
		bare.Nonce = wire.ID{}
		key.rest = bare.Hash()
	}
	return key
}

// join reports whether a query can share a waiting read. One client's equal gets are left to its courier, which shares them.
func (h *herd) join(client host.Addr, q *wire.Query, now time.Duration) bool {
	if h == nil || h.clients[0] == client || h.tree != nil || len(h.clients) >= maxHerd || now-h.since >= roundSlack {
		return false
	}
	if h.queries == nil {
		h.nonces, h.queries = []wire.ID{h.first.Nonce}, []wire.Hash{h.first.Hash()}
	}
	h.clients, h.nonces, h.queries = append(h.clients, client), append(h.nonces, q.Nonce), append(h.queries, q.Hash())
	return true
}

// disband follows an answer that has turned out large. Each copy of it needs room in the window, so the other readers wait on their own.
func (g *rounds) disband(read *waitingRead) {
	h := read.herd
	read.herd, h.tree = nil, merkle.New(nil)
	for i := 1; i < len(h.clients); i++ {
		other, query := *read, *read.query
		query.Nonce, other.query, other.client, other.large = h.nonces[i], &query, h.clients[i], true
		g.disbanded = append(g.disbanded, other)
	}
}

func (h *herd) others() int {
	if h == nil {
		return 0
	}
	return len(h.clients) - 1
}

// asked is the query that a read's round has.
func (read *waitingRead) asked() wire.Query {
	q, h := *read.query, read.herd
	if h.others() > 0 {
		if h.tree == nil {
			h.tree = merkle.New(h.queries)
		}
		q.Nonce = wire.SharedNonce(h.tree.Root())
	}
	return q
}

// clients lists those who wait for a read.
func (read *waitingRead) clients() []host.Addr {
	if read.herd == nil {
		return []host.Addr{read.client}
	}
	return read.herd.clients
}

// proof shows the i-th of those that its query is one that the answer is for.
func (h *herd) proof(i int) *wire.Shared {
	if h.others() == 0 {
		return nil
	}
	return &wire.Shared{Query: h.queries[i], Root: h.tree.Root(), Index: uint32(i), Count: uint32(len(h.queries)), Path: h.tree.Path(i)}
}
