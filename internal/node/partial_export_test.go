package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/backup"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// More accounts keep changing than one transaction can read, so each export needs a snapshot.
func TestAPartialExportIsOfOneInstantWhileAnArcIsOut(t *testing.T) {
	for _, at := range []ring.Position{0, 1 << 63, 1<<64 - 1} {
		inBubble(t, func(t *testing.T) { exportAround(t, at) })
	}
}

func exportAround(t *testing.T, at ring.Position) {
	w := newWorld(t, simring.Config{
		World: sim.Config{Link: sim.Link{RTT: 80 * time.Millisecond}},
		Peers: simring.Servers(24), Arcs: 1, Settings: wire.Settings{Voters: 4, ArcPeers: 6},
	})
	w.Run(3 * time.Minute) // so the app's file names only the arcs' ancestor
	app, out := w.app, ring.ArcAt(at, uint8(len(w.Arc(at).Arc)-1))
	require.Greater(t, out.Depth, uint8(1))
	e, group := w.exporters(t, w.Connect(app.File, sim.HostConfig{}))[0], "g"
	for out.Contains(app.Position(group)) {
		group += "g"
	}
	var ledgers [2][]string // in the group, and spread over the arcs that stay
	for i := range 200 {
		keys := []string{fmt.Sprint("{", group, "}", i), account(i)}
		for j, key := range keys {
			if app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: key}}}); !out.Contains(app.Position(key)) {
				ledgers[j] = append(ledgers[j], key)
			}
		}
	}
	w.Run(5 * time.Second)
	w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Read:
			return !out.Contains(m.Position)
		case *wire.Locate:
			return !out.Contains(m.Position)
		case *wire.Submit:
			return !out.Contains(m.Position)
		}
		return true
	})
	var pay func()
	pay = func() {
		keys, amount := ledgers[w.Rand().IntN(2)], w.Rand().Int64N(1e9)
		app.Go(client.Txn{Ops: []client.Op{
			{Kind: client.OpAdd, Key: keys[w.Rand().IntN(len(keys))], Amount: amount}, {Kind: client.OpAdd, Key: keys[w.Rand().IntN(len(keys))], Amount: -amount},
		}})
		w.After(50*time.Millisecond, pay)
	}
	pay()
	run := func(export backup.Export) (file string, err error) {
		var text strings.Builder
		export.Client, export.App, export.Spool, export.Progress = e, app.File, e.spool, func(int, int) {}
		_, err = e.spool.Seek(0, 0)
		require.NoError(t, err)
		w.await(5*time.Minute, func() { _, err = export.Run(context.Background(), &text) })
		return text.String(), err
	}
	check := func(export backup.Export, heading string, keys int) {
		file, err := run(export)
		require.NoError(t, err)
		lines := strings.Split(strings.TrimSpace(file), "\n")
		require.JSONEq(t, heading, lines[0])
		require.Len(t, lines[1:], keys)
		var sum int64
		for _, line := range lines[1:] {
			var c content
			require.NoError(t, json.Unmarshal([]byte(line), &c))
			sum += c.Number
		}
		require.Zero(t, sum)
	}
	_, err := run(backup.Export{})
	require.ErrorIs(t, err, &client.Error{Code: client.CodeUnavailable})
	check(backup.Export{AllowMissing: true}, fmt.Sprintf(`{"partial":{"missing_arcs":[%q]}}`, out), len(ledgers[0])+len(ledgers[1]))
	check(backup.Export{Group: group}, fmt.Sprintf(`{"partial":{"group":%q}}`, group), len(ledgers[0]))
}
