package node

import (
	"bytes"
	"slices"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A cohort whose path skips the anchor was made up by retired keys, or is true and was anchored too late. Its holder
// cannot tell which. So it does what a new client would, and has the arc commit an entry that it has just drawn.
// The cohort that does so had not ended, so no cohort of a later epoch that the peer held before can descend from it.
// A true cohort's ancestors commit nothing, unless their homes were restored. So only its owner gives a whole copy up.

// pathsPrefix has, for each arc, the last cohort that the peer set out to hold, and then the hashes on its path.
var pathsPrefix = []byte("ny")

// scout is a courier that knows nothing of the peer's seats. It exists only while it has errands.
type scout struct {
	courier *courier.Courier
	errands map[ring.Arc]*courier.Errand
	// reviewed is the checkpoint that the stored paths have been compared with, or nil.
	reviewed *wire.Charter
}

func (s *scout) overhear(from host.Sender, m wire.Message) {
	if _, isQuestion := m.(*wire.LineageAsk); s.courier != nil && !isQuestion {
		s.courier.Receive(from, m)
	}
}

func (s *scout) recall(arc ring.Arc) {
	if errand := s.errands[arc]; errand != nil {
		errand.Cancel()
	}
	if delete(s.errands, arc); len(s.errands) == 0 {
		s.courier = nil
	}
}

// notePath leaves out a recovered arc, where a cohort off the anchor's line may be a second recovery that the stewards will choose.
func (lc *locator) notePath(cohort *lineage.Proved) {
	key, record := cohort.Arc.Key(pathsPrefix), wire.Bytes(new(cohort.Anchor()))
	for i := range cohort.Links {
		record = append(record, cohort.Links[i].End.Vote.Cohort[:]...)
	}
	if cohort.Generation > 0 || len(cohort.Links) == 0 {
		record = nil
	}
	if !bytes.Equal(lc.Disk.Get(key), record) {
		lc.Disk.Write([]kv.Change{{Key: key, Value: record}})
		lc.scout.recall(cohort.Arc.Arc)
		lc.scout.reviewed = nil
	}
}

// reviewPaths doubts no cohort that follows the anchor. If it did, the keys of that anchor could make a peer that has
// missed a later checkpoint forget a true seat.
func (lc *locator) reviewPaths() {
	if lc.scout.reviewed == lc.Trust.Charter() {
		return
	}
	lc.scout.reviewed = lc.Trust.Charter()
	var retired []kv.Change
	lc.Disk.Scan(kv.Prefixed(pathsPrefix), func(_, record []byte) bool {
		var held wire.Anchor
		path, err := held.UnmarshalMsg(record)
		must(err)
		cohort := &lineage.Cohort{ID: held.Cohort, Cohort: wire.Cohort{Arc: held.Arc, Epoch: held.Epoch}}
		switch anchor := lc.Trust.AnchorAt(held.Arc.Start); {
		case lineage.Retired(lc.Trust, cohort):
			retired = append(retired, kv.Change{Key: held.Arc.Key(pathsPrefix)})
			lc.scout.recall(held.Arc.Arc)
		case bytes.Contains(path, anchor.Cohort[:]) || held == anchor:
			lc.scout.recall(held.Arc.Arc)
		case lc.scout.errands[held.Arc.Arc] == nil:
			lc.sendScout(cohort)
		}
		return true
	})
	if len(retired) > 0 {
		lc.Disk.Write(retired)
	}
}

func (lc *locator) sendScout(doubted *lineage.Cohort) {
	s, arc := &lc.scout, doubted.Arc.Arc
	if s.courier == nil {
		s.errands, s.courier = map[ring.Arc]*courier.Errand{}, courier.New(courier.Config{
			Host: lc.Host, Trust: lc.Trust, Directory: lineage.NewDirectory(lc.Trust, directorySize), Seeds: lc.nextHops, Addr: lc.overlay.Addr,
		})
	}
	at, leftovers := arc.Start, slices.Clone(lc.storage.allLeftovers())
	if i := slices.IndexFunc(leftovers, func(record *wire.Holding) bool { return isAfter(record, doubted) }); i >= 0 {
		at = max(at, leftovers[i].Lineage.Cohort.Arc.Start) // each of its heirs has a turn
	}
	s.errands[arc] = s.courier.Submit(at, txn.Unsigned(wire.StepHorizon, wire.Txn{ID: host.NewID(lc.Host)}), func(d courier.Delivery) {
		s.recall(arc)
		if s.reviewed = nil; len(d.Receipt.Results) > 0 {
			lc.heedScout(doubted, d.Cohort.Cohort, leftovers)
		}
	})
}

// leadsTo reports whether a cohort is the holding's own, or late enough to descend from it.
func (h *holding) leadsTo(cohort *lineage.Cohort) bool {
	return h.cohort.ID == cohort.ID || cohort.Outranks(h.cohort.Cohort)
}

const offTheLineWarning = "arc %s has two histories, and serves without this peer's: homes were restored from backups, or leaked keys made up this peer's cohort. " +
	"It keeps its copy. Tell the stewards, and if they do not want it, run `ringcohort rejoin '%[1]s' --accept-loss`"

// offTheLine reports whether a scout has found that the arc serves without a whole copy's history.
func (sv *services) offTheLine(h *holding) bool {
	return h.leave != nil && !h.cohort.Follows(sv.Trust) && !lineage.Retired(sv.Trust, h.cohort.Cohort)
}

// heedScout acts on proof that a cohort was in office after the peer held another, and had some leftovers.
func (lc *locator) heedScout(doubted, inOffice *lineage.Cohort, leftovers []*wire.Holding) {
	disproved := func(c *lineage.Cohort) bool {
		return c.Arc == doubted.Arc && c.ID != inOffice.ID && !inOffice.Outranks(c)
	}
	again := false
	leave := func() {
		lc.Log.Error("this peer leaves a cohort that retired keys made up, or that restored homes have forgotten", "arc", doubted.Arc.Arc, "epoch", doubted.Epoch)
		if lc.directory.Unseat(disproved) {
			lc.Disk.Write(eraseSeat(doubted.Arc))
		}
		again = !lc.storage.keepRivals(leftovers, inOffice) && lc.storage.redate(leftovers, inOffice)
		lc.arcs.renounce(doubted.ID, inOffice)
		lc.lookUp(doubted.Arc.Start)
	}
	switch h := lc.arcs.holdingAt(doubted.Arc.Start); {
	case !disproved(doubted):
	case h != nil && h.whole() && !h.leadsTo(inOffice):
		lc.Log.Error("the arc has two histories; this peer keeps its own", "arc", h.arc(), "epoch", h.cohort.Epoch)
		if h.goal().ID == doubted.ID {
			h.leave = leave
		}
	default:
		leave()
	}
	if !again { // last, so that a crash leaves nothing undone
		lc.Disk.Write([]kv.Change{{Key: doubted.Arc.Key(pathsPrefix)}})
	}
}
