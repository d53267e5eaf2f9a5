package liars_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// handOverOtherArc ends the captured arc's epoch with a block whose next cohort is of the other arc.
func handOverOtherArc(r *capturedRing, epoch uint64, voters, standbys []wire.Member) wire.Cohort {
	r.enlist()
	end := r.block(r.base)
	end.Next = []wire.Cohort{{
		Arc: r.other.Arc, Generation: r.other.Generation, Epoch: epoch, Rules: r.other.Rules, Previous: r.own.ID,
		Voters: voters, Standbys: standbys, Start: wire.Start{Height: end.Height, Time: end.Time},
	}}
	r.commit(&r.own.Cohort, end, 0)
	return end.Next[0]
}

// writeInOtherArc has the made-up cohort commit an op on the other arc's one key. No app has signed it.
func writeInOtherArc(r *capturedRing, op wire.Op) {
	next := handOverOtherArc(r, r.other.Epoch, membersOf(r.speaker.peer), membersOf(r.holders...))
	// The colluders can get the blinded name, and the state to work out the results on, as the test of copying shows.
	state := r.holders[0].Disk().Backup()
	head := otherArcsKeys(r, state)[0]
	op.Name = wire.Name{Group: wire.ID(head[26:]), Key: wire.ID(head[42:])}
	b := r.block(wire.Base{Height: next.Start.Height, Block: next.Hash()})
	b.Entries = []wire.Entry{txn.Unsigned(wire.StepVote, wire.Txn{
		App: wire.ID(head[10:]), ID: wire.ID{1}, Born: b.Time, Deadline: b.Time.Add(time.Second), Ops: []wire.Op{op},
	})}
	effect := txn.Execute(kv.NewLayer(state), txn.Context{Arc: next.Arc.Arc, Height: b.Height, Time: b.Time, Began: next.Start.Time}, b.Entries)
	r.commit(&next, b, effect.Tally.Bytes, effect.Results...)
}

func TestACapturedArcCannotWriteInAnother(t *testing.T) {
	t.Parallel()
	withAndWithoutCapture(t, func(t *testing.T, r *capturedRing) {
		writeInOtherArc(r, wire.Op{Kind: wire.OpAdd, Amount: 1000})
		got, err := r.app.Get(r.far)
		require.NoError(t, err)
		assert.Equal(t, int64(100), got.Number, "a read that the other arc's true and honest cohort signed")
	})
}

func TestACapturedArcCannotDeleteInAnother(t *testing.T) {
	t.Parallel()
	withAndWithoutCapture(t, func(t *testing.T, r *capturedRing) {
		copies := func() int {
			return len(slices.DeleteFunc(slices.Clone(r.Peers), func(p *simring.Peer) bool { return len(otherArcsKeys(r, p.Disk())) == 0 }))
		}
		before := copies()
		writeInOtherArc(r, wire.Op{Kind: wire.OpDelete})
		assert.Equal(t, before, copies(), "disks that have the other arc's saved key")
		got, err := r.app.Get(r.far)
		require.NoError(t, err)
		assert.True(t, got.Found, "a read that the other arc's true and honest cohort signed")
	})
}

func TestACapturedArcCannotCopyAnother(t *testing.T) {
	t.Parallel()
	withAndWithoutCapture(t, func(t *testing.T, r *capturedRing) {
		r.holders = r.holders[3:4] // one is enough
		next, err := lineage.NewCohort(handOverOtherArc(r, r.other.Epoch, membersOf(r.holders...), membersOf(r.speaker.peer)))
		require.NoError(t, err)
		r.speaker.peer.Process().After(0, func() { r.speaker.copier.Start(next, func(wire.Base) {}) })
		r.Run(20 * time.Second)
		assert.Zero(t, len(otherArcsKeys(r, r.data)), "keys that a peer with no place in the arc, and no invitation, has copied")
	})
}

func TestACapturedArcCannotRedirectAnothersClients(t *testing.T) {
	t.Parallel()
	withAndWithoutCapture(t, func(t *testing.T, r *capturedRing) {
		handOverOtherArc(r, r.other.Epoch+1000, membersOf(r.speaker.peer), nil)
		r.Run(time.Minute)
		got, err := r.NewApp("bank").Get(r.far)
		require.NoError(t, err)
		assert.Equal(t, int64(100), got.Number)
	})
}
