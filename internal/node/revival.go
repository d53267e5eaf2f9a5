package node

import (
	"github.com/lanternfield/ringcohort/internal/consensus"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var cuesPrefix = []byte("nq")

func (h *holding) halted() bool { return h.replica != nil && h.replica.Halted() }

func (n *Node) halt(h *holding) {
	n.Log.Warn("halted by the stewards", "arc", h.arc(), "generation", h.cohort.Generation)
	h.stopFinisher()
	h.replica.Halt()
	h.replica = consensus.Open(n.env, h.cohort)
	n.settle.Within(0)
}

// lastCue is kept on the disk, or a restart would let a liar move a survivor off its last statement.
func (n *Node) lastCue(arc wire.Arc) *wire.Cue {
	stored := n.Disk.Get(arc.Key(cuesPrefix))
	if stored == nil {
		return nil
	}
	cue := new(wire.Cue)
	kv.MustParse(stored, cue)
	return cue
}

// onCue lets halted holdings catch up, or stops them.
func (n *Node) onCue(from host.Sender, cue *wire.Cue) {
	if !cue.Arc.Valid() || len(n.overlapping(cue.Arc.Arc)) == 0 || !revival.Heeds(n.Trust, cue, n.lastCue(cue.Arc)) {
		return
	}
	n.Disk.Write([]kv.Change{{Key: cue.Arc.Key(cuesPrefix), Value: wire.Append(nil, cue)}})
	for _, h := range n.overlapping(cue.Arc.Arc) {
		if h.cohort.Generation == cue.Generation {
			n.passOn(from, h, cue)
			if h.halted() {
				h.replica.Thaw(!cue.Settle)
			}
		}
	}
}

// passOn hands what a steward sent to the members that it cannot dial.
func (n *Node) passOn(from host.Sender, h *holding, m wire.Message) {
	for _, member := range h.cohort.Members() {
		if !from.IsPeer() && !member.Public && member.ID != n.self {
			n.send(member.ID, m)
		}
	}
}

// onFinalAsk halts a holding on the stewards' order, and says where it ended.
func (n *Node) onFinalAsk(from host.Sender, ask *wire.FinalAsk) {
	order, h := &ask.Order.Halt, n.holdingOf(ask.Cohort)
	if n.Trust.CheckHalt(&ask.Order) != nil {
		return
	}
	if h == nil || h.replica == nil || !h.cohort.Has(n.self) || order.Arc != h.cohort.Arc || order.Generation != h.cohort.Generation {
		for _, earlier := range n.overlapping(order.Arc.Arc) {
			if earlier.halted() {
				n.lookUp(order.Arc.Start) // it may have to reach the epoch that the stewards ask about
			}
		}
		return
	}
	if !h.halted() {
		if wire.TimeOf(n.Host.Now()) > order.Expires {
			return
		}
		n.halt(h)
	}
	n.passOn(from, h, ask)
	r := h.replica
	r.Approach(ask.Holder, ask.High)
	if h.replica != r {
		return
	}
	final := r.Final()
	n.Disk.AfterSync(func() {
		reply := &wire.Finals{Cohort: ask.Cohort}
		if final != nil {
			revival.Sign(n.Trust, n.Signer, final)
			reply.Statements = append(reply.Statements, *final)
		}
		for _, member := range h.cohort.Members() {
			if passed := h.finals[member.ID]; passed != nil && !from.IsPeer() {
				reply.Statements = append(reply.Statements, *passed)
			}
		}
		n.Host.Send(from.Addr, reply)
	})
}

// onFinals keeps the statement of a member that only dials out, for the stewards' next ask.
func (n *Node) onFinals(from host.Sender, m *wire.Finals) {
	h := n.holdingOf(m.Cohort)
	if h == nil || len(m.Statements) != 1 || !h.halted() {
		return
	}
	final := &m.Statements[0]
	if final.Member == from.ID && final.Msgsize() <= maxParkedBytes && revival.Supersedes(final, h.finals[from.ID]) &&
		revival.Check(n.Trust, h.cohort.Cohort, final) == nil {
		if h.finals == nil {
			h.finals = map[wire.Key]*wire.Final{}
		}
		h.finals[from.ID] = final
	}
}

// revive moves a holding into the cohort that the stewards have made from it, in one write. It
// reports false if the holding lacks the block that the cohort starts from.
func (n *Node) revive(h *holding, revived *lineage.Proved) bool {
	if h.replica == nil || revived.Generation == h.cohort.Generation || !revived.Has(n.self) {
		return false
	}
	changes, ok := h.replica.Revive(revived.Cohort)
	if !ok {
		return false
	}
	n.unhold(h)
	n.Disk.Write(append(changes, save(recordOf(wire.DutyFollow, revived))), consensus.Records(h.cohort.ID))
	n.hold(revived).replica = consensus.Open(n.env, revived)
	n.Log.Info("revived", "arc", h.arc(), "generation", revived.Generation)
	return true
}

// haltReplaced stops voting wherever a checkpoint has begun a later generation.
func (n *Node) haltReplaced() {
	for _, h := range n.holdings {
		if h.replica != nil && lineage.AnchorAt(n.Trust, h.arc().Start).Generation > h.cohort.Generation && !h.halted() {
			n.halt(h)
			n.lookUp(h.arc().Start)
		}
	}
}
