package mobile_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/mobile"
)

func TestAPhoneFollowsAGroup(t *testing.T) {
	file, err := os.ReadFile(peertest.Start(t, peertest.Config{}).AppFile)
	require.NoError(t, err)
	phone, err := mobile.Open(string(file), "")
	require.NoError(t, err)
	defer phone.Close()
	must := func(text string, err error) string {
		require.NoError(t, err)
		return text
	}
	require.NoError(t, phone.Put("{list}milk", []byte("2 l")))
	require.Contains(t, must(phone.Changes("list", "")), `"value":"2 l"`)
	require.Contains(t, must(phone.Sorted("list", "{list}m", "", false, 0)), `"key":"{list}milk"`)
	require.Regexp(t, `"used_bytes":[1-9]`, must(phone.Usage()))
	require.Regexp(t, `"used_bytes":[1-9]`, must(phone.GroupUsage("list")))

	pages := make(calls, 4)
	watch, err := phone.WatchGroup("list", "", pages)
	require.NoError(t, err)
	defer watch.Stop()
	require.Contains(t, <-pages, "milk")
	count, err := phone.DeleteGroup("list", "")
	require.NoError(t, err)
	require.Equal(t, 1, count)
	require.Contains(t, <-pages, `"deleted":[{"key":"{list}milk"}]`)
}

func TestAPhoneSetsItsOwnTimeout(t *testing.T) {
	file, err := os.ReadFile(peertest.Start(t, peertest.Config{}).AppFile)
	require.NoError(t, err)
	_, err = mobile.OpenWithTimeout(string(file), "", 0)
	require.ErrorContains(t, err, "invalid")
	phone, err := mobile.OpenWithTimeout(string(file), "", 60_000)
	require.NoError(t, err)
	defer phone.Close()
	require.NoError(t, phone.Put("k", []byte("v")))
}
