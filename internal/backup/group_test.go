package backup

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestALimitedDeviceExportsItsGroupWhileOthersSeeDeletions(t *testing.T) {
	t.Parallel()
	app := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}).App
	file, err := app.Device(nil, []string{"g"}, false, time.Time{})
	require.NoError(t, err)
	connect := func(file *ringcohort.App) *ringcohort.Client {
		db, err := ringcohort.Connect(file, ringcohort.Remember(""), ringcohort.Timeout(time.Minute))
		require.NoError(t, err)
		t.Cleanup(func() { db.Close() })
		return db
	}
	owner, device := connect(app), connect(&file)
	_, err = device.Put(t.Context(), "{g}k", []byte("v"))
	require.NoError(t, err)
	spool, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer spool.Close()
	_, err = Export{Client: device, App: &file, Group: "g", Spool: spool, Progress: func(int, int) {
		_, err := owner.Add(t.Context(), "other", 1)
		assert.NoError(t, err)
		_, err = owner.Delete(t.Context(), "other")
		assert.NoError(t, err)
	}}.Run(t.Context(), io.Discard)
	require.NoError(t, err)
}

func TestAGroupsLogShowsAKeyThatCameAndWent(t *testing.T) {
	t.Parallel()
	db := importedRing(t, `{"key":"{g}busy","number":1}`+"\n")
	log, err := (&exporter{Export: Export{Client: oneGroup{Client: db}, Group: "g"}}).openGroupLog(t.Context())
	require.NoError(t, err)
	for key, harmless := range map[string]bool{"{g}busy": true, "{g}brief": false, "other": true} {
		_, err = db.Add(t.Context(), key, 1)
		require.NoError(t, err)
		_, err = db.Delete(t.Context(), key)
		require.NoError(t, err)
		only, err := log.changedOnly(t.Context(), []string{"{g}busy"})
		require.NoError(t, err)
		require.Equal(t, harmless, only, key)
	}
}
