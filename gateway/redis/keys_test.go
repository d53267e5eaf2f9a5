package redis

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/redcon"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestAListThatAnotherFrontEmptiedIsAbsent(t *testing.T) {
	db := wholetest.Ring(t)
	pushed, err := db.Append(t.Context(), "jobs", []byte("a"))
	require.NoError(t, err)
	_, err = db.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpRemove, Key: "jobs", Item: pushed.Item}}})
	require.NoError(t, err)
	c := login(t, serve(t, db))
	assert.Equal(t, ":0\r\n", c.say("EXISTS jobs"))
	assert.Equal(t, "+none\r\n", c.say("TYPE jobs"))
	assert.Equal(t, "$-1\r\n", c.say("GET jobs"))
	assert.Equal(t, ":1\r\n", c.say("SETNX jobs 1"))
}

// Either of Redis's ways is right: refuse the command as it is queued and answer EXECABORT, or run the others.
func TestOneBadKeyInsideExecFailsAsInRedis(t *testing.T) {
	c := login(t, serve(t, wholetest.Ring(t)))
	c.say("MULTI")
	c.say("SET a 1")
	_, err := c.Write(redcon.AppendAny(nil, []string{"GET", ""}))
	require.NoError(t, err)
	queued, result := c.hear(), c.say("EXEC")
	if queued == "+QUEUED\r\n" {
		assert.Regexp(t, `^\*2\r\n\+OK\r\n`, result)
		assert.Equal(t, "$1\r\n1\r\n", c.say("GET a"))
	} else {
		assert.Contains(t, result, "EXECABORT")
	}
}
