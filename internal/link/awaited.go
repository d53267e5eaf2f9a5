package link

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Awaited is the queries or transactions that a large reply answers, and that its client has not said are Unwanted.
type Awaited []wire.Hash

// AwaitedIn is empty for any message but a large reply.
func AwaitedIn(to host.Addr, m wire.Message, bytes int) (requests Awaited) {
	if to.Link == 0 || bytes <= normalReplyBytes {
		return nil
	}
	switch reply := m.(type) {
	case *wire.Answers:
		for i := range reply.Answers {
			requests = append(requests, reply.Answers[i].Asked())
		}
	case *wire.Receipt:
		for i := range reply.Results {
			requests = append(requests, reply.Results[i].Result.Ticket.Body)
		}
	}
	return requests
}

// GiveUp reports whether a query was the last.
func (a *Awaited) GiveUp(query wire.Hash) bool {
	if !slices.Contains(*a, query) {
		return false
	}
	*a = slices.DeleteFunc(slices.Clone(*a), func(other wire.Hash) bool { return other == query })
	return len(*a) == 0
}

// Abandon takes back a large reply, even if it has begun to leave, once its client wants none of its answers.
func (e *Endpoint) Abandon(client host.Addr, query wire.Hash) {
	if s := e.routes[nameOf(client)]; s != nil {
		for _, p := range s.outbox.fresh[Bulk] {
			if p.Awaited.GiveUp(query) {
				e.finish(s, p.outgoing)
			}
		}
	}
}
