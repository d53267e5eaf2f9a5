package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

func TestABackupFitsTheQuotaThatItWasMadeUnder(t *testing.T) {
	const quota, keys, size = 20_000_000, 160, 100_000
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(0))})
	open := func(name string) *ringcohort.Client {
		app, err := ring.Steward.InviteApp(rand.Reader, name, quota)
		require.NoError(t, err)
		db, err := ringcohort.Connect(app, ringcohort.Timeout(time.Minute))
		require.NoError(t, err)
		t.Cleanup(func() { db.Close() })
		return db
	}
	lost, fresh := open("lost"), open("fresh")
	for i := range keys {
		_, err := lost.Put(t.Context(), fmt.Sprint("photo/", i), []byte(strings.Repeat("a", size)))
		require.NoError(t, err, "16 MB fits a quota of 20")
	}
	backup := exportRing(t, lost)

	report, err := Import{Client: fresh, Progress: quiet}.Run(t.Context(), strings.NewReader(backup))
	require.NoError(t, err, "restored %d keys of %d", report.Written, keys)
	require.Equal(t, keys, report.Written)
}

func TestAFileThatCannotFitReplacesNothing(t *testing.T) {
	t.Parallel()
	app, err := peertest.Start(t, peertest.Config{}).Steward.InviteApp(rand.Reader, "small", 500_000)
	require.NoError(t, err)
	db, err := ringcohort.Connect(app, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	replace := Import{Client: db, Replace: true, Progress: quiet}
	_, err = replace.Run(t.Context(), strings.NewReader(sample))
	require.NoError(t, err)
	var least int64
	_, err = eachRecord(t.Context(), strings.NewReader(sample), func(_ int, key string, want ringcohort.Result) error {
		least += leastStored(key, want)
		return nil
	})
	require.NoError(t, err)
	usage, err := db.Usage(t.Context())
	require.NoError(t, err)
	require.LessOrEqual(t, uint64(least), usage.UsedBytes, "a file that fits would be refused")

	_, err = replace.Run(t.Context(), strings.NewReader(`{"key":"large","value":"`+strings.Repeat("x", 600_000)+`"}`+"\n"))
	require.ErrorIs(t, err, ringcohort.ErrFull)
	require.Equal(t, sample, exportRing(t, db))
}

// Small keys take more than the import's lower bound allows for.
func TestAFileOfTooManySmallKeysReplacesNothing(t *testing.T) {
	t.Parallel()
	if openbug.MayFail(t, "BK11") {
		return
	}
	app, err := peertest.Start(t, peertest.Config{}).Steward.InviteApp(rand.Reader, "small", 500_000)
	require.NoError(t, err)
	db, err := ringcohort.Connect(app, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	replace := Import{Client: db, Replace: true, Progress: quiet}
	_, err = replace.Run(t.Context(), strings.NewReader(sample))
	require.NoError(t, err)
	var file strings.Builder
	for i := range 4500 {
		fmt.Fprintf(&file, `{"key":"k%d","value":"v"}`+"\n", i)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err = replace.Run(ctx, strings.NewReader(file.String())); err != nil {
		require.True(t, sample == exportRing(t, db), "it changed the keys, and then failed: %v", err)
	}
}
