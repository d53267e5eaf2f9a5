package handoff

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A holder that overwrote its copy on being told that it lags could be talked out of the last
// good one. So it carries on until more than f voters have vouched for another state, and stages
// the difference beside its data. Only when all of that is verified does one write, the seal, give
// the old copy up. From then on nothing is needed of other peers, and a restart finishes the job.

// Holder is the owner of a whole copy that is to be replaced.
type Holder interface {
	// Height is that of its state. No replacement is older.
	Height() uint64
	// Pause stops the data from changing, now that a state is vouched for. It reports false,
	// which cancels the copy, if that state is of no use.
	Pause(vouched wire.Base) bool
	// Resume says that the state could not be fetched. The data is as it was.
	Resume()
	// GiveUp returns what to write with the seal, so that after a restart Start is called.
	GiveUp() ([]kv.Change, []kv.Range)
}

type replacement struct {
	Holder
	stage *stage
}

// Replace is Start for a peer that has a whole copy of the arc.
func (c *Copier) Replace(cohort *lineage.Cohort, holder Holder, done func(wire.Base)) *Copy {
	k := c.newCopy(cohort, done)
	k.replacement = &replacement{Holder: holder, stage: &stage{disk: c.config.Disk}}
	k.draft = k.replacement.stage
	return k
}

// floor is the lowest height that the copy may be of.
func (k *Copy) floor() uint64 {
	if k.replacement == nil {
		return 0
	}
	return k.replacement.Height()
}

func sealKey(cohort *lineage.Cohort) []byte { return slices.Concat(sealsPrefix, cohort.ID[:]) }

func (k *Copy) seal() {
	k.phase, k.sealed = installing, true
	changes, cleared := k.replacement.GiveUp()
	seal := kv.Change{Key: sealKey(k.cohort), Value: wire.Bytes(k.vouch)}
	k.copier.config.Disk.Write(append(changes, seal), append(cleared, k.replacement.stage.cleared...)...)
	k.installSlice()
}

func (k *Copy) installSlice() {
	if installStaged(k.copier.config.Disk, arcRanges(k.cohort)) {
		k.alarm.Within(k.copier.scanPause())
		return
	}
	k.finish()
}

// Tidy deletes what was staged for replacements that have been cancelled. Until then it is a
// head start for another.
func (c *Copier) Tidy() {
	var inUse []kv.Range
	for _, k := range c.copies {
		for _, r := range arcRanges(k.cohort) {
			inUse = append(inUse, staged(r))
		}
	}
	for _, unused := range without(kv.Prefixed(stagePrefix), inUse) {
		found := false
		c.config.Disk.Scan(unused, func(_, _ []byte) bool { found = true; return false })
		if found {
			c.config.Disk.Write(nil, unused)
		}
	}
}
