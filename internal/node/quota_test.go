package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/mempool"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// setQuota tells one peer, and leaves the rest to gossip.
func (s *steward) setQuota(quota uint64) {
	next := *s.trust.Charter()
	next.Serial++
	next.Clauses = identity.MergeAmounts(next.Clauses, []wire.Clause{
		{Kind: wire.ClauseQuota, IDs: []wire.ID{s.app.File.Grant.Card.App}, Number: quota, Serial: next.Serial},
	})
	require.NoError(s.t, s.trust.Adopt(new(s.Genesis.Sign(next))))
	s.host.Process().Send(s.Peers[0].Addr(), &wire.Checkpoints{Chain: s.trust.Since(0)})
	for _, p := range s.Peers {
		require.True(s.t, s.Await(5*time.Minute, func() bool { return !p.Up() || p.Node.Status().Checkpoint == next.Serial }))
	}
	s.Run(mempool.EntryLife)
}

func TestARunningAppIsHeldToEachQuotaThatTheCouncilSets(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 3}, Peers: simring.Servers(8), Arcs: 4, Settings: wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 2}})
	s, stored := w.newSteward("k"), 0
	put := func() error {
		_, err := w.app.Do(client.Op{Kind: client.OpPut, Key: fmt.Sprint("{one}", stored), Value: make([]byte, 100_000)})
		if err == nil {
			stored++
		}
		return err
	}
	fillUp := func() {
		var err error
		for err == nil && stored < 100 {
			err = put()
		}
		require.Equal(t, client.CodeFull, codeOf(err), "%v", err)
	}
	require.NoError(t, put())
	s.setQuota(2_000_000)
	fillUp()
	require.InDelta(t, 17, stored, 2, "one arc borrows most of the quota")
	s.setQuota(4_000_000)
	fillUp()
	require.InDelta(t, 35, stored, 4)

	s.setQuota(1_000_000)
	require.Equal(t, client.CodeFull, codeOf(put()))
	got, err := w.app.Get("{one}3")
	require.NoError(t, err)
	require.Len(t, got.Value, 100_000)
	_, err = w.app.Do(client.Op{Kind: client.OpDelete, Key: "{one}3"})
	require.NoError(t, err)

	s.setQuota(wire.NoQuota)
	for range 20 {
		require.NoError(t, put())
	}
}

func TestTransfersStayWholeWhileTheQuotaChanges(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 4}, Peers: simring.Servers(20), Arcs: 4, Settings: wire.Settings{Voters: 7, Standbys: 2, ArcPeers: 5}})
	s, b, sleeper := w.newSteward("k"), w.openBank(250*time.Millisecond), w.Peers[5]
	sleeper.Kill()
	for _, quota := range []uint64{50 << 20, 20 << 20, wire.NoQuota, 30 << 20} {
		s.setQuota(quota)
		w.Run(time.Second)
	}
	sleeper.Restart()
	require.EqualValues(t, 1, b.audit())
	require.NotEmpty(t, sleeper.Node.Status().Arcs)
	for _, arc := range sleeper.Node.Status().Arcs {
		require.True(t, arc.Current, "a holder that slept through the changes catches up in arc %s", arc.Arc)
	}
}

func TestNoCoordinatorCanChooseAnAppsQuota(t *testing.T) {
	t.Parallel()
	w := servers(t, 4)
	s := w.newSteward("k")
	quotas := roster.NewQuotas(s.host.Process(), s.trust, mempool.EntryLife)
	cohort := &lineage.Cohort{Cohort: w.Genesis.Founding.Cohorts[0]}
	accepts := func(quota uint64) bool {
		entry := wire.Entry{Step: wire.StepVote, Signed: wire.Signed{Grant: wire.Grant{Card: w.app.File.Grant.Card, Quota: quota}}}
		require.NoError(t, quotas.Check(cohort, []wire.Entry{*quotas.Stamp(cohort, &entry)}))
		return quotas.Check(cohort, []wire.Entry{entry}) == nil
	}
	require.False(t, accepts(1))
	require.False(t, accepts(wire.NoQuota))
	s.setQuota(1 << 20)
	require.True(t, accepts(0), "a coordinator may not have heard yet")
	w.Run(81 * time.Second)
	for _, quota := range []uint64{0, 1, 1 << 20, 2 << 20, wire.NoQuota} {
		require.Equal(t, quota == 1<<20, accepts(quota), quota)
	}
}

// One voter has a quota from the old council. The rest had the new one first, and refuse it.
func TestAVoterThatAloneHasAnOvertakenQuotaStillVotesForTheApp(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	s, voters := w.newSteward("k"), w.voters("k")
	quota, change, heir := *s.trust.Charter(), *s.trust.Charter(), w.Genesis.Scheme.Signer(w.NewSeed())
	quota.Serial, change.Serial = 1, 100
	quota.Clauses = []wire.Clause{{Kind: wire.ClauseQuota, IDs: []wire.ID{w.app.File.Grant.Card.App}, Number: 50e6, Serial: 1}}
	identity.ChangeCouncil(&change, wire.Council{Threshold: 2, Stewards: append([]wire.Steward{{Root: heir.Key()}}, change.Council.Stewards...)})
	for _, p := range voters {
		if p == voters[2] {
			require.NoError(t, p.Trust.Adopt(new(w.Genesis.Sign(quota))))
		}
		require.NoError(t, p.Trust.Adopt(new(w.Genesis.Sign(change))))
	}
	w.Run(5 * time.Minute)
	w.put("k", "before")
	voters[3].Kill()
	w.put("k", "after")
}

// overtakeQuota gives some peers a quota of the app's, and then all a change of council that missed it.
func (w *world) overtakeQuota(quota uint64, have ...*simring.Peer) {
	set, change := *w.Peers[0].Trust.Charter(), *w.Peers[0].Trust.Charter()
	set.Serial, change.Serial = 1, 100
	set.Clauses = []wire.Clause{{Kind: wire.ClauseQuota, IDs: []wire.ID{w.app.File.Grant.Card.App}, Number: quota, Serial: 1}}
	heir := wire.Steward{Root: w.Genesis.Scheme.Signer(w.NewSeed()).Key()}
	identity.ChangeCouncil(&change, wire.Council{Threshold: 2, Stewards: append([]wire.Steward{heir}, change.Council.Stewards...)})
	for _, p := range have {
		require.NoError(w.t, p.Trust.Adopt(new(w.Genesis.Sign(set))))
	}
	for _, p := range w.Peers {
		require.NoError(w.t, p.Trust.Adopt(new(w.Genesis.Sign(change))))
	}
}

func TestAVoterWithAnOvertakenQuotaServesInAnySeatAfterARestart(t *testing.T) {
	t.Parallel()
	for seat := range 4 {
		w := oneArc(t, simring.Servers(4), 0)
		voters := w.voters("k")
		w.overtakeQuota(1, voters[seat])
		w.Run(2 * time.Minute)
		voters[(seat+1)%4].Kill()
		voters[seat].Kill()
		voters[seat].Restart()
		w.Run(time.Minute)
		require.NotEmpty(t, voters[seat].Trust.OvertakenQuotas())
		w.put("k", "saved")
	}
}

func TestAVotersWordForAnotherQuotaLapses(t *testing.T) {
	t.Parallel()
	w := oneArc(t, simring.Servers(4), 0)
	voters, cohort := w.voters("k"), &lineage.Cohort{Cohort: w.Genesis.Founding.Cohorts[0]}
	w.overtakeQuota(1<<20, voters[0])
	quotas := roster.NewQuotas(voters[0].Process(), voters[0].Trust, mempool.EntryLife)
	old := []wire.Entry{{Step: wire.StepVote, Signed: wire.Signed{Grant: wire.Grant{Card: w.app.File.Grant.Card}}}}
	lacking := &wire.CheckpointSwap{Answer: true, Have: voters[1].Trust.Digests()}
	quotas.Hear(voters[1].ID(), lacking)
	quotas.Hear(wire.Key{1}, lacking)
	quotas.Hear(voters[2].ID(), &wire.CheckpointSwap{Answer: true, Have: append([]wire.Hash{{1}}, lacking.Have...)})
	require.Error(t, quotas.Check(cohort, old), "neither a stranger nor part of a chain counts")
	quotas.Hear(voters[2].ID(), lacking)
	require.NoError(t, quotas.Check(cohort, old))
	w.Run(81 * time.Second)
	quotas.Hear(voters[1].ID(), lacking)
	require.Error(t, quotas.Check(cohort, old))
}

// It takes no checkpoint of a former council on the word of only one of its arcs.
func TestAVoterThatAloneLacksAnOvertakenQuotaStillVotesForTheApp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 3}, Peers: simring.Servers(7), Arcs: 2, Settings: wire.Settings{Voters: 4, ArcPeers: 3}})
	far := "far"
	for w.app.Position(far)>>63 == w.app.Position("k")>>63 {
		far += "!"
	}
	others := w.voters(far)
	have := slices.DeleteFunc(w.voters("k"), func(p *simring.Peer) bool { return slices.Contains(others, p) })
	require.Len(t, have, 3)
	w.overtakeQuota(50e6, have...)
	w.Run(5 * time.Minute)
	for _, p := range others {
		require.Empty(t, p.Trust.OvertakenQuotas())
	}
	have[2].Kill()
	_, err := w.app.Do(client.Op{Kind: client.OpPut, Key: "k"})
	require.NoError(t, err)
	w.put(far, "saved")
}
