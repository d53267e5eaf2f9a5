package simring_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAnArcWorksOffACutsTransfersInTwentySeconds(t *testing.T) {
	t.Parallel()
	l, transfers := afterALongCut(t, 0)
	meanwhile, after := l.offer(20*time.Second, transfers)[0], l.offer(10*time.Second, transfers)[0]
	l.Run(6 * time.Second)
	require.Greater(t, meanwhile.share(), 0.6)
	require.Greater(t, after.share(), 0.9)
}

func TestACutsBacklogFailsNoLaterWrite(t *testing.T) {
	t.Parallel()
	for shift := range uint64(8) {
		l, transfers := afterALongCut(t, shift)
		l.offer(5*time.Second, transfers)
		later := l.offer(10*time.Second, transfers)[0]
		l.Run(6 * time.Second)
		require.Equal(t, len(later), later.answered(), "later writes answered")
	}
}

// afterALongCut has had one arc out for a minute. The others took intents meanwhile, and now bring them all.
func afterALongCut(t *testing.T, seedShift uint64) (*loadRig, loadStream) {
	config := homeArcs(4, 19, 5)
	config.World.Seed += seedShift
	config.Peers = append(config.Peers, config.Peers...)
	l := newLoadRig(t, config, 4, 8)
	transfers := loadStream{perSecond: 20, txn: func() client.Txn {
		account := func() string { return fmt.Sprint("account", l.random.IntN(5000)) }
		return client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: account(), Amount: 1}, {Kind: client.OpAdd, Key: account(), Amount: -1}}}
	}}
	before := l.offer(5*time.Second, transfers)[0]
	l.Run(2 * time.Second)
	require.Equal(t, len(before), before.answered(), "set-up")
	var side []*sim.Host
	for _, p := range l.Voters(0)[:8] {
		side = append(side, p.Host)
	}
	heal := l.Partition(side...)
	during := l.offer(time.Minute, transfers)[0]
	heal()
	require.Less(t, during.share(), 0.7, "set-up")
	return l, transfers
}

// Those that were cut off are invited to cohorts that they have not heard of, and ask each voter for the proof.
func TestAHealingSendsNoHolderItsWholeLineageAgain(t *testing.T) {
	t.Parallel()
	l := newLoadRig(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(26), Arcs: 2, Age: monthOld}, 1, 1)
	var side []*sim.Host
	for _, p := range l.Voters(0)[1:7] {
		side = append(side, p.Host)
	}
	before, heal := l.Arc(0).Epoch, l.Partition(side...)
	l.offer(time.Minute, l.puts(1, 100))
	require.Greater(t, l.Arc(0).Epoch, before, "set-up")
	var long atomic.Int64
	l.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		if located, ok := m.(*wire.Located); ok && located.Msgsize() > 100_000 {
			long.Add(1)
		}
		return true
	})
	heal()
	l.offer(20*time.Second, l.puts(1, 100))
	require.Zero(t, long.Load())
	for _, p := range l.Peers {
		require.Greater(t, p.Holding(0).Epoch, before)
	}
}
