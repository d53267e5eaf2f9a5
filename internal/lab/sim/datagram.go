package sim

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lanternfield/ringcohort/internal/datagram"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// udpBytes is the IPv4 and UDP headers.
const udpBytes = 28

// carrier runs the product's own datagram code over packets that are each lost or delayed by
// themselves. Only the sealing is left out.
type carrier struct{ *Process }

// origin is a process's datagram address, which names its host and its run there.
func (p *Process) origin() string { return string(binary.BigEndian.AppendUint64(nil, p.run)) }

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
	h, bytes := c.host, datagram.Size(packet)
	left, ok := h.depart(bytes+udpBytes, false)
	if !ok || c.dead {
		return
	}
	h.spend(2 * carryingCost(bytes))
	h.traffic.PacketsOut++
	h.traffic.BytesOut += uint64(bytes + udpBytes)
	targets, run := h.world.listeners[addr], uint64(0)
	if h.peer {
		run = binary.BigEndian.Uint64([]byte(addr))
		targets = h.world.hosts[run>>32:][:1]
	}
	i := slices.IndexFunc(targets, func(target *Host) bool { return target.id == to && h.reaches(target) })
	if i < 0 || h.config.BlocksUDP || targets[i].config.BlocksUDP || h.loses(targets[i], 1) {
		return
	}
	target, from := targets[i], c.Process
	h.disturb(left+h.flight(target), func() event {
		return event{host: target, call: &call{fire: func() { target.land(from, run, packet, bytes) }}}
	})
}

// land gives a packet to the process that listens, or else to the one with the given run.
func (h *Host) land(from *Process, run uint64, packet *wire.Packet, bytes int) {
	i := slices.IndexFunc(h.processes, func(p *Process) bool { return p.run == run || run == 0 && p == h.main })
	if i < 0 || !h.admits(from.host) {
		return
	}
	p := h.processes[i]
	h.spend(2 * carryingCost(bytes))
	h.traffic.BytesIn += uint64(bytes + udpBytes)
	if p.speaker = from.host; h.peer {
		p.datagramServer().Receive(from.host.id, from.origin(), bytes, packet)
	} else if p.caller != nil {
		p.caller.Receive(from.host.id, packet)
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
