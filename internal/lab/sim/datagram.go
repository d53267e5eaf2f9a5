package sim

import (
	"fmt"
	"net/netip"

	"github.com/lanternfield/ringcohort/internal/datagram"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// carrier runs the product's own datagram code over a Socket. Only the sealing is left out.
type carrier struct{ *Process }

// sealed stands for a packet that only one key opens, and that proves its sender.
type sealed struct {
	from   *Host
	to     wire.Key
	packet *wire.Packet
	bytes  int
}

func (p *Process) serveDatagrams() { p.socket = p.listen(ListenPort, carrier{p}.open) }

func (p *Process) session() host.Addr { return datagram.SessionOf(p.host.id, p.run) }

// sendDatagrams reports false if a message should take a link.
func (p *Process) sendDatagrams(to host.Addr, m wire.Message, bulk bool) bool {
	if datagram.IsSession(to) {
		p.datagramServer().Send(to, wire.Encode(nil, m))
		return true
	}
	if p.host.peer || bulk || !datagram.Suits(m) {
		return false
	}
	if p.caller == nil {
		p.socket = p.listen(0, carrier{p}.open)
		p.caller = datagram.NewCaller(carrier{p}, p.host.config.Grant, p.run, func(peer wire.Key) { p.machine.LinkDown(peer) })
	}
	return p.caller.Send(to, m)
}

func (p *Process) datagramServer() *datagram.Server {
	if p.server == nil {
		p.server = datagram.NewServer(carrier{p}, p.host.config.Grant)
	}
	return p.server
}

func (c carrier) Emit(to wire.Key, addr string, packet *wire.Packet) {
	target, _ := c.Resolve(addr) // a packet for nowhere is sent all the same
	bytes := datagram.Size(packet)
	c.socket.send(target, bytes, &sealed{from: c.host, to: to, packet: packet, bytes: bytes})
}

func (c carrier) open(from netip.AddrPort, payload any) {
	s, ok := payload.(*sealed)
	if !ok || s.to != c.host.id || !c.host.admits(s.from) {
		return
	}
	c.speaker = s.from
	if c.host.peer {
		c.datagramServer().Receive(s.from.id, from.String(), s.bytes, s.packet)
	} else {
		c.caller.Receive(s.from.id, s.packet)
	}
}

func (c carrier) SendOnLink(to host.Addr, message []byte) bool {
	e := c.linkTo(to, false)
	switch {
	case e == nil:
	case message != nil:
		e.send(mustDecode(message), false)
	case e.other != nil && e.passable():
		e.ping()
	}
	return e != nil
}

func (c carrier) Deliver(from host.Sender, message []byte) {
	h, m := c.host, mustDecode(message)
	from.Grant = c.speaker.config.Grant
	if (h.world.filter == nil || h.world.filter(c.speaker, h, m)) && !c.dead {
		h.traffic.MessagesIn++
		h.spendOn(m)
		c.machine.Receive(from, m)
	}
}

func mustDecode(message []byte) wire.Message {
	m, err := wire.Decode(message)
	if err != nil {
		panic(fmt.Sprintf("sim: a message does not survive encoding: %v", err))
	}
	return m
}
