package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/cachedir"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// runWith is a short-lived program that keeps its cohorts in a folder.
func (w *world) runWith(file *client.App, folder string, use func(*simring.App)) {
	app, store := w.Connect(file, sim.HostConfig{}), cachedir.Open(folder)
	defer store.Flush()
	app.Client.UseStore(store)
	use(app)
	app.Process().Exit()
}

func (w *world) reads(value string) func(*simring.App) {
	return func(app *simring.App) {
		got, err := app.Get("k")
		require.NoError(w.t, err)
		require.Equal(w.t, value, string(got.Value))
	}
}

// The keys of a former cohort have leaked. Their holders serve whoever comes, and hide the checkpoint that retired them.
func TestARememberedCohortHidesNoCheckpointFromANewRun(t *testing.T) {
	t.Parallel()
	hideCheckpoint(t, false)
}

func TestARetiredVoterCannotAnswerForASeedThatIsKnownByItsAddress(t *testing.T) {
	t.Parallel()
	hideCheckpoint(t, true)
}

// answerForSeeds loses the seeds' first answers, and gives the liar's.
func (w *world) answerForSeeds(app *simring.App, liar *simring.Peer) {
	lost := true
	w.Filter(func(_, to *sim.Host, m wire.Message) bool {
		_, swap := m.(*wire.CheckpointSwap)
		return !swap || to != app.Host || !lost
	})
	app.Process().After(400*time.Millisecond, func() { lost = false })
	app.Process().After(170*time.Millisecond, func() {
		app.Client.Receive(host.Sender{Addr: liar.Addr(), Grant: &wire.Grant{Card: wire.Card{Role: wire.RolePeer}}}, &wire.CheckpointSwap{})
	})
}

func hideCheckpoint(t *testing.T, byAddress bool) {
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(8), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	former := w.voters("k")
	file := *w.app.File
	file.Peers = nil
	for _, p := range w.Peers {
		if !slices.Contains(former, p) {
			file.Peers = append(file.Peers, wire.Hint{ID: p.ID(), Addr: p.Addr().Dial})
		}
	}
	run := func(folder string, use func(*simring.App)) { w.runWith(&file, folder, use) }
	reader, writer := t.TempDir(), t.TempDir()
	for _, folder := range []string{reader, writer} {
		run(folder, func(app *simring.App) { require.NoError(t, app.Put("k", "old")) })
	}
	w.Run(5 * time.Second)
	var restore []func()
	for _, p := range former {
		disk := p.Disk().Backup()
		restore = append(restore, func() { p.Disk().Restore(disk); p.Restart() })
		p.Leave()
	}
	require.True(t, w.Await(20*time.Minute, func() bool { return !slices.ContainsFunc(former, (*simring.Peer).Up) }), "set-up")
	s := w.newSteward("k")
	s.tellAll(&wire.Locate{Position: s.at})
	s.publish(s.lost.Cohort)
	run("", func(app *simring.App) { require.NoError(t, app.Put("k", "new")) })

	leaked, peers := simring.Hosts(former...), simring.Hosts(w.Peers...)
	w.Cut(func(from, to *sim.Host) bool {
		return slices.Contains(peers, from) && slices.Contains(peers, to) && slices.Contains(leaked, from) != slices.Contains(leaked, to)
	})
	w.Filter(nil) // the former cohort forks
	for _, restore := range restore {
		restore()
	}
	w.Run(10 * time.Second)
	run("", w.reads("new"))
	if byAddress {
		for i := range file.Peers {
			file.Peers[i].ID = wire.Key{}
		}
	}
	run(reader, func(app *simring.App) {
		if byAddress {
			w.answerForSeeds(app, former[0])
		}
		w.reads("new")(app)
	})
	run(writer, func(app *simring.App) { require.NoError(t, app.Put("k", "newest")) })
	run("", w.reads("newest"))
}

func TestARunThatRemembersABridgeToTheLosingRecoveryFindsTheWinner(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(8), Arcs: 1, Settings: wire.Settings{Voters: 8, ArcPeers: 1000}})
	w.put("k", "before")
	loser := &side{slices.Clone(w.Peers[:4]), w.newSteward("k"), w.NewApp("shop")}
	winner := &side{slices.Clone(w.Peers[4:]), w.newSteward("k"), w.NewApp("shop")}
	routine := *winner.steward.trust.Charter()
	routine.Serial++
	require.NoError(t, winner.steward.trust.Adopt(new(w.Genesis.Sign(routine))))
	folder, bridged := t.TempDir(), false
	store := cachedir.Open(folder)
	loser.app.Client.UseStore(store)
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		located, ok := m.(*wire.Located)
		bridged = bridged || ok && to == loser.app.Host && lineage.Bridged(located.Lineage)
		return true
	}
	heal := w.Cut(func(from, to *sim.Host) bool {
		return slices.Contains(loser.hosts(), from) != slices.Contains(loser.hosts(), to)
	})
	for _, s := range []*side{loser, winner} {
		s.steward.publish(s.steward.plan().Revived)
	}
	loser.grow(t, w)
	loser.split(t, w)
	w.Run(10 * time.Minute)
	require.NoError(t, loser.app.Put("k", "loser's"))
	require.NoError(t, winner.app.Put("k", "winner's"))
	require.True(t, bridged, "set-up")
	loser.app.Process().Exit()
	store.Flush()
	file := *w.app.File
	file.Charters = slices.Concat(file.Charters, loser.steward.trust.Lacking(nil))
	winner.amend(t, func(c *wire.Charter) { c.Serial = 10 })

	heal()
	require.True(t, w.Await(20*time.Minute, func() bool {
		return !slices.ContainsFunc(loser.peers, func(p *simring.Peer) bool { return p.Trust.Charter().Serial < 10 })
	}), "set-up: the sides meet")
	w.runWith(&file, folder, w.reads("winner's"))
}

// Two leaked keys of four bridge to a cohort that never was, with a narrower arc and a later epoch than any true one.
func TestAnInventedCohortThatIsRememberedAndSilentHoldsUpNoLaterRun(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(8), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	w.put("k", "true")
	trust, err := identity.NewTrust(w.Genesis.Scheme, w.Genesis.Founding.Charter)
	require.NoError(t, err)
	start := w.Genesis.Founding.Cohorts[0]
	invented := start
	invented.Arc.Arc, invented.Epoch, invented.Voters = ring.ArcAt(w.app.Position("k"), 20), 1000, []wire.Member{{ID: wire.Key{1}, Public: true}}
	link := wire.Link{Cohort: start, End: wire.Cert{Vote: wire.BridgeVote(start.Hash(), invented.Hash()), Quorum: wire.Quorum{Signers: 3}}}
	for _, voter := range start.Voters[:2] {
		link.End.Quorum.Signatures = append(link.End.Quorum.Signatures, w.Peer(voter.ID).Signer.Sign(trust.Digest(lineage.PurposeBridge, &link.End.Vote)))
	}
	folder := t.TempDir()
	store, misled := cachedir.Open(folder), lineage.NewDirectory(trust, 4)
	misled.NeedsLineage = lineage.NeverHolds
	misled.UseStore(store, 4)
	_, err = misled.Learn(&wire.Lineage{Links: []wire.Link{link}, Cohort: invented})
	require.NoError(t, err)
	store.Flush()
	names := store.Names()
	require.Len(t, names, 1, "set-up")

	w.runWith(w.app.File, folder, w.reads("true"))
	require.NotContains(t, store.Names(), names[0])
}
