package node_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// world is a simulated ring that fails its test if any two certificates ever commit different
// things at one height of one cohort. Set RINGCOHORT_TEST_LOG to see the peers' logs.
type world struct {
	*simring.Ring
	t   testing.TB
	app *simring.App
	// pass, if set, may drop messages.
	pass func(from, to *sim.Host, m wire.Message) bool
	// forger, if set, is a liar whose own certificates may be made up.
	forger *sim.Host
}

func newWorld(t testing.TB, config simring.Config) *world {
	t.Helper()
	// RINGCOHORT_TEST_LOG prints the peers' logs; the gain was not measured. It is off because they bury the results. Turn it
	// on to trace one test. No journal entry covers it.
	if os.Getenv("RINGCOHORT_TEST_LOG") != "" {
		config.Log = os.Stderr
	}
	r, err := simring.New(config)
	require.NoError(t, err)
	w := &world{Ring: r, t: t, app: r.NewApp("shop")}
	type slot struct {
		cohort wire.Hash
		height uint64
	}
	committed := map[slot]wire.Hash{}
	r.Filter(func(from, to *sim.Host, m wire.Message) bool {
		for _, cert := range certsIn(m) {
			if cert != nil && cert.Vote.Commit != nil && from != w.forger {
				commit := *cert.Vote.Commit
				commit.Between = 0
				at, sum := slot{cert.Vote.Cohort, cert.Vote.Committed()}, wire.Sum("commit", &commit)
				if before, ok := committed[at]; ok && before != sum {
					t.Errorf("two different commits at height %d", at.height)
				}
				committed[at] = sum
			}
		}
		return w.pass == nil || w.pass(from, to, m)
	})
	r.Run(3 * time.Second)
	return w
}

func certsIn(m wire.Message) []*wire.Cert {
	switch m := m.(type) {
	case *wire.Proposal:
		return []*wire.Cert{m.Certified}
	case *wire.Chain:
		return []*wire.Cert{m.Commit, m.High}
	case *wire.Receipt:
		return []*wire.Cert{&m.Cert}
	}
	return nil
}

func servers(t *testing.T, n int) *world {
	t.Helper()
	return newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(n)})
}

// mixed has 45% of its peers behind NAT.
func mixed(n int) []simring.PeerConfig {
	peers := simring.Servers(n)
	for i := range peers {
		peers[i].NAT = i%20 >= 11
	}
	return peers
}

func (w *world) arcOf(p *simring.Peer, key string) (node.ArcStatus, bool) {
	for _, arc := range p.Node.Status().Arcs {
		if arc.Arc == ring.ArcAt(w.app.Position(key), uint8(len(arc.Arc)-1)).String() {
			return arc, true
		}
	}
	return node.ArcStatus{}, false
}

// arc is the newest view of a key's arc among the running peers.
func (w *world) arc(key string) (newest node.ArcStatus) {
	for _, p := range w.Peers {
		if !p.Up() {
			continue
		}
		if arc, ok := w.arcOf(p, key); ok && !arc.Copying &&
			(newest.Arc == "" || arc.Epoch > newest.Epoch || arc.Epoch == newest.Epoch && arc.Term > newest.Term) {
			newest = arc
		}
	}
	return newest
}

func (w *world) coordinator(key string) *simring.Peer { return w.Peer(w.arc(key).Coordinator) }

func (w *world) voters(key string) (voters []*simring.Peer) {
	for _, id := range w.arc(key).Voters {
		voters = append(voters, w.Peer(id))
	}
	return voters
}

func (w *world) put(key, value string) time.Duration {
	w.t.Helper()
	call := w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: key, Value: []byte(value)}}})
	_, err := call.Wait()
	require.NoError(w.t, err)
	return call.Took
}

func (w *world) expect(key, value string) {
	w.t.Helper()
	got, err := w.app.Get(key)
	require.NoError(w.t, err)
	require.Equal(w.t, value, string(got.Value), key)
}

func (w *world) expectRefused(app *simring.App, key string) {
	w.t.Helper()
	_, err := app.Get(key)
	require.Equal(w.t, client.CodeUnavailable, codeOf(err))
	require.Contains(w.t, []client.Code{client.CodeUnavailable, client.CodeOutcomeUnknown}, codeOf(app.Put(key, "refused")))
}

func codeOf(err error) client.Code {
	if failure, ok := errors.AsType[*client.Error](err); ok {
		return failure.Code
	}
	return ""
}

func (w *world) fill(n int) {
	w.t.Helper()
	var calls []*simring.Call
	for i := range n {
		calls = append(calls, w.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint("key", i), Value: fmt.Append(nil, "value", i)}}}))
	}
	for _, call := range calls {
		_, err := call.Wait()
		require.NoError(w.t, err)
	}
}

func (w *world) expectFilled(n int) {
	w.t.Helper()
	for i := range n {
		w.expect(fmt.Sprint("key", i), fmt.Sprint("value", i))
	}
}

// bank moves money between accounts until stopped. Each transfer also appends its number to a
// list, so that the audit can tell exactly which were applied.
type bank struct {
	*world
	calls   []*simring.Call
	moves   [][2]int
	stopped bool
}

const accounts, opening = 12, 1000

func account(i int) string { return fmt.Sprint("account", i) }

func (w *world) openBank(gap time.Duration) *bank {
	b := &bank{world: w}
	for i := range accounts {
		_, err := w.app.Do(client.Op{Kind: client.OpAdd, Key: account(i), Amount: opening})
		require.NoError(w.t, err)
	}
	tellers := []*simring.App{w.NewApp("shop"), w.NewApp("shop")}
	var next func()
	next = func() {
		if b.stopped {
			return
		}
		from := w.Rand().IntN(accounts)
		to := (from + 1 + w.Rand().IntN(accounts-1)) % accounts
		b.calls = append(b.calls, tellers[len(b.calls)%2].Go(client.Txn{Ops: []client.Op{
			{Kind: client.OpAdd, Key: account(from), Amount: -1, Min: new(int64(0))},
			{Kind: client.OpAdd, Key: account(to), Amount: 1},
			{Kind: client.OpAppend, Key: fmt.Sprint("log", from), Value: fmt.Append(nil, len(b.calls))},
		}}))
		b.moves = append(b.moves, [2]int{from, to})
		w.After(gap, next)
	}
	next()
	return b
}

// audit checks that every saved transfer was applied once and whole, and no refused one at all.
// It returns the share that were saved.
func (b *bank) audit() float64 {
	b.t.Helper()
	b.stopped = true
	b.Run(15 * time.Second)
	var logged []string
	for i := range accounts {
		reply, err := b.app.Do(client.Op{Kind: client.OpGet, Key: fmt.Sprint("log", i), Limit: 1000})
		require.NoError(b.t, err)
		require.False(b.t, reply.Results[0].More)
		for _, item := range reply.Results[0].Items {
			logged = append(logged, string(item.Value))
		}
	}
	var balances [accounts]int64
	saved, applied := 0, 0
	for i, call := range b.calls {
		require.True(b.t, call.Done)
		isApplied := slices.Contains(logged, fmt.Sprint(i))
		if codeOf(call.Err) != client.CodeOutcomeUnknown {
			require.Equal(b.t, call.Err == nil, isApplied, "transfer %d: %v", i, call.Err)
		}
		if call.Err == nil {
			saved++
		}
		if isApplied {
			applied++
			balances[b.moves[i][0]]--
			balances[b.moves[i][1]]++
		}
	}
	require.Len(b.t, logged, applied, "a transfer was applied twice")
	for i, change := range balances {
		got, err := b.app.Get(account(i))
		require.NoError(b.t, err)
		require.Equal(b.t, opening+change, got.Number, account(i))
	}
	return float64(saved) / float64(len(b.calls))
}
