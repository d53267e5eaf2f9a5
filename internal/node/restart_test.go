package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestWholeRingSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 3}, Peers: mixed(40)})
	bank := w.openBank(40 * time.Millisecond)
	for range 3 {
		w.Run(2013 * time.Millisecond)
		for _, p := range w.Peers {
			p.PowerOff()
		}
		w.Run(time.Second)
		for _, p := range w.Peers {
			p.Restart()
		}
		t.Log(w.put("k", "back"))
	}
	require.Greater(t, bank.audit(), 0.5)
}

// Cases 1 and 7.
func TestPeersRestartedAloneRefuse(t *testing.T) {
	t.Parallel()
	w := servers(t, 32)
	w.put("k", "v")
	voters := w.voters("k")
	for _, p := range w.Peers {
		p.Kill()
	}
	for _, p := range voters[:2] {
		p.Restart()
		w.Run(5 * time.Minute)
		w.expectRefused(w.app, "k")
		w.expectRefused(w.app, "never written")
		p.Kill()
	}
}

func TestRestartCostsTheNextWriteNothing(t *testing.T) {
	t.Parallel()
	w := servers(t, 19)
	w.put("k", "v")
	for _, p := range w.voters("k") {
		p.Restart()
		w.Run(3 * time.Second)
	}
	w.put("k", "reconnects")
	for _, p := range w.voters("k")[3:] {
		if p != w.coordinator("k") {
			p.Restart()
			w.Run(2 * time.Second)
			require.Less(t, w.put("k", "v"), 600*time.Millisecond)
		}
	}
}

// Case 5: the mended voter is then needed for every super-majority.
func TestEmptyOrOldDiskCatchesUp(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old", "older than the blocks kept"} {
		t.Run(disk, func(t *testing.T) {
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 4}, Peers: simring.Servers(19), Arcs: 1})
			w.put("k", "old")
			voters := w.voters("k")
			victim := voters[8]
			backup := victim.Disk().Backup()
			w.fill(50)
			if strings.HasPrefix(disk, "older") {
				for i := range 40 {
					w.put("large", fmt.Sprint(i, strings.Repeat("x", 1000_000)))
				}
			}
			w.put("k", "new")
			if victim.Wipe(); disk != "empty" {
				victim.Disk().Restore(backup)
			}
			w.Run(time.Second)
			victim.Restart()
			require.True(t, w.Await(40*time.Second, func() bool { arc, _ := w.arcOf(victim, "k"); return arc.Current }))
			for _, p := range voters[13:] {
				p.Kill()
			}
			w.expect("k", "new")
			w.expectFilled(50)
			w.put("k", "newer")
		})
	}
}

func TestWipedVotersDoNotMakeASuperMajority(t *testing.T) {
	t.Parallel()
	w := servers(t, 19)
	w.put("k", "v")
	for _, p := range w.voters("k")[2:] {
		p.Wipe()
		p.Restart()
	}
	w.Run(2 * time.Minute)
	w.expectRefused(w.app, "k")
}
