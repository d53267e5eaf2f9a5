package node

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// holding is one arc that the peer keeps, in one epoch. It has a replica, a copy, or both
// while the replica waits to be replaced.
type holding struct {
	cohort   *lineage.Proved
	replica  *replica.Replica
	copy     *handoff.Copy
	finisher *commit.Finisher
	// replacement is set while the copy is to take the place of whole data.
	replacement *replacement
	// invited is when enough voters last asked the peer to copy the arc, or when this was first looked at.
	invited time.Duration
	// out is whether the arc lacked a super-majority when that was last looked at, and unsureUntil is a while after it last did.
	out         bool
	unsureUntil time.Duration
	// watched is the coordinator that the overlay was last told of.
	watched wire.Key
	// outdated rings if the holding does not reach the end of its epoch by itself.
	outdated       *host.Alarm
	outdatedHeight uint64
	// heading lies in the part of its arc that it then makes for. thwarted means that an upkeep found it still waiting there.
	heading  ring.Position
	thwarted bool

	storageState
	ancestryState
	locatorState
	bridgesState
	reporterState
}

func (h *holding) arc() ring.Arc { return h.cohort.Arc.Arc }

// atStart reports whether the holding has its cohort's first state, and knows of no block after it.
func (h *holding) atStart() bool { return h.replica != nil && h.replica.Base().Block == h.cohort.ID }

func (h *holding) stop() {
	h.stopReplica()
	h.stopCopying()
	h.stopAsking()
}

func (h *holding) stopAsking() {
	h.descent.close()
	h.stopBackfill()
	h.stopPaging()
	h.stopRollCall()
}

func (h *holding) stopReplica() {
	if h.replica != nil {
		h.replica.Close()
	}
	h.stopFinisher()
	h.replica = nil
}

func (h *holding) stopCopying() {
	if h.copy != nil {
		h.copy.Cancel()
	}
	if h.audit != nil {
		h.audit.Cancel()
	}
	h.copy, h.audit = nil, nil
}

func (h *holding) stopFinisher() {
	if h.finisher != nil {
		h.finisher.Stop()
		h.finisher = nil
	}
}

func (h *holding) bytes() uint64 {
	if h.replica != nil {
		return h.replica.Base().Tally.Bytes
	}
	if h.replacement != nil {
		return h.replacement.paused.Tally.Bytes
	}
	done, _ := h.copy.Progress()
	return done
}
