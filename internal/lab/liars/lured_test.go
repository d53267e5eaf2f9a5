package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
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
	charter.Serial, charter.Anchors = 1, []wire.Anchor{present.Anchor()}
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
	if openbug.Fails(t, "R714") {
		return
	}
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
}
