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

func TestWriteTakesThreeRoundTripsAndReadTwo(t *testing.T) {
	t.Parallel()
	w := servers(t, 32)
	w.put("k", "cold")
	require.Less(t, w.put("k", "warm"), 260*time.Millisecond)
	w.Run(time.Second)
	call := w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: "k"}}})
	reply, err := call.Wait()
	require.NoError(t, err)
	require.Equal(t, "warm", string(reply.Results[0].Value))
	require.Less(t, call.Took, 170*time.Millisecond)
}

func TestLostCoordinatorIsReplaced(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		strike func(*simring.Peer)
		within time.Duration
	}{
		"killed":      {func(p *simring.Peer) { p.Kill() }, 2 * time.Second},
		"powered off": {func(p *simring.Peer) { p.PowerOff() }, 3 * time.Second},
		"frozen":      {func(p *simring.Peer) { p.Freeze() }, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 2}, Peers: mixed(40)})
			w.put("k", "before")
			fault.strike(w.coordinator("k"))
			took := w.put("k", "after")
			t.Log(took)
			require.Less(t, took, fault.within)
			w.expect("k", "after")
		})
	}
}

func TestReadsAloneReplaceASilentCoordinator(t *testing.T) {
	t.Parallel()
	w := servers(t, 32)
	w.put("k", "v")
	w.coordinator("k").PowerOff()
	w.expect("k", "v")
}

func TestSixDeadServeAndSevenRefuse(t *testing.T) {
	t.Parallel()
	w := servers(t, 19) // no standbys, so nobody can take the dead voters' seats
	w.put("k", "v")
	voters := w.voters("k")
	for _, p := range voters[:6] {
		p.Kill()
	}
	t.Log(w.put("k", "six dead"))
	w.expect("k", "six dead")
	voters[6].Kill()
	w.expectRefused(w.app, "k")
	w.Run(2 * time.Minute)
	w.expectRefused(w.app, "k")
	voters[0].Restart()
	t.Log(w.put("k", "back"))
	w.expect("k", "back")
}

func TestCensoringCoordinatorIsReplaced(t *testing.T) {
	t.Parallel()
	w := servers(t, 32)
	w.put("k", "v")
	censor, victim := w.coordinator("k"), w.NewApp("shop")
	busy := w.openBank(50 * time.Millisecond)
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		return !ok || to != censor.Host || submit.Entries[0].Signed.Txns[0].Ops[0].Kind != wire.OpPut
	}
	victim.Timeout = 10 * time.Second
	require.NoError(t, victim.Put("k", "censored"))
	require.NotEqual(t, censor, w.coordinator("k"))
	require.Equal(t, 1.0, busy.audit())
}

func TestCoordinatorWithFarFutureTimeIsReplaced(t *testing.T) {
	t.Parallel()
	w := servers(t, 32)
	w.put("k", "v")
	liar := w.coordinator("k")
	liar.StepClock(24 * time.Hour)
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		if receipt, ok := m.(*wire.Receipt); ok {
			require.LessOrEqual(t, receipt.Cert.Vote.Commit.Time, wire.TimeOf(w.Now()))
		}
		return true
	}
	w.put("k", "after")
	require.NotEqual(t, liar, w.coordinator("k"))
}

func TestResigningCostsNoFailover(t *testing.T) {
	t.Parallel()
	w := servers(t, 32)
	w.put("k", "v")
	leaver := w.coordinator("k")
	leaver.Stop(2 * time.Second)
	w.Run(time.Second)
	require.False(t, leaver.Up())
	require.NotEqual(t, leaver, w.coordinator("k"))
	require.Less(t, w.put("k", "after"), time.Second)
}

// Case 8.
func TestFrozenCoordinatorGivesNoStaleRead(t *testing.T) {
	t.Parallel()
	w := servers(t, 32)
	w.put("k", "old")
	sleeper, reader := w.coordinator("k"), w.NewApp("shop")
	_, err := reader.Get("k")
	require.NoError(t, err)
	sleeper.Freeze()
	w.put("k", "new")
	w.Run(2 * time.Minute)
	require.NotContains(t, w.voters("k"), sleeper)
	call := reader.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: "k"}}})
	w.Run(50 * time.Millisecond)
	sleeper.Thaw()
	reply, err := call.Wait()
	require.NoError(t, err)
	require.Equal(t, "new", string(reply.Results[0].Value))
}

// Case 17.
func TestForgedCertificatesAreRefused(t *testing.T) {
	t.Parallel()
	w := servers(t, 19)
	w.put("k", "v")
	forger := w.coordinator("k")
	forger.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		receipt, ok := m.(*wire.Receipt)
		if !ok {
			return m
		}
		forged := *receipt
		forged.Cert.Quorum.Signatures = nil
		for range receipt.Cert.Quorum.Signatures {
			forged.Cert.Quorum.Signatures = append(forged.Cert.Quorum.Signatures, receipt.Cert.Quorum.Signatures[0])
		}
		return &forged
	})
	w.pass = func(from, _ *sim.Host, m wire.Message) bool {
		_, isReceipt := m.(*wire.Receipt)
		return !isReceipt || from == forger.Host
	}
	require.Equal(t, client.CodeOutcomeUnknown, codeOf(w.app.Put("k", "forged")))
}

// The times are simulated: those of writes sent in the half second after the coordinator lost power.
func BenchmarkSilentCoordinator(b *testing.B) {
	for _, readsPerSecond := range []time.Duration{1, 30} {
		b.Run(fmt.Sprint(int(readsPerSecond), "-reads-a-second"), func(b *testing.B) {
			var took []time.Duration
			for seed := uint64(1); b.Loop(); seed++ {
				w := atHome(b, seed, 30)
				reader := w.NewApp("shop")
				for i := range 20 * readsPerSecond {
					w.After(i*time.Second/readsPerSecond, func() { reader.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: "other"}}}) })
				}
				for w.Elapsed() < 18*time.Second {
					w.put("k", "calm")
					w.Run(time.Second)
				}
				w.coordinator("k").PowerOff()
				w.Run(time.Duration(w.Rand().Int64N(int64(time.Second / 2))))
				took = append(took, w.put("k", "after"))
			}
			slices.Sort(took)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(took[len(took)/2].Milliseconds()), "median-ms")
			b.ReportMetric(float64(took[len(took)-1].Milliseconds()), "worst-ms")
		})
	}
}
