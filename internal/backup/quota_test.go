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
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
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
	requireExactFootprint(t, db, sample, 0)

	_, err = replace.Run(t.Context(), strings.NewReader(`{"key":"large","value":"`+strings.Repeat("x", 600_000)+`"}`+"\n"))
	require.ErrorIs(t, err, ringcohort.ErrFull)
	require.Equal(t, sample, exportRing(t, db))
}

func TestAFileOfTooManySmallKeysReplacesNothing(t *testing.T) {
	t.Parallel()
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
	_, err = replace.Run(ctx, strings.NewReader(file.String()))
	require.ErrorIs(t, err, ringcohort.ErrFull)
	require.True(t, sample == exportRing(t, db), "it changed the keys, and then failed: %v", err)
}

func TestAFileThatDoesNotFitBesideLoansRecordsReplacesNothing(t *testing.T) {
	t.Parallel()
	replaceAtTheQuota(t, 375_000)
}

func TestAFileThatLeavesNoRoomForItsOwnLoansReplacesNothing(t *testing.T) {
	t.Parallel()
	replaceAtTheQuota(t, 1)
}

// replaceAtTheQuota gives an app on two arcs a list, and then a file whose one key leaves less room than a loan's records take.
func replaceAtTheQuota(t *testing.T, listBytes int) {
	const quota = 500_000
	app, err := peertest.Start(t, peertest.Config{Depth: new(uint8(1))}).Steward.InviteApp(rand.Reader, "small", quota)
	require.NoError(t, err)
	db, err := ringcohort.Connect(app, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	_, err = db.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpAppend, Key: "list", Value: make([]byte, listBytes)}}})
	require.NoError(t, err)
	before := exportRing(t, db)
	replaceLeaving := func(spare int) error {
		_, empty := client.Footprint(members.Behind(db).File, "k", ringcohort.Result{Kind: ringcohort.KindValue})
		file := `{"key":"k","value":"` + strings.Repeat("x", quota-int(empty)-spare) + `"}` + "\n"
		_, err := Import{Client: db, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
		return err
	}
	require.ErrorIs(t, replaceLeaving(50), ringcohort.ErrFull)
	require.True(t, before == exportRing(t, db), "it changed the keys")
	require.NoError(t, replaceLeaving(quota/10))
}

// overQuota is an app whose quota has been lowered to just under what it uses.
type overQuota struct{ *ringcohort.Client }

func (o overQuota) Usage(ctx context.Context) (ringcohort.Usage, error) {
	usage, err := o.Client.Usage(ctx)
	usage.QuotaBytes = usage.UsedBytes - 1
	return usage, err
}

func TestAFileJustOverALoweredQuotaReplacesNothing(t *testing.T) {
	t.Parallel()
	const present, other = `{"key":"a","value":"v"}` + "\n", `{"key":"b","value":"v"}` + "\n"
	db := importedRing(t, present)
	_, err := Import{Client: overQuota{db}, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(other))
	require.ErrorIs(t, err, ringcohort.ErrFull)
	require.Equal(t, present, exportRing(t, db))
}
