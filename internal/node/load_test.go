package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var fourVoters = wire.Settings{Voters: 4, ArcPeers: 4}

func TestLargeArcSplitsUnderLoadWithExactSizes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 7}, Peers: simring.Servers(4), Arcs: 1, Settings: fourVoters})
	for i := range 120 {
		w.put(fmt.Sprint("large", i), strings.Repeat("x", 200_000))
	}
	bank := w.openBank(100 * time.Millisecond)
	for range 5 {
		w.Join(simring.PeerConfig{})
	}
	require.True(t, w.Await(3*time.Minute, func() bool { return w.arc("k").Arc != "*" }))
	require.Equal(t, 1.0, bank.audit())
	for i := range 8 {
		key := fmt.Sprint("large", i)
		status, stored := w.arc(key), 0
		holder := w.coordinator(key)
		for _, within := range txn.Ranges(ring.ArcAt(w.app.Position(key), uint8(len(status.Arc)-1))) {
			holder.Disk().Scan(within, func(key, value []byte) bool { stored += len(key) + len(value); return true })
		}
		status, _ = w.arcOf(holder, key)
		require.EqualValues(t, stored, status.Bytes)
	}
}

// Slow disks bound this ring to about 12 MB a second, and one app offers three times that.
func TestGreedyAppNeitherStarvesOthersNorDeposesTheCoordinator(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(4)
	for i := range peers {
		peers[i].Sync = 400 * time.Millisecond
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 8}, Peers: peers, Arcs: 1, Settings: fourVoters})
	w.Run(10 * time.Second)
	w.put("k", "before")
	term, greedy, value := w.arc("k").Term, w.NewApp("greedy"), make([]byte, 100_000)
	var calls []*simring.Call
	const seconds, perSecond = 10, 360
	for i := range seconds * perSecond {
		w.After(time.Duration(i)*time.Second/perSecond, func() {
			calls = append(calls, greedy.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(i % 50), Value: value}}}))
		})
	}
	for end := w.Elapsed() + seconds*time.Second; w.Elapsed() < end; {
		require.Less(t, w.put("k", "during"), 2*time.Second)
	}
	w.Run(10 * time.Second)
	saved := 0
	for _, call := range calls {
		if call.Err == nil {
			saved++
		} else {
			require.Contains(t, []client.Code{client.CodeUnavailable, client.CodeOutcomeUnknown}, codeOf(call.Err))
		}
	}
	t.Log(saved, "saved of", len(calls))
	require.GreaterOrEqual(t, saved, seconds*perSecond/3*8/10+1)
	require.Equal(t, term, w.arc("k").Term)
	require.NoError(t, greedy.Put("k", "after"))
}

// A ring of 26 splits partway through, unless its arcs may span more. One uplink carries uplink/25
// bytes of values a second to a cohort, and the helpers' together about ten times that.
func TestOverloadedUplinksCarryLittleTwice(t *testing.T) {
	oneArc := wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 64}
	t.Run("large", func(t *testing.T) { overloadUplinks(t, wire.Settings{}, 5e6, 100_000, 6) })
	t.Run("less than a block", func(t *testing.T) { overloadUplinks(t, wire.Settings{}, 5e6, 50_000, 12) })
	t.Run("beyond the helpers", func(t *testing.T) { overloadUplinks(t, oneArc, 1.25e6, 100_000, 10) })
}

func overloadUplinks(t *testing.T, settings wire.Settings, uplink float64, valueBytes, perSecond int) {
	t.Parallel()
	const seconds = 40
	link := sim.Link{RTT: 80 * time.Millisecond, Loss: 0.01, UpBytesPerSecond: uplink}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 9, Link: link}, Peers: mixed(26), Arcs: 1, Settings: settings})
	w.app.SetLink(sim.Link{RTT: link.RTT, Loss: link.Loss, UpBytesPerSecond: 5e6})
	w.put("k", "before")
	sent := map[string]int{}
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		sent[fmt.Sprintf("%T", m)] += m.Msgsize()
		return true
	}
	var calls []*simring.Call
	for i := range seconds * perSecond {
		w.After(time.Duration(i)*time.Second/time.Duration(perSecond), func() {
			calls = append(calls, w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(i), Value: make([]byte, valueBytes)}}}))
		})
	}
	w.Run((seconds + 10) * time.Second)
	saved, total := 0, 0
	for _, call := range calls {
		if call.Err == nil {
			saved++
		}
	}
	for _, bytes := range sent {
		total += bytes
	}
	t.Log(saved, "saved; term", w.arc("k").Term, "; bytes:", total, sent)
	require.Greater(t, float64(saved), 0.8*seconds*uplink/float64(25*valueBytes))
	require.LessOrEqual(t, total, 2*25*valueBytes*saved)
	require.Less(t, w.put("k", "after"), time.Second)
}
