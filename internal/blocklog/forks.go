package blocklog

import (
	"slices"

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

// Crowded reports whether more blocks are pending than a working coordinator leaves.
func (l *Log) Crowded() bool { return len(l.pending) >= maxUncommitted }

// ShedForks keeps only the last block signed, and the ancestors of that, of a new block and of the
// highest certificate. A voter reports no other certificate, and nothing waits long for a block that
// no voter reports. Without this, a coordinator could pile blocks on too few voters for their complaints to count.
func (l *Log) ShedForks(parent *Block, promises wire.Safety) {
	if !l.Crowded() && bytesOf(l.pending) <= maxUncommittedBytes {
		return
	}
	needed := l.Uncommitted(parent)
	if tip := l.Certified(promises.High); tip != nil {
		needed = append(needed, l.Uncommitted(tip)...)
	}
	for _, b := range l.pending {
		if b.Round == promises.Voted {
			needed = append(needed, l.Uncommitted(b)...)
		}
	}
	var changes []kv.Change
	l.pending = slices.DeleteFunc(l.pending, func(b *Block) bool {
		shed := !slices.Contains(needed, b)
		if shed {
			changes = append(changes, kv.Change{Key: l.journal.blockKey(b)})
		}
		return shed
	})
	l.disk.Write(changes)
}
