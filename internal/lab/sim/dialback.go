package sim

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// LieToAskers makes the host dial nobody back, and give that outcome. Nil makes it honest again. No helper can give Reached.
func (h *Host) LieToAskers(outcome *host.DialOutcome) { h.dialBackLie = outcome }

// SetPublic implements host.DialBacks.
func (p *Process) SetPublic(public bool) {
	if p.endpoint != nil {
		p.endpoint.SetUnreachable(!public)
	}
}

// DialBack implements host.DialBacks. Both connections cross the routers and cuts, and cost their handshakes.
func (p *Process) DialBack(to host.Addr, claimed string, done func(host.DialBack)) {
	asker, ended := p.host, false
	finish := func(answer host.DialBack) {
		if !ended {
			ended = true
			done(answer)
		}
	}
	p.After(3*dialTimeout, func() { finish(host.DialBack{}) })
	p.visit(to, func(helper *Host) {
		if !helper.Up() || to.ID != helper.id && to.ID != (wire.Key{}) || helper.id == asker.id || !helper.admits(asker) {
			helper.tell(p, func() { finish(host.DialBack{}) })
			return
		}
		answer := func(outcome host.DialOutcome) {
			finish(host.DialBack{Outcome: outcome, Helper: host.Addr{ID: helper.id}, Seen: ipOf(asker.ip).String()})
		}
		switch addr, _ := helper.main.Resolve(claimed); {
		case helper.dialBackLie != nil:
			lie := *helper.dialBackLie
			helper.tell(p, func() { answer(lie) })
		case addr.Addr() != ipOf(asker.ip):
			helper.tell(p, func() { answer(host.Elsewhere) })
		default:
			helper.main.visit(host.Addr{Dial: claimed}, func(reached *Host) {
				if reached == asker && !p.dead {
					answer(host.Reached)
				}
			})
			helper.main.After(dialTimeout, func() { helper.tell(p, func() { answer(host.Blocked) }) })
		}
	})
}

// visit makes a connection that carries one message. arrive is an event of the host that takes it, if any does.
func (p *Process) visit(to host.Addr, arrive func(*Host)) {
	h := p.host
	h.traffic.Dials++
	addr, _ := p.Resolve(to.Dial)
	for _, target := range h.world.hostsAt(addr.Addr()) {
		if !h.reaches(target) || !target.reaches(h) {
			continue
		}
		h.payForHandshake()
		delay := h.up.Backlog(h.shard.now) + 2*h.pathTo(target).RTT() + h.shakeHands(target) + h.flight(target)
		h.cause(h.shard.now+delay, event{host: target, call: &call{fire: func() {
			if !target.off && addr.Port() == ListenPort && target.router.Opened(target.shard.now, ListenPort) {
				target.payForHandshake()
				arrive(target)
			}
		}}})
		return
	}
}

// tell answers on a connection that another host's process made.
func (h *Host) tell(to *Process, hear func()) {
	if h.reaches(to.host) && to.host.reaches(h) {
		h.cause(h.shard.now+h.flight(to.host), event{host: to.host, call: &call{process: to, fire: hear}})
	}
}
