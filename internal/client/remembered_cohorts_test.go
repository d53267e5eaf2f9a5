package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/cachedir"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// runWith is a short-lived program that keeps its cohorts in a folder. It gives its one request's round trips.
func runWith(t *testing.T, r *simring.Ring, folder string, op client.Op) (client.Reply, float64) {
	app, store := r.NewApp("shop"), cachedir.Open(folder)
	app.Client.UseStore(store)
	call := app.Go(client.Txn{Ops: []client.Op{op}})
	reply, err := call.Wait()
	require.NoError(t, err)
	app.Process().Exit()
	store.Flush()
	return reply, float64(call.Took) / float64(roundTrip)
}

func replaceCoordinator(t *testing.T, r *simring.Ring) {
	epoch := r.Arc(0).Epoch
	r.Coordinator(0).PowerOff()
	require.True(t, r.RunUntil(3*time.Minute, func() bool { return r.Arc(0).Epoch > epoch }))
	r.Run(5 * time.Second)
}

func TestARememberedCohortSavesTheLookup(t *testing.T) {
	t.Parallel()
	r, folder := grownRing(t, 26, 1), t.TempDir()
	runWith(t, r, folder, addOne("account"))
	_, trips := runWith(t, r, folder, getOp("account"))
	require.Less(t, trips, 2.5)
	_, trips = runWith(t, r, folder, addOne("account"))
	require.Less(t, trips, 4.6)

	replaceCoordinator(t, r)
	for balance := range int64(2) {
		reply, _ := runWith(t, r, folder, addOne("account"))
		require.Equal(t, 3+balance, reply.Results[0].Number)
		receipt, err := reply.Receipt.MarshalJSON()
		require.NoError(t, err)
		_, err = client.VerifyReceipt(sim.Scheme, r.Genesis.App("shop"), receipt)
		require.NoError(t, err)
	}
}

// The second ring is the first as it was before its handoff, as if every home had been restored.
func TestACohortThatTheRingHasForgottenHoldsUpNoLaterRun(t *testing.T) {
	t.Parallel()
	for _, op := range []client.Op{getOp("account"), addOne("account")} {
		r, folder := grownRing(t, 26, 1), t.TempDir()
		replaceCoordinator(t, r)
		runWith(t, r, folder, op)
		runWith(t, grownRing(t, 26, 1), folder, op)
	}
}

func TestAFirstContactTakesThreeRoundTripsToReadAndFiveToWrite(t *testing.T) {
	t.Parallel()
	r := grownRing(t, 80, 8)
	require.Less(t, medianTrips(t, r, sim.HostConfig{}, getOp), 3.6)
	require.Less(t, medianTrips(t, r, sim.HostConfig{}, addOne), 5.7)

	// A voter that restarts has every arc's coordinator again after its first few turns of gossip.
	voter := r.Coordinator(0)
	voter.Restart()
	r.Run(10 * time.Second)
	asker, named := r.NewApp("shop"), map[ring.Position]wire.Key{}
	r.Filter(func(_, to *sim.Host, m wire.Message) bool {
		if located, ok := m.(*wire.Located); ok && to == asker.Host && located.Named > 0 {
			named[located.Position] = located.Hints[0].ID
		}
		return true
	})
	far := slices.DeleteFunc(ring.Divide(3), func(arc ring.Arc) bool { return arc.Start < 3<<61 || arc.Start > 5<<61 })
	for _, arc := range far {
		asker.Process().Send(host.Addr{ID: voter.ID(), Dial: voter.Addr().Dial}, &wire.Locate{Position: arc.Start, Known: lineage.Brief, Wants: wire.WantsShort})
	}
	r.Run(300 * time.Millisecond)
	for _, arc := range far {
		require.Equal(t, r.Coordinator(arc.Start).ID(), named[arc.Start], fmt.Sprint(arc))
	}
}

func TestARememberedCohortServesOnlyOnceASeedHasAnswered(t *testing.T) {
	t.Parallel()
	r, folder := grownRing(t, 26, 1), t.TempDir()
	runWith(t, r, folder, addOne("account"))
	silent := true
	r.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		_, isSwap := m.(*wire.CheckpointSwap)
		return !isSwap || !silent
	})
	app, store := r.NewApp("shop"), cachedir.Open(folder)
	defer store.Flush()
	app.Client.UseStore(store)
	app.Timeout = 20 * time.Second
	_, err := app.Get("account")
	require.ErrorIs(t, err, &client.Error{Code: client.CodeUnavailable})
	r.Run(2 * time.Minute)
	silent = false
	got, err := app.Get("account")
	require.NoError(t, err)
	require.EqualValues(t, 1, got.Number)
}

func TestACutAtItsStartHoldsUpNoRunThatRemembersAnotherArc(t *testing.T) {
	t.Parallel()
	r, folder := grownRing(t, 52, 2), t.TempDir()
	app, store := r.NewApp("shop"), cachedir.Open(folder)
	defer store.Flush()
	runWith(t, r, folder, getOp(keyInHalf(app, 0, "k")))
	app.Client.UseStore(store)
	r.Filter(func(from, to *sim.Host, _ wire.Message) bool { return from != app.Host && to != app.Host })
	listed := false
	app.Client.List(keyInHalf(app, 1, "g"), "", 0, time.Minute, func(_ client.Page, err error) { listed = err == nil })
	r.Run(15 * time.Second)
	r.Filter(nil)
	require.True(t, r.RunUntil(10*time.Second, func() bool { return listed }))
}

// Each run finds the folder as any earlier one left it, with files cut, changed, renamed or swapped, while the ring splits and changes its voters.
func TestNoStaleOrDamagedFolderCostsARunItsAnswer(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(6), Arcs: 1, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 4}})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	type file struct{ name, contents []byte }
	var past []file
	random, balances := rand.New(rand.NewPCG(1, 1)), map[string]int64{}
	for run := range 160 {
		if run%10 == 9 {
			r.Join(simring.PeerConfig{})
			r.Run(10 * time.Minute)
		}
		folder := t.TempDir()
		store := cachedir.Open(folder)
		for range min(len(past), 4) {
			f := past[random.IntN(len(past))]
			name, contents := slices.Clone(f.name), slices.Clone(f.contents)
			switch random.IntN(8) {
			case 0:
				name[random.IntN(len(name))] ^= 1 << random.IntN(8)
			case 1:
				contents[random.IntN(len(contents))] ^= 1 << random.IntN(8)
			case 2:
				contents = contents[:random.IntN(len(contents))]
			case 3:
				contents = past[random.IntN(len(past))].contents
			}
			store.Put(name, contents)
		}
		store.Flush()
		key := fmt.Sprint("account", random.IntN(8))
		balances[key]++
		for _, op := range []client.Op{addOne(key), getOp(key)} {
			reply, _ := runWith(t, r, folder, op)
			require.Equal(t, balances[key], reply.Results[0].Number, "run %d", run)
			if reply.Receipt != nil {
				receipt, err := reply.Receipt.MarshalJSON()
				require.NoError(t, err)
				_, err = client.VerifyReceipt(sim.Scheme, r.Genesis.App("shop"), receipt)
				require.NoError(t, err, "run %d", run)
			}
		}
		for _, name := range store.Names() {
			if contents := store.Get(name); len(contents) > 0 {
				past = append(past, file{name, contents})
			}
		}
	}
	require.NotEqual(t, r.Arc(0).Cohort, r.Arc(1<<62).Cohort, "set-up: the ring has split twice")
}
