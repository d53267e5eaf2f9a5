package blocksync_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestABlockThatWaitsForAWeighingIsNeitherLostNorOutOfRoom(t *testing.T) {
	source, h := newHolder(rostertest.New(t, 0)), newHolder(rostertest.New(t, 1))
	source.grow(100, wire.Round{Step: 1}, wire.Round{Step: 2})
	h.Cohort.Arc.Depth = 1 // the whole ring is never weighed
	h.fetcher.Admissible = func(*wire.Block) bool { return false }
	h.fetcher.Room = room.NewMeter(room.Config{
		RoomFor: room.For,
		Clock:   source.Host, // which stands still, so the weighing lasts
		Disk:    h.Disk, Budget: func() uint64 { return 1e6 }, Claimed: func() []room.Stored { return nil },
		Footprint: func(ring.Arc) (none [2][]kv.Range) { return none },
	})
	h.fetcher.Room.Took(h.Cohort.Arc.Arc, 1e5)
	chain := source.Log.Chain(&wire.Fetch{}, source.Voter.High())
	chain.High = source.Voter.High()
	for range 300 {
		h.fetcher.OnChain(source.Self, chain)
		require.False(t, h.fetcher.LacksRoom())
		h.Run(time.Second)
		require.False(t, h.fetcher.Starved())
	}
	require.True(t, h.fetcher.Behind())
	source.Run(time.Second)
	h.fetcher.OnChain(source.Self, chain)
	require.False(t, h.fetcher.Behind())
}

func TestNoFetchedBlockIsRunAtTheDisksEnd(t *testing.T) {
	source, h, bears := newHolder(rostertest.New(t, 0)), newHolder(rostertest.New(t, 1)), false
	source.grow(100, wire.Round{Step: 1}, wire.Round{Step: 2})
	h.fetcher.Admissible = func(*wire.Block) bool { return true }
	h.fetcher.Room = room.NewMeter(room.Config{Disk: h.Disk, DiskBears: func(bool) bool { return bears }})
	chain := source.Log.Chain(&wire.Fetch{}, source.Voter.High())
	chain.High = source.Voter.High()
	h.fetcher.OnChain(source.Self, chain)
	require.True(t, h.fetcher.LacksRoom())
	bears = true
	h.fetcher.OnChain(source.Self, chain)
	require.False(t, h.fetcher.Behind())
}
