package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAGetSeesPastDecidedIntents(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 2, 0}} {
		a, b, x, y := twoArcs(t)
		a.do(add(x, 100))
		before := a.read(get(x))
		requests := []wire.Txn{a.request(take(x, 1), add(y, 1)), a.request(take(x, 2), add(y, 2)), a.request(take(x, 4), take(y, 50))}
		var resolutions []wire.Entry
		for _, request := range requests {
			a.expect(wire.VerdictYes, request)
			other := b.vote(request)
			resolutions = append(resolutions, txn.Unsigned(wire.StepResolve, request, txn.Evidence(&other)))
			if order[0] == 2 {
				a.do(add(x, 0)) // applied at once, with a later version than the pending add's
			}
		}
		_, ok := a.View(resolutions[:2]...).Answer(a.query(get(x)))
		require.False(t, ok, "one intent is undecided")
		foreseen, ok := a.View(resolutions...).Answer(a.query(get(x)))
		require.True(t, ok)
		require.EqualValues(t, 97, foreseen.Ops[0].Number, "the third was refused")
		require.Greater(t, foreseen.Ops[0].Version, before.Version)

		a.Time = a.Time.Add(time.Second)
		for _, i := range order {
			a.Commit(resolutions[i])
		}
		require.Equal(t, foreseen.Ops[0], a.read(get(x)))
	}
}

// A coordinator may answer a get and then leave it out of the round, for want of room. Voters
// never see that get, and refuse the whole round if another answer rested on it.
func TestAListingDoesNotRestOnAnEarlierGet(t *testing.T) {
	a, b, x, y := twoArcs(t)
	request := a.request(put(x, "new"), put(y, "new"))
	a.expect(wire.VerdictYes, request)
	yes := b.expect(wire.VerdictYes, request)
	resolution := txn.Unsigned(wire.StepResolve, request, txn.Evidence(&yes))
	listing := a.query(wire.Op{Kind: wire.OpScan, Item: uint64(a.Context.Arc.Start)})

	_, voterAnswers := a.View(resolution).Answer(listing)
	require.False(t, voterAnswers)
	coordinator := a.View(resolution)
	_, ok := coordinator.Answer(a.query(get(x)))
	require.True(t, ok)
	_, ok = coordinator.Answer(listing)
	require.False(t, ok)
}
