package ringcohort_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
)

// inviteApp connects a new app to a ring of real peers.
func inviteApp(t *testing.T, ring *peertest.Ring, quotaBytes uint64) *ringcohort.Client {
	s, err := steward.Open(filepath.Join(ring.Dir, steward.StewardDir))
	require.NoError(t, err)
	app, err := s.InviteApp(rand.Reader, "club", quotaBytes)
	require.NoError(t, err)
	db, err := ringcohort.Connect(app, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func TestAQuotaBoundsTheWholeRingAndReadsStoreNoValues(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(2))})
	db, value := inviteApp(t, ring, 1e6), bytes.Repeat([]byte{7}, 20_000)
	var read ringcohort.Txn
	for i := range 120 {
		key := fmt.Sprint("key", i)
		if _, err := db.Put(t.Context(), key, value); !errors.Is(err, ringcohort.ErrFull) {
			require.NoError(t, err)
			read.Ops = append(read.Ops, ringcohort.Op{Kind: ringcohort.OpGet, Key: key})
		}
	}
	require.InDelta(t, 900_000, len(read.Ops)*len(value), 100_000)

	for range 20 {
		reply, err := db.Do(t.Context(), read)
		require.NoError(t, err)
		require.Equal(t, value, reply.Results[len(read.Ops)-1].Value)
	}
	require.Less(t, ring.Running[0].Status().StoredBytes, uint64(1_300_000), "20 MB were read")
}

func TestARequestIDIsForOneRequest(t *testing.T) {
	t.Parallel()
	db, id := inviteApp(t, peertest.Start(t, peertest.Config{}), 0), ringcohort.RequestID("shopping")
	first, err := db.Append(t.Context(), "list", []byte("milk"), id)
	require.NoError(t, err)
	_, err = db.Append(t.Context(), "list", []byte("eggs"), id)
	require.ErrorIs(t, err, ringcohort.ErrInvalid)
	again, err := db.Append(t.Context(), "list", []byte("milk"), id)
	require.NoError(t, err)
	require.Equal(t, first.Item, again.Item)
	list, err := db.Get(t.Context(), "list")
	require.NoError(t, err)
	require.Len(t, list.Items, 1)
}

func TestAnAppThatFillsTheRingLeavesRoomForAnother(t *testing.T) {
	t.Parallel()
	const capacity = 20e6
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0)), Tune: func(_ int, options *peer.Options) { options.Capacity = capacity }})
	greedy, modest, value := inviteApp(t, ring, 0), inviteApp(t, ring, 0), bytes.Repeat([]byte{7}, 100_000)
	fill := func(db *ringcohort.Client, value []byte, most int) (saved int) {
		for ; saved < most; saved++ {
			_, err := db.Put(t.Context(), rand.Text(), value)
			if errors.Is(err, ringcohort.ErrFull) {
				break
			}
			require.NoError(t, err)
		}
		return saved
	}
	fill(greedy, value, capacity/100_000)
	require.Eventually(t, func() bool { return fill(greedy, value, 1) == 0 }, time.Minute, time.Second)
	require.Equal(t, 50, fill(modest, value[:2000], 50))
}
