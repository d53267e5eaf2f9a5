package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// littleRing is like those that the command's tests run in real time, where one loss is a wide one and positions fall by chance.
type littleRing struct {
	*world
	line   sim.Link
	hasNAT bool
	seats  int
	// live are the peers that should run.
	live []*simring.Peer
}

func newLittleRing(t *testing.T, seed uint64) *littleRing {
	settings := []wire.Settings{wire.DefaultSettings, {Voters: 4, ArcPeers: 64}, {Voters: 4, Standbys: 1, ArcPeers: 64}}[seed%3]
	r := &littleRing{line: sim.Link{RTT: time.Duration(1+seed%11) * time.Millisecond}, hasNAT: seed%2 == 0, seats: int(settings.Voters)}
	peers := make([]simring.PeerConfig, 4+seed/6%4)
	for i := range peers {
		peers[i] = simring.PeerConfig{Link: r.line, NAT: r.hasNAT && i > 1}
	}
	r.world = newWorld(t, simring.Config{World: sim.Config{Seed: seed}, Peers: peers, Arcs: 1, Settings: settings})
	r.live = slices.Clone(r.Peers)
	r.fill(5)
	return r
}

func (r *littleRing) runUpTo(most time.Duration) { r.Run(time.Duration(r.Rand().Int64N(int64(most)))) }

func (r *littleRing) join(nat bool) {
	r.live = append(r.live, r.Join(simring.PeerConfig{Link: r.line, NAT: nat}))
}

func (r *littleRing) forget(p *simring.Peer) {
	r.live = slices.DeleteFunc(r.live, func(other *simring.Peer) bool { return other == p })
}

// expectService has a new client write, and then lets some time pass.
func (r *littleRing) expectService() {
	file := *r.app.File
	file.Peers = nil
	for _, p := range r.live {
		if addr := p.Addr(); addr.Dial != "" {
			file.Peers = append(file.Peers, wire.Hint{ID: addr.ID, Addr: addr.Dial})
		}
	}
	app := r.Connect(&file, sim.HostConfig{Link: r.line})
	defer app.Kill()
	app.Timeout = 10 * time.Second
	require.NoError(r.t, app.Put("k", "v"))
	r.runUpTo(15 * time.Second)
}

func (r *littleRing) settled() bool {
	voters := r.Voters(0)
	return len(voters) == min(len(r.live), r.seats) && !slices.ContainsFunc(voters, func(p *simring.Peer) bool {
		arc := p.Holding(0)
		return !slices.Contains(r.live, p) || arc == nil || !arc.Current
	})
}

var everydayFaults = []struct {
	name   string
	strike func(r *littleRing, voter *simring.Peer)
}{
	{"join", func(r *littleRing, _ *simring.Peer) { r.join(r.hasNAT) }},
	{"restart", func(r *littleRing, p *simring.Peer) { p.Kill(); r.expectService(); p.Restart() }},
	{"stop", func(r *littleRing, p *simring.Peer) { p.Stop(time.Second); r.expectService(); p.Restart() }},
	{"pause", func(r *littleRing, p *simring.Peer) { p.Freeze(); r.expectService(); p.Thaw() }},
	{"cut", func(r *littleRing, p *simring.Peer) { heal := r.Partition(p.Host); r.expectService(); heal() }},
	{"wipe", func(r *littleRing, p *simring.Peer) { p.Wipe(); p.Restart(); r.expectService() }},
	{"death", func(r *littleRing, p *simring.Peer) {
		p.Kill()
		r.forget(p)
		r.expectService()
		r.join(r.hasNAT)
	}},
	{"leave", func(r *littleRing, p *simring.Peer) {
		r.forget(p)
		r.join(false)
		r.runUpTo(5 * time.Second)
		p.Leave()
		r.expectService()
	}},
	{"restart of all", func(r *littleRing, _ *simring.Peer) {
		killAll(r.live)
		for _, p := range r.live {
			r.runUpTo(500 * time.Millisecond)
			p.Restart()
		}
	}},
}

func TestSmallRingsGetOverEverydayFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newLittleRing(t, seed)
			for range 4 {
				r.expectService()
				voters := append(r.Voters(0), r.Coordinator(0), r.Coordinator(0))
				voter, fault := voters[r.Rand().IntN(len(voters))], everydayFaults[r.Rand().IntN(len(everydayFaults))]
				if !slices.ContainsFunc(r.live, func(p *simring.Peer) bool { return p != voter && p.Addr().Dial != "" }) {
					continue // nobody else could be dialled
				}
				t.Logf("%v: %s, %v", r.Elapsed(), fault.name, voter)
				fault.strike(r, voter)
				require.True(t, r.Await(time.Minute, r.settled), "every seat has a current voter")
			}
			r.expectService()
		})
	}
}
