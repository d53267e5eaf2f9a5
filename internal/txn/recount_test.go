package txn_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An app uses 60% of its quota, evenly round the ring. The ring grows from one arc to eight while the
// app is idle. Then the app deletes every key that it has.
func TestAnAppThatHasDeletedEverythingHasRoom(t *testing.T) {
	const quota, keys = 1_000_000, 560
	whole := newArc(t, ring.Arc{})
	whole.Carry(wire.Card{Role: wire.RoleApp, Key: whole.Signer.Key(), App: wire.ID{7}, QuotaBytes: quota, WholeRing: true})
	value := strings.Repeat("v", 1000)
	var names []wire.Name
	for _, eighth := range ring.Divide(3) {
		for i := range keys / 8 {
			names = append(names, whole.NameIn(eighth, i))
			whole.do(put(names[len(names)-1], value))
		}
	}
	arcs := []testArc{whole}
	for range 3 {
		var halves []testArc
		for _, a := range arcs {
			for _, half := range a.Split() {
				halves = append(halves, testArc{half, a.requests})
			}
		}
		arcs = halves
	}
	require.Len(t, arcs, 8)
	for i, a := range arcs {
		for _, name := range names[i*keys/8:][:keys/8] {
			a.do(wire.Op{Kind: wire.OpDelete, Name: name})
		}
		a.sweepAfter(3 * txn.Memory)
	}

	var refusing []string
	for i, a := range arcs {
		if result := resultOf(a.vote(a.request(put(names[i*keys/8], "one small value")))); result.Verdict != wire.VerdictCommitted {
			refusing = append(refusing, a.Context.Arc.String()+": "+result.Detail)
		}
	}
	require.Empty(t, refusing, "the app has no keys at all")
}

// The lower half's keys take several blocks to count, and change meanwhile on both sides of the cursor.
func TestARecountIsExactWhateverIsWrittenMeanwhile(t *testing.T) {
	const share, size = 30_000_000, 200_000
	whole := newArc(t, ring.Arc{})
	whole.Carry(wire.Card{Role: wire.RoleApp, Key: whole.Signer.Key(), App: wire.ID{7}, QuotaBytes: 2 * share, WholeRing: true})
	lower, value := ring.Arc{}.Halves()[0], strings.Repeat("v", size)
	for i := range 100 {
		whole.do(put(whole.NameIn(lower, i), value))
	}
	whole.addBallast(lower, 20)
	a := testArc{whole.Split()[0], whole.requests}
	for i := range 20 {
		a.do(remove(a.NameIn(lower, i)), remove(a.NameIn(lower, 20+i)), put(a.NameIn(lower, 100+i), value))
		a.Commit(chore())
	}
	keys := 80
	for resultOf(a.vote(a.request(put(a.NameIn(lower, 100+keys), value)))).Verdict == wire.VerdictCommitted {
		keys++
	}
	require.Equal(t, share/size-1, keys)
}

func TestUsagesAreExactOrSaySoRightAfterASplit(t *testing.T) {
	for size, exact := range map[int]bool{1000: true, 200_000: false} {
		whole, lower := newArc(t, ring.Arc{}), ring.Arc{}.Halves()[0]
		for i := range 100 {
			whole.do(put(whole.NameIn(lower, i), strings.Repeat("v", size)))
		}
		if !exact {
			whole.addBallast(lower, 4)
		}
		usages, ok := txn.Usages(whole.Split()[0].State, lower)
		require.Equal(t, exact, ok)
		if ok {
			require.Len(t, usages, 1)
			require.InEpsilon(t, 110*size, usages[0].Bytes, 0.1)
		}
	}
}
