package redis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestKeysLapseAsInRedis(t *testing.T) {
	theirs, ours := dial(t, "unix", realRedis(t)), login(t, serve(t, wholetest.Ring(t)))
	both := func(commands ...string) {
		for _, command := range commands {
			require.Equal(t, theirs.say(command), ours.say(command), command)
		}
	}
	both("MULTI", "SET a v NX PX 200", "PSETEX b 200 1", "INCR b", "RPUSH c x", "PEXPIRE c 200", "RPUSH c y",
		"SET d v", "GETEX d PX 200", "SET d w KEEPTTL", "SET e v PX 200", "PERSIST e", "SET f v PX 200", "SET f w", "EXEC")
	for _, c := range []caller{theirs, ours} {
		require.Eventually(t, func() bool { return c.say("EXISTS a b c d") == ":0\r\n" }, time.Minute, 20*time.Millisecond)
	}
	both("MGET a b d e f", "TTL a", "TTL e", "SET a w NX", "INCR b", "TTL b", "RPUSH c z", "EXPIRE d 5")
	require.Contains(t, ours.say("SET e other EX 400000000"), "invalid expire time", "that is over ten years")
	both("GET e")
}
