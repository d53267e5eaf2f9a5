package link

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// scripted is a carrier that keeps the real one's rules about which sessions have keys.
type scripted struct {
	*couriertest.Host
	t         *testing.T
	endpoint  *Endpoint
	keys      map[uint64]*wire.Grant
	ids       []uint64
	senders   []host.Addr
	connected bool
	rings     int
	ringsAt   time.Duration
	script    []byte
}

func (c *scripted) After(wait time.Duration, fire func()) host.Timer {
	return c.Host.After(wait, func() {
		if c.ringsAt != c.Elapsed() {
			c.rings, c.ringsAt = 0, c.Elapsed()
		}
		c.rings++
		require.Less(c.t, c.rings, 1000, "the endpoint spins")
		fire()
	})
}

func (*scripted) Resolve(dial string) (netip.AddrPort, bool) {
	addr, err := netip.ParseAddrPort(dial)
	return addr, err == nil
}

func (c *scripted) Emit(_ netip.AddrPort, peer wire.Key, p *Packet, bytes int) {
	require.LessOrEqual(c.t, bytes, MaxBytes)
	if p.Stage != Reset && c.keys[p.Session] == nil {
		require.Equal(c.t, Hello, p.Stage, "a packet of a session whose keys are gone")
		c.keys[p.Session], c.ids = &wire.Grant{Card: wire.Card{Role: wire.RolePeer, Key: peer}}, append(c.ids, p.Session)
	}
}

func (c *scripted) Forget(session uint64)           { delete(c.keys, session) }
func (c *scripted) Divert(host.Addr, *Message) bool { return c.connected }
func (c *scripted) Connected(host.Addr) bool        { return c.connected }
func (c *scripted) Down(peer wire.Key)              { c.send(host.Addr{ID: peer}) }
func (c *scripted) Deliver(from host.Sender, d *Delivery) {
	require.NotEmpty(c.t, d.Bytes())
	c.senders = append(c.senders, from.Addr)
	c.send(from.Addr)
}

func (c *scripted) pick(n int) int {
	if len(c.script) == 0 {
		return 0
	}
	b := c.script[0]
	c.script = c.script[1:]
	return int(b) % n
}

func oneOf[T any](c *scripted, of ...T) T { return of[c.pick(len(of))] }

func (c *scripted) addr() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, oneOf[byte](c, 1, 1, 1, 1, 1, 2, 3)}), 1)
}

var zeros = make([]byte, 400_000)

func (c *scripted) send(to host.Addr) {
	c.endpoint.Send(to, &Message{
		Bytes: zeros[:oneOf(c, 1, 100, 1100, 1300, 9000, 50_000, 400_000)], Class: Class(c.pick(3)),
		Early: c.pick(2) == 0, Parity: c.pick(2) == 0, Pay: oneOf(c, 0, 0, lookupBytes),
	})
}

func (c *scripted) packet() {
	id := uint64(1 + c.pick(4))
	if len(c.ids) > 0 && c.pick(2) == 0 {
		id = c.ids[len(c.ids)-1-c.pick(min(len(c.ids), 3))]
	}
	s, p := c.endpoint.sessions[id], &Packet{Stage: oneOf(c, Open, Open, Open, Open, Open, Open, Hello, Hello, Welcome, Reset), Session: id}
	a := Arrival{From: c.addr(), At: c.Elapsed() - oneOf(c, 0, 0, 0, 0, time.Second, time.Hour), Bytes: oneOf(c, 27, 60, 400, MaxBytes), Run: id % 2}
	switch {
	case p.Stage == Reset || c.keys[id] == nil && p.Stage != Hello:
		c.endpoint.Receive(a, p)
		return
	case c.keys[id] == nil:
		c.keys[id] = &wire.Grant{Card: wire.Card{Role: oneOf(c, wire.RolePeer, wire.RoleApp), Key: wire.Key{byte(1 + c.pick(4))}}}
		s = &session{}
	case s.dialled && p.Stage == Hello || !s.dialled && p.Stage == Welcome && c.pick(8) > 0:
		return
	}
	a.Grant, p.Number = c.keys[id], s.arrivals.highest+oneOf[uint64](c, 1, 1, 1, 1, 1, 1, 1, 1, 2, 600, 0, math.MaxUint64)
	if c.pick(4) > 0 {
		p.Ack = Ack{
			Highest: s.flights.last - uint64(oneOf(c, 0, 0, 0, 1, 5, 100)), SeenBytes: oneOf(c, 64, 64, 1, 0),
			At:   uint32(c.Elapsed().Microseconds()) + oneOf[uint32](c, 0, 0, 0, 30_000, 1<<31, math.MaxUint32),
			Held: oneOf[uint32](c, 0, 0, 0, 25_000, math.MaxUint32),
		}
		for i, word := 0, oneOf[uint64](c, math.MaxUint64, math.MaxUint64, 0x5555555555555555, 0); i < len(p.Ack.Seen); i++ {
			p.Ack.Seen[i] = word
		}
	}
	p.Echo, p.Challenge = oneOf(c, s.path.challenge, s.path.challenge, 0), oneOf[uint64](c, 0, 0, 7)
	p.Ping, p.Bye, p.Narrow = c.pick(4) == 1, c.pick(64) == 1, c.pick(16) == 1
	for range c.pick(3) {
		shard := Shard{Message: s.inbox.floor + oneOf[uint64](c, 0, 1, 2, 1000, math.MaxUint64), Behind: uint64(c.pick(3)), Parity: c.pick(2) == 0, Index: c.pick(7)}
		shard.Count = oneOf(c, 1, 1, 2, 5)
		shard.Bytes = shard.Count*oneOf(c, 128, 200) - c.pick(3)
		if l, ok := shard.layout(); ok {
			shard.Data, p.Shards = zeros[:l.sizeOf(shard.Index)], slices.Grow(p.Shards, 1)
			p.Shards = append(p.Shards, shard)
		}
	}
	c.endpoint.Receive(a, p)
}

func (c *scripted) check() {
	e, held := c.endpoint, 0
	require.Len(c.t, e.agenda, len(e.sessions))
	for _, s := range e.agenda {
		held += s.inbox.bytes + s.outbox.bytes
		require.GreaterOrEqual(c.t, min(s.inbox.bytes, s.outbox.bytes, s.flights.bytes), 0)
	}
	require.Equal(c.t, held, e.accounts.held)
	for _, s := range e.routes {
		require.False(c.t, s.ended)
	}
	for id := range c.keys {
		require.NotNil(c.t, e.sessions[id], "keys outlive their session")
	}
	require.True(c.t, e.uplink.rate >= leastRate && e.uplink.rate < 1e12, "rate %v", e.uplink.rate)
	require.Less(c.t, e.uplink.readyAt()-c.Elapsed(), 5*time.Second, "the uplink's pacer is stuck")
}

// FuzzEndpoint has holders of good cards send any frames, between sends, pauses and resets.
func FuzzEndpoint(f *testing.F) {
	for seed := range uint64(64) {
		random, script := rand.New(rand.NewPCG(seed, 0)), []byte(nil)
		for range 400 {
			script = binary.LittleEndian.AppendUint64(script, random.Uint64())
		}
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		c := &scripted{Host: couriertest.New().Host, t: t, keys: map[uint64]*wire.Grant{}, script: script}
		c.endpoint = New(c, Config{Grant: &wire.Grant{Card: wire.Card{Role: oneOf(c, wire.RolePeer, wire.RolePeer, wire.RoleApp), Key: wire.Key{3}}}, Unreachable: c.pick(3) == 0})
		for len(c.script) > 0 {
			switch c.pick(16) {
			case 0, 1:
				c.send(host.Addr{ID: wire.Key{byte(1 + c.pick(4))}, Dial: oneOf(c, c.addr().String(), "")})
			case 2:
				if len(c.senders) > 0 {
					c.send(oneOf(c, c.senders...))
				}
			case 3:
				c.connected = c.pick(4) == 0
			case 4, 5, 6, 7, 8:
				c.Run(oneOf[time.Duration](c, 0, 1, 1, 5, 5, 20, 20, 80, 80, 300, 2000, 8000, 200_000) * time.Millisecond)
			default:
				c.packet()
			}
			c.check()
		}
		c.Run(20 * time.Minute)
		c.check()
		c.endpoint.Close()
		require.Empty(t, c.keys)
	})
}
