package liars_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// afterALeak has an arc with k saved. Two of its four founders have left, and their keys have leaked.
func afterALeak(t *testing.T) (f *forgers, shop *simring.App, leaked []*simring.Peer) {
	f = newForgers(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(6), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	shop = f.NewApp("shop")
	f.Run(3 * time.Second)
	require.NoError(t, shop.Put("k", "saved"))
	leaked = f.Voters(0)[2:]
	for _, p := range leaked {
		p.Leave()
	}
	f.Run(10 * time.Minute)
	require.NoError(t, shop.Put("k", "saved"))
	return f, shop, leaked
}

// lure is a made-up cohort that the founders' keys vouch for.
func (f *forgers) lure(leaked []*simring.Peer, voters ...*simring.Peer) *wire.Lineage {
	founders := f.Genesis.Founding.Cohorts[0]
	return f.forge([]wire.Link{{Cohort: founders, End: f.commits[founders.Hash()]}}, leaked, func(next *wire.Cohort) { next.Voters = membersOf(voters...) })
}

// anchorAt signs a checkpoint that names a voter's cohort.
func (f *forgers) anchorAt(voter *simring.Peer) *wire.Checkpoints {
	var held wire.Holding
	kv.MustParse(voter.Disk().Get(f.Genesis.Founding.Cohorts[0].Arc.Key([]byte("nh"))), &held)
	present, err := lineage.NewCohort(held.Lineage.Cohort)
	require.NoError(f.t, err)
	charter := *voter.Trust.Charter()
	charter.Serial, charter.Anchors = charter.Serial+1, []wire.Anchor{present.Anchor()}
	return &wire.Checkpoints{Chain: []wire.SignedCharter{f.Genesis.Sign(charter)}}
}

func TestALuredClientFindsTheTrueCohortAfterACheckpoint(t *testing.T) {
	t.Parallel()
	f, shop, leaked := afterALeak(t)
	voters := f.Voters(0)
	f.speakFor(f.lure(leaked, voters[3]))
	shop.Process().After(0, func() { shop.Client.Receive(senderOf(f.speaker), f.located()) })
	got, err := shop.Get("k")
	require.NoError(t, err)
	require.False(t, got.Found, "the founders' keys convince one who knows no better")

	news := f.anchorAt(voters[0])
	shop.Process().Send(voters[0].Addr(), news)
	shop.Process().After(0, func() { shop.Client.Receive(senderOf(voters[0]), news) })
	f.Run(time.Second)
	got, err = shop.Get("k")
	require.NoError(t, err)
	require.Equal(t, "saved", string(got.Value))
}

func TestALuredPeerLeavesTheMadeUpCohortAfterACheckpoint(t *testing.T) {
	t.Parallel()
	f, shop, leaked := afterALeak(t)
	voter := f.Voters(0)[0]
	newcomer := f.Join(simring.PeerConfig{})
	lure := f.lure(leaked, leaked[0], newcomer)
	shop.Process().Send(newcomer.Addr(), &wire.Located{Lineage: lure, Holds: true})
	f.Run(5 * time.Second)
	require.NotNil(t, newcomer.Holding(0))
	require.Equal(t, lure.Cohort.Epoch, newcomer.Holding(0).Epoch)

	shop.Process().Send(newcomer.Addr(), f.anchorAt(voter))
	f.Run(time.Hour)
	newcomer.Kill()
	newcomer.Restart()
	f.Run(time.Minute)
	require.EqualValues(t, 1, newcomer.Node.Status().Checkpoint)
	if held := newcomer.Holding(0); held != nil {
		require.NotEqual(t, lure.Cohort.Epoch, held.Epoch)
	}
	f.requireTrueVoter(shop, newcomer, leaked)
}

// requireTrueVoter has the arc need a peer's vote.
func (f *forgers) requireTrueVoter(shop *simring.App, p *simring.Peer, leaked []*simring.Peer) {
	others := slices.DeleteFunc(slices.Clone(f.Peers), func(other *simring.Peer) bool { return other == p || slices.Contains(leaked, other) })
	require.Len(f.t, others, 4)
	others[0].Kill()
	f.Run(20 * time.Minute)
	others[1].Kill()
	got, err := shop.Get("k")
	require.NoError(f.t, err)
	require.Equal(f.t, "saved", string(got.Value))
	require.NoError(f.t, shop.Put("k", "again"))
}

// holdWhole restarts a peer as if it had finished its copy of a cohort's arc.
func (f *forgers) holdWhole(p *simring.Peer, proof *wire.Lineage) {
	cohort, err := lineage.NewCohort(proof.Cohort)
	require.NoError(f.t, err)
	f.rewrite(p, append(blocklog.Begin(cohort, false), kv.Change{
		Key: cohort.Arc.Key([]byte("nh")), Value: wire.Bytes(&wire.Holding{Duty: wire.DutyFollow, Arc: cohort.Arc, Lineage: *proof}),
	})...)
}

func (f *forgers) rewrite(p *simring.Peer, changes ...kv.Change) {
	p.Kill()
	p.Disk().Write(changes)
	p.Restart()
	f.Run(5 * time.Second)
}

func TestNothingOfAMadeUpCohortKeepsAPeerOutOfTheTrueOne(t *testing.T) {
	for _, stage := range []string{"a whole copy", "handed on"} {
		t.Run(stage, func(t *testing.T) {
			t.Parallel()
			f, shop, leaked := afterALeak(t)
			voter, newcomer := f.Voters(0)[0], f.Join(simring.PeerConfig{})
			lure := f.lure(leaked, leaked[0], newcomer)
			f.holdWhole(newcomer, lure)
			require.Equal(t, lure.Cohort.Epoch, newcomer.Holding(0).Epoch)
			if heir := lure.Cohort; stage == "handed on" {
				heir.Epoch, heir.Voters = heir.Epoch+1, membersOf(leaked[0])
				released := &wire.Holding{Duty: wire.DutyRelease, Arc: heir.Arc, Lineage: wire.Lineage{Cohort: heir}}
				f.rewrite(newcomer, kv.Change{Key: heir.Arc.Key([]byte("nh")), Value: wire.Bytes(released)})
			}
			shop.Process().Send(newcomer.Addr(), f.anchorAt(voter))
			f.Run(2 * time.Minute)
			if stage == "a whole copy" { // it may be the last of a history that restored homes have lost
				require.Equal(t, lure.Cohort.Epoch, newcomer.Holding(0).Epoch)
				require.Contains(t, fmt.Sprint(newcomer.Node.Status().Warnings), "rejoin '*' --accept-loss")
				require.ErrorContains(t, newcomer.Node.Rejoin(lure.Cohort.Arc.Arc, false), "--accept-loss")
				require.NoError(t, newcomer.Node.Rejoin(lure.Cohort.Arc.Arc, true))
				f.Run(2 * time.Minute)
			}
			f.requireTrueVoter(shop, newcomer, leaked)
		})
	}
}

func TestHoldersWhosePathsSkipALateAnchorServeOnceTheyAreAnchoredAgain(t *testing.T) {
	t.Parallel()
	f, shop, _ := afterALeak(t)
	late, key := f.anchorAt(f.Voters(0)[0]), wire.Arc{}.Key([]byte("nh"))
	for range 2 {
		f.Join(simring.PeerConfig{})
		f.Voters(0)[0].Leave()
		f.Run(20 * time.Minute)
	}
	voters := f.Voters(0)
	for _, p := range voters {
		var held wire.Holding
		kv.MustParse(p.Disk().Get(key), &held)
		held.Lineage.Links = slices.DeleteFunc(held.Lineage.Links, func(l wire.Link) bool {
			return l.End.Vote.Cohort == late.Chain[0].Charter.Anchors[0].Cohort
		})
		f.rewrite(p, kv.Change{Key: key, Value: wire.Bytes(&held)})
	}
	shop.Process().Send(voters[0].Addr(), late)
	f.Run(time.Hour)
	require.Contains(t, fmt.Sprint(voters[0].Node.Status().Warnings), "--reanchor")

	shop.Process().Send(voters[0].Addr(), f.anchorAt(voters[0]))
	f.Run(5 * time.Minute)
	got, err := shop.Get("k")
	require.NoError(t, err)
	require.Equal(t, "saved", string(got.Value))
	for _, p := range voters {
		require.NotNil(t, p.Holding(0))
		require.NotContains(t, fmt.Sprint(p.Node.Status().Warnings), "--reanchor")
	}
}
