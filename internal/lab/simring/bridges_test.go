package simring_test

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/genesis"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var livedVoters = flag.Int("lived-voters", 10, "the size of the cohort that lives through hundreds of handoffs")

var monthOld = genesis.Age{Checkpoint: 30 * 24 * time.Hour, Cohorts: 3 * time.Hour}

// bridgeRig is a ring that counts the pages of lineages which it sends.
type bridgeRig struct {
	*simring.Ring
	t     *testing.T
	asker *simring.App
	pages int
	// mute keeps new bridges from being made or handed on.
	mute bool
	// answer is the last proof that asker was sent.
	answer *wire.Lineage
}

func newBridgeRig(t *testing.T, config simring.Config) *bridgeRig {
	config.World.Seed = 1
	r, err := simring.New(config)
	require.NoError(t, err)
	b := &bridgeRig{Ring: r, t: t, asker: r.NewApp("shop")}
	r.Filter(func(_, to *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.BridgeAsk, *wire.ShortPathAsk:
			return !b.mute
		case *wire.LineagePage:
			b.pages++
		case *wire.Located:
			if to == b.asker.Host {
				b.answer = m.Lineage
			}
		}
		return true
	})
	r.Run(10 * time.Second)
	return b
}

func oneOldArc(t *testing.T) *bridgeRig {
	return newBridgeRig(t, simring.Config{Peers: simring.Servers(26), Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 1000}, Age: monthOld})
}

func (b *bridgeRig) tell(p *simring.Peer, m wire.Message) {
	b.asker.Process().Send(host.Addr{ID: p.ID(), Dial: p.Addr().Dial}, m)
}

// proofFrom is what a peer gives a new client, checked.
func (b *bridgeRig) proofFrom(p *simring.Peer, at ring.Position) *wire.Lineage {
	trust, err := identity.NewTrust(b.Genesis.Scheme, b.Genesis.Founding.Charter)
	require.NoError(b.t, err)
	directory := lineage.NewDirectory(trust, 1)
	directory.NeedsLineage, b.answer = lineage.NeverHolds, nil
	b.tell(p, directory.Locate(at))
	require.True(b.t, b.RunUntil(5*time.Second, func() bool { return b.answer != nil }), "%v gives no proof", p)
	_, err = directory.Learn(b.answer)
	require.NoError(b.t, err, "%v", p)
	return b.answer
}

// expectBridges has every member prove its cohort by at most so many links, the last of them a bridge.
func (b *bridgeRig) expectBridges(at ring.Position, links int) {
	b.t.Helper()
	for _, p := range slices.Concat(b.Voters(at), b.Standbys(at)) {
		proof := b.proofFrom(p, at)
		require.Equal(b.t, b.Arc(at).Cohort, proof.Cohort.Hash())
		require.LessOrEqual(b.t, len(proof.Links), links, "%v", p)
		require.True(b.t, proof.Links[len(proof.Links)-1].IsBridge(), "%v", p)
	}
}

// unseat stops a voter until the arc has done without it.
func (b *bridgeRig) unseat(voter *simring.Peer) {
	voter.Kill()
	for range 300 {
		if b.Run(time.Second); !slices.Contains(b.Voters(0), voter) {
			return
		}
	}
	b.t.Fatalf("%v keeps its seat", voter)
}

func (b *bridgeRig) replace(voter *simring.Peer) {
	b.Join(simring.PeerConfig{})
	b.unseat(voter)
}

func TestNewClientsOfAnOldRingNeedNoLineage(t *testing.T) {
	t.Parallel()
	b := newBridgeRig(t, simring.Config{Peers: simring.Servers(80), Arcs: 4, Age: monthOld})
	b.Run(time.Minute)
	b.pages = 0
	app := b.NewApp("shop")
	ops := addInEachArc(app, 2)
	reply, err := app.Do(ops...)
	require.NoError(t, err)
	for _, op := range ops {
		got, err := b.NewApp("shop").Get(op.Key)
		require.NoError(t, err)
		require.EqualValues(t, 1, got.Number)
	}
	require.Zero(t, b.pages, "nor do the arcs that cite each other")

	receipt, err := json.Marshal(reply.Receipt)
	require.NoError(t, err)
	require.Less(t, len(receipt), 4*15_000)
	_, err = client.VerifyReceipt(b.Genesis.Scheme, app.File, receipt)
	require.NoError(t, err)
}

func TestAClientFallsBackToTheLineageIfEveryBridgeIsFalse(t *testing.T) {
	t.Parallel()
	b := oneOldArc(t)
	spoilt := func(proof *wire.Lineage) *wire.Lineage {
		if lineage.Bridged(proof) {
			proof = &wire.Lineage{Links: slices.Clone(proof.Links), Cohort: proof.Cohort}
			proof.Links[0].End.Quorum.Signatures = make([]wire.Signature, 7)
		}
		return proof
	}
	for _, p := range b.Peers {
		p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Located:
				located := *m
				located.Lineage = spoilt(m.Lineage)
				return &located
			case *wire.LineagePage:
				return &wire.LineagePage{Cohort: m.Cohort, Lineage: spoilt(m.Lineage)}
			}
			return m
		})
	}
	require.NoError(t, b.NewApp("shop").Put("k", "v"))
	require.Positive(t, b.pages)
}

// The signers of the first bridges have all gone, so those cannot be made again.
func TestBridgesOutlastRestartsAndReachNewcomers(t *testing.T) {
	t.Parallel()
	b := oneOldArc(t)
	links := len(b.proofFrom(b.Peers[0], 0).Links) + 1
	b.replace(b.Voters(0)[3])
	b.Run(5 * time.Minute)
	require.NotNil(t, b.Peers[26].Holding(0))
	b.expectBridges(0, links)

	b.mute = true
	for _, p := range slices.Concat(b.Voters(0), b.Standbys(0)) {
		p.Restart()
	}
	b.Run(2 * time.Second)
	b.expectBridges(0, links)
}

func TestBridgesAreMadeAnewAfterACheckpoint(t *testing.T) {
	t.Parallel()
	b := oneOldArc(t)
	b.replace(b.Voters(0)[5])
	anchor, err := lineage.NewCohort(b.proofFrom(b.Coordinator(0), 0).Cohort)
	require.NoError(t, err)
	b.replace(b.Voters(0)[5])
	b.replace(b.Voters(0)[5])
	b.Run(5 * time.Minute)
	old := b.NewApp("shop")
	reply, err := old.Do(client.Op{Kind: client.OpAdd, Key: "k", Amount: 1})
	require.NoError(t, err)

	next := b.Genesis.Founding.Charter.Charter
	next.Serial, next.Anchors = 1, []wire.Anchor{anchor.Anchor()}
	for _, p := range b.Peers {
		b.tell(p, &wire.Checkpoints{Chain: []wire.SignedCharter{b.Genesis.Sign(next)}})
	}
	b.Run(time.Second)
	require.EqualValues(t, 1, b.Coordinator(0).Trust.Charter().Serial)
	require.NoError(t, b.NewApp("shop").Put("new", "v"), "before there are new bridges")
	b.Run(5 * time.Second)
	b.expectBridges(0, 1)
	b.replace(b.Voters(0)[0])
	require.NoError(t, old.Put("old", "v"))

	receipt, err := json.Marshal(reply.Receipt)
	require.NoError(t, err)
	_, err = client.VerifyReceipt(b.Genesis.Scheme, old.File, receipt)
	require.NoError(t, err, "a receipt outlives its bridges")
}

func TestBridgesPassOverASplit(t *testing.T) {
	t.Parallel()
	b := newBridgeRig(t, simring.Config{Peers: simring.Servers(26), Arcs: 1})
	for range 14 {
		b.Join(simring.PeerConfig{})
	}
	require.True(t, b.Await(30*time.Minute, func() bool { return b.Arc(0).Cohort != b.Arc(1<<63).Cohort }))
	b.Run(10 * time.Minute)
	b.expectBridges(0, 2)
	b.expectBridges(1<<63, 2)
}

func TestHoldersMakeTheirOwnBridgeIfTheCoordinatorGivesThemNone(t *testing.T) {
	t.Parallel()
	b := newBridgeRig(t, simring.Config{Peers: simring.Servers(26), Arcs: 1})
	for _, p := range b.Peers {
		p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			switch m.(type) {
			case *wire.BridgeAsk, *wire.BridgePart, *wire.BridgeMade, *wire.ShortPath:
				if p == b.Coordinator(0) {
					return nil
				}
			}
			return m
		})
	}
	b.unseat(b.Voters(0)[9])
	b.Run(40 * time.Second)
	for _, p := range b.Voters(0) {
		require.True(t, lineage.Bridged(b.proofFrom(p, 0)), "%v", p)
	}
}

// In the lab's past 16 holders leave for good each month. This ring loses as many as that does in four, among short absences.
func TestBridgesOfARingThatReallyLivedAreAsShortAsTheMadeUpOnes(t *testing.T) {
	t.Parallel()
	const months, departures = 4, 4 * 16
	voters, standbys := *livedVoters, *livedVoters/3+1
	config := simring.Config{Peers: simring.Servers(voters + standbys), Settings: wire.Settings{Voters: uint8(voters), Standbys: uint8(standbys), ArcPeers: 1000}}
	lived, random := newBridgeRig(t, config), rand.New(rand.NewPCG(1, 1))
	for range departures {
		up := slices.DeleteFunc(slices.Clone(lived.Peers), func(p *simring.Peer) bool { return !p.Up() })
		lived.replace(up[random.IntN(len(up))])
		lived.Run(time.Minute)
		absent := lived.Voters(0)[random.IntN(voters)]
		lived.unseat(absent)
		absent.Restart()
		lived.Run(time.Minute)
	}
	lived.Run(5 * time.Minute)
	require.GreaterOrEqual(t, lived.Arc(0).Epoch, uint64(200))

	config.Age = genesis.Age{Checkpoint: months * monthOld.Checkpoint, Cohorts: time.Hour}
	aged := newBridgeRig(t, config)
	madeUp, got := aged.proofFrom(aged.Peers[0], 0), lived.proofFrom(lived.Coordinator(0), 0)
	bridges := len(madeUp.Links) - 1 // its last link hands over to today's holders
	t.Logf("after %d handoffs: %d links in %d bytes; made up: %d bridges", got.Cohort.Epoch, len(got.Links), len(wire.Bytes(got)), bridges)
	lived.expectBridges(0, bridges+1) // who leaves is drawn at random in both
	lived.pages = 0
	require.NoError(t, lived.NewApp("shop").Put("k", "v"))
	require.Zero(t, lived.pages)
}

func TestAReceiptVerifiesIfACheckpointCameBetweenItsArcsAnswers(t *testing.T) {
	t.Parallel()
	b := newBridgeRig(t, simring.Config{Peers: simring.Servers(16), Arcs: 2, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 1000}, Age: monthOld})
	app := b.NewApp("shop")
	answered, holdBack := false, true
	b.Filter(func(_, to *sim.Host, m wire.Message) bool {
		receipt, ok := m.(*wire.Receipt)
		if !ok || to != app.Host || !receipt.Results[0].Result.Verdict.Yes() {
			return true
		}
		first := receipt.Results[0].Result.Arc.Start == 0
		answered = answered || first
		return first || !holdBack
	})
	next := b.Genesis.Founding.Charter.Charter
	next.Serial, next.Anchors = 1, nil
	for _, at := range []ring.Position{0, 1 << 63} {
		var held wire.Holding
		kv.MustParse(b.Coordinator(at).Disk().Get(ring.ArcAt(at, 1).Key([]byte("nh"))), &held)
		passedOver, err := lineage.NewCohort(held.Lineage.Links[len(held.Lineage.Links)-3].Cohort)
		require.NoError(t, err)
		next.Anchors = append(next.Anchors, passedOver.Anchor())
	}
	call := app.Go(client.Txn{NeedsReceipt: true, Ops: addInEachArc(app, 1)})
	require.True(t, b.RunUntil(5*time.Second, func() bool { return answered }))
	b.Run(100 * time.Millisecond)
	app.Process().After(0, func() {
		app.Client.Receive(host.Sender{Addr: b.Peers[0].Addr(), Grant: &wire.Grant{Card: b.Peers[0].Card}},
			&wire.Checkpoints{Chain: []wire.SignedCharter{b.Genesis.Sign(next)}})
	})
	b.Run(100 * time.Millisecond)
	require.False(t, call.Done)
	holdBack = false
	reply, err := call.Wait()
	require.NoError(t, err)
	receipt, err := json.Marshal(reply.Receipt)
	require.NoError(t, err)
	verified, err := client.VerifyReceipt(b.Genesis.Scheme, app.File, receipt)
	require.NoError(t, err)
	require.NotEqual(t, verified.Arcs[0].Retired, verified.Arcs[1].Retired)
}

func addInEachArc(app *simring.App, depth int) (ops []client.Op) {
	for key := 'a'; len(ops) < 1<<depth; key++ {
		if int(app.Position(string(key))>>(64-depth)) == len(ops) {
			ops = append(ops, client.Op{Kind: client.OpAdd, Key: string(key), Amount: 1})
		}
	}
	return ops
}
