package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The proposals come with no lineages.
func TestAVoterAsksWhichCohortAProposalNames(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(10), Arcs: 2,
		Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 64},
	})
	require.NoError(t, err)
	w, asked := &world{Ring: r, t: t, app: r.NewApp("shop")}, 0
	r.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		if _, ok := m.(*wire.LineageAsk); ok {
			asked++
		}
		return true
	})
	r.Run(3 * time.Second)
	a, b := "a", "b"
	for w.app.Position(a)>>63 == w.app.Position(b)>>63 {
		b += "b"
	}
	terms := w.arc(a).Term + w.arc(b).Term
	for _, key := range []string{a, b} {
		w.coordinator(key).Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			if p, ok := m.(*wire.Proposal); ok {
				p = new(*p)
				p.Lineages = nil
				return p
			}
			return m
		})
	}
	w.counters(a, b)
	for range 3 {
		call := w.app.Go(citing(addToBoth(a, b)))
		_, err := call.Wait()
		require.NoError(t, err)
		require.Less(t, call.Took, 600*time.Millisecond)
		w.Run(time.Second)
	}
	require.NotZero(t, asked)
	require.Equal(t, terms, w.arc(a).Term+w.arc(b).Term)
}

// citing has a transaction's arcs shown each other's certificates, and not its signer's word.
func citing(txn client.Txn) client.Txn {
	txn.NeedsReceipt = true
	return txn
}
