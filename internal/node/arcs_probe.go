package node

import (
	"encoding/binary"
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A blank peer probes the cohort that invites it, so that it need not be blank in the next. The probe lives in
// the holding, and what it showed is erased in the write that gives up the holding's promises.

func probedKey(cohort *lineage.Cohort) []byte {
	return slices.Concat(intactPrefix, []byte("p"), cohort.ID[:])
}

func forgetProbed(cohort *lineage.Cohort) kv.Change { return kv.Change{Key: probedKey(cohort)} }

// loadProbed gives what the probe of a held cohort showed. If there was none, that covers nothing.
func loadProbed(disk kv.Reader, cohort *lineage.Cohort) safety.Probed {
	if stored := disk.Get(probedKey(cohort)); len(stored) == 8 {
		return safety.Probed{Cohort: cohort, Height: binary.BigEndian.Uint64(stored)}
	}
	return safety.Probed{}
}

// probeCovers reports whether a later cohort is younger than the probe of a held one. So is any that descends from one that is.
func probeCovers(disk kv.Reader, held *lineage.Cohort, later *lineage.Proved) bool {
	probed := loadProbed(disk, held)
	return probed.Covers(later.Cohort) || slices.ContainsFunc(later.Links, func(l wire.Link) bool { return probed.Covers(&lineage.Cohort{Cohort: l.Cohort}) })
}

// hearAnswer takes in a message if it answers the holding's probe.
func (h *holding) hearAnswer(disk kv.Disk, m wire.Message) {
	standing, ok := m.(*wire.Standing)
	probe := h.probe
	if !ok || probe == nil || !probe.Hear(standing) {
		return
	}
	if probed, done := probe.Probed(); done {
		disk.Write([]kv.Change{{Key: probedKey(probed.Cohort), Value: binary.BigEndian.AppendUint64(nil, probed.Height)}})
		disk.AfterSync(func() {
			if h.probe == probe {
				h.probe = nil
			}
		})
	}
}

func (n holdings) Probed(cohort wire.Hash) (height uint64, ok bool) {
	h := n.arcs.holdingOf(cohort)
	switch {
	case h == nil:
		return 0, false
	case !n.arcs.wasBlank(h):
		return 0, true
	}
	probed := loadProbed(n.Disk, h.cohort.Cohort)
	return probed.Height, probed.Cohort != nil && h.probe == nil
}

func (n holdings) Probe(cohort wire.Hash, voter wire.Key, via host.Addr) {
	h := n.arcs.holdingOf(cohort)
	if _, done := n.Probed(cohort); done || h == nil {
		return
	}
	if h.probe == nil {
		h.probe = safety.NewNewcomer(n.Trust, h.cohort.Cohort, n.self, host.NewID(n.Host))
	}
	if probe := h.probe.Probe(); h.probe.Awaits(voter) {
		n.Host.Send(via, &probe)
	}
}
