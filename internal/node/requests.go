package node

import (
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (n *Node) onSubmit(from host.Sender, submit *wire.Submit) {
	h := n.holdingAt(submit.Position)
	serving := h != nil && h.replica != nil
	if !submit.Relayed && (!serving || submit.Cohort != h.cohort.ID || h.replica.Coordinator() != n.self) {
		n.Host.Send(from.Addr, n.locate(submit.Position, n.serial, submit.Cohort))
	} else if serving && !from.IsPeer() {
		submit = n.gate.Sort(from, h.arc(), submit)
	}
	if serving {
		h.replica.Submit(from, submit)
	}
}

func (n *Node) onRead(from host.Sender, read *wire.Read) {
	n.gate.Read(from.Grant.Card.App, read)
	h := n.holdingAt(read.Position)
	if h == nil || h.replica == nil || !h.replica.Read(from, read) || read.Cohort != h.cohort.ID {
		n.Host.Send(from.Addr, n.locate(read.Position, n.serial, read.Cohort))
	}
}

func (n *Node) onCheckup(from host.Sender, m *wire.Checkup) {
	h := n.holdingOf(m.Cohort)
	if h == nil || h.replica == nil {
		return
	}
	r := h.replica
	health := &wire.Health{
		Cohort: m.Cohort, Term: r.Term(), Height: r.Base().Height, Bytes: h.bytes(), Current: r.Current(),
		Copying: n.planner.Copiers(m.Cohort),
	}
	for _, member := range h.cohort.Members() {
		if member.ID != n.self && n.overlay.Down(member.ID) {
			health.Down = append(health.Down, member.ID)
		}
	}
	n.Host.Send(from.Addr, health)
}
