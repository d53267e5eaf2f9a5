package simring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
)

func (s *shop) keyIn(arc ring.Arc) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("account", i); arc.Contains(s.app.Position(key)) {
			return key
		}
	}
}

func TestAHotAccountIsNotFrozenByTransfersToADeadArc(t *testing.T) {
	s := newShop(t, 8, simring.Servers(48))
	arcs := ring.Divide(3)
	hot, living, dead := s.keyIn(arcs[0]), s.keyIn(arcs[1]), s.keyIn(arcs[4])
	transfer := func(to string) *simring.Call {
		return s.app.Go(client.Txn{Ops: []client.Op{
			{Kind: client.OpAdd, Key: hot, Amount: -1, Min: new(int64(0))}, {Kind: client.OpAdd, Key: to, Amount: 1},
		}})
	}
	_, err := s.app.Do(client.Op{Kind: client.OpAdd, Key: hot, Amount: 100_000})
	require.NoError(t, err)
	var calls, reads []*simring.Call
	trade := func(length time.Duration) {
		for end := s.Elapsed() + length; s.Elapsed() < end; s.Run(100 * time.Millisecond) {
			transfer(dead)
			calls = append(calls, transfer(living))
			reads = append(reads, s.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: hot}}}))
		}
	}
	trade(10 * time.Second)
	s.Partition(simring.Hosts(s.Voters(arcs[4].Start)[:4]...)...)
	trade(time.Minute)
	s.Run(6 * time.Second)
	_, err = s.app.Get(dead)
	require.Error(t, err)
	for _, call := range slices.Concat(calls, reads) {
		require.NoError(t, call.Err)
	}
}

func TestOneLostArcMakesTransfersWaryOfTheOthers(t *testing.T) {
	s := newShop(t, 8, simring.Servers(48))
	arcs := ring.Divide(3)
	account, lost, untried := s.keyIn(arcs[0]), s.keyIn(arcs[3]), s.keyIn(arcs[5])
	transfer := func() error {
		_, err := s.app.Do(client.Op{Kind: client.OpAdd, Key: account, Amount: -1}, client.Op{Kind: client.OpAdd, Key: untried, Amount: 1})
		return err
	}
	require.NoError(t, transfer())
	s.Run(5 * time.Second)
	heal := s.Partition(simring.Hosts(slices.Concat(s.Voters(arcs[3].Start)[:3], s.Voters(arcs[5].Start)[:3])...)...)
	_, err := s.app.Get(lost)
	require.Error(t, err)
	require.ErrorIs(t, transfer(), &client.Error{Code: client.CodeUnavailable})
	got, err := s.app.Get(account)
	require.NoError(t, err)
	require.EqualValues(t, -1, got.Number)

	heal()
	s.Run(10 * time.Second)
	require.NoError(t, transfer())
}
