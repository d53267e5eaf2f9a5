package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestASmallAppsScanStaysWholeAndShortThroughCopiesCrashesAndASplit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 5}, Peers: simring.Servers(4), Arcs: 1, Settings: wire.Settings{Voters: 4, Standbys: 1, ArcPeers: 4}})
	large := w.NewApp("large")
	for i := range 30 {
		_, err := large.Do(client.Op{Kind: client.OpPut, Key: fmt.Sprint(i), Value: make([]byte, 1<<20)})
		require.NoError(t, err)
	}
	var keys []string
	scan := func() (pages int) {
		var got []string
		for cursor := ""; pages == 0 || cursor != ""; pages++ {
			done := false
			w.app.Client.Scan(cursor, 0, time.Minute, func(page client.Page, err error) {
				require.NoError(t, err)
				for _, entry := range page.Entries {
					got = append(got, entry.Key)
				}
				cursor, done = page.Next, true
			})
			require.True(t, w.Await(2*time.Minute, func() bool { return done }))
		}
		require.ElementsMatch(t, keys, got)
		return pages
	}
	for i := range 8 {
		keys = append(keys, fmt.Sprint("key", i))
		w.put(keys[i], "v")
		w.Join(simring.PeerConfig{})
		w.Peers[i].Kill()
		w.Peers[i].Restart()
		w.Run(time.Minute)
		scan()
	}
	require.True(t, w.Await(time.Hour, func() bool { return w.arc("key0").Arc != "*" }))
	w.Run(5 * time.Minute) // with no traffic
	arcs := map[string]bool{}
	for i := range 100 {
		arcs[w.arc(fmt.Sprint(i)).Arc] = true
	}
	require.Len(t, arcs, scan())
}
