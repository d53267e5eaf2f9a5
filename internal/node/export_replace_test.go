package node

import "reflect"

// ReplacePaused aims anew at each holding whose replica is closed, as if a copy had paused it. It gives how many copies then run.
func (n *Node) ReplacePaused() (copies int) {
	for _, h := range n.arcs.holdings {
		h.replacement.rotten = false
		n.arcs.replace(h, h.cohort)
	}
	return reflect.ValueOf(n.arcs.copier).Elem().FieldByName("copies").Len()
}
