package node

import (
	"bytes"
	"time"

	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
)

const (
	// scrubGap is how often each holder reads all of an arc and compares it with the voters'.
	scrubGap = 24 * time.Hour
	// extraScrubGap paces the scrubs that follow a doubt or a failed one, since a liar can cause either.
	extraScrubGap = time.Hour
)

var scrubsPrefix = []byte("ns")

// scrubTurn records that an arc has been checked today.
func (n *Node) scrubTurn(arc ring.Arc) kv.Change {
	return kv.Change{Key: arc.Key(scrubsPrefix), Value: n.turn(arc.Centre(), scrubGap)}
}

// scrub audits one holding that is due. An arc's holders fall due together, so that they share the
// voters' scans, and different arcs at different times of day.
func (n *Node) scrub() {
	if n.holdingWhere(func(h *holding) bool { return h.audit != nil }) != nil {
		return
	}
	for _, h := range n.holdings {
		// Where f is 0, the one other voter whose word would count may be the rotten one.
		if h.copy != nil || !h.replica.Current() || h.cohort.Faults() == 0 {
			continue
		}
		turn := n.scrubTurn(h.arc())
		now := n.Host.Elapsed()
		extra := now >= n.nextExtraScrub && (h.replica.TakeDoubt() || h.unscrubbed)
		if extra {
			n.nextExtraScrub = now + extraScrubGap
		}
		switch last := n.Disk.Get(turn.Key); {
		case last == nil && !extra:
			n.Disk.Write([]kv.Change{turn})
		case extra || !bytes.Equal(last, turn.Value):
			h.audit = n.copier.Audit(h.cohort.Cohort, func(verdict handoff.Verdict) {
				h.audit, h.unscrubbed = nil, verdict == handoff.Unchecked
				if verdict != handoff.Rotten { // or a restart would forget the rot
					n.Disk.Write([]kv.Change{turn})
				}
				n.scrubbed(h, verdict)
				n.scrub()
			})
			return
		}
	}
}

func (n *Node) scrubbed(h *holding, verdict handoff.Verdict) {
	switch verdict {
	case handoff.Sound:
		n.Log.Info("scrubbed", "arc", h.arc())
	case handoff.Unchecked:
		n.Log.Warn("could not scrub: too few voters answered", "arc", h.arc())
	case handoff.Rotten:
		n.Log.Error("this peer's data differs from the voters'; repairing it. Check the disk and memory", "arc", h.arc())
		n.rotten(h)
	}
}
