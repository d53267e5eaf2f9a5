package entry

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A coordinator serves a signed read as its client's own, and answers the entry. Only small answers go that way, since the
// link cannot charge them to the client's card. For anything else the client is told to ask by itself.

const (
	// readLife is how far from the coordinator's clock a read's date may be. An entry can repeat it for that long.
	readLife    = time.Minute
	answerBytes = 8 << 10
	// readTrips is how many round trips an entry waits for an answer. A page would need as many to ask for itself.
	readTrips = 4
	// viaEntry is the Addr.Link of every such client. A session's has the top bit, and connections count from 1.
	viaEntry = 1 << 62
)

func (e *Entry) serve(entry host.Addr, m *wire.SignedRead) {
	cohort, coordinator := e.Peer.Served(m.Read.Position)
	now := wire.TimeOf(e.Host.Now())
	if coordinator != e.Card.Key || m.Read.Made < now.Add(-readLife) || m.Read.Made > now.Add(readLife) ||
		m.Grant == nil || m.Grant.Card.Role != wire.RoleApp || e.Trust.CheckGrant(m.Grant, now) != nil ||
		!e.Trust.Verify(identity.ReadClaim(e.Trust, m.Grant.Holder(), m)) || !e.admits(m.Grant, answerBytes/2, false) {
		e.reply(entry, declining(m.Read.Query.Hash()))
		return
	}
	entry.Link = viaEntry
	e.Peer.Read(host.Sender{Addr: entry, Grant: m.Grant}, &wire.Read{Position: m.Read.Position, Cohort: cohort.ID, Queries: []wire.Query{m.Read.Query}})
}

// reply needs no message if this peer is the entry too.
func (e *Entry) reply(entry host.Addr, m wire.Message) {
	if entry.ID == e.Card.Key {
		e.bringBack(entry.ID, m)
	} else {
		e.Host.Send(entry, m)
	}
}

// Returning is the Host for a peer's replicas. It sends to an entry what is meant for that one's clients.
func (e *Entry) Returning(others host.Host) host.Host { return returning{others, e} }

type returning struct {
	host.Host
	entry *Entry
}

func (r returning) Send(to host.Addr, m wire.Message) {
	if to.Link != viaEntry {
		r.Host.Send(to, m)
		return
	}
	to.Link = 0
	refusal := &wire.Refusal{}
	switch m := m.(type) {
	case *wire.Answers:
		if m.Msgsize() <= answerBytes*len(m.Answers) {
			r.entry.reply(to, m)
			return
		}
		for i := range m.Answers {
			refusal.Requests = append(refusal.Requests, m.Answers[i].Asked())
		}
	case *wire.Coming:
		refusal.Requests = []wire.Hash{m.Query}
	case *wire.Refusal:
		refusal.Requests = m.Requests
	default:
		return
	}
	r.entry.reply(to, refusal)
}
