package redis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestAnExecAfterAFailedWatchDoesNotRunUnguarded(t *testing.T) {
	m := &wholetest.Memory{}
	m.Before = func(txn ringcohort.Txn) error {
		if txn.Ops[0].Key == "away" {
			return ringcohort.ErrUnavailable
		}
		return nil
	}
	c := login(t, serve(t, m))
	transact := func() string {
		c.say("MULTI")
		c.say("SET k v")
		return c.say("EXEC")
	}
	require.Contains(t, c.say("WATCH away"), "UNAVAILABLE")
	require.Contains(t, transact(), "-UNAVAILABLE nothing was changed")
	require.Equal(t, ":0\r\n", c.say("EXISTS k"))
	require.Equal(t, "*1\r\n+OK\r\n", transact())
}

func TestWatchNoticesAnAbsentKeyThatCameAndWent(t *testing.T) {
	ring := wholetest.Ring(t)
	c, other := login(t, serve(t, ring)), login(t, serve(t, ring))
	exec := func(command string, meanwhile ...string) string {
		c.say("WATCH lock far away")
		for _, line := range meanwhile {
			other.say(line)
		}
		c.say("MULTI")
		c.say(command)
		return c.say("EXEC")
	}
	require.Equal(t, "*-1\r\n", exec("SET done yes", "SET lock held", "DEL lock"))
	require.Equal(t, "*-1\r\n", exec("GET done", "RPUSH lock held", "DEL lock"))
	require.Equal(t, ":0\r\n", c.say("EXISTS done"))
	require.Equal(t, "*1\r\n+OK\r\n", exec("SET done yes", "SET {lock}beside v", "DEL {lock}beside", "DEL lock"))
}

func TestWatchNoticesWritesThatCancelOutInOneTransaction(t *testing.T) {
	ring := wholetest.Ring(t)
	c, other := login(t, serve(t, ring)), login(t, serve(t, ring))
	other.say("RPUSH list a")
	exec := func(meanwhile ...string) string {
		c.say("WATCH absent list")
		other.say("MULTI")
		for _, line := range meanwhile {
			other.say(line)
		}
		require.NotContains(t, other.say("EXEC"), "-")
		c.say("MULTI")
		c.say("SET done yes")
		return c.say("EXEC")
	}
	require.Equal(t, "*-1\r\n", exec("SET absent 1", "DEL absent"))
	require.Equal(t, "*-1\r\n", exec("RPUSH absent b", "LREM absent 1 b"))
	require.Equal(t, "*-1\r\n", exec("RPUSH list b", "LREM list 1 b"))
	require.Equal(t, "*1\r\n+OK\r\n", exec("DEL absent", "LREM list 1 b"))
	require.Equal(t, "*1\r\n$1\r\na\r\n", c.say("LRANGE list 0 -1"))
	require.Equal(t, ":0\r\n", c.say("EXISTS absent"))
}
