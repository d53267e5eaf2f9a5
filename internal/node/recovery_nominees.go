package node

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// nomineesPrefix and a cohort's hash name each recovery that has been drafted with this peer halted.
var nomineesPrefix = []byte("nd")

// draftedPrefix names those of them that were drafted since the disk was last known to go back. The peer has never served in one.
var draftedPrefix = []byte("nkd")

func draftedKey(cohort wire.Hash) []byte { return slices.Concat(draftedPrefix, cohort[:]) }

// onNomineesAsk stores and reads in one step, so of two stewards that draft at once, one learns of the other.
func (rc *recovery) onNomineesAsk(from host.Sender, ask *wire.NomineesAsk) {
	cue := &ask.Cue
	h := rc.cued(cue)
	if h == nil {
		return
	}
	if nominee := ask.Nominee; nominee != nil && rc.mayStore(h, nominee) {
		if key := nomineeKey(nominee); rc.Disk.Get(key) == nil {
			rc.Disk.Write([]kv.Change{{Key: key, Value: wire.Bytes(nominee)}})
		}
		fresh := revival.DrawOf(revival.TurnIn(cue, rc.self)) == revival.DrawOf(rc.cueTurn(cue.Arc).Number) // or it is a replay
		if id := nominee.Cohort.Hash(); fresh && !slices.Contains(rc.nominated, id) {
			rc.nominated = append(rc.nominated, id)
			rc.Disk.Write([]kv.Change{{Key: draftedKey(id), Value: []byte{1}}})
		}
	}
	answer := &wire.Nominees{Testimony: wire.Testimony{
		Arc: cue.Arc, Generation: cue.Generation, Asker: cue.Asker, Holder: rc.self,
		Blank: rc.mayHaveForgotten(h), Empty: h.replica == nil, Public: rc.overlay.Public(),
		Forked: h.replica != nil && (h.forked() || h.descent.disputed || rc.bypassed(h) || rc.offTheLine(h)),
	}}
	for _, nominee := range rc.nominees() {
		if nominee.Cohort.Generation == cue.Generation+1 && nominee.Cohort.Arc.Overlaps(cue.Arc.Arc) {
			answer.Nominees, answer.Testimony.Stored = append(answer.Nominees, nominee), append(answer.Testimony.Stored, nominee.Cohort.Hash())
		}
	}
	rc.Disk.AfterSync(func() {
		revival.SignTestimony(rc.Trust, rc.Signer, &answer.Testimony)
		rc.Host.Send(from.Addr, answer)
	})
}

// mayStore wants a halt that is final, since stewards take a stored nominee as proof of one.
func (rc *recovery) mayStore(h *holding, nominee *wire.Nominee) bool {
	next := &nominee.Cohort
	return next.Arc == h.cohort.Arc && next.Generation == h.cohort.Generation+1 && next.Epoch == h.cohort.Epoch+1 &&
		blocklog.Halted(rc.Disk, h.cohort.Cohort) && (h.replica == nil || h.replica.Stated()) &&
		rc.Trust.IsSteward(nominee.Root) && revival.CheckNominee(rc.Trust, nominee)
}

func nomineeKey(nominee *wire.Nominee) []byte {
	id := nominee.Cohort.Hash()
	return slices.Concat(nomineesPrefix, id[:])
}

func (rc *recovery) nominees() []wire.Nominee {
	return kv.Records[wire.Nominee](rc.Disk, nomineesPrefix)
}

// forgetNominees deletes those whose generation has begun, once the peer can no longer be asked about the one before.
func (rc *recovery) forgetNominees() {
	for _, nominee := range rc.nominees() {
		arc, lost := nominee.Cohort.Arc.Arc, nominee.Cohort.Generation-1
		if lineage.Replaced(rc.Trust, arc, lost) && !slices.ContainsFunc(rc.arcs.overlapping(arc), func(h *holding) bool { return h.cohort.Generation == lost }) {
			rc.Disk.Write([]kv.Change{{Key: nomineeKey(&nominee)}, {Key: draftedKey(nominee.Cohort.Hash())}})
		}
	}
}
