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

// part leaves two peers with no path to each other, as behind a router that does not loop its own address back.
func (w *world) part(a, b *simring.Peer) {
	w.Cut(func(from, to *sim.Host) bool { return from == a.Host && to == b.Host || from == b.Host && to == a.Host })
}

func TestVotersWithNoPathToEachOtherServeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]int{"their home": 2, "every home": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := oneArc(t, simring.Servers(4), 0)
			voters := w.voters("k")
			w.part(voters[2], voters[3])
			w.put("k", "saved")
			w.Run(3 * time.Second)
			cutPower(voters[first:])
			restartAll(voters[first:])
			w.Run(15 * time.Second)
			w.expect("k", "saved")
			w.put("k", "new")
		})
	}
}

// The last holder has a path to one restored voter alone.
func TestTheWordThatAMemberPassesOnSavesAWrite(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "old")
	w.Run(3 * time.Second)
	voters := w.voters("k")
	restore := snapshotAll(voters[:3])
	w.put("k", "saved")
	w.Run(3 * time.Second)
	cutPower(voters)
	restore()
	w.part(voters[3], voters[1])
	w.part(voters[3], voters[2])
	restartAll(voters)
	w.app = w.NewApp("shop")
	for range 10 {
		neverOld(t, w.app)
		w.Run(time.Second)
	}
	w.expect("k", "saved")
}

func TestAMemberPassesOnLittleOfAFlood(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	w.put("k", "saved")
	liar, proxy, victim := w.Peers[0], w.Peers[1], w.Peers[2]
	var passed []wire.ID
	w.pass = func(from, to *sim.Host, m wire.Message) bool {
		if call, ok := m.(*wire.RollCall); ok && from == proxy.Host && to == victim.Host && !slices.Contains(passed, call.Query.Nonce) {
			passed = append(passed, call.Query.Nonce)
		}
		return true
	}
	cohort := w.Arc(0).Cohort
	for i := range 1000 {
		query := wire.HaltQuery{Asker: liar.ID(), Member: victim.ID(), Nonce: wire.ID{byte(i), byte(i >> 8)}}
		liar.Process().Send(proxy.Addr(), &wire.RollCall{Query: query, Probe: wire.Probe{Cohort: cohort, Asker: liar.ID()}})
	}
	w.Run(5 * time.Second)
	require.NotEmpty(t, passed)
	require.Less(t, len(passed), 500)
}
