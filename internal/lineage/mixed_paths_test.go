package lineage

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

var mixedSeeds = flag.Uint64("mixed.seeds", 4, "how many searches TestNoMixOfLinksForgesACohortOrSpoilsAProof makes")

// The liar has every handoff and every true bridge, f voters of each cohort, and all the keys from before the checkpoint.
func TestNoMixOfLinksForgesACohortOrSpoilsAProof(t *testing.T) {
	t.Parallel()
	for seed := range *mixedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { mixLinks(t, seed) })
	}
}

func mixLinks(t *testing.T, seed uint64) {
	const epochs, anchor, steps = 40, 26, 300
	h, random := newHistoryUnder(t, Rules-uint32(seed%2)), rand.New(rand.NewPCG(seed, 0))
	h.random = random
	h.handOff(epochs)
	store, holder, checkpointed, learnt := mapStore{}, h.now(), false, 0
	d := store.open(h.trust)
	walk := func() *wire.Lineage {
		at := []int{0, anchor, random.IntN(epochs)}[random.IntN(3)]
		proof := &wire.Lineage{}
		for more := true; more; more = at < epochs && random.IntN(8) > 0 {
			from, to := h.epoch(at), at+1+random.IntN(epochs-at)
			link := h.bridge(from, &h.epoch(to).Cohort, from.Faults()+1)
			if random.IntN(3) > 0 {
				link, to = *lastOf(h.past[at+1].Links), at+1
			}
			proof.Links, proof.Cohort = append(proof.Links, link), h.epoch(to).Cohort
			at = min(to+random.IntN(5)/3, epochs) // a skip, which may or may not hold
		}
		if from := h.cohort(proof.Cohort); random.IntN(3) == 0 {
			fake, signers := h.invented(func(c *wire.Cohort) { c.Epoch = from.Epoch + 1 + random.Uint64N(50) }), from.Faults()
			if from.Epoch < anchor {
				signers++
			}
			proof.Links, proof.Cohort = append(proof.Links, h.bridge(from, &fake.Cohort, signers)), fake.Cohort
		}
		return proof
	}
	for step := range steps {
		if step == steps/2 {
			require.NoError(t, h.trust.Adopt(new(h.checkpoint(1, h.past[anchor]))))
			checkpointed = true
		}
		switch random.IntN(20) {
		case 0:
			d = store.open(h.trust)
		case 1:
			clear(store)
			d = store.open(h.trust)
		}
		proof := walk()
		if _, err := d.Learn(proof); err == nil {
			learnt++
		}
		holder.Shorten(h.trust, proof.Links)
		if start := h.epoch(random.IntN(epochs)); step%10 == 0 {
			holder.AddBridge(h.trust, start.ID, h.bridge(start, &holder.Cohort.Cohort, start.Faults()+1).End.Quorum)
		}
		for _, p := range []*Proved{holder, d.At(0), d.Get(proof.Cohort.Hash())} {
			if p != nil {
				require.True(t, !checkpointed || slices.ContainsFunc(h.past[anchor:], func(c *Proved) bool { return c.ID == p.ID }), "forged")
				mustLearn(t, clientDirectory(h.trust), p.ShortProof(h.trust, 1))
			}
		}
	}
	require.Greater(t, learnt, steps/10)
}
