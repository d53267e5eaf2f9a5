package node

import (
	"bytes"
	"slices"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// What a peer knows of the stewards' cues is deleted when its disk has lost writes.
var (
	turnsPrefix = []byte("nkt")
	// settledPrefix names the cohort in which the peer last obeyed a cue to settle. Any recovery
	// that began from that cue is newer than whatever the disk has lost.
	settledPrefix = []byte("nks")
)

func (h *holding) halted() bool { return h.replica != nil && h.replica.Halted() }

func (rc *recovery) halt(h *holding) {
	rc.Log.Warn("halted by the stewards", "arc", h.arc(), "generation", h.cohort.Generation)
	h.stopFinisher()
	h.replica.Halt()
	h.replica = replica.Open(rc.env, h.cohort)
	rc.arcs.settleSoon()
}

// cueTurn is kept on the disk, or a restart would let a liar move a survivor off its last statement.
// It begins at random, so that a disk which has gone back in time makes no old cue good again.
func (rc *recovery) cueTurn(arc wire.Arc) wire.Turn {
	turn := wire.Turn{Member: rc.self}
	if stored := rc.Disk.Get(arc.Key(turnsPrefix)); stored != nil {
		kv.MustParse(stored, &turn)
		return turn
	}
	turn.Number = 1 + rc.Host.Rand().Uint64N(1<<52)
	rc.Disk.Write([]kv.Change{{Key: arc.Key(turnsPrefix), Value: wire.Bytes(&turn)}})
	return turn
}

// mayHaveForgotten reports whether a holding's disk may lack something that it once had, so that its word bounds nothing.
func (rc *recovery) mayHaveForgotten(h *holding) bool {
	return h.replica == nil || h.replica.Blank() || rc.doubts(h.arc())
}

// cued is the holding that a steward's cue is for, or nil.
func (rc *recovery) cued(cue *wire.Cue) *holding {
	h := rc.arcs.holdingWhere(func(h *holding) bool { return h.arc().Covers(cue.Arc.Arc) && h.cohort.Generation == cue.Generation })
	if h == nil || !revival.CheckCue(rc.Trust, cue) {
		return nil
	}
	return h
}

// onCue lets a halted holding catch up, or stops it, and says that the holding is there.
func (rc *recovery) onCue(from host.Sender, cue *wire.Cue) {
	h := rc.cued(cue)
	if h == nil {
		return
	}
	if from.ID == cue.Asker {
		rc.introduce(from.Addr, h)
	}
	turn := rc.cueTurn(cue.Arc)
	if cue.Kind != wire.CueCount && revival.TurnIn(cue, rc.self) == turn.Number {
		if h.halted() {
			h.replica.Thaw(cue.Kind == wire.CueCatchUp)
		}
		if cue.Kind == wire.CueSettle {
			turn.Number++
			rc.Disk.Write([]kv.Change{
				{Key: cue.Arc.Key(turnsPrefix), Value: wire.Bytes(&turn)},
				{Key: h.cohort.Arc.Key(settledPrefix), Value: slices.Clone(h.cohort.ID[:])},
			})
		}
	}
	presence := wire.Presence{
		Arc: cue.Arc, Generation: cue.Generation, Asker: cue.Asker, Turn: turn, Cohort: h.cohort.ID, Epoch: h.cohort.Epoch,
		Blank: true, Halted: blocklog.Halted(rc.Disk, h.cohort.Cohort),
	}
	if r := h.replica; r != nil {
		presence.Blank, presence.Halted, presence.Next = rc.mayHaveForgotten(h), r.Halted(), r.Final().Tip.Next
	}
	answer := func(synced bool) {
		signed := presence
		signed.Synced = synced
		revival.SignPresence(rc.Trust, rc.Signer, &signed)
		rc.Host.Send(from.Addr, &signed)
	}
	answer(false)
	if cue.Kind == wire.CueCount { // in an idle arc, only a write shows that the disk has begun to hang
		rc.Disk.Write([]kv.Change{{Key: cue.Arc.Key(turnsPrefix), Value: wire.Bytes(&turn)}})
		rc.Disk.AfterSync(func() { answer(true) })
	}
}

// introduce tells a steward the relays of the members that it cannot dial.
func (rc *recovery) introduce(steward host.Addr, h *holding) {
	located := &wire.Located{Position: h.arc().Start}
	for _, member := range h.cohort.Members() {
		if !member.Public && member.ID != rc.self {
			located.Hints = append(located.Hints, rc.overlay.HintFor(member.ID))
		}
	}
	if located.Hints != nil {
		rc.Host.Send(steward, located)
	}
}

// onFinalAsk halts a holding on the stewards' order, and says where it ended. One that has no copy only halts.
func (rc *recovery) onFinalAsk(from host.Sender, ask *wire.FinalAsk) {
	order, h := &ask.Order.Halt, rc.arcs.holdingOf(ask.Cohort)
	if rc.Trust.CheckHalt(&ask.Order) != nil {
		return
	}
	if h == nil || !h.cohort.Has(rc.self) || order.Arc != h.cohort.Arc || order.Generation != h.cohort.Generation {
		for _, earlier := range rc.arcs.overlapping(order.Arc.Arc) {
			if earlier.halted() {
				rc.locator.lookUp(order.Arc.Start) // it may have to reach the epoch that the stewards ask about
			}
		}
		return
	}
	expired := wire.TimeOf(rc.Host.Now()) > order.Expires
	switch {
	case h.replica == nil:
		if !expired && !blocklog.Halted(rc.Disk, h.cohort.Cohort) {
			rc.Disk.Write([]kv.Change{blocklog.Halt(h.cohort.Cohort)})
		}
		return
	case h.halted():
	case expired:
		return
	default:
		rc.halt(h)
	}
	r := h.replica
	r.Approach(ask.Holder, ask.High)
	if h.replica != r {
		return
	}
	final := r.Final()
	final.Blank = final.Blank || rc.mayHaveForgotten(h)
	final.NowPublic = rc.overlay.Public() && slices.ContainsFunc(h.cohort.Members(), func(m wire.Member) bool { return m.ID == rc.self && !m.Public })
	r.SaveFinal()
	rc.Disk.AfterSync(func() {
		revival.Sign(rc.Trust, rc.Signer, final)
		rc.Host.Send(from.Addr, &wire.Finals{Cohort: ask.Cohort, Statements: []wire.Final{*final}})
	})
}

// revive moves a holding into the cohort that the stewards have made from it, in one write. It
// reports false if the holding lacks the block that the cohort starts from.
func (rc *recovery) revive(h *holding, revived *lineage.Proved) bool {
	if h.replica == nil || revived.Generation == h.cohort.Generation {
		return false
	}
	rc.noteOrphans(h, revived)
	if !revived.Has(rc.self) {
		return false
	}
	settled := bytes.Equal(rc.Disk.Get(h.cohort.Arc.Key(settledPrefix)), h.cohort.ID[:])
	changes, ok := h.replica.Revive(revived.Cohort, settled)
	if !ok {
		return false
	}
	// A disk that has gone back may have been in this cohort before, unless the stewards have drafted it since the peer started.
	doubt := rc.lastStamp(h.arc()) & doubtBits
	if slices.Contains(rc.nominated, revived.ID) {
		doubt = 0
	} else if rc.Disk.Get(draftedKey(revived.ID)) != nil {
		doubt &^= isOld // it has only restarted since
	}
	stamp := stampAt(h.arc(), wire.TimeOf(rc.Host.Now())|doubt)
	rc.arcs.unhold(h)
	rc.Disk.Write(append(changes, save(recordOf(wire.DutyFollow, revived)), stamp), blocklog.Records(h.cohort.ID))
	rc.arcs.hold(revived).replica = replica.Open(rc.env, revived)
	rc.Log.Info("revived", "arc", h.arc(), "generation", revived.Generation)
	return true
}

// haltReplaced stops voting wherever a checkpoint has begun a later generation.
func (rc *recovery) haltReplaced() {
	rc.forgetNominees()
	for _, h := range rc.arcs.all() {
		if h.replica != nil && !h.halted() && lineage.Replaced(rc.Trust, h.arc(), h.cohort.Generation) {
			rc.halt(h)
			rc.locator.lookUp(h.arc().Start)
		}
	}
}
