package redis

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestTxnGivesAReceiptThatVerifies(t *testing.T) {
	app, err := ringcohort.LoadApp(peertest.Start(t, peertest.Config{}).AppFile)
	require.NoError(t, err)
	db, err := ringcohort.Connect(app, ringcohort.Remember(""), ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	c := login(t, serve(t, db))

	const add = `TXN {"ops":[{"op":"add","key":"n","amount":5,"max":9}],"receipt":true}`
	var reply struct{ Receipt string }
	_, text, _ := strings.Cut(c.say(add), "\r\n")
	require.NoError(t, json.Unmarshal([]byte(text), &reply))
	_, err = ringcohort.VerifyReceipt(app, []byte(reply.Receipt))
	require.NoError(t, err)

	require.Contains(t, c.say(add), "-CHECK_FAILED ")
	require.Contains(t, c.say(`TXN {"opps":[]}`), "-INVALID ")
	require.Contains(t, c.say(`EVAL return(redis.call('TXN',ARGV[1])) 0 {"ops":[{"op":"delete","key":"n"}]}`), "-ERR ")
	c.post(t, "MULTI", add, "EXEC").hears(t, "+OK", "-ERR ", "-EXECABORT")
	require.Equal(t, "$1\r\n5\r\n", c.say("GET n"))
}
