package link

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Every public peer is a relay. It takes an Envelope from a card holder, and gives it to another with the sender's name on it.
//
// Invariants:
//   - It never dials for a sender. It uses only links that exist, so it reaches nothing outside the ring.
//   - One envelope in makes at most one out, of the same size.
//   - One of the two ends is a peer.
//   - It keeps nothing for a pair, so any relay can take over from another between two packets.

const (
	// cardRelayRate is the bytes a second that a relay carries for one card, which an app's devices share.
	cardRelayRate = 2e6
	// One member's pass may use one part in passParts of that.
	passParts = 4
	// A card's envelopes get the priority that they ask for while they take under promptShare of the uplink, and all
	// cards' under twice that. The rest wait with the copies, so the relay's own votes always have room.
	promptShare = 0.25
	// maxBudgets is more cards than use one relay within a burst.
	maxBudgets = 4096
)

// relay is what a peer has lately carried for others.
type relay struct {
	budgets        *simplelru.LRU[relayed, relayBudget]
	prompt, copies host.Bucket
	// These are its owner's limits.
	metered            bool
	copyBytesPerSecond uint64
	// fellows share a cohort with a metered peer that still votes. They may have no other way to each other.
	fellows []wire.Key
}

// relayed is a card, or one of its passes.
type relayed struct{ card, pass wire.Key }

type relayBudget struct{ all, prompt host.Bucket }

// charge gives the class in which a card's envelope goes on, or false if its budget is spent.
func (r *relay) charge(grant *wire.Grant, m *wire.Envelope, uplink *pacer, now time.Duration) (Class, bool) {
	if r.budgets == nil {
		r.budgets, _ = simplelru.NewLRU[relayed, relayBudget](maxBudgets, nil) // fails only for a size below 1
	}
	class, bytes := min(Class(m.Class), Background), len(m.Packet)+MaxBytes-relayedBytes
	card, used := relayed{card: grant.Card.Key}, time.Duration(bytes)*time.Second/cardRelayRate
	burst := maxTimeout
	if member := (relayed{grant.Card.Key, grant.Pass()}); member != card {
		own, _ := r.budgets.Get(member)
		if trial := own.all; !trial.Take(now, passParts*used, maxTimeout/passParts) { // busy passes leave some for the quiet ones
			burst -= maxTimeout / passParts
		}
		if !own.all.Take(now, passParts*used, maxTimeout) {
			return 0, false
		}
		r.budgets.Add(member, own)
	}
	budget, _ := r.budgets.Get(card)
	if !budget.all.Take(now, used, burst) {
		return 0, false
	}
	cost := uplink.span(int(float64(bytes) / promptShare))
	if class < Bulk && (!budget.prompt.Take(now, cost, maxTimeout) || !r.prompt.Take(now, cost/2, maxTimeout)) {
		class = Bulk
	}
	r.budgets.Add(card, budget)
	if class >= Bulk && r.copyBytesPerSecond > 0 {
		return class, r.copies.Take(now, time.Duration(uint64(bytes)*uint64(time.Second)/r.copyBytesPerSecond), maxTimeout)
	}
	return class, true
}

func (r *relay) serves(from wire.Key, m *wire.Envelope) bool {
	return !r.metered || slices.Contains(r.fellows, from) || slices.Contains(r.fellows, m.Far)
}

// LimitRelaying is that of host.DialBacks.
func (e *Endpoint) LimitRelaying(metered bool, copyBytesPerSecond uint64, fellows ...wire.Key) {
	e.relay.metered, e.relay.copyBytesPerSecond, e.relay.fellows = metered, copyBytesPerSecond, fellows
}

// Unwrap takes an Envelope, and passes it on if it is for another. Otherwise the carrier opens its packet, and gives that to Receive.
func (e *Endpoint) Unwrap(from host.Sender, m *wire.Envelope) (a Arrival, mine bool) {
	switch {
	case host.Relayed(from.Dial) || len(m.Packet) > relayedBytes:
	case !m.Passed:
		e.passOn(from, m)
	case from.IsPeer():
		return Arrival{At: e.carrier.Elapsed(), Bytes: len(m.Packet), hop: hop{relay: from.Addr, far: m.Far, link: m.Link}}, true
	}
	return Arrival{}, false
}

func (e *Endpoint) passOn(from host.Sender, m *wire.Envelope) {
	to, now := host.Addr{ID: m.Far, Link: m.Link}, e.carrier.Elapsed()
	if !e.isPeer || e.config.Unreachable || !e.relay.serves(from.ID, m) || !from.IsPeer() && to.Link != 0 || !e.linked(to, now) {
		return
	}
	if s := e.routes[to]; e.accounts.held-e.accounts.shared.Bytes > e.config.HeldBytes/2 || s != nil && s.outbox.bytes > maxQueueBytes/2 {
		return // others' packets must never cost this peer a message or a session of its own
	}
	if class, ok := e.relay.charge(from.Grant, m, &e.uplink.pacer, now); ok {
		e.post(to, &wire.Envelope{Passed: true, Far: from.ID, Link: from.Link, Packet: m.Packet, Note: m.Note}, class)
	}
}

// post sends an envelope over one hop. One that waits for long is dropped, since its packet has been sent again by then.
// It may leave with a handshake, since the far end takes a packet once.
func (e *Endpoint) post(to host.Addr, envelope *wire.Envelope, class Class) {
	m := e.config.Wrapper.Encode(envelope)
	m.Class, m.passing, m.Early, m.Expires = class, class >= Bulk, true, e.carrier.Elapsed()+maxTimeout
	e.Send(to, m)
}

// linked reports whether there is a way to a peer or client that takes neither a dial nor a relay.
func (e *Endpoint) linked(to host.Addr, now time.Duration) bool {
	s := e.routes[to]
	return s != nil && !s.health.dead(now) || e.carrier.Connected(to)
}
