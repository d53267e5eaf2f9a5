package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (s *steward) tell(p *simring.Peer, serial uint64, change func(*wire.Charter)) {
	next := s.Genesis.Founding.Charter.Charter
	next.Serial = serial
	change(&next)
	s.host.Process().Send(p.Addr(), &wire.Checkpoints{Chain: []wire.SignedCharter{s.Genesis.Sign(next)}})
}

func TestCheckpointsThatMissedEachOtherAllReachEveryPeerAndItsDisk(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

func TestAChainLongerThanAMessageReachesEveryone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 16}})
	w.put("k", "v")
	const lists = 4
	for i := range byte(lists) {
		next := w.Genesis.Founding.Charter.Charter
		next.Serial, next.Revoked = uint64(1+i), []wire.Key{{i}}
		next.Clauses = []wire.Clause{{Kind: wire.ClauseKeep, Key: wire.Key{i}, IDs: make([]wire.ID, 200_000)}}
		require.NoError(t, w.Peers[0].Trust.Adopt(new(w.Genesis.Sign(next))))
	}
	require.Greater(t, len(wire.Bytes(&wire.Checkpoints{Chain: w.Peers[0].Trust.Since(0)})), wire.MaxMessageBytes)
	require.True(t, w.Await(10*time.Minute, func() bool {
		return !slices.ContainsFunc(w.Peers, func(p *simring.Peer) bool { return len(p.Trust.Charter().Revoked) != lists })
	}))
	w.expect("k", "v")
}

// Some peers hear first that the steward has been replaced, and the rest of her last revocation.
func TestPeersTakeAFormerCouncilsCheckpointOnlyOnACohortsWord(t *testing.T) {
	t.Parallel()
	for witnesses, spreads := range map[int]bool{1: false, 2: true} {
		w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 16}})
		w.put("k", "v")
		revocation, change := w.Genesis.Founding.Charter.Charter, w.Genesis.Founding.Charter.Charter
		revocation.Serial, revocation.Revoked = 1, []wire.Key{{7}}
		change.Serial, change.Council = 2, wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: wire.Key{1}, Admission: wire.Key{2}}}}
		for i, p := range w.Peers {
			if i < witnesses {
				require.NoError(t, p.Trust.Adopt(new(w.Genesis.Sign(revocation))))
			}
			require.NoError(t, p.Trust.Adopt(new(w.Genesis.Sign(change))))
		}
		w.Run(5 * time.Minute)
		require.Equal(t, spreads, w.Peers[3].Trust.Revoked(wire.Key{7}), "with %d witnesses", witnesses)
	}
}

// afterAChangeOfCouncil gives some peers a checkpoint of the first council that the change of council missed.
func afterAChangeOfCouncil(t *testing.T, has func(w *world, p *simring.Peer) bool) *world {
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: mixed(120), Arcs: 4})
	w.put("k", "v")
	w.Run(time.Minute)
	revocation, change := w.Genesis.Founding.Charter.Charter, w.Genesis.Founding.Charter.Charter
	revocation.Serial, revocation.Revoked = 1, []wire.Key{{7}}
	change.Serial, change.Council = 2, wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: wire.Key{1}, Admission: wire.Key{2}}}}
	for _, p := range w.Peers {
		if has(w, p) {
			require.NoError(t, p.Trust.Adopt(new(w.Genesis.Sign(revocation))))
		}
		require.NoError(t, p.Trust.Adopt(new(w.Genesis.Sign(change))))
	}
	return w
}

// Every voter of one arc lies, and has the root key of a steward who has left.
func TestACapturedArcCannotSpreadAFormerCouncilsCheckpoint(t *testing.T) {
	t.Parallel()
	var liars []*simring.Peer
	w := afterAChangeOfCouncil(t, func(w *world, p *simring.Peer) bool {
		if liars == nil {
			liars = w.voters("k")
		}
		return slices.Contains(liars, p)
	})
	w.Run(5 * time.Minute)
	captured := ring.ArcAt(w.app.Position("k"), 2)
	for i, p := range w.Peers {
		if !slices.Contains(liars, p) && !captured.Contains(identity.Position(&p.Node.Card)) {
			require.False(t, p.Trust.Revoked(wire.Key{7}), "peer %d, of another arc, has adopted it", i)
		}
	}
}

func TestPeersThatMissedAFormerCouncilsCheckpointGetItFromTheirArcs(t *testing.T) {
	t.Parallel()
	w := afterAChangeOfCouncil(t, func(w *world, p *simring.Peer) bool { return slices.Index(w.Peers, p)%3 != 0 })
	w.Run(90 * time.Second)
	for i, p := range w.Peers {
		require.True(t, p.Trust.Revoked(wire.Key{7}), "peer %d lacks it", i)
	}
}
