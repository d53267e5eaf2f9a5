package node

import (
	"fmt"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// recovery obeys the stewards' recoveries, and keeps the peer from voting where one, or a later cohort, may have passed it by.
type recovery struct {
	*services
	recoveryNeeds

	lapses   lapses
	regained regained
	// greeted are the outsiders that have been asked who holds this peer's arcs, since it started.
	greeted []wire.Key
	// nominated has the recoveries that the stewards have drafted with it since then.
	nominated []wire.Hash
	proxied   host.Bucket
}

type recoveryNeeds struct {
	arcs interface {
		holdingFinder
		hold(cohort *lineage.Proved) *holding
		reopen(h *holding)
		settleSoon()
		unhold(h *holding)
	}
	ancestry interface {
		mayGiveUp(h *holding, later *lineage.Proved, retry func()) bool
	}
	locator interface {
		locate(p ring.Position, serial uint64, known wire.Hash) *wire.Located
		lookUp(p ring.Position)
		newestAt(p ring.Position) *lineage.Proved
	}
	checkpoints interface{ storedSerial() uint64 }
}

func (rc *recovery) receive(from host.Sender, m wire.Message) (taken bool) {
	switch m := m.(type) {
	case *wire.FinalAsk:
		rc.onFinalAsk(from, m)
	case *wire.Cue:
		rc.onCue(from, m)
	case *wire.NomineesAsk:
		rc.onNomineesAsk(from, m)
	case *wire.HaltQuery:
		rc.onHaltQuery(from, m)
	case *wire.NotHalted:
		rc.onNotHalted(from, m)
	case *wire.RollCall:
		rc.onRollCall(from, m)
	default:
		return false
	}
	return true
}

func (rc *recovery) warnings() (warnings []warning) {
	warnings = rc.orphanWarnings()
	for _, h := range rc.arcs.all() {
		switch {
		case h.replica != nil && !h.halted() && rc.bypassed(h):
			warnings = append(warnings, warning{h, twoHistories, fmt.Sprintf(
				"arc %s has two histories: it was recovered twice, and the newest checkpoint names the other recovery. "+
					"This peer keeps its own, at height %d, and has stopped. Tell the stewards", h.arc(), h.replica.Base().Height)})
		case h.halted():
			warnings = append(warnings, warning{h, stopped, fmt.Sprintf(
				"arc %s refuses its keys: the stewards have halted it, and must finish `ringcohort recover`", h.arc())})
		case h.lapsed() && !h.replica.AwaitsBlocks() && rc.Host.Elapsed() > startGrace:
			warnings = append(warnings, warning{h, behind, rc.lapseWarning(h)})
		case h.replica != nil && rc.retired(h) && rc.Host.Elapsed() > startGrace:
			warnings = append(warnings, warning{h, outOfTouch, fmt.Sprintf(
				"this peer serves no client in arc %s: the newest checkpoint names a later cohort, which it has not reached. "+
					"Check the network. If this lasts, the arc may have been recovered twice, or restored from backups: tell the stewards", h.arc())})
		case rc.offTheLine(h):
			warnings = append(warnings, warning{h, twoHistories, fmt.Sprintf(offTheLineWarning, h.arc())})
		case !rc.retired(h) && !h.cohort.Follows(rc.Trust) && rc.directory.Get(h.cohort.ID) == nil:
			warnings = append(warnings, warning{h, twoHistories, fmt.Sprintf(
				"this peer cannot prove its cohort of arc %s from the newest checkpoint, so leaked keys may have made it up. If this lasts, tell the stewards. "+
					"If no client can reach the arc, they run `ringcohort checkpoint --reanchor`. If it serves without this peer, stop the peer and delete its data/", h.arc())})
		}
	}
	return warnings
}
