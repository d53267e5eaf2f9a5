package blocklog

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Blocks are soon pruned, and lineages skip epochs, so neither shows whether a later state descends from
// an earlier one. A holder therefore keeps the first and last block of each term. That tells any two histories
// apart, since they part only where more than f voters restart, and those always open a term.

// MaxMilestones is the most in an ancestry, which is some weeks' in a busy arc. Older ones go to the arc's Past.
const MaxMilestones = 4096

// datedRules are the first whose milestones have times. A holder that applies an older block late must note what the others did.
const datedRules = 5

// openingRules are the first whose commits name the opening of their term.
const openingRules = 6

func milestoneOf(base wire.Base) wire.Milestone {
	m := wire.Milestone{Since: base.Round.TermStart(base.Height), Height: base.Height, Block: shortHash(base.Block)}
	if m.Since < m.Height { // the hash says more of a term's first block
		m.Earliest, m.Latest = base.Earliest, base.Latest
	}
	return m
}

func shortHash(block wire.Hash) uint64 { return binary.BigEndian.Uint64(block[:]) }

// termTimesWith bounds the times of a term's blocks, up to a child of the root. Time can go back
// within a term, so its first and last block do not.
func (l *Log) termTimesWith(b *Block) (earliest, latest wire.Time) {
	switch {
	case l.cohort.Rules < datedRules:
		return 0, 0
	case b.Round.TermStart(b.Height) == b.Height:
		return b.Time, b.Time
	case l.root.latest == 0:
		return 0, 0
	}
	return min(l.root.earliest, b.Time), max(l.root.latest, b.Time)
}

// Contradicts reports whether two milestones cannot be of one history.
func Contradicts(a, b wire.Milestone) bool {
	return a.Height == b.Height && a.Block != b.Block || a.Since != b.Since && a.Since <= b.Height && b.Since <= a.Height
}

func (j *journal) milestones(disk kv.Reader) (ancestry wire.Ancestry) {
	if stored := disk.Get(j.key(ancestryRecord)); stored != nil {
		kv.MustParse(stored, &ancestry)
	}
	return ancestry
}

// Joined has one milestone for each height, the earlier of those given, lowest first.
func Joined(known []wire.Milestone, more ...wire.Milestone) []wire.Milestone {
	all := slices.Concat(known, more)
	slices.SortStableFunc(all, func(a, b wire.Milestone) int { return cmp.Compare(a.Height, b.Height) })
	return slices.CompactFunc(all, func(a, b wire.Milestone) bool { return a.Height == b.Height })
}

// merged is the newest of those that fit an ancestry.
func merged(known []wire.Milestone, more ...wire.Milestone) []wire.Milestone {
	all := Joined(known, more...)
	return all[max(len(all)-MaxMilestones, 0):]
}

// noteMilestones gives what to store as a child of the root is committed.
func (l *Log) noteMilestones(b *Block) (changes []kv.Change) {
	first := l.root.Hash == l.cohort.ID
	opens := first || b.Round.Term != l.root.Round.Term
	if l.root.Heirs != nil || !opens && b.Heirs == nil { // the next epoch uses the heights after an ending again
		return nil
	}
	ancestry := l.journal.milestones(l.disk)
	if all := ancestry.Milestones; len(all)+3 > MaxMilestones { // two are added here, and Ancestry adds the base
		changes, _ = PastOf(l.cohort).Add(l.disk, all[:len(all)/2])
		ancestry.Milestones = all[len(all)/2:]
	}
	if opens && !first {
		ancestry.Milestones = append(ancestry.Milestones, milestoneOf(l.root.Base(l.cohort.ID)))
	}
	ancestry.Milestones = merged(ancestry.Milestones, milestoneOf(b.Base(l.cohort.ID)))
	return append(changes, l.journal.put(ancestryRecord, &ancestry))
}

// Ancestry is that of a cohort's holder, up to its last committed block.
func Ancestry(disk kv.Reader, cohort wire.Hash) wire.Ancestry {
	j := journal{cohort}
	ancestry := j.milestones(disk)
	if stored := disk.Get(j.key(baseRecord)); stored != nil {
		var base wire.Base
		kv.MustParse(stored, &base)
		if base.Block != cohort {
			ancestry.Milestones = merged(ancestry.Milestones, milestoneOf(base))
		}
	}
	return ancestry
}

// Bequest is the milestones that an ended epoch leaves to the next. Its last committed block may be past its ending, and is not one.
func Bequest(disk kv.Reader, cohort wire.Hash) []wire.Milestone {
	return (&journal{cohort}).milestones(disk).Milestones
}

// Inherit carries an ended epoch's ancestry into the next.
func Inherit(disk kv.Reader, next *lineage.Cohort) kv.Change {
	return (&journal{next.ID}).put(ancestryRecord, new((&journal{next.Previous}).milestones(disk)))
}

// noteLeap begins a revived cohort's ancestry with one milestone for all the heights below its start. A rival recovery may have blocks there.
func noteLeap(revived *lineage.Cohort) kv.Change {
	leap := wire.Milestone{Since: 1, Height: revived.Start.Height, Block: shortHash(revived.ID)}
	return (&journal{revived.ID}).put(ancestryRecord, &wire.Ancestry{Milestones: []wire.Milestone{leap}})
}

// Complete adds the milestones from before a copy.
func Complete(disk kv.Reader, cohort wire.Hash, earlier []wire.Milestone) kv.Change {
	j := journal{cohort}
	return j.put(ancestryRecord, &wire.Ancestry{Milestones: merged(j.milestones(disk).Milestones, earlier...)})
}

// Supplement adds some of them, and leaves the ancestry partial.
func Supplement(disk kv.Reader, cohort wire.Hash, earlier []wire.Milestone) kv.Change {
	j := journal{cohort}
	return j.put(ancestryRecord, &wire.Ancestry{Milestones: merged(j.milestones(disk).Milestones, earlier...), Partial: true})
}
