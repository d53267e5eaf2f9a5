package node

import (
	"fmt"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// orphanLife is how long a peer says that a recovery left out blocks which it had committed.
const orphanLife = 14 * 24 * time.Hour

var orphansPrefix = []byte("no")

// noteOrphans records that a holding's last block is not part of a later generation, if that can be told.
func (rc *recovery) noteOrphans(h *holding, later *lineage.Proved) {
	base, oldest := h.replica.Base(), &later.Cohort.Cohort
	for i := len(later.Links) - 1; i >= 0 && later.Links[i].Cohort.Generation == later.Generation; i-- {
		oldest = &later.Links[i].Cohort
	}
	if !revival.LeavesOut(oldest, &h.cohort.Cohort.Cohort, &base) {
		return
	}
	rc.Log.Error("a recovery has left out blocks that this peer had committed, and any writes in them are lost",
		"arc", later.Arc.Arc, "height", base.Height, "until", time.UnixMilli(int64(base.Time)).UTC())
	rc.Disk.Write([]kv.Change{{Key: later.Arc.Key(orphansPrefix), Value: wire.Bytes(&wire.Holding{Arc: later.Arc, Since: wire.TimeOf(rc.Host.Now())})}})
}

func (rc *recovery) orphanWarnings() (warnings []warning) {
	for _, note := range kv.Records[wire.Holding](rc.Disk, orphansPrefix) {
		if rc.within(orphanLife, note.Since) {
			warnings = append(warnings, warning{text: fmt.Sprintf(
				"a recovery of arc %s left out blocks that this peer had committed, so saved writes may be lost: tell the stewards", note.Arc.Arc)})
		}
	}
	return warnings
}
