package room_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/room"
)

func TestAnArcMayTakeHalfOfWhatTheOthersLackOfTheirShares(t *testing.T) {
	arcs := ring.Divide(1)
	for other, want := range map[uint64]uint64{0: 750, 300: 600, 500: 500, 800: 200, 2000: 0} {
		require.Equal(t, want, room.For(arcs[0], 1000, []room.Stored{{Arc: arcs[0], Bytes: 1}, {Arc: arcs[1], Bytes: other}}), "beside %d", other)
	}
	require.Equal(t, uint64(1000), room.For(arcs[0], 1000, nil))
}

// Each part in turn takes all that it may.
func TestSplittingGainsAnArcNoRoom(t *testing.T) {
	for depth := uint8(1); depth < 8; depth++ {
		parts := ring.Divide(depth)
		stored, taken := []room.Stored{{Arc: ring.Divide(1)[1]}}, uint64(0)
		for _, part := range parts[:len(parts)/2] {
			stored = append(stored, room.Stored{Arc: part})
		}
		for i := 1; i < len(stored); i++ {
			stored[i].Bytes = room.For(stored[i].Arc, 1e6, stored)
			taken += stored[i].Bytes
		}
		require.LessOrEqual(t, taken, uint64(750e3))
		require.GreaterOrEqual(t, room.For(stored[0].Arc, 1e6, stored), uint64(250e3))
	}
}

func TestAVouchedArcTakesOnlyFreeRoomAndItsPartsShareIt(t *testing.T) {
	quarters, vouched := ring.Divide(2), room.Vouched{ring.Divide(1)[0]: 800}
	beside := func(quarter int, bytes uint64) uint64 {
		return vouched.For(quarters[0], 1000, 1, []room.Stored{{Arc: quarters[0], Bytes: 50}, {Arc: quarters[quarter], Bytes: bytes}})
	}
	require.Equal(t, []uint64{800, 600, 700}, []uint64{beside(2, 100), beside(2, 400), beside(1, 100)})
	require.Zero(t, vouched.For(quarters[2], 1000, 1, nil))
}
