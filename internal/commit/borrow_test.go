package commit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// quotaWorld has 2^depth arcs, and an app with a quota.
func quotaWorld(t *testing.T, depth uint8, quota uint64) *world {
	w := worldOf(t, 1, depth)
	w.Carry(wire.Card{Role: wire.RoleApp, Key: w.Signer.Key(), App: wire.ID{7}, QuotaBytes: quota, WholeRing: true})
	return w
}

func list(n int) wire.Name { return wire.Name{Group: txntest.ID(n)} }

// fill appends items to the lists that name picks until one is refused, and returns the bytes that were saved.
func (w *world) fill(d *Driver, item int, name func(i int) wire.Name) (saved int) {
	value, retries := make(wire.Blob, item), 0
	for i := 0; ; i++ {
		outcome := w.await(d, host.NewID(w), timeout, wire.Op{Kind: wire.OpAppend, Name: name(i), Value: value})
		if outcome.Code == Unavailable && retries < 10 { // the last of the room is slow to find
			retries++
			continue
		}
		if outcome.Code != Committed {
			want := Full
			if slices.ContainsFunc(w.arcs, func(a *worldArc) bool { return a.out }) {
				want = Unavailable // that arc may have room
			}
			require.Equal(w.T, want, outcome.Code, outcome.Detail)
			return saved
		}
		saved += item
		require.LessOrEqual(w.T, saved, int(w.Grant.Card.QuotaBytes))
	}
}

// One list takes the quota. Once it is deleted, a new client finds that room for a list in another arc.
func TestOneListCanUseMostOfAQuotaAndThenAnother(t *testing.T) {
	for depth, item := range map[uint8]int{1: 50_000, 4: 50_000, 12: 100_000} {
		const quota = 16_000_000
		w := quotaWorld(t, depth, quota)
		for n := 1; n <= 2; n++ {
			d, name := w.newDriver(), w.NameIn(w.arcs[n-1].Context.Arc, 0)
			saved := w.fill(d, item, func(int) wire.Name { return name })
			t.Logf("depth %d, list %d: %d bytes", depth, n, saved)
			require.Greater(t, saved, quota*3/4, "depth %d, list %d", depth, n)
			require.Equal(t, Committed, w.await(d, host.NewID(w), timeout, wire.Op{Kind: wire.OpDelete, Name: name}).Code)
			for range 100 { // its items are swept
				w.arcs[n-1].Commit()
			}
			w.pass(time.Minute)
		}
	}
}

func TestTheLargestValueFitsInOneArcOf4096(t *testing.T) {
	w := quotaWorld(t, 12, 1e9)
	outcome := w.await(w.newDriver(), wire.ID{1}, timeout, wire.Op{Kind: wire.OpPut, Name: list(1), Value: make(wire.Blob, 1<<20)})
	require.Equal(t, Committed, outcome.Code, outcome.Detail)
}

// The bound itself is in fill.
func TestLoansAddNothingToAQuota(t *testing.T) {
	const quota = 4_000_000
	w := quotaWorld(t, 4, quota)
	d := w.newDriver()
	saved := w.fill(d, 10_000, func(int) wire.Name { return list(1) })
	for _, a := range w.arcs {
		saved += w.fill(d, 1_000, func(int) wire.Name { return w.NameIn(a.Context.Arc, 0) })
	}
	require.InDelta(t, 0.95*quota, saved, 0.05*quota)
}

func TestADeviceOfOneGroupBorrowsPastAnArcThatIsOut(t *testing.T) {
	const quota = 4_000_000
	w := quotaWorld(t, 4, quota)
	name := w.NameIn(w.arcs[0].Context.Arc, 0)
	w.Grant.Device = new(identity.AdmitDevice(w.Trust.Ring, w.Signer, wire.Device{Key: w.Signer.Key(), Groups: []wire.ID{name.Group}}))
	w.arcs[5].out = true
	require.Greater(t, w.fill(w.newDriver(), 50_000, func(int) wire.Name { return name }), quota*2/3)
}

// Each write's id is remembered, and that soon passes one arc's share.
func TestABusyKeyBorrowsRoomForWhatItsArcRemembers(t *testing.T) {
	w := quotaWorld(t, 6, 64_000_000)
	d := w.newDriver()
	ops := []wire.Op{{Kind: wire.OpPut, Name: list(1), Value: make(wire.Blob, 200_000)}, get(list(1))}
	for range 60 {
		outcome := w.await(d, host.NewID(w), timeout, ops...)
		require.Equal(t, Committed, outcome.Code, outcome.Detail)
	}
}

func TestLoansFollowTheirGroupThroughASplit(t *testing.T) {
	const quota = 4_000_000
	w := quotaWorld(t, 2, quota)
	d, name := w.newDriver(), w.NameIn(ring.Divide(3)[1], 0)
	op := wire.Op{Kind: wire.OpAppend, Name: name, Value: make(wire.Blob, quota/40)}
	for i := range 20 {
		require.Equal(t, Committed, w.await(d, txntest.ID(i), timeout, op).Code)
	}
	w.pass(time.Second)
	owed := func() int64 {
		return w.await(d, host.NewID(w), timeout, txn.AskRoom(name.Group)...).Results[0].Number
	}
	before := owed()
	w.arcs[0].Commit(txn.Unsigned(wire.StepCensus, wire.Txn{}))
	w.split(w.arcs[0])
	require.Len(t, w.arcs, 5)
	w.arcAt(name.Position(w.Grant.Card.App)).Commit()
	require.Equal(t, before-quota/8, owed(), "only the arc's own share is halved")
	require.Greater(t, w.fill(d, quota/40, func(int) wire.Name { return name }), quota/4)
}

// An import waits for such room, and gives up on any other.
func TestFullSaysSoIfRoomIsOnlyLentForRememberedRequests(t *testing.T) {
	w := quotaWorld(t, 1, 16_000_000)
	d, x, y := w.newDriver(), w.NameIn(w.arcs[0].Context.Arc, 0), w.NameIn(w.arcs[1].Context.Arc, 0)
	value := make(wire.Blob, 1_000_000)
	for i := 0; w.await(d, host.NewID(w), timeout, wire.Op{Kind: wire.OpPut, Name: x, Value: value}, get(x)).Code == Committed; i++ {
		require.Less(t, i, 20)
	}
	large := []wire.Op{{Kind: wire.OpAppend, Name: y, Value: value}, {Kind: wire.OpAppend, Name: y, Value: value}}
	outcome := w.await(d, wire.ID{1}, timeout, large...)
	require.Equal(t, Full, outcome.Code)
	require.True(t, txn.FullOfRequests(outcome.Detail), outcome.Detail)
	w.pass(2 * time.Hour)
	require.Equal(t, Committed, w.await(d, wire.ID{1}, timeout, large...).Code)
}

// Loans have records, and leave crumbs, which differ from one writing of the same keys to the next.
func TestKeysThatFilledAQuotaWithLoansFitItAgain(t *testing.T) {
	const quota, item = 500_000, 2_000
	for name, groups := range map[string]int{"one list": 1, "many keys": quota} {
		t.Run(name, func(t *testing.T) {
			key := func(i int) wire.Name { return list(1 + i%groups) }
			most := 0
			for seed := range uint64(3) {
				w := quotaWorld(t, 4, quota)
				w.random = rand.New(rand.NewPCG(seed, 1))
				most = max(most, w.fill(w.newDriver(), item, key)/item)
			}
			for seed := range uint64(3) {
				w := quotaWorld(t, 4, quota)
				w.random = rand.New(rand.NewPCG(seed, 2))
				d := w.newDriver()
				for i := range most {
					require.Equal(t, Committed, w.restore(d, appendTo(key(most-1-i), item)), fmt.Sprint("key ", i, " of ", most))
				}
				more := 0
				for ; w.restore(d, appendTo(key(most+more), item)) == Committed; more++ {
					require.Less(t, (most+more)*item, quota*11/10, "the margin has an end")
				}
			}
		})
	}
}

// restore writes as an import does, which tries again while loans are on their way.
func (w *world) restore(d *Driver, op wire.Op) Code {
	for {
		call, outcome := CallNow(w), Outcome{}
		call.NewID, call.Restores = true, true
		d.RunSince(call, host.NewID(w), nil, []wire.Op{op}, timeout, func(o Outcome) { outcome = o })
		for outcome.Code == 0 {
			w.pass(10 * time.Millisecond)
		}
		if outcome.Detail != txn.StillBorrowing {
			return outcome.Code
		}
	}
}
