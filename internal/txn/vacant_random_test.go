package txn_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The app has so few keys that its count often falls to nothing, before and after an upgrade and splits.
func TestAScanShowsWhatGetsFindWhileAnAppComesAndGoes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		random, a := rand.New(rand.NewPCG(seed, 0)), newArc(t, ring.Arc{})
		a.Rules = 3 + uint32(seed%6)
		var names []wire.Name
		for _, half := range a.Context.Arc.Halves() {
			for _, quarter := range half.Halves() {
				names = append(names, a.NameIn(quarter, 0))
			}
		}
		for step := range 60 {
			switch name := names[random.IntN(len(names))]; random.IntN(12) {
			case 0:
				a.Upgrade()
			case 1:
				a.Pass(2 * time.Hour)
			case 2:
				if len(names) == 1 {
					continue
				}
				if halves := a.Split(); halves != nil {
					a.Arc = halves[random.IntN(2)]
					names = slices.DeleteFunc(names, func(n wire.Name) bool { return !a.Context.Arc.Contains(n.Position(a.Grant.Card.App)) })
				}
			case 3, 4:
				a.vote(a.request(put(name, "")))
			case 5:
				a.vote(a.request(add(name, 0)))
			default:
				a.vote(a.request(wire.Op{Kind: wire.OpDelete, Name: name}))
			}
			stored := slices.DeleteFunc(slices.Clone(names), func(n wire.Name) bool { return a.read(get(n)).Kind == wire.KindAbsent })
			require.Len(t, a.read(wire.Op{Kind: wire.OpScan, Item: uint64(a.Context.Arc.Start)}).Keys, len(stored), "seed %d, step %d", seed, step)
		}
	}
}
