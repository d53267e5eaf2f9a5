package node

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/replica"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// checkpoints stores, obeys and passes on what the stewards have signed.
type checkpoints struct {
	*services
	checkpointsNeeds

	// charter is the newest checkpoint on the disk, and serial is its number.
	charter     *wire.Charter
	serial      uint64
	stewardship stewardship
	appCards    appCards
}

type checkpointsNeeds struct {
	arcs interface {
		holdingFinder
		leave()
		settleSoon()
	}
	ancestry interface{ doubtRivals() }
	recovery interface {
		halt(h *holding)
		haltReplaced()
		yieldToRivals()
	}
	locator interface {
		newestAt(p ring.Position) *lineage.Proved
	}
}

func (cp *checkpoints) receive(from host.Sender, m wire.Message) (taken bool) {
	switch m := m.(type) {
	case *wire.CardsAsk:
		cp.onCardsAsk(from, m)
	case *wire.CheckpointSwap:
		cp.takeCheckpoints(from, m.Chain)
		cp.answerSwap(from, m)
		cp.hearQuotas(from, m)
	case *wire.Checkpoints:
		cp.takeCheckpoints(from, m.Chain)
	default:
		return false
	}
	return true
}

const (
	// checkpointDue is how old any anchor may get before status asks for a checkpoint.
	checkpointDue = 90 * 24 * time.Hour
	// Checkpoints go to all but stewards at swapRate bytes a second, after a burst of swapBurst's worth.
	swapRate  = 1 << 20
	swapBurst = 16 * time.Second
	// askWitnessesEvery spaces a peer's questions about a checkpoint that it doubts.
	askWitnessesEvery = 30 * time.Second
)

var checkpointsKey = []byte("nc")

// stewardship is a peer's part in passing checkpoints on.
type stewardship struct {
	witnesses identity.Witnesses
	swapped   host.Bucket
	asked     host.Bucket
	// differs is set if a voter has shown checkpoints that this peer lacks, since it last compared quotas.
	differs bool
}

func (cp *checkpoints) takeCheckpoints(from host.Sender, chain []wire.SignedCharter) {
	if !from.IsPeer() {
		_ = cp.Trust.AdoptAll(chain) // one that the stewards did not sign changes nothing
		return
	}
	cp.stewardship.witnesses.Hear(cp.Trust, from.ID, chain, cp.vouchedFor)
}

// vouchedFor wants the word of the arc that this peer lies in, and of each in which it votes. With any one
// arc's word, a captured arc could pass a former council's checkpoint from cohort to cohort round the ring.
// Now and then it asks the voters that it has not heard, since gossip meets few of them.
func (cp *checkpoints) vouchedFor(have map[wire.Key]bool) bool {
	home := cp.locator.newestAt(identity.Position(&cp.Card))
	if home == nil || lineage.Retired(cp.Trust, home.Cohort) {
		return false
	}
	cohorts := []*lineage.Proved{home}
	for _, h := range cp.arcs.all() {
		if h.cohort.ID != home.ID && h.cohort.Seat(cp.self) >= 0 && !h.halted() {
			cohorts = append(cohorts, h.cohort)
		}
	}
	cohorts = slices.DeleteFunc(cohorts, func(c *lineage.Proved) bool { return identity.CountAmong(c.Voters, have) > c.Faults() })
	if len(cohorts) > 0 && cp.stewardship.asked.Take(cp.Host.Elapsed(), askWitnessesEvery, askWitnessesEvery) {
		for _, cohort := range cohorts {
			for _, voter := range cohort.Voters {
				if voter.ID != cp.self && !have[voter.ID] {
					cp.send(voter.ID, &wire.CheckpointSwap{Have: cp.Trust.Digests()})
				}
			}
		}
	}
	return len(cohorts) == 0
}

// hearQuotas listens only to the voters of this peer's arcs.
func (cp *checkpoints) hearQuotas(from host.Sender, m *wire.CheckpointSwap) {
	switch {
	case !from.IsPeer() || !slices.ContainsFunc(cp.arcs.all(), func(h *holding) bool { return h.cohort.Seat(from.ID) >= 0 }):
	case m.Answer:
		cp.env.Quotas.Hear(from.ID, m)
	case slices.ContainsFunc(m.Have, func(digest wire.Hash) bool { return !slices.Contains(cp.Trust.Digests(), digest) }):
		cp.stewardship.differs = true
	}
}

// compareQuotas asks those voters for their checkpoints, while they or this peer may have a quota that the other has refused.
func (cp *checkpoints) compareQuotas() {
	if !cp.env.Quotas.InDispute() && !cp.stewardship.differs {
		return
	}
	cp.stewardship.differs = false
	asked := map[wire.Key]bool{cp.self: true}
	for _, h := range cp.arcs.all() {
		for _, voter := range h.cohort.Voters {
			if !asked[voter.ID] {
				asked[voter.ID] = true
				cp.send(voter.ID, &wire.CheckpointSwap{Have: cp.Trust.Digests()})
			}
		}
	}
}

// answerSwap waits for the disk, since a steward takes the answer to mean that a revocation holds.
func (cp *checkpoints) answerSwap(from host.Sender, m *wire.CheckpointSwap) {
	if m.Answer {
		return
	}
	answer := &wire.CheckpointSwap{Answer: true, Have: cp.Trust.Digests(), Fingerprint: cp.Trust.Fingerprint(), Chain: cp.Trust.Lacking(m.Have)}
	if m.Fingerprint != 0 {
		answer.Have = append(slices.Clip(answer.Have), wire.Echo(m.Fingerprint))
	}
	if from.Grant.Card.IsVisit() {
		cp.noticeCheckpoint()
		cp.Disk.AfterSync(func() { cp.Host.Send(from.Addr, answer) })
	} else if len(answer.Chain) == 0 || cp.stewardship.swapped.Take(cp.Host.Elapsed(), min(time.Duration(answer.Msgsize())*time.Second/swapRate, swapBurst), swapBurst) {
		cp.Host.Send(from.Addr, answer)
	}
}

// noticeCheckpoint saves and obeys whatever the last event added to the peer's trust.
func (cp *checkpoints) noticeCheckpoint() {
	if cp.Trust.Charter() != cp.charter {
		cp.saveCheckpoints()
		cp.obeyCheckpoint()
	}
}

// obeyCheckpoint stops a revoked peer from voting, and has a dismissed one hand its arcs over.
func (cp *checkpoints) obeyCheckpoint() {
	cp.charter = cp.Trust.Charter()
	cp.env.Quotas.Notice()
	cp.compareQuotas()
	if cp.Checkpointed != nil && cp.charter.Serial > 0 {
		cp.Checkpointed()
	}
	if cp.Trust.Withdrawn(&cp.Card) {
		for _, h := range cp.arcs.all() {
			if h.replica != nil && !h.halted() {
				cp.recovery.halt(h)
			}
		}
	} else if cp.Trust.Dismissed(&cp.Card) && !cp.planner.Leaving() {
		cp.Log.Warn("dismissed by the stewards, and handing every arc over")
		cp.arcs.leave()
	}
}

// loadCheckpoints reports whether the peer was started with some that its store has yet to act on.
func (cp *checkpoints) loadCheckpoints() (news bool) {
	stored := cp.storedCheckpoints()
	must(cp.Trust.Restore(stored...))
	cp.serial = cp.Trust.Charter().Serial
	if len(stored) == 0 && cp.serial > 0 { // they came with its card
		cp.Disk.Write([]kv.Change{cp.checkpointsRecord()})
	}
	return len(stored) > 0 && !bytes.Equal(cp.Disk.Get(checkpointsKey), cp.checkpointsRecord().Value)
}

func (cp *checkpoints) storedCheckpoints() []wire.SignedCharter {
	var record wire.Lineage
	if stored := cp.Disk.Get(checkpointsKey); stored != nil {
		kv.MustParse(stored, &record)
	}
	return record.Checkpoints
}

func (cp *checkpoints) checkpointsRecord() kv.Change {
	return kv.Change{Key: checkpointsKey, Value: wire.Append(nil, &wire.Lineage{Checkpoints: cp.Trust.Since(0)})}
}

func (cp *checkpoints) saveCheckpoints() {
	cp.serial = cp.Trust.Charter().Serial
	changes := []kv.Change{cp.checkpointsRecord()}
	if len(cp.arcs.all()) > 0 { // or no block can be waiting for it
		changes = append(changes, replica.NoteEarlierCheckpoints(cp.Disk, cp.Host.Now(), cp.storedCheckpoints()))
	}
	cp.Disk.Write(changes)
	cp.recovery.haltReplaced()
	cp.ancestry.doubtRivals()
	cp.recovery.yieldToRivals()
	cp.Disk.AfterSync(func() {})
	cp.arcs.settleSoon()
}

func (cp *checkpoints) storedSerial() uint64 { return cp.serial }

func (cp *checkpoints) warnings() (warnings []warning) {
	if cp.Trust.Dismissed(&cp.Card) {
		warnings = append(warnings, warning{text: "the stewards have dismissed this peer, so it is handing its arcs over: stop it once none is listed"})
	}
	if cp.appCards.anyFull() {
		warnings = append(warnings, warning{text: "one steward has admitted more apps than this peer can record for her: " +
			"they are served, but the stewards should keep copies of their register.json"})
	}
	if wire.TimeOf(cp.Host.Now()) > identity.OldestAnchor(cp.Trust.Charter()).Add(checkpointDue) {
		warnings = append(warnings, warning{text: "no checkpoint has renewed some arc's anchor for over 90 days: the stewards should run `ringcohort checkpoint`"})
	}
	return warnings
}
