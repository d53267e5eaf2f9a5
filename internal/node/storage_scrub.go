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
	// extraScrubGap paces an arc's scrubs that follow a doubt or a failed one, since a liar can cause either.
	extraScrubGap = time.Hour
)

var scrubsPrefix = []byte("ns")

// scrubTurn records that an arc has been checked today.
func (st *storage) scrubTurn(arc ring.Arc) kv.Change {
	return kv.Change{Key: arc.Key(scrubsPrefix), Value: st.turn(arc.Centre(), scrubGap)}
}

// scrub audits one holding that is due. An arc's holders fall due together, so that they share the
// voters' scans, and different arcs at different times of day.
func (st *storage) scrub() {
	if st.arcs.holdingWhere(func(h *holding) bool { return h.audit != nil }) != nil {
		return
	}
	for _, h := range st.arcs.all() {
		// Where f is 0, the one other voter whose word would count may be the rotten one.
		if h.copy != nil || !h.replica.Current() || h.cohort.Faults() == 0 {
			continue
		}
		turn := st.scrubTurn(h.arc())
		now := st.Host.Elapsed()
		extra := now >= h.nextExtraScrub && (h.replica.TakeDoubt() || h.unscrubbed)
		if extra {
			h.nextExtraScrub = now + extraScrubGap
		}
		switch last := st.Disk.Get(turn.Key); {
		case last == nil && !extra:
			st.Disk.Write([]kv.Change{turn})
		case extra || !bytes.Equal(last, turn.Value):
			h.audit = st.copier.Audit(h.cohort.Cohort, func(verdict handoff.Verdict) {
				h.audit, h.unscrubbed = nil, verdict == handoff.Unchecked
				if verdict != handoff.Rotten { // or a restart would forget the rot
					st.Disk.Write([]kv.Change{turn})
				}
				st.scrubbed(h, verdict)
				st.scrub()
			})
			return
		}
	}
}

func (st *storage) scrubbed(h *holding, verdict handoff.Verdict) {
	switch verdict {
	case handoff.Sound:
		st.Log.Info("scrubbed", "arc", h.arc())
	case handoff.Unchecked:
		st.Log.Warn("could not scrub: too few voters answered", "arc", h.arc())
	case handoff.Rotten:
		st.Log.Error("this peer's data differs from the voters'; repairing it. Check the disk and memory", "arc", h.arc())
		st.arcs.rotten(h)
	}
}
