package overlay

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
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
	serial      uint64
	fingerprint uint32
	nextFetch   time.Duration
	served      int
}

func (o *Overlay) noticeCheckpoint() {
	o.gossip.served = 0
	trust := o.cfg.Trust
	if trust.Fingerprint() == o.gossip.fingerprint {
		return
	}
	o.gossip.serial, o.gossip.fingerprint, o.stale = trust.Charter().Serial, trust.Fingerprint(), true
	for _, e := range o.all {
		if trust.Revoked(e.id) || e.contact != nil && trust.Withdrawn(&e.contact.Card) {
			o.markDown(e)
		} else if e.has(guard|finger) && e.state == up && e.reachable() {
			o.greet(e)
		}
	}
}

func (o *Overlay) compareCheckpoints(from *entry, ping *wire.Ping) {
	want := &wire.WantCheckpoints{Serial: o.cfg.Trust.Charter().Serial}
	if ping.Serial < want.Serial || ping.Fingerprint == o.cfg.Trust.Fingerprint() {
		return
	}
	if ping.Serial == want.Serial {
		want.Serial = 0 // one of the two has an earlier checkpoint that the other missed
	}
	if now := o.now(); now >= o.gossip.nextFetch && o.charge(from, fetchCost) {
		o.gossip.nextFetch = now + fetchEvery
		o.host.Send(from.to(), want)
	}
}

func (o *Overlay) onWantCheckpoints(from host.Sender, m *wire.WantCheckpoints) {
	chain := o.cfg.Trust.Since(m.Serial)
	if len(chain) == 0 || o.gossip.served >= servedPerRound {
		return
	}
	if e := o.byID[from.ID]; e == nil || o.charge(e, reportCost) {
		o.gossip.served++
		o.host.Send(from.Addr, &wire.Checkpoints{Chain: chain})
	}
}

func (o *Overlay) onCheckpoints(from host.Sender, m *wire.Checkpoints) {
	_ = o.cfg.Trust.AdoptAll(m.Chain) // the answer shows a steward what was not adopted
	if !from.IsPeer() {
		o.host.Send(from.Addr, &wire.Checkpoints{Chain: o.cfg.Trust.Since(0)})
	}
}

// Cards lists this peer's card, and those of the peers whose contacts it has.
func (o *Overlay) Cards() []wire.Card {
	cards := []wire.Card{o.cfg.Card}
	for _, e := range o.all {
		if e.contact != nil {
			cards = append(cards, e.contact.Card)
		}
	}
	return cards
}
