//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const twoClasses = `{"peers": 6, "ring": {"voters": 4, "standbys": 1, "arc_peers": 16}, "warmup": "4s", "duration": "4s", "drain": "1s",
	"record": {"max_ops": 5}, "link": {"up_mbit": 50},
	"classes": [{"name": "home", "share": 0.7}, {"name": "phone", "share": 0.3, "nat": true}],
	"data": [{"name": "m", "kind": "value", "min_keys": 20, "preload": true}],
	"streams": [{"name": "look", "op": "get", "data": "m", "per_peer": 2, "cold": 0.2}, {"op": "put", "data": "m", "per_peer": 1}]}`

func TestBothRunnersGiveTheSameFieldsAndAHistory(t *testing.T) {
	for _, runner := range []string{"sim", "run"} {
		t.Run(runner, func(t *testing.T) {
			dir := t.TempDir()
			path, history := filepath.Join(dir, "s.json"), filepath.Join(dir, "history.jsonl")
			require.NoError(t, os.WriteFile(path, []byte(twoClasses), 0o644))
			launch(t, runner, path, "--out", dir, "--history", filepath.Join(dir, "absent", "h")).fails(t, "--history")
			launch(t, runner, path, "--out", dir, "--history", history).succeeds(t)

			type waits struct{ Offered int }
			var report struct {
				Windows map[string]struct {
					Read    waits
					All     struct{ Read, Write waits }
					Streams map[string]waits
					Costs   map[string]any
					Classes map[string]map[string]float64
					Busiest float64 `json:"busiest_uplink_share"`
				}
			}
			text, err := os.ReadFile(filepath.Join(dir, "report.json"))
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(text, &report))
			w := report.Windows["all"]
			require.Equal(t, map[string]waits{"look": w.All.Read, "put m": w.All.Write}, w.Streams)
			require.Less(t, w.Read.Offered, w.All.Read.Offered)
			require.Positive(t, w.Costs["sent_bytes_per_s"])
			require.Positive(t, w.Busiest)
			require.Positive(t, w.Classes["phone"]["received_bytes_per_s"])
			for _, share := range []string{"vote_share", "stored_share"} {
				require.InDelta(t, 1, w.Classes["home"][share]+w.Classes["phone"][share], 1e-9)
			}

			text, err = os.ReadFile(history)
			require.NoError(t, err)
			lines := map[string]int{}
			for text := range bytes.Lines(text) {
				var line struct{ Type, Stream string }
				require.NoError(t, json.Unmarshal(text, &line))
				lines[line.Type+line.Stream]++
			}
			require.Equal(t, []int{6, w.All.Read.Offered, w.All.Write.Offered}, []int{lines["peer"], lines["requestlook"], lines["requestput m"]})
			require.GreaterOrEqual(t, lines["sample"], 6*4)
		})
	}
}
