package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestAWriteOutlivesItsCoordinator(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(32)})
	require.NoError(t, err)
	r.Run(3 * time.Second)
	app := r.NewApp("shop")
	require.NoError(t, app.Put("greeting", "hello"))

	at := app.Position("greeting")
	require.Len(t, r.Voters(at), 19)
	require.Len(t, r.Standbys(at), 7)
	first := r.Coordinator(at)
	first.Kill()
	got, err := r.NewApp("shop").Get("greeting")
	require.NoError(t, err)
	require.Equal(t, "hello", string(got.Value))
	require.NoError(t, app.Put("greeting", "again")) // any voter can serve a read
	require.NotSame(t, first, r.Coordinator(at))
}
