package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/backup"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The coordinator sends each batch to 18 voters, so a whole flight of them would outlast the timeout.
func TestBatchesDoNotSwampAnArcOnSlowUplinks(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const keys = 2000
		w := newWorld(t, simring.Config{
			World: sim.Config{Link: sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 1.5e6 / 8}},
			Peers: simring.Servers(19), Settings: wire.Settings{Voters: 19, ArcPeers: 100},
		})
		e := w.exporters(t, w.app)[0]
		var file strings.Builder
		for i := range keys {
			fmt.Fprintf(&file, `{"key":"%d","value":"%0100[1]d"}`+"\n", i)
		}
		var err error
		began := w.Elapsed()
		w.await(10*time.Minute, func() {
			_, err = backup.Import{Client: e, Progress: func(int, int) {}}.Run(t.Context(), strings.NewReader(file.String()))
		})
		require.NoError(t, err)
		imported := w.Elapsed()
		var export exported
		w.await(10*time.Minute, func() { export = e.export(t.Context()) })
		require.NoError(t, export.err)
		require.Len(t, export.got, keys)
		t.Logf("imported in %v, exported in %v", imported-began, w.Elapsed()-imported)
	})
}
