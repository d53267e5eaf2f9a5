package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var slips = map[string]func(*client.App){
	"blinding":   slipInBlinding,
	"sealing":    slipInSealing,
	"both":       func(file *client.App) { slipInBlinding(file); slipInSealing(file) },
	"generation": func(file *client.App) { file.Sealing[0].Generation = 0 },
}

// unchecked uses a mistyped file as 0.2 did.
func unchecked(r *simring.Ring, file *client.App, slip func(*client.App)) *simring.App {
	return oldFile(r, file, func(file *client.App) { slip(file); client.Vouch(file) })
}

// useOnce lets another client with the file finish its check.
func useOnce(t *testing.T, r *simring.Ring, file *client.App) {
	t.Helper()
	_, err := oldFile(r, file, nil).Get("absent")
	require.NoError(t, err)
	r.Run(2 * time.Second)
}

func silenceScans(r *simring.Ring) {
	r.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		read, ok := m.(*wire.Read)
		return !ok || !slices.ContainsFunc(read.Queries, func(q wire.Query) bool { return q.Ops[0].Kind == wire.OpScan })
	})
}

func TestAMistypedFileThatMadeMostOfTheKeysIsRefused(t *testing.T) {
	r := ringOfSixteenArcs(t)
	for name, slip := range slips {
		app := r.NewApp(name)
		require.NoError(t, app.Put("{members}ada", "Ada"))
		stray := unchecked(r, app.File, slip)
		for i := range 30 {
			require.NoError(t, stray.Put(fmt.Sprint("stray", i), "x"))
		}
		require.NoError(t, stray.Put("{members}stray", "x"))
		wrong := oldFile(r, app.File, slip)
		for range 2 {
			_, err := wrong.Get("stray0")
			require.NoError(t, err, name)
			_, err = wrong.Do(getOp("{members}stray"), getOp("{members}ada"))
			require.ErrorIs(t, err, errDenied, name)
			require.ErrorIs(t, wrong.Put("{members}ada", "spoilt"), errDenied, name)
			_, err = listOf(r, wrong, "members")
			require.ErrorIs(t, err, errDenied, name)
			require.False(t, wrong.Client.Checked().Sound, name)
		}
		_, err := oldFile(r, wrong.File, client.VetThoroughly).Get("stray0")
		require.ErrorIs(t, err, errDenied, name)
	}
}

func TestAMistypedFileInUseCallsNothingAbsentWhileTheSoundKeysAreOutOfReach(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	stray, key := unchecked(r, app.File, slipInBlinding), "a"
	for app.Position(key)>>63 == 0 || stray.Position(key)>>63 == 1 {
		key += "a"
	}
	require.NoError(t, app.Put(key, "1"))
	require.NoError(t, stray.Put(keyInHalf(stray, 0, "stray"), "1"))
	silenceUpperHalf(r)
	_, err := oldFile(r, app.File, slipInBlinding).Get(key)
	require.ErrorIs(t, err, errUnavailable)
}

func TestAnAppIsSearchedOnce(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	require.NoError(t, app.Put("ada", "Ada"))
	useOnce(t, r, app.File)
	var page client.Page
	for keys, more := 0, true; more; more = page.Next != "" {
		app.Client.Scan(page.Next, 0, app.Timeout, func(p client.Page, err error) { page = p; require.NoError(t, err) })
		r.Run(app.Timeout)
		keys += len(page.Entries) + len(page.Unreadable)
		require.LessOrEqual(t, keys, 1, "an attestation is none of the app's keys")
	}
	silenceScans(r)
	requireServed(t, r, app.File, "bo")
	for name, slip := range slips {
		_, err := oldFile(r, app.File, slip).Get("cy")
		require.ErrorIs(t, err, errDenied, name)
	}
}

func TestAReadOnlyDeviceGoesOnFromWhereItsCheckGot(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	low, high := keyInHalf(app, 0, "a"), keyInHalf(app, 1, "a")
	require.NoError(t, app.Put(keyInHalf(app, 0, "b"), "1"))
	device, err := app.File.Device(r.Genesis.Scheme, nil, true, time.Time{})
	require.NoError(t, err)
	var checked client.Checked
	start := func(key string) error {
		old := oldFile(r, &device, nil)
		old.Client.ResumeCheck(&checked)
		_, err := old.Get(key)
		checked = old.Client.Checked()
		return err
	}
	silenceUpperHalf(r)
	require.ErrorIs(t, start(low), errUnavailable)
	r.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		read, ok := m.(*wire.Read)
		return !ok || read.Position>>63 == 1
	})
	require.NoError(t, start(high))
	silenceScans(r)
	require.NoError(t, start(low))
	for name, slip := range slips {
		require.NotEqual(t, oldFile(r, &device, nil).Client.CheckName(), oldFile(r, &device, slip).Client.CheckName(), name)
	}
}

func TestAnAppWithNoKeysBearsNoFileOutForGood(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	wrong := oldFile(r, app.File, slipInBlinding)
	_, err := wrong.Get("ada")
	require.NoError(t, err)
	require.Zero(t, wrong.Client.Checked())
	_, err = oldFile(r, wrong.File, client.VetThoroughly).Get("ada")
	require.ErrorIs(t, err, client.ErrNoKeys)
	require.NoError(t, oldFile(r, app.File, nil).Put("ada", "Ada"))
	_, err = oldFile(r, wrong.File, nil).Get("ada")
	require.ErrorIs(t, err, errDenied)
}

// Its card names mistyped groups, so the card bears the slip out.
func TestALimitedDeviceOfAMistypedFileCallsNothingAbsent(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	require.NoError(t, app.Put("{members}ada", "Ada"))
	deviceOf := func(slip func(*client.App)) *client.App {
		device, err := oldFile(r, app.File, slip).File.Device(r.Genesis.Scheme, []string{"members"}, false, time.Time{})
		require.NoError(t, err)
		return &device
	}
	for range 2 {
		_, err := oldFile(r, deviceOf(slipInBlinding), nil).Get("{members}ada")
		require.ErrorIs(t, err, errDenied)
		useOnce(t, r, app.File)
	}
	requireServed(t, r, deviceOf(nil), "members")
}

func TestARivalRekeysKeysDoNotShutOutTheRecordedFile(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	rekeyed := rekeyedFile(app.File)
	require.NoError(t, app.Put("ada", "Ada"))
	require.NoError(t, unchecked(r, rekeyed, slipInSealing).Put("lost", "x"))
	_, err := app.Do(client.Op{Kind: client.OpAdd, Blinded: rekeyed.SealingRecord(), Amount: rekeyed.Sealing[1].Fingerprint()})
	require.NoError(t, err)
	requireServed(t, r, rekeyed, "bo")
	requireServed(t, r, app.File, "cy") // nor do a later generation's shut out an earlier file
}

func TestARunningClientDoesNotKeepAnEmptyAppsVerdict(t *testing.T) {
	r := ringOfSixteenArcs(t)
	for name, slip := range slips {
		app := r.NewApp(name)
		wrong := oldFile(r, app.File, slip)
		for range 2 {
			_, err := wrong.Get("ada")
			require.NoError(t, err, name)
			r.Run(time.Minute)
		}
		require.NoError(t, app.Put("ada", "Ada"))
		_, err := wrong.Get("ada")
		require.ErrorIs(t, err, errDenied, name)
		require.ErrorIs(t, wrong.Put("ada", "spoilt"), errDenied, name)
	}
}

func TestAnEmptyAppsVerdictLetsNoMistypedFileOverwriteAKeyWhileAnArcIsOut(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	wrong, key := oldFile(r, app.File, slipInSealing), keyInHalf(app, 0, "a")
	_, err := wrong.Get(key)
	require.NoError(t, err)
	silenceUpperHalf(r)
	_, err = wrong.Get(key)
	require.NoError(t, err)
	require.NoError(t, app.Put(key, "sound"))
	r.Run(10 * time.Second)
	require.Error(t, wrong.Put(key, "spoilt"))
	_, err = app.Get(key)
	require.NoError(t, err)
}
