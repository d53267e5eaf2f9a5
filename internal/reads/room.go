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
	byApp map[wire.ID]int
	all   int
}

func (h *held) add(read *waitingRead) {
	if h.byApp == nil {
		h.byApp = map[wire.ID]int{}
	}
	h.byApp[read.query.App] += read.bytes
	h.all += read.bytes
}

func (h *held) recount(waiting []waitingRead) {
	clear(h.byApp)
	h.all = 0
	for i := range waiting {
		h.add(&waiting[i])
	}
}

// mayWait reports whether there is room for a query. Large gets and listings wait longest, and so would come to fill
// all of their app's. They must leave as much again as it holds, which its small gets then find free.
func (g *Gatherer) mayWait(q *wire.Query, messageBytes int) bool {
	own, kept := g.held.byApp[q.App], 0
	if kind := g.accountOf(q); kind.large || kind.listing {
		kept = own
	}
	return own+kept+g.held.all < maxWaitingBytes && (kept == 0 || g.peerHasRoom(q.App, messageBytes+kept))
}

func (s *Server) peerHasRoom(app wire.ID, bytes int) bool {
	return s.HasRoom == nil || s.HasRoom(app, bytes, false)
}

func newWaitingRead(client host.Addr, query *wire.Query, messageBytes int, now time.Duration) waitingRead {
	return waitingRead{query: wire.Own(query, messageBytes), client: client, since: now, bytes: query.Msgsize() + readBytes}
}

// Held is the memory that waiting reads take: one app's, and all.
func (s *Server) Held(app wire.ID) (own, all int) {
	if s.lead == nil {
		return 0, 0
	}
	return s.lead.held.byApp[app], s.lead.held.all
}
