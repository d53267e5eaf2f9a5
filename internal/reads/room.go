package reads

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxWaitingBytes bounds the reads that wait at one coordinator. An app may have no more than is left free.
	maxWaitingBytes = 16 << 20
	// readBytes is roughly what a waiting read costs beyond its encoding.
	readBytes = 256
)

// held is the memory that waiting reads take.
type held struct {
	// slow is the part of byApp that is large gets and listings.
	byApp, slow map[wire.ID]int
	all         int
	// count is the number of each app's that wait only for a round.
	count map[wire.ID]int
	asked map[asking]*wire.Query
}

func (h *held) add(read *waitingRead) {
	if h.byApp == nil {
		h.byApp, h.slow, h.count, h.asked = map[wire.ID]int{}, map[wire.ID]int{}, map[wire.ID]int{}, map[asking]*wire.Query{}
	}
	h.asked[askingOf(read.client, read.query)] = read.query
	if read.slow || read.large {
		h.slow[read.query.App] += read.bytes
	} else if read.intentAt == 0 {
		h.count[read.query.App]++
	}
	h.charge(read.query.App, read.bytes+readerBytes*read.herd.others())
}

func (h *held) charge(app wire.ID, bytes int) {
	h.byApp[app] += bytes
	h.all += bytes
}

func (h *held) recount(waiting []waitingRead) {
	clear(h.byApp)
	clear(h.slow)
	clear(h.count)
	clear(h.asked)
	h.all = 0
	for i := range waiting {
		h.add(&waiting[i])
	}
}

func (s *Server) isSlow(q *wire.Query) bool { return s.accountOf(q) != account{app: q.App} }

// mayWait reports whether there is room for a query. Large gets and listings wait longest, and so come to fill all
// that their app may have. They therefore count against its small gets only as another app's reads would.
func (g *Gatherer) mayWait(q *wire.Query, slow bool) bool {
	app, excused := q.App, 0
	if !slow {
		excused = g.held.slow[app]
	}
	return g.held.byApp[app]-excused+g.held.all < maxWaitingBytes && (g.HasRoom == nil || g.HasRoom(app, q.Msgsize()-excused, false))
}

func newWaitingRead(client host.Addr, query *wire.Query, messageBytes int, now time.Duration) waitingRead {
	if get := &query.Ops[0]; query.IsPlainGet() { // as wire.Own, for a fifth of the time
		query = &wire.Query{App: query.App, Nonce: query.Nonce, Ops: []wire.Op{{Kind: wire.OpGet, Name: get.Name, Amount: get.Amount, Limit: get.Limit}}}
	} else {
		query = wire.Own(query, messageBytes)
	}
	return waitingRead{query: query, client: client, since: now, bytes: query.Msgsize() + readBytes}
}

// Held is the memory that waiting reads take: one app's, and all.
func (s *Server) Held(app wire.ID) (own, all int) {
	if s.lead == nil {
		return 0, 0
	}
	return s.lead.held.byApp[app], s.lead.held.all
}
