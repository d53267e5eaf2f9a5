package commit

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Gate is where a coordinator's votes across arcs come in. It keeps intents off busy keys.
type Gate struct {
	host    host.Host
	traffic keyTraffic
}

// NewGate makes a gate, which has no timers.
func NewGate(h host.Host) *Gate { return &Gate{host: h, traffic: keyTraffic{}} }

// Read counts an app's queries.
func (g *Gate) Read(app wire.ID, read *wire.Read) {
	for i := range read.Queries {
		for j := range read.Queries[i].Ops {
			g.traffic.count(appKey{app, read.Queries[i].Ops[j].Name}, useQuery, g.host.Elapsed())
		}
	}
}

// Sort takes out of a client's entries the votes that would put an intent on a busy key, and tells
// the client to ask for those last.
func (g *Gate) Sort(from host.Sender, arc ring.Arc, submit *wire.Submit) *wire.Submit {
	rest, back := *submit, &wire.AskLast{}
	rest.Entries = make([]wire.Entry, 0, len(submit.Entries))
	for _, entry := range submit.Entries {
		if entry.Step == wire.StepVote {
			entry.Signed.Txns = slices.DeleteFunc(slices.Clone(entry.Signed.Txns), func(t wire.Txn) bool {
				return g.postpones(from.Grant.Card.App, arc, &t, !submit.Insists && len(entry.Evidence) == 0, back)
			})
		}
		if len(entry.Signed.Txns) > 0 {
			rest.Entries = append(rest.Entries, entry)
		}
	}
	if back.Requests == nil {
		return submit
	}
	g.host.Send(from.Addr, back)
	return &rest
}

// postpones adds a vote to back if it may and should, and otherwise counts it.
func (g *Gate) postpones(app wire.ID, arc ring.Arc, t *wire.Txn, may bool, back *wire.AskLast) bool {
	now := g.host.Elapsed()
	if at, load := g.traffic.busiest(app, arc, t, now); may && load > 0 && len(back.Requests) < maxNotes && len(elsewhere(t, arc)) > 0 {
		back.Requests = append(back.Requests, wire.Postponed{Body: t.Hash(), At: at, Load: load})
		return true
	}
	for j := range t.Ops {
		g.traffic.count(appKey{app, t.Ops[j].Name}, useOf(&t.Ops[j]), now)
	}
	return false
}

// elsewhere is a transaction's positions outside an arc.
func elsewhere(t *wire.Txn, arc ring.Arc) []ring.Position {
	if len(t.Checks)+len(t.Ops) < 2 {
		return nil
	}
	return slices.DeleteFunc(txn.Positions(t), arc.Contains)
}
