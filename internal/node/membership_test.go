package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestRingGrowsAndOutlivesItsFounders(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 5}, Peers: simring.Servers(4)})
	w.fill(40)
	sleeper := w.NewApp("shop")
	_, err := sleeper.Get("key0")
	require.NoError(t, err)
	bank := w.openBank(500 * time.Millisecond)
	for _, config := range mixed(80) {
		w.Join(config)
		w.Run(time.Second)
	}
	w.Run(3 * time.Minute)
	require.Len(t, w.voters("key0"), 19)
	require.Greater(t, len(w.arc("key0").Arc), 2, "the arc has split")
	got, err := sleeper.Get("key0")
	require.NoError(t, err)
	require.Equal(t, "value0", string(got.Value))

	founders := w.Peers[:4]
	for _, p := range founders {
		p.Leave()
	}
	require.True(t, w.Await(2*time.Minute, func() bool { return !slices.ContainsFunc(founders, (*simring.Peer).Up) }))
	// The app file names only founders, so a client that has slept since needs one live address.
	file := *w.app.File
	file.Peers = []wire.Hint{{Addr: w.Peers[4].Addr().Dial}}
	w.app = w.Connect(&file, sim.HostConfig{})
	require.Greater(t, bank.audit(), 0.99)
	w.expectFilled(40)
}

func TestShortAbsenceChangesNoCohort(t *testing.T) {
	t.Parallel()
	w := servers(t, 32)
	w.Run(2 * time.Minute)
	before, away := w.arc("k"), w.coordinator("k")
	away.PowerOff()
	w.Run(28 * time.Second)
	away.Restart()
	w.Run(5 * time.Minute)
	require.Equal(t, before.Cohort, w.arc("k").Cohort)
	require.Equal(t, away, w.coordinator("k"), "the role is passed back")
}

func TestStandbysTakeLostSeats(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 6}, Peers: mixed(60)})
	w.fill(40)
	bank := w.openBank(2 * time.Second)
	for range 3 {
		lost := w.voters("key0")[:5]
		for _, p := range lost {
			p.PowerOff()
		}
		w.Run(time.Minute)
		require.False(t, slices.ContainsFunc(w.voters("key0"), func(p *simring.Peer) bool { return !p.Up() }))
		w.Run(5 * time.Minute)
	}
	require.Greater(t, bank.audit(), 0.98)
	w.expectFilled(40)
}

// Case 2.
func TestMinorityChangesNothing(t *testing.T) {
	t.Parallel()
	w := servers(t, 32)
	w.put("k", "v")
	before, minority, inside := w.arc("k"), w.voters("k")[:12], w.NewApp("shop")
	heal := w.Partition(append(simring.Hosts(minority...), inside.Host)...)
	w.Run(10 * time.Minute)
	w.expectRefused(inside, "k")
	require.Equal(t, before.Cohort, w.arc("k").Cohort)
	heal()
	w.app.Timeout = 10 * time.Second
	w.put("k", "healed")
}
