package blocklog

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// maxUncommitted is how many pending blocks a log keeps before it sheds forks.
	maxUncommitted = 16
	// maxUncommittedBytes is how much may await a commit before blocks must be empty.
	maxUncommittedBytes = 2 * MaxBlockBytes
	// MaxRunBytes is more than ever lies between two commits.
	MaxRunBytes = maxUncommittedBytes + 2*MaxBlockBytes
	// Empty blocks are bounded by their number. A cohort's coordinators have equal parts of maxRunBlocks,
	// and at most maxBlocksEach, so those that lie cannot use up what an honest one needs to commit the run.
	maxRunBlocks  = 4096
	maxBlocksEach = 768
	// reopenGap keeps a long spell in which nothing commits from using up an honest coordinator's part.
	reopenGap = 10 * time.Minute
)

func bytesOf(blocks []*Block) (total int) {
	for _, b := range blocks {
		total += b.Size
	}
	return total
}

// PiledUp reports whether so much up to a block is uncommitted that its child may have no entries.
// A coordinator that kept renewing its term could otherwise add a full block in each.
func (l *Log) PiledUp(tip *Block) bool { return bytesOf(l.Uncommitted(tip)) > maxUncommittedBytes }

// runThirds is how many thirds of its part a block's coordinator has used, in what is uncommitted before the block.
func (l *Log) runThirds(b *wire.Block, parent *Block) int {
	if !l.Crowded() {
		return 0
	}
	coordinator, blocks := l.cohort.Coordinator(b.Round.Term), 0
	for ; parent != l.root; parent = parent.Prior {
		if l.cohort.Coordinator(parent.Round.Term) == coordinator {
			blocks++
		}
	}
	return 3 * blocks / min(maxRunBlocks/len(l.cohort.Coordinators()), maxBlocksEach)
}

// Hogs reports whether a voter must refuse a block, since its coordinator has too many before it that are
// uncommitted. Voters stop well short of what holders will fetch, so whatever they sign can be fetched.
func (l *Log) Hogs(b *wire.Block, parent *Block) bool {
	thirds := l.runThirds(b, parent)
	return thirds >= 2 || thirds == 1 && b.Round.Step == 0 && b.Time < parent.Time.Add(reopenGap)
}

// Crowded reports whether more blocks are pending than a working coordinator leaves.
func (l *Log) Crowded() bool { return len(l.pending) >= maxUncommitted }

// ShedForks keeps only the last block signed, and the ancestors of that, of a new block and of the
// highest certificate. A voter reports no other certificate, and nothing waits long for a block that
// no voter reports. Without this, a coordinator could pile blocks on too few voters for their complaints to count.
func (l *Log) ShedForks(parent *Block, promises wire.Safety) {
	if !l.Crowded() && bytesOf(l.pending) <= maxUncommittedBytes {
		return
	}
	needed := map[*Block]bool{l.root: true}
	for _, tip := range []*Block{parent, l.Certified(promises.High), l.lastSigned(promises)} {
		for b := tip; b != nil && !needed[b]; b = b.Prior {
			needed[b] = true
		}
	}
	var changes []kv.Change
	l.pending = slices.DeleteFunc(l.pending, func(b *Block) bool {
		shed := !needed[b]
		if shed {
			changes = append(changes, kv.Change{Key: l.journal.blockKey(b)})
		}
		return shed
	})
	l.disk.Write(changes)
}

// lastSigned is one block, or nil, however many a captured cohort has certified in that round.
// Promises that have no hash give only the round.
func (l *Log) lastSigned(promises wire.Safety) (signed *Block) {
	for _, b := range l.pending {
		if b.Round == promises.Voted && (signed == nil || b.Hash == promises.Last) {
			signed = b
		}
	}
	return signed
}
