package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestALoneLearnerGivesNoStatementAndKeepsItsCopy(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
	w.put("k", "v")
	members, learner := slices.Clone(w.Peers), w.Join(simring.PeerConfig{})
	require.True(t, w.Await(10*time.Minute, func() bool {
		arc := learner.Holding(0)
		return arc != nil && arc.Role == node.RoleLearner && arc.Current
	}), "set-up: the newcomer has a copy")
	s := w.newSteward("k")
	hints := s.tellAll(&wire.Locate{Position: s.at})
	killAll(members)

	s.canvass = revival.NewCanvass(s.host.Process(), s.trust, s.host.Addr().ID, s.Genesis.Root, s.lost.Cohort, hints)
	w.Run(time.Minute)
	s.canvass.Stop()
	require.Zero(t, s.canvass.Headcount().Present)
	require.NotNil(t, learner.Holding(0))
	restartAll(members)
	w.Run(10 * time.Second)
	w.expect("k", "v")
}

func TestAnArcCanBeRecoveredFromALearnersCopy(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R374", "gave a statement") {
		return
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
	w.put("k", "v")
	members, learner := slices.Clone(w.Peers), w.Join(simring.PeerConfig{})
	require.True(t, w.Await(10*time.Minute, func() bool {
		arc := learner.Holding(0)
		return arc != nil && arc.Role == node.RoleLearner && arc.Current
	}), "set-up: the newcomer has a copy")
	killAll(members)

	s := w.newSteward("k")
	s.publish(s.plan().Revived)
	w.Run(5 * time.Second)
	w.expect("k", "v")
}
