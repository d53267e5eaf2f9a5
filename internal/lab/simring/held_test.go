package simring_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A busy arc's new coordinator refuses work for about this long, while it serves what it was left.
func TestAWriteIsHeldWhileANewCoordinatorCatchesUp(t *testing.T) {
	t.Parallel()
	const overload = 2 * time.Second
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 64}})
	require.NoError(t, err)
	app := r.NewApp("shop")
	require.NoError(t, app.Put("first", "v"))
	r.Coordinator(0).PowerOff()
	require.NoError(t, app.Put("second", "v"))
	put := func(n int) *simring.Call {
		return app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint("k", n), Value: []byte("v")}}})
	}
	ends := r.Elapsed() + overload
	for _, p := range r.Peers {
		p.Intercept(func(to host.Addr, m wire.Message) wire.Message {
			receipt, ok := m.(*wire.Receipt)
			if !ok || p.Elapsed() >= ends {
				return m
			}
			p.Process().After(ends-p.Elapsed(), func() { p.Process().Send(to, receipt) })
			refusal := &wire.Refusal{Reason: wire.ReasonOverloaded}
			for _, proven := range receipt.Results {
				refusal.Requests = append(refusal.Requests, proven.Result.Ticket.Body)
			}
			return refusal
		})
	}
	const backlog = 20
	for n := range backlog {
		put(n)
	}
	r.Run(400 * time.Millisecond)
	held := put(backlog)
	r.Run(200 * time.Millisecond)
	got, err := r.NewApp("shop").Get(fmt.Sprint("k", backlog))
	require.NoError(t, err)
	require.Less(t, r.Elapsed(), ends, "set-up")
	require.Zero(t, got.Version, "set-up: the last write is held")
	_, err = held.Wait()
	require.NoError(t, err)
}

// While its coordinator is silent, clients turn to other voters, whose entries it must take.
func TestAHotAccountIsNotFrozenThoughItsCoordinatorPausesAsAnotherArcDies(t *testing.T) {
	s := newShop(t, 8, simring.Servers(48))
	arcs := ring.Divide(3)
	hot, living, dead := s.keyIn(arcs[0]), s.keyIn(arcs[1]), s.keyIn(arcs[4])
	trade := func(length time.Duration) {
		for end := s.Elapsed() + length; s.Elapsed() < end; s.Run(40 * time.Millisecond) {
			other := []string{living, dead}[s.Rand().IntN(2)]
			s.app.Go(client.Txn{Ops: []client.Op{addTo(hot), addTo(other)}})
		}
	}
	trade(5 * time.Second)
	s.Partition(simring.Hosts(s.Voters(arcs[4].Start)[:4]...)...)
	coordinator := s.Coordinator(arcs[0].Start)
	coordinator.Freeze()
	trade(time.Second)
	coordinator.Thaw()
	trade(2 * time.Second)
	_, err := s.NewApp("shop").Get(hot)
	require.NoError(t, err)
}
