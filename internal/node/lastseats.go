package node

import (
	"bytes"
	"encoding/binary"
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

func (n *Node) noteSigners(cohort *lineage.Cohort, cert *wire.Cert) {
	if all, news := n.directory.Signed(cohort.ID, cert.Quorum.Signers); news {
		n.Disk.Write([]kv.Change{{Key: cohort.Arc.Key(signersPrefix), Value: binary.BigEndian.AppendUint64(slices.Clone(cohort.ID[:]), all)}})
	}
}

// refuseLoose asks an arc's own holders for a path that was shortened by the rule of the second release.
func (n *Node) refuseLoose(arc ring.Arc) bool {
	if len(n.lookups) < maxCitedArcs {
		n.lookUp(arc.Start)
	}
	return false
}

func (n *Node) noteSeat(cohort *lineage.Cohort) {
	if cohort.Seat(n.self) >= 0 && n.directory.Seated(cohort) {
		n.Disk.Write([]kv.Change{{Key: cohort.Arc.Key(lastSeatsPrefix), Value: wire.Bytes(&cohort.Cohort)}})
	}
}

func (n *Node) loadSeats() {
	var retired []kv.Change
	n.Disk.Scan(kv.Prefixed(lastSeatsPrefix), func(key, value []byte) bool {
		var record wire.Cohort
		kv.MustParse(value, &record)
		cohort, err := lineage.NewCohort(record)
		must(err)
		if lineage.Retired(n.Trust, cohort) {
			retired = append(retired, kv.Change{Key: key}, kv.Change{Key: cohort.Arc.Key(signersPrefix)})
			return true
		}
		n.directory.Seated(cohort)
		if signers, ok := bytes.CutPrefix(n.Disk.Get(cohort.Arc.Key(signersPrefix)), cohort.ID[:]); ok && len(signers) == 8 {
			n.directory.Signed(cohort.ID, binary.BigEndian.Uint64(signers))
		}
		return true
	})
	if len(retired) > 0 {
		n.Disk.Write(retired)
	}
}
