package ringcohort_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestALongListThatKeepsGrowingCanBeReadAndWatched(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	reader, writer := open(t, ring.AppFile), open(t, ring.AppFile)
	const items = 10_000
	batch := slices.Repeat([]ringcohort.Op{{Kind: ringcohort.OpAppend, Key: "log", Value: []byte("entry")}}, 500)
	for range items / len(batch) {
		_, err := writer.Do(t.Context(), ringcohort.Txn{Ops: batch})
		require.NoError(t, err)
	}
	_, err := reader.Get(t.Context(), "log")
	require.NoError(t, err, "the list can be read while it is still")

	writing, stop := context.WithCancel(t.Context())
	var appends sync.WaitGroup
	defer appends.Wait()
	defer stop()
	appends.Go(func() {
		for ticks := time.Tick(20 * time.Millisecond); writing.Err() == nil; <-ticks {
			appends.Go(func() { _, _ = writer.Append(writing, "log", []byte("entry")) })
		}
	})
	time.Sleep(time.Second)

	got, err := reader.Get(t.Context(), "log")
	if assert.NoError(t, err, "a get beside 50 appends a second") {
		assert.Len(t, got.Items, int(got.Number))
	}
	watching, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	for state, err := range reader.Watch(watching, "log") {
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(state.Items), items)
		return
	}
	t.Error("a watch gave no state and no error in 15 s")
}
