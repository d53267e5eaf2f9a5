package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
)

// The copy has sealed one key with its wrong secret, and can read those of the first generation.
func TestASlipInTheNewestSecretThatHasBeenInUseSpoilsNoKey(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	require.NoError(t, app.Put("ada", "Ada"))
	rekeyed := rekeyedFile(app.File)
	owner := r.Connect(rekeyed, sim.HostConfig{})
	require.NoError(t, owner.Put("bo", "Bo"))
	require.NoError(t, unchecked(r, rekeyed, slipInSealing).Put("stray", "x"))

	wrong := oldFile(r, rekeyed, slipInSealing)
	_, err := wrong.Get("absent")
	require.ErrorIs(t, err, errDenied)
	refusal := wrong.Put("ada", "spoilt")
	_, err = owner.Get("ada")
	require.NoError(t, err)
	require.ErrorIs(t, refusal, errDenied)
}

// That is the check which `accept --app FILE` makes before it gives a checksum.
func TestAThoroughCheckPassesNoNewestSecretThatTheRingsRecordContradicts(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	require.NoError(t, app.Put("ada", "Ada"))
	rekeyed := rekeyedFile(app.File)
	_, err := app.Do(client.Op{Kind: client.OpAdd, Blinded: rekeyed.SealingRecord(), Amount: rekeyed.Sealing[1].Fingerprint()})
	require.NoError(t, err)
	_, err = oldFile(r, rekeyed, func(file *client.App) { slipInSealing(file); client.VetThoroughly(file) }).Get("absent")
	require.ErrorIs(t, err, errDenied)
	_, err = oldFile(r, rekeyed, client.VetThoroughly).Get("absent")
	require.NoError(t, err)
}
