package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const storedKey = "{g}k"

// simulated is a ring of real nodes, with an app that has stored one key.
func simulated(t *testing.T, machine sim.HostConfig) (*simring.Ring, *simring.App) {
	r, err := simring.New(simring.Config{Peers: simring.Servers(24)})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	app := r.Connect(r.Genesis.App("shop"), machine)
	require.NoError(t, app.Put(storedKey, "v"))
	r.Run(time.Second)
	return r, app
}

func timedGet(t *testing.T, app *simring.App) time.Duration {
	call := app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: storedKey}}})
	reply, err := call.Wait()
	require.NoError(t, err)
	require.True(t, reply.Results[0].Found)
	return call.Took
}

func TestPagesGetPastACoordinatorThatIgnoresReads(t *testing.T) {
	t.Parallel()
	r, app := simulated(t, sim.HostConfig{})
	censor := r.Coordinator(app.Position(storedKey))
	r.Filter(func(_, to *sim.Host, m wire.Message) bool {
		_, read := m.(*wire.Read)
		return !read || to != censor.Host
	})
	var found []string
	var collect func(client.Page, error)
	collect = func(page client.Page, err error) {
		require.NoError(t, err)
		for _, entry := range page.Entries {
			found = append(found, entry.Key)
		}
		if page.Next != "" {
			app.Client.Scan(page.Next, 0, 2*time.Second, collect)
		}
	}
	app.Client.List("g", "", 0, 2*time.Second, collect)
	app.Client.Scan("", 0, 2*time.Second, collect)
	r.Run(10 * time.Second)
	require.Equal(t, []string{storedKey, storedKey}, found)
}

func TestReadsDoNotWaitForANewCoordinator(t *testing.T) {
	t.Parallel()
	r, app := simulated(t, sim.HostConfig{})
	dead := r.Coordinator(app.Position(storedKey))
	dead.PowerOff()
	timedGet(t, app)
	require.Equal(t, dead, r.Coordinator(app.Position(storedKey)))
}

func TestALostReadIsSentAgainThoughPatienceIsLongerThanItsTimeout(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(*simring.App, func(error)){
		"get": func(app *simring.App, done func(error)) {
			get := client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: storedKey}}}
			app.Client.Do(get, 2*time.Second, func(_ client.Reply, err error) { done(err) })
		},
		"page": func(app *simring.App, done func(error)) {
			app.Client.List("g", "", 0, 2*time.Second, func(_ client.Page, err error) { done(err) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, app := simulated(t, sim.HostConfig{})
			app.SetLink(sim.Link{RTT: 5 * time.Second})
			app.Timeout = time.Minute
			for range 20 {
				timedGet(t, app)
			}
			app.SetLink(sim.Link{RTT: 80 * time.Millisecond})
			r.Run(10 * time.Second)
			lostUntil := r.Elapsed() + 500*time.Millisecond
			r.Filter(func(from, _ *sim.Host, _ wire.Message) bool { return from != app.Host || r.Elapsed() > lostUntil })
			var errs []error
			read(app, func(err error) { errs = append(errs, err) })
			r.Run(3 * time.Second)
			require.Equal(t, []error{nil}, errs)
		})
	}
}

func TestAClientNeedsNoConnection(t *testing.T) {
	t.Parallel()
	_, app := simulated(t, sim.HostConfig{})
	timedGet(t, app)
	require.Zero(t, app.Traffic().Handshakes)
	require.LessOrEqual(t, app.Traffic().Dials, uint64(3), "only the seeds that it asks first")
}

func TestANetworkWithoutUDPCostsTimeOnlyAtFirst(t *testing.T) {
	t.Parallel()
	_, app := simulated(t, sim.HostConfig{BlocksUDP: true})
	packets := app.Traffic().PacketsOut
	require.Less(t, timedGet(t, app), 170*time.Millisecond)
	require.Equal(t, packets, app.Traffic().PacketsOut)
}

func TestALargeValueNeedsNoConnection(t *testing.T) {
	t.Parallel()
	r, writer := simulated(t, sim.HostConfig{})
	require.NoError(t, writer.Put(storedKey, string(make([]byte, 100_000))))
	reader := r.NewApp("shop")
	timedGet(t, reader)
	require.Zero(t, reader.Traffic().Handshakes)
	require.LessOrEqual(t, reader.Traffic().Dials, uint64(3), "only the seeds that it asks first")
	require.Less(t, timedGet(t, reader), 170*time.Millisecond)
}

func TestNewClientsTransfersDoNotLockAMuchReadAccount(t *testing.T) {
	t.Parallel()
	r, reader := simulated(t, sim.HostConfig{})
	hot, other := "hot", "a"
	for r.Arc(reader.Position(other)).Arc == r.Arc(reader.Position(hot)).Arc {
		other += "a"
	}
	var reads, transfers []*simring.Call
	for i := range 600 {
		reads = append(reads, reader.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: hot}}}))
		if i >= 200 && i%10 == 0 {
			transfers = append(transfers, r.NewApp("shop").Go(client.Txn{Ops: []client.Op{
				{Kind: client.OpAdd, Key: other, Amount: -1}, {Kind: client.OpAdd, Key: hot, Amount: 1},
			}}))
		}
		r.Run(10 * time.Millisecond)
	}
	for _, call := range append(transfers, reads[200:]...) {
		_, err := call.Wait()
		require.NoError(t, err)
	}
	for _, read := range reads[200:] {
		require.Less(t, read.Took, 300*time.Millisecond, "it waited for an intent")
	}
	balance, err := reader.Get(hot)
	require.NoError(t, err)
	require.EqualValues(t, len(transfers), balance.Number)
}

func TestAFloodIsRefusedUnsentOnceTheArcFallsBehind(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(4)
	for i := range peers {
		peers[i].Sync = 400 * time.Millisecond
	}
	r, err := simring.New(simring.Config{Peers: peers, Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 4}})
	require.NoError(t, err)
	r.Run(30 * time.Second)
	app := r.NewApp("shop")
	require.NoError(t, app.Put("warm", "up"))
	r.Run(time.Second)
	require.NoError(t, app.Put("warm", "again")) // the next write waits for this one's last sync
	app.Timeout = 2400 * time.Millisecond
	add := client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: "n", Amount: 1}}}
	calls := []*simring.Call{app.Go(add)}
	_, err = calls[0].Wait()
	require.NoError(t, err)
	require.Greater(t, calls[0].Took, app.Timeout/3, "set-up")
	for range 30 {
		for range 100 {
			calls = append(calls, app.Go(add))
		}
		r.Run(10 * time.Millisecond)
	}
	var applied, atOnce int64
	for _, call := range calls {
		if _, err := call.Wait(); err == nil {
			applied++
			continue
		}
		require.ErrorIs(t, call.Err, &client.Error{Code: client.CodeUnavailable})
		require.LessOrEqual(t, call.Took, app.Timeout/4)
		if call.Took == 0 {
			atOnce++
		}
	}
	require.Greater(t, atOnce, int64(1000))
	counter, err := app.Get("n")
	require.NoError(t, err)
	require.Equal(t, applied, counter.Number)
}
