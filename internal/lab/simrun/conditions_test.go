package simrun_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/check"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// village is an old ring with one app, whose devices pay each other through a cut and a handoff.
const village = `{
	"peers": 16, "warmup": "12s", "duration": "40s", "age": {"checkpoint": "24h", "cohorts": "3h"},
	"ring": {"voters": 7, "standbys": 2, "arc_peers": 8},
	"link": {"rtt": "80ms"},
	"classes": [{"name": "home", "share": 0.7, "disk_rate": "10MB", "disk_stall": "100ms"},
	            {"name": "phone", "share": 0.3, "nat": true, "link": {"rtt": "180ms", "loss": 0.02, "up_mbit": 5}}],
	"devices": {"share": 0.8, "per_peer": 1, "classes": ["phone"]},
	"data": [{"name": "account", "kind": "counter", "keys_per_peer": 8, "preload": true, "balance": 100},
	         {"name": "history", "kind": "list", "beside": "account"}],
	"streams": [{"op": "transfer", "data": "account", "keys": 3, "history": "history", "per_peer": 0.1, "resend": 0.1},
	            {"op": "get", "data": "history", "per_peer": 1, "burst": 4}],
	"faults": [{"at": "1s", "kind": "leave", "count": 2}, {"at": "15s", "kind": "partition", "share": 0.3, "for": "12s"}]}`

func TestDevicesOfAnOldRingPayWithHistoriesOnBothSidesOfACut(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(village), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	_, result := simulate(t, s, 1)
	_, parallel := simulate(t, s, 3)
	require.Equal(t, result.Ops, parallel.Ops)
	verdict, err := check.Run(result)
	require.NoError(t, err)
	assertPromises(t, verdict, "linearizable", "strictly_serializable", "money_conserved", "valid_receipts", "no_minority_answers", "one_lineage")
	require.GreaterOrEqual(t, result.Samples[0].Arcs[0].Epoch, uint64(84), "21 hours of handoffs")

	positions := map[record.Key]any{}
	for _, key := range result.Keys {
		positions[key.Key] = key.Position
	}
	bursts, answeredInCut, paid := map[[2]int64]int{}, map[bool]int{}, 0
	for _, op := range result.Ops {
		switch {
		case op.Phase != record.Traffic:
		case op.Class == record.Read:
			bursts[[2]int64{int64(op.Due), int64(op.Device)}]++
			if op.Device != 0 && op.Due > 15*time.Second && op.Due < 22*time.Second {
				answeredInCut[op.Outcome.Answered()]++
			}
		case op.Outcome == record.OK:
			paid++
			require.Len(t, op.Steps, 6)
			for i := range 3 {
				require.Equal(t, positions[op.Steps[i].Key], positions[op.Steps[3+i].Key], "a history lies with its account")
			}
		}
	}
	require.Positive(t, paid)
	require.Len(t, answeredInCut, 2)
	for _, size := range bursts {
		require.Equal(t, 4, size)
	}
}

// Four founders on 10 Mbit/s uplinks need at least 16 s to send a newcomer their 80 MB.
const wiped = `{
	"peers": 4, "warmup": "4s", "duration": "150s", "declared_per_peer": "20MB", "ring": {"voters": 5, "standbys": 0},
	"link": {"rtt": "80ms", "up_mbit": 10},
	"faults": [{"at": "0s", "kind": "join", "count": 1, "class": "new"},
	           {"at": "60s", "kind": "kill", "count": 1, "class": "new", "for": "1s"},
	           {"at": "80s", "kind": "kill", "count": 1, "class": "new", "for": "1s", "disk": "empty"}],
	"classes": [{"name": "old", "share": 1}, {"name": "new"}]}`

func TestDeclaredDataIsCopiedOverTheLinksAndAgainOnceLost(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(wiped), scenario.Overrides{Width: scenario.Narrow})
	require.NoError(t, err)
	_, result := simulate(t, s, 1)
	copied, received := make([]float64, 3), 0.0
	for _, sample := range result.Samples {
		if sample.Peer == 4 {
			copied[sample.Run-1], received = float64(sample.HandoffBytesIn), float64(sample.ReceivedBytes)
			require.True(t, sample.At >= 16*time.Second || sample.HandoffBytesIn < 80e6)
		}
	}
	require.InDeltaSlice(t, []float64{80e6, 0, 80e6}, copied, 8e6)
	require.Greater(t, received, 1.035*160e6)
}
