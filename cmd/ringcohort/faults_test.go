//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	thinkTime = 40 * time.Millisecond
	// comeback bounds only a hang. How soon a ring recovers is the lab's to measure.
	comeback = time.Minute
)

// trial is a ring of real processes, and the apps that use it.
type trial struct {
	terminal
	ring  *steward.Ring
	peers []*exec.Cmd
	began time.Time

	traffic context.Context
	apps    sync.WaitGroup
	mu      sync.Mutex
	// answers counts each app's answered requests.
	answers  map[string]int
	refusals int
	history  map[string][]porcupine.Operation
}

func (t *trial) startPeer(i int) {
	t.peers[i] = t.command("peer --home " + t.ring.Peers[i].Home)
	t.peers[i].Stderr = new(strings.Builder)
	require.NoError(t, t.peers[i].Start())
}

func (t *trial) killPeer(i int) {
	require.NoError(t, t.peers[i].Process.Kill())
	require.EqualError(t, t.peers[i].Wait(), "signal: killed", "peer %d ended by itself: %v", i, t.peers[i].Stderr)
}

func (t *trial) now() int64 { return int64(time.Since(t.began)) }

// repeat runs an app's request until the traffic ends. Only a retryable error is allowed.
func (t *trial) repeat(app string, request func() error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.answers[app] = 0
	t.apps.Go(func() {
		for ; t.traffic.Err() == nil; time.Sleep(rand.N(2 * thinkTime)) {
			err := request()
			t.mu.Lock()
			if err == nil {
				t.answers[app]++
			} else if t.refusals++; !errors.Is(err, ringcohort.ErrUnavailable) && !errors.Is(err, ringcohort.ErrOutcomeUnknown) {
				t.Errorf("%s: %v", app, err)
			}
			t.mu.Unlock()
		}
	})
}

// awaitAnswers waits until every app has had a few more.
func (t *trial) awaitAnswers() {
	t.mu.Lock()
	before := maps.Clone(t.answers)
	t.mu.Unlock()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		t.mu.Lock()
		defer t.mu.Unlock()
		for app, count := range before {
			assert.Greater(c, t.answers[app], count+3, app)
		}
	}, comeback, thinkTime)
}

// strike takes peers away for longer than a request may last, and waits for the apps to recover.
func (t *trial) strike(killed, frozen int) {
	victims := rand.Perm(len(t.peers))
	signal := func(signal syscall.Signal) {
		for _, i := range victims[killed : killed+frozen] {
			require.NoError(t, t.peers[i].Process.Signal(signal))
		}
	}
	signal(syscall.SIGSTOP)
	for _, i := range victims[:killed] {
		t.killPeer(i)
	}
	time.Sleep(frontTimeout + rand.N(time.Second))
	signal(syscall.SIGCONT)
	for _, i := range victims[:killed] {
		t.startPeer(i)
	}
	t.awaitAnswers()
}

// newTrial founds a ring, and lets prepare change its homes before they first run.
func newTrial(test *testing.T, peers int, prepare ...func(*trial)) *trial {
	t := &trial{
		terminal: terminal{test, test.TempDir()}, peers: make([]*exec.Cmd, peers), began: time.Now(),
		answers: map[string]int{}, history: map[string][]porcupine.Operation{},
	}
	plan, port := steward.Plan{Dir: t.dir, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 16}, Depth: new(uint8(2))}, freePorts(peers)
	for i := range peers {
		plan.Addrs = append(plan.Addrs, fmt.Sprint("127.0.0.1:", port+i))
	}
	var err error
	t.ring, err = steward.MakeRing(plan)
	require.NoError(t, err)
	for _, prepare := range prepare {
		prepare(t)
	}
	for i := range peers {
		t.startPeer(i)
		t.Cleanup(func() { t.killPeer(i) })
	}
	ctx, cancel := context.WithTimeout(t.Context(), comeback)
	defer cancel()
	require.NoError(t, steward.AwaitArcs(ctx, t.ring.App, nil))
	return t
}

func TestEveryFrontKeepsItsPromisesWhilePeersAreKilled(test *testing.T) {
	t := newTrial(test, 5)
	app, keys := t.ring.App, []string{"a", "b"}
	db, web, resp := goFront{connect(test, app)}, newHTTPFront(test, app), newRedisFront(test, app)
	gateways := []httpFront{web, newHTTPFront(test, app)}
	insist := func(request func() error) {
		require.Eventually(t, func() bool { return request() == nil }, comeback, thinkTime)
	}
	for _, key := range tallies {
		insist(func() error { _, err := db.Add(t.Context(), key, 0); return err })
	}

	traffic, stopTraffic := context.WithCancel(t.Context())
	t.traffic = traffic
	t.Cleanup(t.apps.Wait)
	defer stopTraffic()
	watchers, stopWatching := t.watch(db, web, keys[0])
	defer stopWatching()
	for name, via := range map[string]front{"Go": db, "HTTP": web, "Redis": resp} {
		for _, key := range keys {
			t.useValue(name, via, key)
		}
	}
	bank := t.useBank(db, resp, gateways)
	t.useScans(db)
	t.useTriplets(resp)

	t.awaitAnswers()
	t.strike(1, 0)
	t.strike(0, 1)
	t.strike(len(t.peers), 0)
	t.strike(1, 2)
	stopTraffic()
	t.apps.Wait()

	require.Equal(t, bank.begun.Load(), bank.saved.Load())
	for _, key := range append(tallies, "{bank}moves") {
		var got string
		insist(func() (err error) { got, err = resp.get(key); return err })
		require.Equal(t, fmt.Sprint(bank.saved.Load()), got, key)
	}
	insist(func() error {
		got, err := db.get(keys[0])
		if err == nil && (watchers[0].latest.Load() != got || watchers[1].latest.Load() != got) {
			return errors.New("a watch is behind")
		}
		return err
	})
	stopWatching()
	for _, value := range watchers[1].seen {
		require.True(t, value == "" || slices.ContainsFunc(t.history[keys[0]], func(op porcupine.Operation) bool { return op.Input == value }), value)
	}
	for _, key := range keys {
		t.Logf("%s has a history of %d", key, len(t.history[key]))
		require.Equal(t, porcupine.Ok, linearizable(t.history[key]), key)
	}
	require.NotZero(t, t.refusals)
	t.Logf("%d refusals, %d and %d states watched, and these answers: %v", t.refusals, len(watchers[0].seen), len(watchers[1].seen), t.answers)
}
