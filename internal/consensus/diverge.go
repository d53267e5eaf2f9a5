package consensus

import (
	"math/bits"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// diverged reports whether a block came out differently here than a super-majority certified, and
// if so closes the replica and has its data mended. Execution is deterministic, so only this
// peer's own data can be at fault.
func (r *Replica) diverged(b *block, commit *wire.Commit) bool {
	if b == r.root || b.tree.Root() == commit.Results && b.Tally.Bytes == commit.Bytes {
		return false
	}
	r.Log.Error("this peer's results differ from the certified ones; repairing its data. Check the disk and memory",
		"arc", r.cohort.Arc.Arc, "height", b.Height)
	r.Close()
	r.Owner.Stranded(r)
	return true
}

// Closed tells a replica that is stranded because it has diverged from one that only lags.
func (r *Replica) Closed() bool { return r.closed }

// doubtIfOutvoted notes that more than f voters signed other answers than this one's.
func (r *Replica) doubtIfOutvoted(b *ballots) {
	r.doubtful = r.doubtful || bits.OnesCount64(b.heard&^b.good) > r.cohort.Faults()
}

// TakeDoubt reports whether a read has come out differently here than elsewhere since the last call.
func (r *Replica) TakeDoubt() (doubtful bool) {
	doubtful, r.doubtful = r.doubtful, false
	return doubtful
}
