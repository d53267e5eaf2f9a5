package node

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// lastSeatsPrefix has, for each arc, the last cohort in which the peer had a vote. That outlasts the
// holding, until a checkpoint retires it: the directory traces later cohorts from it.
var lastSeatsPrefix = []byte("nv")

// signersPrefix has that cohort's hash, and then a bit for each voter that was seen to sign in it.
var signersPrefix = []byte("nw")

func (lc *locator) noteSigners(cohort *lineage.Cohort, signers uint64) {
	if all, news := lc.directory.Signed(cohort.ID, signers); news {
		lc.Disk.Write([]kv.Change{{Key: cohort.Arc.Key(signersPrefix), Value: binary.BigEndian.AppendUint64(slices.Clone(cohort.ID[:]), all)}})
		lc.Disk.AfterSync(func() {}) // in an idle arc nothing else would
	}
}

// askUnseenFellows gets a signed answer from each voter that certificates have done without. Later paths may skip
// this cohort by their signatures, and a sleeper that had never seen them sign could not trace those.
func (lc *locator) askUnseenFellows(h *holding) {
	h.stopRollCall()
	seat := h.cohort.Seat(lc.self)
	if seat < 0 || !h.replica.Current() {
		return
	}
	spared, _ := lc.directory.Signed(h.cohort.ID, 0)
	for i, voter := range h.cohort.Voters {
		if i == seat || lc.overlay.Down(voter.ID) {
			spared |= 1 << i
		}
	}
	if bits.OnesCount64(spared) < len(h.cohort.Voters) {
		h.rollCall = lc.inquirer().Inquire(h.cohort.Cohort, math.MaxUint64, 0, func() { lc.noteSigners(h.cohort.Cohort, h.rollCall.Heard()) })
		h.rollCall.Spared = spared
	}
}

func (h *holding) stopRollCall() {
	if h.rollCall != nil {
		h.rollCall.Close()
		h.rollCall = nil
	}
}

// refuseLoose asks an arc's own holders for a path that was shortened by the rule of version 0.2.
func (lc *locator) refuseLoose(arc ring.Arc) bool {
	if len(lc.lookups) < maxCitedArcs {
		lc.lookUp(arc.Start)
	}
	return false
}

func (lc *locator) noteSeat(cohort *lineage.Cohort) {
	if cohort.Seat(lc.self) >= 0 && lc.directory.Seated(cohort) {
		lc.Disk.Write([]kv.Change{{Key: cohort.Arc.Key(lastSeatsPrefix), Value: wire.Bytes(&cohort.Cohort)}})
	}
}

func eraseSeat(arc wire.Arc) []kv.Change {
	return []kv.Change{{Key: arc.Key(lastSeatsPrefix)}, {Key: arc.Key(signersPrefix)}}
}

func (lc *locator) loadSeats() {
	var retired []kv.Change
	lc.Disk.Scan(kv.Prefixed(lastSeatsPrefix), func(_, value []byte) bool {
		var record wire.Cohort
		kv.MustParse(value, &record)
		cohort, err := lineage.NewCohort(record)
		must(err)
		if lineage.Retired(lc.Trust, cohort) {
			retired = append(retired, eraseSeat(cohort.Arc)...)
			return true
		}
		lc.directory.Seated(cohort)
		if signers, ok := bytes.CutPrefix(lc.Disk.Get(cohort.Arc.Key(signersPrefix)), cohort.ID[:]); ok && len(signers) == 8 {
			lc.directory.Signed(cohort.ID, binary.BigEndian.Uint64(signers))
		}
		return true
	})
	if len(retired) > 0 {
		lc.Disk.Write(retired)
	}
}
