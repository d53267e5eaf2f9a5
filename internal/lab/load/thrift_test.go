package load

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	album = `{"peers": 10, "warmup": "100s", "duration": "5s", "record": {"max_ops": 2},
	"data": [{"name": "m", "kind": "value", "keys_per_peer": 40, "preload": true},
	         {"name": "photo", "kind": "value", "keys_per_peer": 50, "bytes": ["20KB", "20KB"], "preload": true}],
	"streams": [{"op": "put", "data": "m", "per_peer": 1}]}`
	albumDepth = 4
)

// driveThriftily also gives the most photos that were ever being written at once.
func driveThriftily(t *testing.T, photoTakes time.Duration) (r *record.Record, mostOpen int) {
	s, err := scenario.Parse([]byte(album), scenario.Overrides{})
	require.NoError(t, err)
	p, err := plan.New(s)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		loop, recorder := &Loop{Zero: time.Now().Add(p.Warmup.Duration)}, record.NewRecorder(p, "run")
		var mu sync.Mutex
		open := 0
		count := func(change int) {
			mu.Lock()
			defer mu.Unlock()
			open += change
			mostOpen = max(mostOpen, open)
		}
		store := loop.Client(func(_ context.Context, txn client.Txn) (client.Reply, error) {
			if strings.HasPrefix(txn.Ops[0].Key, "photo") && txn.Writes() {
				count(1)
				time.Sleep(photoTakes)
				count(-1)
			}
			return client.Reply{Results: make([]client.Result, len(txn.Ops))}, nil
		})
		var l *Load
		loop.Run(func() {
			l = Start(Config{
				Plan: p, Recorder: recorder, Clock: loop, Client: store, Thrifty: true,
				File:     &client.App{Charters: []wire.SignedCharter{{Charter: wire.Charter{Anchors: make([]wire.Anchor, 1<<albumDepth)}}}},
				Position: func(key string) ring.Position { return ring.PositionOf([]byte(key)) },
			})
		})
		time.Sleep(time.Hour)
		loop.Run(func() { require.True(t, l.Done()) })
		r = recorder.Finish()
	})
	return r, mostOpen
}

func TestAThriftyPreloadVisitsEachArcOnceAndEndsInTime(t *testing.T) {
	r, _ := driveThriftily(t, time.Second)
	require.Equal(t, 900, r.Loading.Keys)
	require.Negative(t, r.Loading.Until)
	arcs := map[record.Key]ring.Arc{}
	for _, key := range r.Keys {
		arcs[key.Key] = ring.ArcAt(key.Position, albumDepth)
	}
	var visits []ring.Arc
	for _, op := range r.Ops {
		if key := op.Steps[0].Key; op.Phase == record.Preload && key.Data == 0 && (visits == nil || visits[len(visits)-1] != arcs[key]) {
			visits = append(visits, arcs[key])
		}
	}
	require.Len(t, visits, 1<<albumDepth)
}

func TestAThriftyPreloadWaitsForASlowRing(t *testing.T) {
	r, mostOpen := driveThriftily(t, 10*time.Second)
	require.Equal(t, 900, r.Loading.Keys)
	require.Equal(t, 28, mostOpen, "two more than are due in three seconds")
}

func TestOnlyUnsampledPhotosAreSparedTheReadBack(t *testing.T) {
	r, _ := driveThriftily(t, time.Second)
	read, photos := map[record.Key]bool{}, 0
	for _, op := range r.Ops {
		read[op.Steps[0].Key] = read[op.Steps[0].Key] || op.Phase == record.Final
	}
	for _, key := range r.Keys {
		require.Equal(t, !key.Spared, read[key.Key])
		require.False(t, key.Spared && (key.Sampled || key.Data == 0))
		if key.Data == 1 && !key.Spared {
			photos++
		}
	}
	require.InDelta(t, 50, photos, 25)
	require.True(t, r.Keys[0].Sampled, "the hottest key")
}
