package liars_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	voters, faults = 19, 6
	// briskWrite is three round trips and some slack.
	briskWrite = 300 * time.Millisecond
)

// world is a ring whose peers can be told to lie. Set RINGCOHORT_TEST_LOG to see their logs.
type world struct {
	*simring.Ring
	t              *testing.T
	writer, reader *simring.App
	lies           map[wire.Key]string
	liars          []*liars.Liar
	rounds         int64
}

// newWorld has one arc, unless the config says otherwise.
func newWorld(t *testing.T, config simring.Config) *world {
	t.Helper()
	w := &world{t: t, lies: map[wire.Key]string{}}
	// RINGCOHORT_TEST_LOG prints the peers' logs; the gain was not measured. It is off because they bury the results. Turn it
	// on to trace one test. No journal entry covers it.
	if os.Getenv("RINGCOHORT_TEST_LOG") != "" {
		config.Log = os.Stderr
	}
	config.Settings = wire.Settings{Voters: voters, Standbys: 7, ArcPeers: 1000}
	for i := range config.Peers {
		config.Peers[i].Wrap = w.wrap
	}
	var err error
	w.Ring, err = simring.New(config)
	require.NoError(t, err)
	w.writer, w.reader = w.NewApp("shop"), w.NewApp("shop")
	// Each liar in a row of coordinators costs a failover.
	w.writer.Timeout, w.reader.Timeout = time.Minute, time.Minute
	w.Run(3 * time.Second)
	return w
}

func servers(t *testing.T, n int) *world {
	t.Helper()
	return newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(n)})
}

func (w *world) wrap(p *simring.Peer, h host.Host, build func(host.Host) host.Machine) host.Machine {
	liar := liars.Wrap(liars.Config{
		Trust: p.Trust, Signer: p.Signer,
		Behaviour:  func() string { return w.lies[p.ID()] },
		Accomplice: func(id wire.Key) bool { return w.lies[id] != "" },
	}, h, build)
	w.liars = append(w.liars, liar)
	return liar
}

func (w *world) corrupt(behaviour string, peers []*simring.Peer) []*simring.Peer {
	for _, p := range peers {
		w.lies[p.ID()] = behaviour
	}
	return peers
}

// nextCoordinators are the present coordinator and those whose turns follow: the worst f to lie.
func (w *world) nextCoordinators() []*simring.Peer {
	return slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool { return p.Addr().Dial == "" })[:faults]
}

// edited is a proposal of another block.
func edited(p *wire.Proposal, edit func(*wire.Block)) *wire.Proposal {
	other := *p
	edit(&other.Block)
	return &other
}

func (w *world) liesTold() (total int) {
	for _, liar := range w.liars {
		total += liar.Lies
	}
	return total
}

// round writes from one client and checks what another reads, and gives the longer of their times.
func (w *world) round() time.Duration {
	w.t.Helper()
	w.rounds++
	value := fmt.Append(nil, "value", w.rounds)
	call := w.writer.Go(client.Txn{Ops: []client.Op{
		{Kind: client.OpPut, Key: "{g}value", Value: value}, {Kind: client.OpAdd, Key: "{g}count", Amount: 1},
	}})
	_, err := call.Wait()
	require.NoError(w.t, err)
	read := w.reader.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: "{g}value"}, {Kind: client.OpGet, Key: "{g}count"}}})
	reply, err := read.Wait()
	require.NoError(w.t, err)
	require.Equal(w.t, value, reply.Results[0].Value)
	require.Equal(w.t, w.rounds, reply.Results[1].Number, "every write is applied exactly once")
	return max(call.Took, read.Took)
}

// serve does rounds for a time, and gives their times in order of length.
func (w *world) serve(d time.Duration) (took []time.Duration) {
	w.t.Helper()
	for end := w.Elapsed() + d; w.Elapsed() < end; w.Run(200 * time.Millisecond) {
		took = append(took, w.round())
	}
	slices.Sort(took)
	return took
}

// expectNobodyFramed checks that no peer holds evidence against an honest one.
func (w *world) expectNobodyFramed() {
	w.t.Helper()
	for _, p := range w.Peers {
		for _, id := range p.Node.Status().Barred {
			require.NotEmpty(w.t, w.lies[id], "%v bars honest %v", p, w.Peer(id))
		}
	}
}

func (w *world) seated(peers []*simring.Peer) (count int) {
	for _, p := range w.Voters(0) {
		if slices.Contains(peers, p) {
			count++
		}
	}
	return count
}
