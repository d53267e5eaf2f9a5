package liars_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/merkle"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const smallBudget = 4e6

// smallCapturedRing's honest holders each have a small budget.
func smallCapturedRing(t *testing.T) *capturedRing {
	r := newCapturedRing(t, 1, 16, wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}, 2)
	for _, holder := range r.holders {
		holder.SetCapacity(smallBudget)
	}
	return r
}

// madeUp is an entry in the colluders' present arc that no app has signed.
func (r *capturedRing) madeUp(serial int, ops ...wire.Op) wire.Entry {
	now, name := wire.TimeOf(r.Now()), wire.Name{Group: wire.ID{byte(serial), byte(serial >> 8)}}
	for !r.own.Arc.Contains(name.Position(wire.ID{})) {
		name.Group[2]++
	}
	for i := range ops {
		ops[i].Name = name
	}
	r.serial++
	id := wire.ID{byte(r.serial), byte(r.serial >> 8)}
	return txn.Unsigned(wire.StepVote, wire.Txn{ID: id, Born: now, Deadline: now.Add(time.Second), Ops: ops})
}

// extend runs the next block on the colluders' state, and gives it with the certificate that commits it.
func (r *capturedRing) extend(entries ...wire.Entry) (wire.Block, *wire.Cert) {
	b, layer, effect := r.block(r.base), kv.NewLayer(r.data), txn.Effect{Tally: r.base.Tally}
	if b.Entries = entries; len(entries) > 0 {
		effect = txn.Execute(layer, txn.Context{
			Arc: r.own.Arc.Arc, Height: b.Height, Time: b.Time, Began: r.own.Start.Time, Tally: r.base.Tally,
		}, entries)
	}
	r.hashes.Write(layer.Changes())
	var leaves []wire.Hash
	for i := range effect.Results {
		leaves = append(leaves, effect.Results[i].Hash())
	}
	r.base.Height, r.base.Block, r.base.Tally = b.Height, safety.HashBlock(&b).Hash(), effect.Tally
	return b, new(r.certify(&r.own.Cohort, b.Height, wire.Commit{
		Block: r.base.Block, Time: b.Time, Bytes: effect.Tally.Bytes, Results: merkle.New(leaves).Root(), ResultCount: uint32(len(leaves)),
	}))
}

func (r *capturedRing) commitEntries(entries ...wire.Entry) {
	b, cert := r.extend(entries...)
	r.tellHolders(&wire.Chain{Cohort: r.own.ID, Blocks: []wire.Block{b}, Commit: cert})
	r.Run(200 * time.Millisecond)
}

// handOver ends the epoch with a block, and says that the heirs are empty. The colluders go on with the first.
func (r *capturedRing) handOver(arcs ...ring.Arc) (heirs []*lineage.Cohort) {
	end := r.block(r.base)
	for _, arc := range arcs {
		next := r.own.Cohort
		next.Arc.Arc, next.Epoch, next.Previous, next.Start = arc, next.Epoch+1, r.own.ID, wire.Start{Height: end.Height, Time: end.Time}
		heir, err := lineage.NewCohort(next)
		require.NoError(r.t, err)
		end.Next, heirs = append(end.Next, next), append(heirs, heir)
	}
	r.commit(&r.own.Cohort, end, r.base.Tally.Bytes)
	r.begin(heirs[0])
	return heirs
}

func (r *capturedRing) begin(cohort *lineage.Cohort) {
	r.own, r.base = cohort, wire.Base{Cohort: cohort.ID, Height: cohort.Start.Height, Block: cohort.ID, Time: cohort.Start.Time}
}

func bytesIn(p *simring.Peer, ranges ...kv.Range) (bytes int) {
	for _, within := range ranges {
		p.Disk().Scan(within, func(key, value []byte) bool { bytes += len(key) + len(value); return true })
	}
	return bytes
}

// expectRoomLeft wants the junk to have been taken up to a point, and the other arc to grow by a tenth of the budget.
func (r *capturedRing) expectRoomLeft() {
	r.Run(3 * time.Minute)
	for _, holder := range r.holders {
		junk := bytesIn(holder, txn.Ranges(r.captured.Arc.Arc)...)
		require.Greater(r.t, junk, int(smallBudget/2), "set-up: the junk is taken")
		require.Less(r.t, junk, int(0.85*smallBudget))
	}
	for i := range 10 {
		require.NoError(r.t, r.app.Put(fmt.Sprint("{", r.far, "}", i), string(make([]byte, smallBudget/100))))
		r.Run(10 * time.Second)
	}
}

func TestACapturedArcsCopyCannotHideItsSize(t *testing.T) {
	t.Parallel()
	r := smallCapturedRing(t)
	for i := range byte(200) {
		r.data.Write([]kv.Change{{Key: append(txn.Ranges(r.captured.Arc.Arc)[0].Start, i), Value: make([]byte, 40e3)}})
	}
	r.enlist()
	r.expectRoomLeft()
}

// The blocks hold twice the budget.
func TestACapturedArcsBlocksCannotFillAnother(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(r *capturedRing){
		"alone":                             func(*capturedRing) {},
		"with heirs that claim to be empty": func(r *capturedRing) { r.handOver(r.own.Arc.Arc) },
		"and with restarts that believe them": func(r *capturedRing) {
			r.handOver(r.own.Arc.Arc)
			r.Run(time.Second)
			for _, holder := range r.holders {
				holder.Kill()
				holder.Restart()
			}
			r.Run(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := smallCapturedRing(t)
			r.enlist()
			for i := range 200 {
				if r.commitEntries(r.madeUp(i, wire.Op{Kind: wire.OpPut, Value: make([]byte, 40e3)})); i%50 == 49 {
					meanwhile(r)
				}
			}
			r.expectRoomLeft()
		})
	}
}

func TestACapturedArcCannotSplitWithoutEnd(t *testing.T) {
	t.Parallel()
	r := smallCapturedRing(t)
	r.enlist()
	most := 0
	for open, splits := []*lineage.Cohort{r.own}, 0; splits < 50; splits++ {
		r.begin(open[0])
		halves := r.own.Arc.Halves()
		open = append(open[1:], r.handOver(halves[:]...)...)
		most = max(most, len(r.holders[0].Node.Status().Arcs))
	}
	require.Greater(t, most, 16, "set-up: splits are followed")
	require.Less(t, most, 40)
	expectUnharmed(t, r)
}

func TestACapturedArcsEndedEpochsDoNotPileUp(t *testing.T) {
	t.Parallel()
	r := smallCapturedRing(t)
	r.enlist()
	var logs []kv.Range
	for range 60 {
		logs = append(logs, blocklog.Records(r.own.ID))
		r.commitEntries(r.madeUp(0, wire.Op{Kind: wire.OpPut, Value: make([]byte, 100e3)}))
		r.handOver(r.own.Arc.Arc)
	}
	require.Equal(t, r.own.ID, r.holders[0].Holding(r.own.Arc.Start).Cohort, "set-up: handoffs are followed")
	require.Less(t, bytesIn(r.holders[0], logs...), int(2e6))
}

// pileUp has one holder sent blocks that are certified and never committed, and gives how much of them it keeps.
func pileUp(t *testing.T, blocks int, entries func(r *capturedRing) []wire.Entry) (keptBytes int) {
	r := newCapturedRing(t, 1, 16, wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}, 2)
	r.holders = r.holders[:1]
	r.enlist()
	for range blocks {
		b, _ := r.extend(entries(r)...)
		vote := wire.Vote{Cohort: r.own.ID, Round: b.Round, Height: b.Height, Block: r.base.Block}
		signature := r.speaker.peer.Signer.Sign(r.speaker.peer.Trust.Digest(lineage.PurposeVote, &vote))
		high := &wire.Cert{Vote: vote, Quorum: wire.Quorum{Signers: 1, Signatures: []wire.Signature{signature}}}
		r.tellHolders(&wire.Chain{Cohort: r.own.ID, Blocks: []wire.Block{b}, High: high})
		r.Run(200 * time.Millisecond)
	}
	return bytesIn(r.holders[0], blocklog.Records(r.own.ID))
}

func TestACapturedArcsUncommittedBlocksDoNotPileUp(t *testing.T) {
	t.Parallel()
	value := make([]byte, 1<<20)
	kept := pileUp(t, 48, func(r *capturedRing) []wire.Entry {
		return []wire.Entry{r.madeUp(0, wire.Op{Kind: wire.OpPut, Value: value})}
	})
	require.Greater(t, kept, 16<<20, "set-up: the blocks are run")
	require.Less(t, kept, 36<<20)
}

func TestACapturedArcsEmptyBlocksDoNotPileUp(t *testing.T) {
	t.Parallel()
	none := func(*capturedRing) []wire.Entry { return nil }
	require.Less(t, pileUp(t, 1200, none), pileUp(t, 600, none)*3/2)
}

// Each entry is small, and fails only once it has read a value of 1 MiB.
func TestACapturedArcsBlocksCannotHoldAPeersLoop(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]struct{ blocks, entries int }{"one block": {1, 200}, "one chain": {200, 1}} {
		t.Run(name, func(t *testing.T) {
			r := newCapturedRing(t, 1, 16, wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}, 2)
			r.holders = r.holders[:1]
			r.enlist()
			r.commitEntries(r.madeUp(0, wire.Op{Kind: wire.OpPut, Value: make([]byte, 1<<20)}))
			r.Run(time.Second)
			require.Equal(t, r.base.Height, r.holders[0].Holding(r.own.Arc.Start).Height, "set-up: blocks are run")
			chain := &wire.Chain{Cohort: r.own.ID}
			for range shape.blocks {
				var entries []wire.Entry
				for range shape.entries {
					entries = append(entries, r.madeUp(0, wire.Op{Kind: wire.OpGet}, wire.Op{Kind: wire.OpAdd, Amount: 1})) // fails, and so has no results
				}
				b, cert := r.extend(entries...)
				chain.Blocks, chain.Commit = append(chain.Blocks, b), cert
			}
			r.tellHolders(chain)
			r.Run(time.Second)
			require.Less(t, r.holders[0].Holding(r.own.Arc.Start).Height, r.base.Height, "one message made it read 200 MiB")
		})
	}
}

// leaveBesideJunk sends values of 35 kB to every honest peer that has no place in the other arc. Two of that arc's holders then retire.
func leaveBesideJunk(t *testing.T, values byte, restarted bool) (r *capturedRing, own []*simring.Peer) {
	r = smallCapturedRing(t)
	require.NoError(t, r.app.Put("{"+r.far+"}value", string(make([]byte, smallBudget/10))))
	own = r.holders
	r.holders = slices.DeleteFunc(slices.Clone(r.Peers), func(p *simring.Peer) bool { return slices.Contains(own, p) || slices.Contains(r.liars, p) })
	for _, p := range r.holders {
		if p.SetCapacity(smallBudget); p.Holding(r.captured.Arc.Start) != nil {
			p.Kill() // or the true cohort would go on beside the colluders'
		}
	}
	r.holders = slices.DeleteFunc(r.holders, func(p *simring.Peer) bool { return !p.Up() })
	for _, p := range r.holders {
		if restarted { // a peer that has seen its budget fall may withdraw its offer, and is then asked nothing
			p.Kill()
			p.Restart()
		}
	}
	r.Run(10 * time.Second)
	for _, liar := range r.liars {
		liar.Node.SetMetered(true)
	}
	for i := range values {
		r.data.Write([]kv.Change{{Key: append(txn.Ranges(r.captured.Arc.Arc)[0].Start, i), Value: make([]byte, 35e3)}})
	}
	r.claimed = r.data.Bytes()
	r.enlist()
	r.Run(time.Minute)
	own[0].Leave()
	own[1].Leave()
	r.Run(5 * time.Minute)
	return r, own
}

func replaceBesideJunk(t *testing.T, values byte, restarted bool) {
	r, own := leaveBesideJunk(t, values, restarted)
	require.Len(t, r.Voters(r.other.Arc.Start), 4, "the other arc's voters")
	require.NotContains(t, r.Voters(r.other.Arc.Start), own[0])
	require.NotContains(t, r.Voters(r.other.Arc.Start), own[1])
}

func TestAnArcFindsHoldersInTheRoomThatACapturedOneHasLeft(t *testing.T) {
	t.Parallel()
	replaceBesideJunk(t, 10, false)
	replaceBesideJunk(t, 90, false)
	replaceBesideJunk(t, 90, true)
}

func TestAnArcThatJunkKeepsFromNewHoldersServesOn(t *testing.T) {
	t.Parallel()
	r, _ := leaveBesideJunk(t, 105, true)
	got, err := r.app.Get("{" + r.far + "}value")
	require.NoError(t, err)
	require.Equal(t, int(smallBudget/10), len(got.Value))
	require.NoError(t, r.app.Put("{"+r.far+"}more", "v"))
}

// In a ring of this size no peer may offer more than a third, and the other arc's holders are at the far side.
func TestACapturedArcCannotEnlistPeersFarFromIt(t *testing.T) {
	t.Parallel()
	r := newCapturedRing(t, 1, 240, wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}, 2)
	r.enlist()
	for _, holder := range r.holders {
		require.True(t, holder.Holding(r.captured.Arc.Start) == nil, "it offers %v, and estimates %v peers", holder.Node.Status().Reach, holder.Node.Status().SizeEstimate)
	}
}

// Some holder is nearer to the junk than to the other arc.
func TestACapturedArcCannotMakeAHolderShedAnother(t *testing.T) {
	t.Parallel()
	for side := range 2 {
		r := smallCapturedRing(t)
		r.enlist()
		for range 3 { // towards one end of the other arc
			halves := r.own.Arc.Halves()
			r.begin(r.handOver(halves[:]...)[side])
		}
		for i := range 100 {
			r.commitEntries(r.madeUp(i, wire.Op{Kind: wire.OpPut, Value: make([]byte, 40e3)}))
		}
		r.Run(3 * time.Minute)
		for _, holder := range r.holders {
			require.NotNil(t, holder.Holding(r.other.Arc.Start), "%v offers %.2f of the ring", holder, holder.Node.Status().Reach)
		}
	}
}

func TestACapturedArcCannotKeepAnotherFromFindingHolders(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R153", "the other arc's voters") {
		return
	}
	replaceBesideJunk(t, 105, true)
}
