package simring_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// loadNearRig has four arcs of four voters, 6 ms apart, and one app with four clients.
func loadNearRig(t *testing.T) *loadRig { return seededNearRig(t, 1) }

func seededNearRig(t *testing.T, seed uint64) *loadRig {
	settings := wire.NarrowSettings
	settings.Voters, settings.Standbys = 4, 0
	return newLoadRig(t, simring.Config{
		World: sim.Config{Seed: seed, Link: sim.Link{RTT: 6 * time.Millisecond}}, Peers: simring.Servers(8), Settings: settings, Arcs: 4,
	}, 1, 4)
}

func loadOp(kind client.OpKind, key int) client.Op {
	return client.Op{Kind: kind, Key: fmt.Sprint("a", key)}
}

// loadReadsOf gets some of the keys at one instant.
func (l *loadRig) loadReadsOf(perSecond float64, keys int, count func() int) loadStream {
	return loadStream{perSecond: perSecond, txn: func() (txn client.Txn) {
		for _, key := range l.random.Perm(keys)[:count()] {
			txn.Ops = append(txn.Ops, loadOp(client.OpGet, key))
		}
		return txn
	}}
}

func TestTransactionsOnTwelveListsRecoverFromAPause(t *testing.T) {
	t.Parallel()
	requireTwelveListsRecover(t, loadNearRig(t))
}

func TestContendedListsAlwaysRecoverFromAPause(t *testing.T) {
	t.Parallel()
	if openbug.MayFail(t, "TL1", "after the pause") { // any change of timing moves it to other seeds
		return
	}
	requireTwelveListsRecover(t, seededNearRig(t, 16))
}

func requireTwelveListsRecover(t *testing.T, l *loadRig) {
	few := func() int { return 2 + l.random.IntN(3) }
	reads, writes := l.loadReadsOf(6, 12, few), loadStream{perSecond: 20, txn: func() (txn client.Txn) {
		for _, key := range l.random.Perm(12)[:few()] {
			how := l.random.IntN(5)
			if how < 3 {
				txn.Ops = append(txn.Ops, loadOp(client.OpGet, key))
			}
			if how >= 2 {
				txn.Ops = append(txn.Ops, loadOp(client.OpAppend, key))
			}
		}
		return txn
	}}
	before := l.offer(20*time.Second, writes, reads)
	l.offer(5*time.Second, writes, reads)
	require.Equal(t, len(before[0]), before[0].answered(), "the load is served at first")

	for _, p := range l.Peers {
		p.Freeze()
		l.After(3*time.Second, p.Thaw)
	}
	l.offer(33*time.Second, writes, reads)
	after := l.offer(20*time.Second, writes, reads)
	l.Run(6 * time.Second)
	require.GreaterOrEqual(t, min(after[0].share(), after[1].share()), 0.99,
		"from 30 to 50 s after the pause, %v writes and %v reads were answered", after[0], after[1])
}

// There is no fault at all. One transaction alone takes about 25 ms.
func TestTransfersAndAuditsOfFifteenAccountsDoNotStall(t *testing.T) {
	t.Parallel()
	l := loadNearRig(t)
	audits, transfers := l.loadReadsOf(6, 15, func() int { return 12 }), loadStream{perSecond: 20, txn: func() client.Txn {
		order := l.random.Perm(15)
		from, to := loadOp(client.OpAdd, order[0]), loadOp(client.OpAdd, order[1])
		from.Amount, to.Amount = -1, 1
		return client.Txn{Ops: []client.Op{from, to}}
	}}
	calls := l.offer(40*time.Second, transfers, audits)
	l.Run(6 * time.Second)
	require.GreaterOrEqual(t, min(calls[0].share(), calls[1].share()), 0.99, "%v transfers and %v audits were answered", calls[0], calls[1])
}
