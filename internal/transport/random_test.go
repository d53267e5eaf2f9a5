package transport

import (
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Two loops that begin with the same memory stand for a cloned machine, whose system then reseeds.
func TestClonesDrawDifferentIDs(t *testing.T) {
	config := newWorld(t).config(wire.RoleApp, "")
	var ids []wire.ID
	for clone := range uint64(2) {
		cryptotest.SetGlobalRandom(t, 7)
		loop, err := New(config)
		require.NoError(t, err)
		cryptotest.SetGlobalRandom(t, clone)
		ids = append(ids, host.NewID(loop))
		loop.Close()
	}
	require.NotEqual(t, ids[0], ids[1])
}
