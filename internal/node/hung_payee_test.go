package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestATransferIntoAnArcThatOnlyReadsLeavesThePayerFree(t *testing.T) {
	t.Parallel()
	w, a, b := twoArcs(t)
	payIntoHungDisks(t, w, a, b)
	w, a, b = twoArcs(t)
	payIntoHungDisks(t, w, b, a) // the arc that is asked last differs
}

func payIntoHungDisks(t *testing.T, w *world, payer, payee string) {
	w.SetChaos(sim.Chaos{})
	_, err := w.app.Go(addToBoth(payer, payee)).Wait()
	require.NoError(t, err)
	w.Run(5 * time.Second)
	hung := slices.DeleteFunc(w.voters(payee), func(p *simring.Peer) bool { return p == w.coordinator(payee) || slices.Contains(w.voters(payer), p) })
	for _, p := range hung[:2] {
		p.Disk().SetSync(time.Hour)
	}
	for range 20 {
		w.Run(time.Second)
		w.counters(payee)
	}
	_, err = w.app.Go(addToBoth(payer, payee)).Wait()
	require.Error(t, err)
	_, err = w.app.Do(client.Op{Kind: client.OpDelete, Key: payer})
	require.NoError(t, err)
}
