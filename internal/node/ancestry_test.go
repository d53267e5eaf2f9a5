package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/blocksync"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// newOldArc has seven voters that remember many terms, and room for a standby.
func newOldArc(t *testing.T) (w *world, past []wire.Milestone) {
	w = newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(7), Arcs: 1, Settings: wire.Settings{Voters: 7, Standbys: 1, ArcPeers: 64}})
	for w.Arc(0).Height < 2000 {
		w.put("k", "v")
	}
	for height := uint64(2); height < 2000; height++ {
		past = append(past, wire.Milestone{Since: 1, Height: height, Block: w.Rand().Uint64()})
	}
	for _, p := range w.Peers {
		p.Disk().Write([]kv.Change{blocklog.Complete(p.Disk(), p.Holding(0).Cohort, past)})
	}
	return w, past
}

func pleadIgnorance(voter *simring.Peer) {
	voter.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.AncestryAnswer); ok && answer.Ask.Voter == voter.ID() {
			return blocksync.AnswerAncestry(voter.Trust, voter.Signer, &answer.Ask, nil, 0)
		}
		return m
	})
}

func expectRemembered(t *testing.T, p *simring.Peer, past []wire.Milestone) {
	ancestry := blocklog.Ancestry(p.Disk(), p.Holding(0).Cohort)
	require.False(t, ancestry.Partial)
	require.Greater(t, len(ancestry.Milestones), len(past))
}

func TestANewcomerOnASlowLineGetsTheArcsPastOnce(t *testing.T) {
	t.Parallel()
	w, past := newOldArc(t)
	answers := 0
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		if answer, ok := m.(*wire.AncestryAnswer); ok && len(answer.Milestones) > 0 {
			answers++
		}
		return true
	}
	newcomer := w.Join(simring.PeerConfig{Link: sim.Link{UpBytesPerSecond: 80e3 / 8, DownBytesPerSecond: 80e3 / 8}})
	w.Run(20 * time.Minute)
	expectRemembered(t, newcomer, past)
	require.LessOrEqual(t, answers, 2*7, "a handoff may have it ask again")
}

// Two liars say at once that the arc has no past, and most of the others are slow.
func TestLiarsCannotMakeANewcomerForgetTheArcsPast(t *testing.T) {
	t.Parallel()
	w, past := newOldArc(t)
	pleadIgnorance(w.Peers[0])
	pleadIgnorance(w.Peers[1])
	for _, p := range w.Peers[3:] {
		p.SetLink(sim.Link{UpBytesPerSecond: 80e3 / 16})
	}
	newcomer := w.Join(simring.PeerConfig{})
	w.Run(20 * time.Minute)
	expectRemembered(t, newcomer, past)
}
