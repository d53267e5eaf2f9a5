package mobile_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/node"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/steward"
	"github.com/lanternfield/ringcohort/mobile"
)

func TestAPhoneJoinsSleepsAndCatchesUp(t *testing.T) {
	ring, home := peertest.Start(t, peertest.Config{Voters: 5, Depth: new(uint8(0))}), t.TempDir()
	_, err := mobile.Start(home, 0)
	require.Error(t, err)
	text, err := mobile.Request(home)
	require.NoError(t, err)
	again, _ := mobile.Request(home)
	require.Equal(t, text, again)
	var request steward.Request
	require.NoError(t, json.Unmarshal([]byte(text), &request))
	admission, err := ring.Steward.Admit(&request, 0)
	require.NoError(t, err)
	card, _ := json.Marshal(admission)
	require.Error(t, mobile.Accept(home, text))
	require.NoError(t, mobile.Accept(home, string(card)))

	catchUp := func() (status node.Status) {
		phone, err := mobile.Start(home, 0)
		require.NoError(t, err)
		defer func() {
			require.NoError(t, phone.Stop())
			_, err := phone.Status()
			require.ErrorContains(t, err, "stopped", "a status with no arcs would say that a Leave is done")
		}()
		height := ring.Running[0].Status().Arcs[0].Height
		require.Eventually(t, func() bool {
			text, _ := phone.Status()
			return json.Unmarshal([]byte(text), &status) == nil && len(status.Arcs) == 1 &&
				status.Arcs[0].Role == node.RoleVoter && status.Arcs[0].Current && status.Arcs[0].Height >= height
		}, 3*time.Minute, 20*time.Millisecond)
		return status
	}
	require.EqualValues(t, 2e9, catchUp().Capacity)

	file, err := os.ReadFile(ring.AppFile)
	require.NoError(t, err)
	db, err := mobile.Open(string(file), filepath.Join(home, "seen"))
	require.NoError(t, err)
	require.NoError(t, db.Put("greeting", []byte("hello")))
	require.ErrorContains(t, db.PutFor("greeting", nil, 0), "invalid: a ttl is")
	require.NoError(t, db.PutFor("session", nil, 3_600_000))
	session, err := db.Transact(`{"ops": [{"op": "get", "key": "session"}]}`, "")
	require.NoError(t, err)
	require.Contains(t, session, "expires_at")
	require.NoError(t, db.Insert("history", []byte("paid")))
	newest, err := db.Tail("history", 20)
	require.NoError(t, err)
	require.Contains(t, newest, `"value":"paid"}],"length":1`)
	_, err = db.Tail("history", 0)
	require.ErrorContains(t, err, "invalid: ")
	for range 2 {
		reply, err := db.Transact(`{"ops": [{"op": "add", "key": "visits", "amount": 2}]}`, "once")
		require.NoError(t, err)
		require.Contains(t, reply, `"number":2`)
	}
	got, err := db.Get("greeting")
	require.NoError(t, err)
	require.Equal(t, "hello", string(got))
	_, err = db.Get("absent")
	require.Regexp(t, "^not_found: ", err)
	require.NoError(t, db.Close())
	catchUp()
}
