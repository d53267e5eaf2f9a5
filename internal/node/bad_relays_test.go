package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestOneHonestRelayIsEnoughForACopy(t *testing.T) {
	t.Parallel()
	w, public, relays := closedHomes(t, 1)
	public.PowerOff()
	dropped := make([]int, len(relays))
	for i, relay := range relays[1:] {
		relay.DropRelayed(func(*wire.Envelope) bool { dropped[i]++; return true })
	}
	newcomer := w.Join(closedHome)
	w.Run(2 * time.Minute)
	arc, held := w.arcOf(newcomer, "key0")
	require.True(t, held && !arc.Copying && arc.Bytes > 0, "%+v", arc)
	require.NotZero(t, dropped[0], "set-up: a bad relay was tried")
}
