package datagram

import (
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxPaths = 16384

	// One peer gets a packet every callGap, or callBurst's worth at once. More is a stream, which
	// a link carries for less and soon repairs, so it takes one for the next streamTime.
	callGap    = time.Millisecond
	callBurst  = 64 * callGap
	streamTime = time.Second

	// The wait for an acknowledgement, before anything has been measured and at its bounds.
	firstWait = 400 * time.Millisecond
	minWait   = 100 * time.Millisecond
	maxWait   = 2 * time.Second

	// blockedAfter is how many peers in a row must stay silent to suggest a network without UDP.
	blockedAfter = 3
	// paddedPackets pay for a typical answer to a lookup. Other replies take the peer a round
	// trip to make, in which the address is proved.
	paddedPackets = 4
)

// Caller is a client's side.
type Caller struct {
	carrier Carrier
	grant   *wire.Grant
	run     uint64
	room    int
	silent  func(peer wire.Key)

	paths *simplelru.LRU[wire.Key, *path]
	// sent is where a new path's serials begin, above any that a forgotten path used.
	sent uint64
	// pace is over all peers, for those that have none of their own.
	pace   host.Pace
	window window
	// failures counts the peers that have stayed silent since any was heard.
	failures int
	blocked  shunning
	// heard is when any peer last was.
	heard    time.Duration
	newLinks host.Bucket
}

// path is the way to one peer.
type path struct {
	to     host.Addr
	grant  *wire.Grant
	token  uint64
	heard  time.Duration
	serial uint64
	inbox  inbox
	pace   host.Pace

	flights []*flight
	// overdue is the last flight that was given up, whose late acknowledgement still counts.
	overdue     *flight
	rate        host.Bucket
	streaming   time.Duration
	shunned     shunning
	linkedUntil time.Duration
}

// flight is a request that has not been acknowledged.
type flight struct {
	serial  uint64
	packets int
	sent    time.Duration
	timer   host.Timer
}

// NewCaller makes the side of one run of a client, which its links must name too. silent is told
// of a peer that leaves a request unacknowledged, on a network that has carried others.
func NewCaller(carrier Carrier, grant *wire.Grant, run uint64, silent func(peer wire.Key)) *Caller {
	paths, _ := simplelru.NewLRU[wire.Key, *path](maxPaths, nil) // fails only for a size below 1
	return &Caller{carrier: carrier, grant: grant, run: run, room: roomBeside(grant), silent: silent, paths: paths}
}

// Send sends a message that Suits datagrams, or reports false if it should take a link.
func (c *Caller) Send(to host.Addr, m wire.Message) bool {
	now := c.carrier.Elapsed()
	if to.ID == (wire.Key{}) || to.Dial == "" || c.blocked.holds(now) {
		return false
	}
	p := c.pathTo(to)
	if p.shunned.holds(now) {
		return false
	}
	// A stream is not even encoded here, and lasts while its messages alone pass the rate.
	if now < p.streaming {
		if !p.rate.Take(now, 2*callGap, callBurst) {
			p.streaming = now + streamTime
		}
		return false
	}
	message := wire.Encode(nil, m)
	packets := split(wire.Packet{Kind: wire.PacketRequest, Run: c.run, Token: p.token, Grant: c.grant, Serial: p.serial + 1}, message, c.room)
	if packets == nil {
		return false
	}
	if _, lookup := m.(*wire.Locate); lookup && (p.token == 0 || now-p.heard > sessionLife) {
		packets = c.pad(packets)
	}
	if !p.rate.Take(now, time.Duration(len(packets))*callGap, callBurst) {
		p.streaming = now + streamTime
		return false
	}
	if c.window.full(len(packets)) && c.mayLink(p, now) {
		return false
	}
	c.window.flying += len(packets)
	p.serial++
	c.sent++
	f := &flight{serial: p.serial, packets: len(packets), sent: now}
	f.timer = c.carrier.After(c.wait(p), func() { c.giveUp(p, f, message) })
	p.flights = append(p.flights, f)
	for i := range packets {
		c.carrier.Emit(to.ID, to.Dial, &packets[i])
	}
	return true
}

func (c *Caller) pathTo(to host.Addr) *path {
	p, ok := c.paths.Get(to.ID)
	if !ok {
		p = &path{serial: c.sent}
		c.paths.Add(to.ID, p)
	}
	if p.to != to {
		p.to, p.shunned = to, shunning{}
	}
	return p
}

var zeros [MaxBytes]byte

func (c *Caller) pad(packets []wire.Packet) []wire.Packet {
	empty := packets[0]
	for empty.Data = nil; len(packets) < paddedPackets; {
		packets = append(packets, empty)
	}
	for i := range packets {
		packets[i].Padding = zeros[:c.room-len(packets[i].Data)]
	}
	return packets
}

func (c *Caller) wait(p *path) time.Duration {
	return min(max(cmp.Or(p.pace.Limit(), 2*c.pace.Limit(), firstWait), minWait), maxWait)
}

// giveUp sends a request again over a link. With parity, chance seldom explains the silence.
func (c *Caller) giveUp(p *path, f *flight, message []byte) {
	now := c.carrier.Elapsed()
	p.flights = slices.DeleteFunc(p.flights, func(other *flight) bool { return other == f })
	c.window.lose(f.packets, now, c.wait(p))
	// No firewall is in the way of a peer whose packets have come before, while others' still do.
	linked := (p.heard == 0 || c.heard < f.sent) && c.mayLink(p, now)
	if linked {
		c.carrier.SendOnLink(p.to, message)
	}
	if p.heard > f.sent+c.wait(p)/2 || p.shunned.holds(now) || !linked && p.overdue != nil && p.overdue.sent > now-firstShun {
		return
	}
	if p.overdue = f; linked {
		p.shunned.begin(now)
	}
	if c.failures++; c.failures >= blockedAfter && !c.datagramsWork(now) {
		c.blocked.begin(now)
	} else if c.pace.Mean != 0 {
		c.silent(p.to.ID)
	}
}

// Receive takes a packet that the holder of a key sealed. Its grant, if any, has been checked.
func (c *Caller) Receive(from wire.Key, packet *wire.Packet) {
	p, ok := c.paths.Peek(from)
	if !ok || packet.Run != c.run || packet.Kind < wire.PacketAck {
		return
	}
	if p.grant = cmp.Or(packet.Grant, p.grant); p.grant == nil || p.grant.Card.Role != wire.RolePeer {
		return
	}
	c.heard = c.carrier.Elapsed()
	if p.heard = c.heard; packet.Token != p.token {
		p.token, p.inbox = packet.Token, inbox{} // the peer may have begun its serials again
	}
	switch packet.Kind {
	case wire.PacketAck:
		c.acknowledged(p, packet.Serial)
		if packet.Grant != nil {
			c.carrier.Emit(from, p.to.Dial, &wire.Packet{Kind: wire.PacketEcho, Run: c.run, Token: p.token})
		}
	case wire.PacketSummons:
		c.carrier.SendOnLink(p.to, nil)
	case wire.PacketReply:
		if message := p.inbox.add(packet); message != nil {
			c.carrier.Deliver(host.Sender{Addr: p.to, Grant: p.grant}, message)
		}
	}
}

func (c *Caller) acknowledged(p *path, serial uint64) {
	f, now := p.overdue, c.carrier.Elapsed()
	if i := slices.IndexFunc(p.flights, func(f *flight) bool { return f.serial == serial }); i >= 0 {
		f = p.flights[i]
		p.flights = slices.Delete(p.flights, i, i+1)
		f.timer.Stop()
		c.window.land(f.packets, now)
	} else if f == nil || f.serial != serial {
		return
	}
	sample := min(now-f.sent, maxWait)
	p.pace.Measure(sample)
	c.pace.Measure(sample)
	p.overdue, p.shunned, c.blocked, c.failures = nil, shunning{}, shunning{}, 0
}
