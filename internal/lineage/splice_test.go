package lineage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A ring that has just been upgraded has a lineage with skips, and too few of its anchor's voters for one bridge.
func TestABridgeFromTheMiddleOfALineageLeavesAProof(t *testing.T) {
	h := newBridgeHistory(t, 140)
	for _, holder := range h.past[100:] {
		h.gather(holder, func(int) bool { return true })
		proof := holder.ShortProof(h.trust, 0)
		require.True(t, Bridged(proof))
		mustLearn(t, clientDirectory(h.trust), proof)
	}
}

// Holders' lineages skip different cohorts, and a liar may gather a bridge from any.
func TestATrueBridgeBreaksNobodysPath(t *testing.T) {
	h := newBridgeHistory(t, 40)
	known, now := h.past[39], h.now()
	for _, link := range known.Links {
		start := h.epoch(int(link.Cohort.Epoch))
		proof, holder := h.bridged(start, now.Cohort), new(*now)
		t.Run("holder", func(t *testing.T) {
			holder.AddBridge(h.trust, start.ID, proof.Links[0].End.Quorum)
			mustLearn(t, clientDirectory(h.trust), holder.ShortProof(h.trust, 0))
		})
		t.Run("client", func(t *testing.T) {
			client := clientDirectory(h.trust)
			mustLearn(t, client, known.Proof(h.trust, 0, wire.Hash{}))
			if learnt, err := client.Learn(proof); err == nil {
				mustLearn(t, clientDirectory(h.trust), learnt.ShortProof(h.trust, 0)) // as its receipts have it
			} else {
				require.True(t, client.LacksRest(proof))
			}
		})
	}
}
