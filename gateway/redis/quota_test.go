package redis

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestSmallPushesDoNotUseUpAnAppsQuota(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	app, err := ring.Steward.InviteApp(rand.Reader, "club", 10_000_000)
	require.NoError(t, err)
	db, err := ringcohort.Connect(app, ringcohort.Timeout(30*time.Second))
	require.NoError(t, err)
	defer db.Close()
	c := login(t, serve(t, db))
	require.Equal(t, ":1\r\n", c.say("RPUSH log "+strings.Repeat("a", 500_000)))
	for i := range 60 {
		require.Regexp(t, `^:\d+\r\n$`, c.say("RPUSH log x"), "push %d of one byte, with 0.5 MB stored of a quota of 10", i+1)
	}
}

func TestOnePushTakesAsManyItemsAsACommandHasSteps(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	db, err := ringcohort.Connect(ring.App, ringcohort.Timeout(30*time.Second))
	require.NoError(t, err)
	defer db.Close()
	c := login(t, serve(t, db))
	require.Equal(t, ":512\r\n", c.say("RPUSH log"+strings.Repeat(" x", 512)))
	require.Equal(t, ":1024\r\n", c.say("RPUSH log"+strings.Repeat(" x", 512)))
	require.Contains(t, c.say("RPUSH log"+strings.Repeat(" x", 513)), "-TOO_LARGE")
}
