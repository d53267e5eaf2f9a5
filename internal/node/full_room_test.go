package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func keyInQuarter(app *simring.App, quarter int, prefix string) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(prefix, i); int(app.Position(key)>>62) == quarter {
			return key
		}
	}
}

// Four peers vote in four arcs. The first arc certifies nothing, and many apps keep trying to write there.
// Meanwhile a transaction in two others has yet to be resolved.
func TestWritesThatWaitInOneArcLeaveRoomInThePeersOthers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ apps, bytes, shopBytes int }{
		"large writes": {apps: 8, bytes: 150_000}, "small writes": {apps: 100, bytes: 4000}, "a large resolution": {apps: 100, bytes: 4000, shopBytes: 30_000},
	} {
		t.Run(name, func(t *testing.T) {
			peers := slices.Repeat([]simring.PeerConfig{{PendingBytes: 400_000}}, 4)
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 4, Settings: wire.Settings{Voters: 4, ArcPeers: 1}})
			shop := w.NewApp("shop")
			a, b := keyInQuarter(shop, 1, "a"), keyInQuarter(shop, 2, "b")
			stalled, resolving := w.Genesis.Founding.Cohorts[0].Hash(), false
			w.pass = func(_, _ *sim.Host, m wire.Message) bool {
				switch m := m.(type) {
				case *wire.Ballot:
					return m.Cohort != stalled
				case *wire.Shortcut:
					return resolving
				case *wire.Submit:
					return resolving || !slices.ContainsFunc(m.Entries, func(e wire.Entry) bool { return len(e.Evidence) > 0 })
				}
				return true
			}
			_, err := shop.Do(client.Op{Kind: client.OpPut, Key: a, Value: make([]byte, c.shopBytes)}, client.Op{Kind: client.OpPut, Key: b})
			require.NoError(t, err)
			for i := range c.apps {
				app := w.NewApp(fmt.Sprint("app", i))
				app.Timeout = 30 * time.Second
				app.Go(putOf(keyInQuarter(app, 0, "k"), string(make([]byte, c.bytes))))
			}
			w.Run(4 * time.Second)
			resolving = true
			w.Run(2 * time.Second)
			require.NoError(t, shop.Put(keyInQuarter(shop, 3, "c"), "free"), "a key that was never locked")
			_, err = shop.Get(a)
			require.NoError(t, err)
			require.NoError(t, shop.Put(b, "next"))
		})
	}
}
