package redis

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/redcon"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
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

func TestASetDoesNotEraseACollection(t *testing.T) {
	db := wholetest.Ring(t)
	_, err := db.Insert(t.Context(), "history", []byte("paid"))
	require.NoError(t, err)
	c := login(t, serve(t, db))
	for _, command := range []string{"SET history v", "SET history v XX", "SETNX history v", "SETEX history 60 v", "PSETEX history 60000 v", "MSET other v history v"} {
		assert.Contains(t, c.say(command), "-WRONGTYPE", command)
		c.say("MULTI")
		c.say(command)
		assert.Contains(t, c.say("EXEC"), "-WRONGTYPE", command)
		require.Equal(t, "+collection\r\n:0\r\n", c.say("TYPE history")+c.say("EXISTS other"), command)
	}
}

func TestASetReplacesMoreThanOneReadCanHold(t *testing.T) {
	c := login(t, serve(t, wholetest.Ring(t)))
	for _, key := range strings.Fields("{g}a {g}b {g}c {g}d {g}e {g}f") {
		require.Equal(t, "+OK\r\n", c.send("SET", key, strings.Repeat("v", ringcohort.MaxValueBytes)))
	}
	c.say("INCR {g}n")
	require.Equal(t, "+OK\r\n", c.say("MSET {g}a 1 {g}b 1 {g}c 1 {g}d 1 {g}e 1 {g}f 1 {g}n 1"))
}

// leaveEmptyList stores what an app's last remove over HTTP leaves.
func leaveEmptyList(t *testing.T, db *ringcohort.Client, key string, ttl time.Duration) {
	_, err := db.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{
		{Kind: ringcohort.OpAppend, Key: key, TTL: ttl}, {Kind: ringcohort.OpTrim, Key: key, Item: math.MaxUint64},
	}})
	require.NoError(t, err)
}

func TestAScriptsNewListDoesNotInheritAnEmptiedOnesExpiry(t *testing.T) {
	db := wholetest.Ring(t)
	leaveEmptyList(t, db, "jobs", time.Hour)
	c := login(t, serve(t, db))
	require.Equal(t, ":1\r\n", c.send("EVAL", "return redis.call('rpush', KEYS[1], 'job')", "1", "jobs"))
	require.Equal(t, ":-1\r\n", c.say("TTL jobs"))
}

func TestWritesThatDoNotReadTakeAnEmptiedListForAbsent(t *testing.T) {
	db := wholetest.Ring(t)
	c := login(t, serve(t, db))
	leaveEmptyList(t, db, "jobs", time.Hour)
	assert.Equal(t, ":2\r\n:-1\r\n", c.say("RPUSH jobs a b")+c.say("TTL jobs"))
	assert.Equal(t, ":1\r\n:3\r\n:1\r\n", c.say("EXPIRE jobs 3600")+c.say("RPUSH jobs c")+c.say("PERSIST jobs"), "a list with items keeps its expiry")

	leaveEmptyList(t, db, "mail", 0)
	require.Equal(t, ":0\r\n", c.say("EXPIRE mail 3600"))
	appended, err := db.Append(t.Context(), "mail", []byte("letter"))
	require.NoError(t, err)
	assert.Zero(t, appended.ExpiresAt)
}

// An arc with no room to remember that a put met another kind of key says only that it is full.
func TestASetThatFreesRoomIsServedInAFullApp(t *testing.T) {
	c := login(t, serve(t, &wholetest.Memory{Before: func(txn ringcohort.Txn) error {
		if txn.Ops[0].Kind == ringcohort.OpPut {
			return ringcohort.ErrFull
		}
		return nil
	}}))
	c.say("RPUSH big a b c")
	require.Equal(t, "+OK\r\n", c.say("SET big 1"))
}

func TestAPostersPushDoesNotClearTheOwnersExpiry(t *testing.T) {
	patience := ringcohort.Timeout(20 * time.Second)
	owner, err := ringcohort.Open(peertest.Start(t, peertest.Config{}).OwnerFile(t), patience)
	require.NoError(t, err)
	defer owner.Close()
	invitation, err := owner.Invite(t.Context(), "ada", time.Hour)
	require.NoError(t, err)
	file, err := ringcohort.Join(t.Context(), invitation.Link, patience, ringcohort.Remember(""))
	require.NoError(t, err)
	require.NoError(t, owner.Grant(t.Context(), "ada", ringcohort.Grant{Group: "board", Right: ringcohort.RightPost, BudgetBytes: 1 << 20}))
	poster, err := ringcohort.Connect(file, patience, ringcohort.Remember(""))
	require.NoError(t, err)
	defer poster.Close()

	leaveEmptyList(t, owner, "{board}brief", time.Hour)
	leaveEmptyList(t, owner, "{board}lasting", 0)
	c := login(t, serve(t, poster))
	assert.Contains(t, c.say("RPUSH {board}brief mine"), "-DENIED")
	assert.Equal(t, ":1\r\n:1\r\n", c.say("RPUSH {board}lasting mine")+c.say("LREM {board}lasting 1 mine"))
}
