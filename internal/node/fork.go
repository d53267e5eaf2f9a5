package node

// If more than f voters forget or lie, an arc can get two histories, each with saved writes. A holder
// that meets the other one keeps its own and is halted, until the stewards choose.

func (h *holding) forked() bool { return h.replica != nil && h.replica.Forked() }

func (n *Node) stopAtFork(h *holding) {
	if h.halted() {
		return
	}
	n.Log.Error("the arc has two histories; this peer keeps its own, and stops", "arc", h.arc(), "height", h.replica.Base().Height)
	h.stopCopying()
	h.replacement = nil
	n.halt(h)
}
