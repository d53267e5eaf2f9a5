package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter sleeps through a split. The voters of the lower half then hand over at a height that it has long passed.
func TestACapturedHalfHaltsNobodyInTheOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(7), Arcs: 1, Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
	w.put("k", "v")
	sleeper, whole := w.voters("k")[6], w.Genesis.Founding.Cohorts[0]
	var halves []wire.Cohort
	var split *wire.Cert
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		if p, ok := m.(*wire.Proposal); ok && len(p.Block.Next) == 2 && halves == nil {
			halves = p.Block.Next
			w.After(0, sleeper.Kill)
		}
		if c, ok := m.(*wire.Chain); ok && c.Commit != nil && len(c.Commit.Vote.Commit.Next) == 2 {
			split = c.Commit
		}
		return true
	}
	s := w.newSteward("k")
	routine := *s.trust.Charter()
	routine.Serial = 1
	require.NoError(t, s.trust.Adopt(new(w.Genesis.Sign(routine))))
	s.tellAll(&wire.Located{Lineage: &wire.Lineage{Checkpoints: s.trust.Since(0), Cohort: whole}})
	w.splitAt(4, w.Peers, 3*time.Hour, func() bool { return split != nil })
	w.Run(time.Minute)

	lower, heir := halves[0], halves[0]
	heir.Epoch, heir.Previous, heir.Start.Height = lower.Epoch+1, lower.Hash(), 0
	end := wire.Cert{Vote: wire.Vote{Cohort: lower.Hash(), Height: 1, Commit: &wire.Commit{Next: []wire.Hash{heir.Hash()}}}}
	for seat, voter := range lower.Voters {
		p := w.Peers[slices.IndexFunc(w.Peers, func(p *simring.Peer) bool { return p.ID() == voter.ID })]
		end.Quorum.Signers |= 1 << seat
		end.Quorum.Signatures = append(end.Quorum.Signatures, p.Signer.Sign(s.trust.Digest(lineage.PurposeVote, &end.Vote)))
	}
	proof := &wire.Lineage{Checkpoints: s.trust.Since(0), Links: []wire.Link{{Cohort: whole, End: *split}, {Cohort: lower, End: end}}, Cohort: heir}
	_, err := lineage.NewDirectory(s.trust.Fork(), 16).Learn(proof)
	require.NoError(t, err, "set-up: the false handoff can be proved")

	heal := w.Partition(sleeper.Host, s.host)
	sleeper.Restart()
	require.Equal(t, whole.Hash(), sleeper.Holding(0).Cohort, "set-up: it has missed the split")
	s.tellAll(&wire.Located{Lineage: proof})
	w.Run(time.Minute)
	require.False(t, warns(sleeper, "has two histories"), sleeper.Node.Status())
	heal()
	require.True(t, w.Await(time.Hour, func() bool {
		upper := sleeper.Holding(halves[1].Arc.Start)
		return upper != nil && upper.Cohort != whole.Hash() && upper.Current
	}), "it never returns to the upper half")
}
