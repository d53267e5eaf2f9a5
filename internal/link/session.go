package link

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// KeepAlive holds a router's mapping open, which may lapse after 30 s. All of a peer's go
	// together, so that a phone's radio can sleep in between.
	KeepAlive = 24 * time.Second
	// IdleAfter ends a session that can be dialled again. An unreachable peer's last longer.
	IdleAfter     = 2 * time.Minute
	LongIdleAfter = 15 * time.Minute
	// rekeyAfter bounds what stolen keys open, and how long a path's least delay is believed.
	rekeyAfter = time.Hour

	resetGap   = time.Millisecond
	resetBurst = time.Second

	// clientBit tells a session's Addr.Link from those of connections, which count up from 1.
	clientBit = 1 << 63
)

// session is one end of an exchange under one pair of keys.
type session struct {
	id uint64
	// peer has no grant until a dialled session is answered.
	peer    host.Sender
	account *account
	// run is the other end's, when it shook hands.
	run     uint64
	dialled bool
	// stage is that of the packets which this end sends.
	stage Stage
	// reached is set once it, or the one that it renews, has been answered.
	reached, ended bool
	// disowned is set if a Reset has come since its last sealed packet.
	disowned bool
	// raced is set if a connection was dialled beside it.
	raced bool
	// diverted is set if a connection has been open in its present silence.
	diverted bool

	// used is when it last had a message either way, and heard and spoke a packet.
	born, used, heard, spoke time.Duration
	// due and place are for the agenda, and listed for the turns.
	due    time.Duration
	place  int
	listed [classes]bool

	// hint is the last address that a message was sent to, which is tried too if the path falls silent.
	hint string
	// redialAt is when it may next dial, though it works.
	redialAt time.Duration
	// toldUntil is how long the way back is believed to be narrow.
	toldUntil time.Duration
	path      path
	health    health
	width     width
	outbox    outbox
	flights   flights
	arrivals  arrivals
	inbox     inbox
	delay     delay
	// detour is set, for all its life, if it goes through relays.
	detour *detour
	// pacer is for the path, and is made when that first carries much.
	pacer *pacer
	// strainedUntil is how long a backlog waits for it, after the path has overflowed.
	strainedUntil time.Duration
	// queuesUntil is how long all but a client's urgent messages do, after they have met a deep queue.
	queuesUntil time.Duration
	congestion  congestion
	pingOwed    bool
}

// nameOf keeps a pair's relayed sessions apart from its direct ones.
func nameOf(to host.Addr) host.Addr {
	name := host.Addr{ID: to.ID, Link: to.Link}
	if host.Relayed(to.Dial) {
		name.Dial = host.ViaRelays
	}
	return name
}

func (s *session) works() bool { return s.stage == Open && !s.health.silent }

// pingDue holds back a ping to a silent peer while an earlier packet is still on its way, unless the peer has spoken since.
func (s *session) pingDue() bool {
	return s.pingOwed && (!s.health.silent || s.flights.empty() || s.heard > s.spoke)
}

// controlAt is when a packet must go even if there is no data.
func (s *session) controlAt(now time.Duration) time.Duration {
	switch {
	case !s.path.affords(controlBytes):
		return never
	case s.pingDue() || s.width.probeOwed:
		return now
	}
	return s.arrivals.ackAt
}

func (e *Endpoint) all() []*session { return slices.Clone(e.agenda) }

// route gives the session for an address, and dials if it must and can.
func (e *Endpoint) route(to host.Addr, now time.Duration) *session {
	s := e.routes[nameOf(to)]
	if s != nil && s.works() || to.Dial == "" || to.Link != 0 || to.ID == (wire.Key{}) || e.grantBytes > maxGrantBytes {
		return s
	}
	addr, ok := e.carrier.Resolve(to.Dial)
	switch {
	case !ok:
	case s == nil:
		s = e.dial(nameOf(to), now)
		s.path.try(to.Dial, addr)
		if e.fallback.blocked(now) {
			s.health.assumeBlocked(now)
		}
	case s.lost(now):
		fresh := e.dial(nameOf(to), now)
		fresh.path.try(to.Dial, addr)
		fresh.reached, fresh.diverted = s.reached, s.diverted
		if e.carrier.Connected(to) || e.fallback.blocked(now) {
			fresh.health.assumeBlocked(now)
		}
		if s.dialled {
			e.end(s)
		}
		return fresh
	case s.health.silent || s.dialled:
		s.path.try(to.Dial, addr)
	}
	return s
}

func (e *Endpoint) dial(name host.Addr, now time.Duration) *session {
	s := e.add(e.carrier.Rand().Uint64(), host.Sender{Addr: name}, name.ID, now)
	s.dialled, s.stage, s.path.proved = true, Hello, true
	e.routes[nameOf(s.peer.Addr)] = s
	return s
}

// accept begins the session of a Hello. That may be a replay, and says nothing of the way back, so it
// displaces nothing that works, not even a silent session whose messages take a connection.
func (e *Endpoint) accept(a Arrival, id uint64, now time.Duration) *session {
	peer := host.Sender{Addr: host.Addr{ID: a.Grant.Holder()}, Grant: a.Grant}
	if !e.isPeer || peer.ID == e.self || a.hop.valid() && a.hop.far != peer.ID {
		e.carrier.Forget(id)
		return nil
	}
	if !peer.IsPeer() {
		peer.Link = a.Run | clientBit
	}
	s := e.add(id, peer, a.Grant.Card.Key, now)
	s.stage, s.run = Welcome, a.Run
	if a.hop.valid() { // the relay has proved the way back
		s.peer.Dial, s.detour, s.path.proved = host.ViaRelays, &detour{hop: a.hop}, true
	}
	if old := e.routes[s.peer.Addr]; old == nil || old.health.silent && !e.carrier.Connected(peer.Addr) {
		e.adopt(s, now)
	}
	return s
}

func (e *Endpoint) add(id uint64, peer host.Sender, card wire.Key, now time.Duration) *session {
	if len(e.sessions) >= min(maxSessions, e.config.HeldBytes/sessionBytes) {
		e.end(e.accounts.spareSession(e.agenda))
	}
	s := &session{id: id, peer: peer, born: now, used: now, heard: now, spoke: now, due: never, health: wellness}
	s.arrivals.ackAt = never
	s.account = e.accounts.join(card)
	e.sessions[id] = s
	heap.Push(&e.agenda, s)
	return s
}

// advance completes the handshake, and settles which of a pair's sessions its messages take.
func (e *Endpoint) advance(s *session, a Arrival, p *Packet, now time.Duration) {
	switch {
	case s.stage == Hello:
		s.stage, s.run, s.peer.Grant, s.peer.Dial = Open, a.Run, a.Grant, cmp.Or(s.peer.Dial, s.path.dial)
	case s.stage == Welcome && p.Stage == Open:
		s.stage = Open
		e.adopt(s, now)
	case s.stage == Open && len(p.Shards) > 0:
		// Two that dialled each other at once both take the session that the lower key uses.
		route := e.routes[nameOf(s.peer.Addr)]
		if route != s && (route == nil || route.health.silent || s.peer.IsPeer() && bytes.Compare(s.peer.ID[:], e.self[:]) < 0 && s.born > route.born-time.Second) {
			e.adopt(s, now)
		}
	}
}

func (e *Endpoint) adopt(s *session, now time.Duration) {
	name := nameOf(s.peer.Addr)
	old := e.routes[name]
	e.routes[name] = s
	if old != nil && old != s && old.health.silent {
		e.move(e.withdraw(old), s, now)
		e.review(old, now)
	}
}

func (e *Endpoint) move(messages []*Message, to *session, now time.Duration) {
	for _, m := range messages {
		e.enqueue(to, m, now)
	}
	e.review(to, now)
}

// replace ends a session that the other end has lost or that is too old, and carries on with another if it can.
func (e *Endpoint) replace(s *session, now time.Duration) {
	// A client may be waiting for hints, which no peer can dial it to send.
	pending, kept := e.withdraw(s), e.keepsAlive(s) || !e.isPeer && e.dueForRenewal(s, now)
	e.end(s)
	next := e.routes[nameOf(s.peer.Addr)]
	if next == nil && (kept || len(pending) > 0 && s.peer.IsPeer()) {
		next = e.dial(nameOf(s.peer.Addr), now)
		if s.relayed() {
			next.detour, next.hint = s.detour, s.hint
		}
		next.used, next.pingOwed, next.path.dial, next.path.addr, next.path.others = s.used, true, s.path.dial, s.path.addr, s.path.others
	}
	if next != nil {
		e.move(pending, next, now)
	}
}

func (e *Endpoint) hearBye(s *session) {
	wasRoute := e.routes[nameOf(s.peer.Addr)] == s
	e.end(s)
	if wasRoute && s.peer.IsPeer() {
		e.carrier.Down(s.peer.ID)
	}
}

func (e *Endpoint) end(s *session) {
	if s.ended {
		return
	}
	e.withdraw(s)
	e.accounts.held -= s.inbox.bytes
	e.accounts.leave(s.account)
	s.ended, s.inbox = true, inbox{}
	delete(e.sessions, s.id)
	if name := nameOf(s.peer.Addr); e.routes[name] == s {
		delete(e.routes, name)
	}
	heap.Remove(&e.agenda, s.place)
	e.carrier.Forget(s.id)
}

func (e *Endpoint) keepsAlive(s *session) bool {
	return e.config.Unreachable && s.peer.Link == 0 && !s.relayed() && s.stage == Open && e.routes[nameOf(s.peer.Addr)] == s
}

// idleAt is when an unused session ends. The end that accepted it waits for the other to go quiet.
func (e *Endpoint) idleAt(s *session) time.Duration {
	switch {
	case e.keepsAlive(s):
		return s.used + LongIdleAfter
	case !s.dialled:
		return max(s.heard, s.used) + IdleAfter + KeepAlive
	}
	return s.used + IdleAfter
}

func (e *Endpoint) upkeepAt(s *session) time.Duration {
	due := e.idleAt(s)
	if e.keepsAlive(s) && !s.pingOwed {
		phase := KeepAlive * time.Duration(e.self[0]) / 256 // or peers that start together stay in step
		due = min(due, ((s.spoke+phase+KeepAlive/6)/KeepAlive+1)*KeepAlive-phase)
	}
	return due
}

// dueForRenewal also holds for a quiet session that an unreachable peer did not dial, which the other end would soon drop.
func (e *Endpoint) dueForRenewal(s *session, now time.Duration) bool {
	if s.dialled {
		return now-s.born > rekeyAfter
	}
	return e.keepsAlive(s) && now-s.used > KeepAlive
}

func (e *Endpoint) upkeep(s *session, now time.Duration) {
	switch {
	case now >= e.idleAt(s):
		e.end(s)
	case e.dueForRenewal(s, now) && s.works() && s.outbox.bytes == 0 && s.inbox.assembling.Len() == 0:
		e.replace(s, now)
	case now >= e.upkeepAt(s):
		s.pingOwed = true
	}
}
