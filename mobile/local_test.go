package mobile_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/mobile"
)

func TestAPhoneSearchesItsCopyAndQueuesAClashAgain(t *testing.T) {
	file, err := os.ReadFile(peertest.Start(t, peertest.Config{}).AppFile)
	require.NoError(t, err)
	phone, err := mobile.OpenWithTimeout(string(file), "", 30_000)
	require.NoError(t, err)
	defer phone.Close()
	club, err := phone.Local("club", t.TempDir())
	require.NoError(t, err)
	defer club.Close()

	_, err = club.Put("{club}ada", []byte(`{"skill": "Sewing"}`))
	require.NoError(t, err)
	const ops = `[{"op": "put", "key": "{club}bo", "value_base64": "/w==", "ttl_ms": 60000}, {"op": "add", "key": "{club}n", "amount": 0, "min": 0}]`
	id, err := club.Queue(`{"checks": [{"key": "{club}bo", "exists": true}], "ops": ` + ops + `}`)
	require.NoError(t, err)
	require.NoError(t, club.Sync())
	page, err := club.Find(`{"where": [{"field": "skill", "starts_with": "sew"}]}`)
	require.NoError(t, err)
	require.Regexp(t, `^{"keys":\[{"key":"{club}ada"[^\]]*\],"as_of":`, page)
	_, err = club.Find(`{"where": [{"field": "skill"}]}`)
	require.ErrorContains(t, err, "invalid: where[0] needs exactly one")

	var status struct {
		Clashes []struct {
			ID      int64
			Txn     struct{ Ops json.RawMessage }
			Problem struct{ Code string }
		}
	}
	text, err := club.Status()
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(text), &status))
	require.Len(t, status.Clashes, 1)
	clash := status.Clashes[0]
	require.Equal(t, id, clash.ID)
	require.Equal(t, "check_failed", clash.Problem.Code)
	require.JSONEq(t, ops, string(clash.Txn.Ops))
	_, err = club.Queue(`{"ops": ` + string(clash.Txn.Ops) + `}`)
	require.NoError(t, err)
	require.NoError(t, club.Dismiss(id))
	require.NoError(t, club.Sync())
	value, err := phone.Get("{club}bo")
	require.NoError(t, err)
	require.Equal(t, []byte{0xff}, value)
}
