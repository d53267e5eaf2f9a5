package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

func TestAWatchRepeatsNoStateAfterARecovery(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{Peers: mixed(40), Arcs: 4})
	w.put("rate", "1.5")
	var versions []uint64
	var watcher *client.Watcher
	watcher = w.app.Client.Watch("rate", w.app.Timeout, func(state client.Result, err error) {
		require.NoError(t, err)
		versions = append(versions, state.Version)
		watcher.Next()
	})
	w.Run(2 * time.Second)
	killAll(w.sevenOf("rate"))
	w.Run(20 * time.Second)
	s := w.newSteward("rate")
	s.publish(s.plan().Revived)
	w.Run(time.Minute)
	require.Len(t, versions, 1)
}
