package mobile_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/mobile"
)

type calls chan string

func (c calls) Changed(state string)  { c <- state }
func (c calls) Failed(problem string) { c <- "failed " + problem }

func TestAPhoneWatchesAKey(t *testing.T) {
	file, err := os.ReadFile(peertest.Start(t, peertest.Config{}).AppFile)
	require.NoError(t, err)
	db, err := mobile.Open(string(file), "")
	require.NoError(t, err)
	watch := func(key string) (calls, *mobile.Watch) {
		heard := make(calls, 8)
		w, err := db.Watch(key, heard)
		require.NoError(t, err)
		return heard, w
	}
	_, err = db.Watch("k", nil)
	require.ErrorContains(t, err, "invalid: ")
	bad, _ := watch("")
	require.Contains(t, <-bad, "failed invalid: ")

	kept, _ := watch("k")
	stopped, w := watch("k")
	require.Contains(t, <-kept, `"found":false`)
	require.Contains(t, <-stopped, `"found":false`)
	w.Stop()
	require.NoError(t, db.Put("k", []byte("v")))
	require.Contains(t, <-kept, `"value":"v"`)
	require.NoError(t, db.Close())
	require.Contains(t, <-kept, "closed")
	require.Empty(t, stopped)
}
