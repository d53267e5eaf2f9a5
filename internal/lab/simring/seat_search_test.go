package simring_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
)

var stormPairs = flag.Uint64("storm-pairs", 1, "how many pairs of storms the search for an arc that stays out tries")

func TestAnArcWithNoStandbyLeftOutlastsASecondStormAndPowerCuts(t *testing.T) {
	t.Parallel()
	for seed := range *stormPairs {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { twoStorms(t, seed) })
	}
}

func TestAnArcAmongPhonesOutlastsTwoStorms(t *testing.T) {
	t.Parallel()
	t.Run("5", func(t *testing.T) { twoStorms(t, 5) })
}

// twoStorms each take at most f of the first voters, and those of the first come back.
func twoStorms(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	phones, first, second, gap := 20*random.IntN(2), 3+random.IntN(4), 4+random.IntN(3), 25+random.IntN(50)
	w := newTrialAmongPhones(t, phones)
	stayers, saved := slices.Clone(w.Voters(0)[:19-first]), int64(0)
	lost := w.storm(first)
	for end := w.Elapsed() + time.Duration(gap)*time.Second; w.Elapsed() < end; w.Run(time.Second) {
		if reply, err := w.app.Do(client.Op{Kind: client.OpAdd, Key: "count", Amount: 1}); err == nil {
			saved = reply.Results[0].Number
		}
	}
	seated := len(w.newcomers())
	for _, i := range random.Perm(len(stayers))[:second] {
		stayers[i].PowerOff()
	}
	cut := []float64{0, 0.3, 1}[random.IntN(3)]
	for _, p := range w.Peers {
		if p.Up() && random.Float64() < cut {
			p.PowerOff()
			lost = append(lost, p)
		}
	}
	t.Logf("%d phones; %d voters go, %d peers copy, and after %d s %d more go; %v of the rest lose power", phones, first, seated, gap, second, cut)
	w.Run(time.Duration(random.IntN(60)) * time.Second)
	for _, p := range lost {
		p.Restart()
	}
	w.requireServes()
	got, err := w.app.Get("count")
	require.NoError(t, err)
	require.GreaterOrEqual(t, got.Number, saved)
}
