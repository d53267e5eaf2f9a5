package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// proofOf is what a peer can give for a cohort, or nil.
func (w *world) proofOf(p *simring.Peer, cohort wire.Hash, wants wire.Wants) (proof *wire.Lineage) {
	w.pass = func(from, to *sim.Host, m wire.Message) bool {
		if page, ok := m.(*wire.LineagePage); ok && from == p.Host && to == w.app.Host {
			proof = page.Lineage
		}
		return true
	}
	w.app.Process().Send(p.Addr(), &wire.LineageAsk{Cohort: cohort, Wants: wants})
	w.Run(time.Second)
	return proof
}

func weekOldArcs(t *testing.T) *world {
	return newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(16), Arcs: 2, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000},
		Age: genesis.Age{Checkpoint: 7 * 24 * time.Hour, Cohorts: time.Hour},
	})
}

func TestBridgesBeginAgainFromARecovery(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(26), Age: genesis.Age{Checkpoint: 24 * time.Hour, Cohorts: time.Hour}})
	w.put("k", "v")
	dead := w.sevenOf("k")
	killAll(dead)
	w.Run(20 * time.Second)
	s := w.newSteward("k")
	revived := s.plan().Revived
	s.publish(revived)
	restartAll(dead)
	w.Run(5 * time.Minute)
	for _, p := range w.voters("k") {
		proof := w.proofOf(p, w.arc("k").Cohort, wire.WantsShort)
		require.True(t, lineage.Bridged(proof))
		require.Len(t, proof.Links, 1)
		require.Equal(t, revived.ID, proof.Links[0].Cohort.Hash())
	}
}

func TestAPeerThatKnewAnArcByBridgesHoldsItOnlyWithItsLineage(t *testing.T) {
	t.Parallel()
	w := weekOldArcs(t)
	stranger := w.Join(simring.PeerConfig{Metered: true})
	w.Run(10 * time.Second)
	at := ^identity.Position(&stranger.Card)
	for _, p := range slices.DeleteFunc(slices.Clone(w.Peers[:16]), func(p *simring.Peer) bool { return slices.Contains(w.Voters(at), p) }) {
		p.Leave()
	}
	w.Run(10 * time.Minute)
	bridges := w.proofOf(w.Coordinator(at), w.Arc(at).Cohort, wire.WantsShort)
	w.app.Process().Send(stranger.Addr(), &wire.Located{Position: at, Lineage: bridges})
	w.Run(time.Second)
	require.True(t, lineage.Bridged(w.proofOf(stranger, w.Arc(at).Cohort, wire.WantsShort)), "set-up")
	require.Nil(t, w.proofOf(stranger, w.Arc(at).Cohort, wire.WantsLineage), "set-up")

	stranger.Process().After(0, func() { stranger.Node.SetMetered(false) })
	require.True(t, w.Await(30*time.Minute, func() bool { return stranger.Holding(at) != nil }))
	proof := w.proofOf(stranger, stranger.Holding(at).Cohort, wire.WantsLineage)
	require.NotNil(t, proof)
	require.False(t, lineage.Bridged(proof))
}

// So it is when a checkpoint has voided the sender's bridges.
func TestAVoterAsksAnArcsHoldersForAPastCohortThatTheSenderCannotProve(t *testing.T) {
	t.Parallel()
	w := weekOldArcs(t)
	cited, here := wire.Arc{Arc: ring.ArcAt(0, 1)}, ring.Position(1<<63)
	past := w.Arc(0).Cohort
	w.Voters(0)[1].Leave()
	require.True(t, w.Await(time.Minute, func() bool { return w.Arc(0).Cohort != past }))
	w.Run(10 * time.Second)
	voter := w.Coordinator(here)
	require.Nil(t, w.proofOf(voter, past, wire.WantsShort), "set-up")

	evidence := wire.Receipt{Cert: wire.Cert{Vote: wire.Vote{Cohort: past}}, Results: []wire.Proven{{Result: wire.Result{Arc: cited}}}}
	w.app.Process().Send(voter.Addr(), &wire.Submit{Position: here, Entries: []wire.Entry{{Step: wire.StepResolve, Evidence: []wire.Receipt{evidence}}}})
	w.Run(10 * time.Second)
	require.NotNil(t, w.proofOf(voter, past, wire.WantsShort))
}
