package simring_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// requireNoFailure runs some streams on two keys in different arcs, for 40 s in each of many worlds, since only some have a backlog.
func requireNoFailure(t *testing.T, load func(s *shop, x, y string) *stream) {
	for seed := range uint64(64) {
		s := seededShop(t, 1+seed, 4, simring.Servers(24))
		sent := load(s, s.keyIn(ring.Divide(2)[0]), s.keyIn(ring.Divide(2)[1]))
		s.Run(40 * time.Second)
		var failed []error
		for _, call := range sent.calls {
			if _, err := call.Wait(); err != nil {
				require.ErrorContains(t, err, "the timeout")
				failed = append(failed, err)
			}
		}
		if len(failed) > 0 {
			require.Less(t, len(failed), len(sent.calls), "set-up: nothing commits")
			require.NoError(t, failed[0], "some timed out while others committed")
		}
	}
}

func TestContendedWritesCommitThoughNobodyTellsOfDeadlocks(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R1200", "some timed out while others committed") {
		return
	}
	requireNoFailure(t, func(s *shop, x, y string) *stream {
		s.Filter(func(_, _ *sim.Host, m wire.Message) bool {
			_, isShortcut := m.(*wire.Shortcut)
			return !isShortcut
		})
		puts := []client.Op{{Kind: client.OpPut, Key: x, Value: []byte("v")}, {Kind: client.OpPut, Key: y, Value: []byte("v")}}
		s.every(1200*time.Millisecond, s.NewApp("shop"), puts...)
		return s.every(1200*time.Millisecond, s.app, puts...)
	})
}

func TestAuditsFailNoPayment(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "J47", "kept the keys busy until the timeout") {
		return
	}
	requireNoFailure(t, func(s *shop, x, y string) *stream {
		s.every(100*time.Millisecond, s.NewApp("shop"), getOf(x), getOf(y))
		return s.every(130*time.Millisecond, s.app, addTo(x), addTo(y))
	})
}

// Calls outlast the stall, so accounts that are read one by one need not add up. Read at once, they must.
func TestMoneyAddsUpAtEveryInstantAfterAStall(t *testing.T) {
	s := newShop(t, 4, simring.Servers(9))
	var audit []client.Op
	for _, arc := range ring.Divide(2) {
		audit = append(audit, getOf(s.keyIn(arc)))
	}
	var transfers *stream
	for i, from := range audit {
		transfers = s.every(300*time.Millisecond, s.NewApp("shop"), client.Op{Kind: client.OpAdd, Key: from.Key, Amount: -1}, addTo(audit[(i+1)%len(audit)].Key))
	}
	s.app.Timeout = time.Minute
	for stall := 4 * time.Second; stall < 8*time.Second; stall += time.Second {
		for _, p := range s.Peers {
			p.Freeze()
			s.After(stall, p.Thaw)
		}
		for end := s.Elapsed() + 3*stall; s.Elapsed() < end; {
			reply, err := s.app.Do(audit...)
			require.NoError(t, err)
			var sum int64
			for _, account := range reply.Results {
				sum += account.Number
			}
			require.Zero(t, sum)
		}
	}
	require.True(t, slices.ContainsFunc(transfers.calls, func(c *simring.Call) bool { return c.Err != nil }), "no call was cut short")
}
