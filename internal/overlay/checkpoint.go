package overlay

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	fetchEvery = 2 * time.Second
	// fetchCost stops a peer that boasts of a checkpoint from taking every turn to be asked.
	fetchCost      = maxDebt / 2
	servedPerRound = 4
)

// checkpointGossip spreads checkpoints. They can be large, so pings carry only the serial and a
// fingerprint, and a peer that may lack some asks one other for them.
type checkpointGossip struct {
	*loop
	table    *table
	detector *detector
	upkeep   *upkeep

	serial      uint64
	fingerprint uint32
	nextFetch   time.Duration
	served      int
}

func (g *checkpointGossip) noticeCheckpoint() {
	g.served = 0
	trust := g.cfg.Trust
	if trust.Fingerprint() == g.fingerprint {
		return
	}
	g.serial, g.fingerprint, g.table.stale = trust.Charter().Serial, trust.Fingerprint(), true
	for _, e := range g.table.all {
		if trust.Revoked(e.id) || e.contact != nil && trust.Withdrawn(&e.contact.Card) {
			g.detector.markDown(e)
		} else if e.has(guard|finger) && e.state == up && e.reachable() {
			g.upkeep.greet(e)
		}
	}
}

func (g *checkpointGossip) compareCheckpoints(from *entry, ping *wire.Ping) {
	want := &wire.WantCheckpoints{Serial: g.cfg.Trust.Charter().Serial}
	if ping.Serial < want.Serial || ping.Fingerprint == g.cfg.Trust.Fingerprint() {
		return
	}
	if ping.Serial == want.Serial {
		want.Serial = 0 // one of the two has an earlier checkpoint that the other missed
	}
	if now := g.now(); now >= g.nextFetch && g.upkeep.charge(from, fetchCost) {
		g.nextFetch = now + fetchEvery
		g.host.Send(from.to(), want)
		if chain := g.cfg.Trust.Since(0); want.Serial == 0 && len(identity.Page(chain)) < len(chain) { // it may lie beyond the first page
			g.host.Send(from.to(), &wire.CheckpointSwap{Have: g.cfg.Trust.Digests()})
		}
	}
}

func (g *checkpointGossip) onWantCheckpoints(from host.Sender, m *wire.WantCheckpoints) {
	chain := identity.Page(g.cfg.Trust.Since(m.Serial))
	if len(chain) == 0 || g.served >= servedPerRound {
		return
	}
	if e := g.table.byID[from.ID]; e == nil || g.upkeep.charge(e, reportCost) {
		g.served++
		g.host.Send(from.Addr, &wire.Checkpoints{Chain: chain})
	}
}
