// Package peertest runs a whole ring inside one process, on loopback and real disks, for tests
// and examples.
//
//	ring := peertest.Start(t, peertest.Config{})
//	client, err := ringcohort.Open(ring.AppFile)
package peertest

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"sort"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/internal/transport"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Config's zero value is four peers that all vote in each of two arcs.
type Config struct {
	Peers            int
	Voters, Standbys uint8
	// Depth makes 2^Depth arcs.
	Depth *uint8
	// LastSeatFirst numbers the first arc's voters from its last seat, so that half of them or fewer can be recovered if peer 0 is among them.
	LastSeatFirst bool
	// Tune may change a peer's options each time that it starts.
	Tune func(i int, options *peer.Options)
}

// Ring is a running ring.
type Ring struct {
	*steward.Ring
	Dir string
	// Running goes with Peers, and is nil for a stopped peer.
	Running []*peer.Peer

	config  Config
	network reserved
}

// Start is New for a test, and closes the ring when the test ends.
func Start(tb testing.TB, config Config) *Ring {
	tb.Helper()
	r, err := New(config)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() {
		if err := r.Close(); err != nil {
			tb.Error(err)
		}
	})
	return r
}

// New founds a ring in a temporary directory, and returns once every arc answers.
func New(config Config) (*Ring, error) {
	config.Peers = cmp.Or(config.Peers, 4)
	dir, err := os.MkdirTemp("", "ring")
	if err != nil {
		return nil, err
	}
	r := &Ring{Dir: dir, Running: make([]*peer.Peer, config.Peers), config: config, network: reserved{PacketNetwork: transport.Internet}}
	if err := r.start(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Ring) start() (err error) {
	plan := steward.Plan{
		Dir: r.Dir, Depth: cmp.Or(r.config.Depth, new(uint8(1))),
		Settings: wire.Settings{Voters: cmp.Or(r.config.Voters, 4), Standbys: r.config.Standbys, ArcPeers: wire.NarrowSettings.ArcPeers},
	}
	// A port that the kernel picked could go to anyone while its peer is stopped.
	var port int
	for i := range r.Running {
		if i%(blockSize-1) == 0 {
			var claim net.Listener
			port, claim = claimPorts(min(len(r.Running)-i, blockSize-1))
			r.network.listeners.Store(claim.Addr().String(), claim)
		}
		listener, err := r.network.Listen(loopback(port + i%(blockSize-1)))
		if err != nil {
			return err
		}
		r.network.listeners.Store(listener.Addr().String(), listener)
		plan.Addrs = append(plan.Addrs, listener.Addr().String())
	}
	if r.Ring, err = steward.MakeRing(plan); err != nil {
		return err
	}
	if r.config.LastSeatFirst {
		first := lineage.Cohort{Cohort: r.Founding.Cohorts[0]}
		sort.SliceStable(r.Peers, func(i, j int) bool { return first.Seat(r.Peers[i].ID) > first.Seat(r.Peers[j].ID) })
	}
	var starts errgroup.Group
	for i := range r.Running {
		starts.Go(func() error { return r.Restart(i) })
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return steward.AwaitArcs(ctx, r.App, nil)
}

// Stop ends peer i without warning the others.
func (r *Ring) Stop(i int) error {
	p := r.Running[i]
	if p == nil {
		return nil
	}
	r.Running[i] = nil
	return p.Close()
}

// Restart starts peer i from its home, stopping it first if need be.
func (r *Ring) Restart(i int) (err error) {
	if err := r.Stop(i); err != nil {
		return err
	}
	options := peer.Options{Home: r.Peers[i].Home, Network: &r.network}
	if r.config.Tune != nil {
		r.config.Tune(i, &options)
	}
	r.Running[i], err = peer.Start(options)
	return err
}

// Close stops every peer and deletes the ring's files.
func (r *Ring) Close() (err error) {
	for i := range r.Running {
		err = errors.Join(err, r.Stop(i))
	}
	for _, listener := range r.network.listeners.Range {
		listener.(net.Listener).Close()
	}
	return errors.Join(err, os.RemoveAll(r.Dir))
}

// Network is the real one, but waits for a port that this process has just closed.
func Network() transport.PacketNetwork { return &reserved{PacketNetwork: transport.Internet} }

// reserved holds ports from when they go into the charter until their peers start.
type reserved struct {
	transport.PacketNetwork
	listeners sync.Map
}

func (n *reserved) Listen(addr string) (net.Listener, error) {
	if listener, ok := n.listeners.LoadAndDelete(addr); ok {
		return listener.(net.Listener), nil
	}
	return onceFree(n.PacketNetwork.Listen, addr)
}

func (n *reserved) ListenPacket(addr string) (transport.PacketConn, error) {
	return onceFree(n.PacketNetwork.ListenPacket, addr)
}
