package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// atHome is one full cohort, in which every peer and client has the same uplink.
func atHome(t testing.TB, seed uint64, mbit float64) *world {
	t.Helper()
	link := sim.Link{RTT: 80 * time.Millisecond, Loss: 0.01, UpBytesPerSecond: mbit * 1e6 / 8}
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: seed, Link: link}, Peers: mixed(26), Arcs: 1,
		Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 64},
	})
	w.Run(5 * time.Second)
	w.put("k", "before")
	return w
}

// largeTxn puts values of that many bytes in all, less what a transaction needs for itself at the limit.
func (w *world) largeTxn(bytes int) (txn client.Txn) {
	for left := min(bytes, client.MaxTxnBytes-4<<10); left > 0; left -= client.MaxValueBytes {
		value := make([]byte, min(left, client.MaxValueBytes))
		value[0] = byte(w.Rand().IntN(256))
		txn.Ops = append(txn.Ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint("photo", len(txn.Ops)), Value: value})
	}
	return txn
}

// saveLarge has a second client of the app write small values until 2 s after the large call ends.
func (w *world) saveLarge(txn client.Txn) (large *simring.Call, small []time.Duration) {
	photos := w.NewApp("shop")
	require.NoError(w.t, photos.Put("caption", "first"))
	photos.Timeout, w.app.Timeout = time.Minute, time.Minute
	large = photos.Go(txn)
	var calls []*simring.Call
	for after := 0; after < 40; w.Run(50 * time.Millisecond) {
		calls = append(calls, w.app.Go(putOf(fmt.Sprint("small", len(calls)), "v")))
		if large.Done {
			after++
		}
	}
	for _, call := range calls {
		_, _ = call.Wait() // one that fails has taken its whole timeout
		small = append(small, call.Took)
	}
	return large, small
}

func (w *world) expectSaved(txn client.Txn) {
	w.t.Helper()
	for _, op := range txn.Ops {
		w.expect(op.Key, string(op.Value))
	}
	require.True(w.t, w.Await(time.Minute, func() bool {
		return !slices.ContainsFunc(w.Peers, func(p *simring.Peer) bool {
			arc, _ := w.arcOf(p, "k")
			return p.Up() && arc.Bytes != w.arc("k").Bytes
		})
	}), "a holder lacks the values")
}

// helpers are the voters that accept connections, but for the coordinator.
func (w *world) helpers() []*simring.Peer {
	coordinator := w.coordinator("k")
	return slices.DeleteFunc(w.voters("k"), func(p *simring.Peer) bool { return p == coordinator || p.Addr().Dial == "" })
}

func TestLargestTransactionHoldsNothingUpOnHomeUplinks(t *testing.T) {
	t.Parallel()
	w := atHome(t, 1, 10)
	term, txn, moved := w.arc("k").Term, w.largeTxn(client.MaxTxnBytes), 0
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		moved += m.Msgsize()
		return true
	}
	large, small := w.saveLarge(txn)
	require.NoError(t, large.Err)
	require.LessOrEqual(t, slices.Max(small), 2*time.Second)
	w.Run(15 * time.Second)
	require.Equal(t, term, w.arc("k").Term)
	require.Less(t, moved, 2*len(w.Peers)*client.MaxTxnBytes)
	w.expectSaved(txn)
}

// Both arcs' votes and resolutions carry the whole transaction, and many peers hold both arcs.
func TestTransactionAcrossArcsIsSpreadOnce(t *testing.T) {
	t.Parallel()
	link := sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 10e6 / 8}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1, Link: link}, Peers: mixed(26), Arcs: 2})
	w.Run(5 * time.Second)
	txn, moved := w.largeTxn(2<<20), 0
	for w.arc(txn.Ops[0].Key).Arc == w.arc(txn.Ops[1].Key).Arc {
		txn.Ops[1].Key += "x"
	}
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		if _, isRequest := m.(*wire.Submit); !isRequest {
			moved += m.Msgsize()
		}
		return true
	}
	large, small := w.saveLarge(txn)
	require.NoError(t, large.Err)
	w.Run(20 * time.Second)
	t.Log("saved in", large.Took, "; slowest small write", slices.Max(small), "; moved", moved)
	require.Less(t, slices.Max(small), 2*time.Second)
	require.Less(t, moved, 2*len(w.Peers)*2<<20, "a second copy for each peer")
	for _, op := range txn.Ops {
		w.expect(op.Key, string(op.Value))
	}
}

func TestLyingHelpersOnlyDelayALargeWrite(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(m wire.Message) wire.Message{
		"corrupt": func(m wire.Message) wire.Message {
			if piece, ok := m.(*wire.ParcelPiece); ok {
				return &wire.ParcelPiece{Parcel: piece.Parcel, Index: piece.Index, Data: slices.Repeat([]byte{1}, len(piece.Data))}
			}
			return m
		},
		"boast": func(m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.ParcelNews:
				return &wire.ParcelNews{Parcel: m.Parcel, Has: wire.HasAll}
			case *wire.ParcelPiece, *wire.Ballot:
				return nil
			}
			return m
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := atHome(t, 1, 10)
			for _, liar := range w.helpers()[:6] {
				liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message { return lie(m) })
			}
			term, txn := w.arc("k").Term, w.largeTxn(1<<20)
			large, small := w.saveLarge(txn)
			t.Log("saved in", large.Took, "; slowest small write", slices.Max(small))
			require.NoError(t, large.Err)
			require.LessOrEqual(t, slices.Max(small), 5*time.Second)
			require.Equal(t, term, w.arc("k").Term)
			w.expectSaved(txn)
		})
	}
}

func TestLargeWriteOutlastsCrashesWhileItSpreads(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{2 * time.Second, 3 * time.Second, 3500 * time.Millisecond} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			t.Parallel()
			w := atHome(t, 1, 10)
			coordinator, helper, txn := w.coordinator("k"), w.helpers()[3], w.largeTxn(1<<20)
			w.app.Timeout = time.Minute
			call := w.app.Go(txn)
			w.Run(after)
			helper.Kill()
			helper.Restart()
			coordinator.Kill()
			_, err := call.Wait()
			t.Log("saved in", call.Took)
			require.NoError(t, err)
			w.expectSaved(txn)
		})
	}
}

// The times are simulated. An uplink of 0 has no limit.
func BenchmarkLargeWrites(b *testing.B) {
	for _, mbit := range []float64{10, 50, 0} {
		for _, kib := range []int{64, 256, 1024, 4096} {
			b.Run(fmt.Sprintf("%vMbit/%dKiB", mbit, kib), func(b *testing.B) {
				var saving, small []time.Duration
				var failed, terms float64
				for seed := uint64(1); b.Loop(); seed++ {
					w := atHome(b, seed, mbit)
					term := w.arc("k").Term
					large, meanwhile := w.saveLarge(w.largeTxn(kib << 10))
					if large.Err != nil {
						failed++
					}
					saving, small, terms = append(saving, large.Took), append(small, meanwhile...), terms+float64(w.arc("k").Term-term)
				}
				slices.Sort(saving)
				slices.Sort(small)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(saving[len(saving)/2].Seconds(), "median-s")
				b.ReportMetric(saving[len(saving)-1].Seconds(), "worst-s")
				b.ReportMetric(small[len(small)*99/100].Seconds(), "small-p99-s")
				b.ReportMetric(failed, "failed")
				b.ReportMetric(terms, "terms")
			})
		}
	}
}
