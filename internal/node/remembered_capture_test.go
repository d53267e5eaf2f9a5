package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/cachedir"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The keys of a former cohort have leaked. Their holders serve whoever comes, and hide the checkpoint that retired them.
func TestARememberedCohortHidesNoCheckpointFromANewRun(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(8), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 1000}})
	former := w.voters("k")
	file := *w.app.File
	file.Peers = nil
	for _, p := range w.Peers {
		if !slices.Contains(former, p) {
			file.Peers = append(file.Peers, wire.Hint{ID: p.ID(), Addr: p.Addr().Dial})
		}
	}
	run := func(folder string, use func(*simring.App)) {
		app, store := w.Connect(&file, sim.HostConfig{}), cachedir.Open(folder)
		defer store.Flush()
		app.Client.UseStore(store)
		use(app)
		app.Process().Exit()
	}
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
	expect := func(value string) func(*simring.App) {
		return func(app *simring.App) {
			got, err := app.Get("k")
			require.NoError(t, err)
			require.Equal(t, value, string(got.Value))
		}
	}
	run("", expect("new"))
	run(reader, expect("new"))
	run(writer, func(app *simring.App) { require.NoError(t, app.Put("k", "newest")) })
	run("", expect("newest"))
}
