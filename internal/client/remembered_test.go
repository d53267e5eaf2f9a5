package client

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestNeitherListOfPeersCrowdsTheOtherOut(t *testing.T) {
	live, stale := []wire.Hint{{Addr: "live:1"}}, slices.Repeat([]wire.Hint{{Addr: "stale:1"}}, 31)
	for _, app := range []App{{Peers: live, seen: stale}, {Peers: stale, seen: live}} {
		seeds := new(app.seeds(rand.New(rand.NewPCG(1, 2)))).toward(ring.Arc{}, 0)
		require.Len(t, seeds, 32)
		require.Contains(t, seeds[:2], live[0])
	}
}
