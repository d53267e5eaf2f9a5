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

func (s *steward) tell(p *simring.Peer, serial uint64, change func(*wire.Charter)) {
	next := s.Genesis.Founding.Charter.Charter
	next.Serial = serial
	change(&next)
	s.host.Process().Send(p.Addr(), &wire.Checkpoints{Chain: []wire.SignedCharter{s.Genesis.Sign(next)}})
}

func TestCheckpointsThatMissedEachOtherAllReachEveryPeerAndItsDisk(t *testing.T) {
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: mixed(40), Arcs: 2})
	s := w.newSteward("k")
	for i, serial := range []uint64{1, 1, 2} {
		s.tell(w.Peers[i], serial, func(c *wire.Charter) { c.Revoked = []wire.Key{{byte(i)}} })
	}
	everyone := func() bool {
		return !slices.ContainsFunc(w.Peers, func(p *simring.Peer) bool { return len(p.Trust.Charter().Revoked) != 3 })
	}
	require.True(t, w.Await(2*time.Minute, everyone))
	w.Run(time.Second)
	for _, p := range w.Peers {
		p.PowerOff()
	}
	restartAll(w.Peers)
	w.Run(time.Millisecond)
	require.True(t, everyone())
}

func TestDismissedVotersHandOverThoughTheyAreMostOfTheCohort(t *testing.T) {
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(7), Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 16},
	})
	w.put("k", "v")
	voters := w.voters("k")
	w.newSteward("k").tell(voters[6], 1, func(c *wire.Charter) {
		for _, p := range voters[:5] {
			c.Clauses = append(c.Clauses, wire.Clause{Kind: wire.ClauseDismiss, Key: p.ID()})
		}
	})
	require.True(t, w.Await(time.Minute, func() bool {
		return !slices.ContainsFunc(voters[:5], func(p *simring.Peer) bool { return len(p.Node.Status().Arcs) > 0 })
	}))
	killAll(voters[:5])
	w.expect("k", "v")
	w.put("k", "w")
}
