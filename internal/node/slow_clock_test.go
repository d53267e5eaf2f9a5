package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// deliverLate holds a write back while so many voters' clocks, the coordinator's first, go back by some time, and the arc serves for 90 s.
func deliverLate(t *testing.T, slow int, by time.Duration) {
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	w.put("k", "first")
	sender := w.Connect(w.app.File, sim.HostConfig{})
	var held *wire.Submit
	released := false
	sender.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		submit, ok := m.(*wire.Submit)
		if !ok || submit.Entries[0].Step != wire.StepVote || released && submit == held {
			return m
		}
		if held == nil {
			held = submit
		}
		return nil
	})
	require.Error(t, sender.Put("k", "late"))
	require.Equal(t, w.coordinator("k"), w.voters("k")[0])
	for _, p := range w.voters("k")[:slow] {
		p.StepClock(-by)
	}
	for range 9 {
		w.expect("k", "first")
		w.Run(10 * time.Second)
	}
	w.put("k", "read and written since")
	released = true
	sender.Process().Send(w.coordinator("k").Addr(), held)
	w.Run(5 * time.Second)
	w.expect("k", "read and written since")
}

func TestNoWriteLandsMinutesLateUnderACoordinatorWithASlowClock(t *testing.T) {
	t.Parallel()
	deliverLate(t, 1, 4*time.Minute)
}

func TestNoWriteLandsMinutesLateThoughMostClocksGoBack(t *testing.T) {
	t.Parallel()
	for _, slow := range []int{2, 3, 4} {
		deliverLate(t, slow, 4*time.Minute)
	}
}

func TestNoWriteLandsMinutesLateThoughMostClocksGoFarBack(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "PC9", `actual  : "late"`) {
		return
	}
	deliverLate(t, 3, time.Hour)
}

// Those that restart have forgotten that their clocks were put back, and take no block that runs on.
func TestAnArcServesIfHalfOfItsVotersRestartAfterTheClocksWentBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	w.put("k", "first")
	voters := w.voters("k")
	for _, p := range voters {
		p.StepClock(-4 * time.Minute)
	}
	w.put("k", "second")
	for _, p := range voters[2:] {
		p.Restart()
		w.Run(10 * time.Second)
	}
	for range 10 {
		w.put("k", "later")
		w.Run(30 * time.Second)
	}
}
