package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// silenceUpperHalf loses every read, write and shortcut for the arcs there.
func silenceUpperHalf(r *simring.Ring) {
	r.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Read:
			return m.Position>>63 == 0
		case *wire.Submit:
			return m.Position>>63 == 0
		}
		return true
	})
}

// requireServed gives each kind of request to a new client, as commands do.
func requireServed(t *testing.T, r *simring.Ring, file *client.App, key string) {
	t.Helper()
	_, err := oldFile(r, file, nil).Get(key)
	require.NoError(t, err)
	_, err = listOf(r, oldFile(r, file, nil), key)
	require.NoError(t, err)
	require.NoError(t, oldFile(r, file, nil).Put(key, "1"))
}

func rekeyedFile(file *client.App) *client.App {
	rekeyed := *file
	rekeyed.Sealing = append(slices.Clone(file.Sealing), client.SealingSecret{Generation: 2, Secret: identity.Seed{7}})
	return &rekeyed
}

func TestASoundOldFileIsServedWhileOtherArcsAreOut(t *testing.T) {
	t.Run("no keys", func(t *testing.T) {
		r := ringOfSixteenArcs(t)
		app := r.NewApp("club")
		silenceUpperHalf(r)
		requireServed(t, r, app.File, keyInHalf(app, 0, "a"))
	})
	t.Run("no key has the newest secret", func(t *testing.T) {
		r := ringOfSixteenArcs(t)
		app := r.NewApp("club")
		key := keyInHalf(app, 0, "a")
		require.NoError(t, app.Put(key, "1"))
		silenceUpperHalf(r)
		requireServed(t, r, rekeyedFile(app.File), key)
	})
	t.Run("a device's other groups", func(t *testing.T) {
		r := ringOfSixteenArcs(t)
		app := r.NewApp("club")
		key := keyInHalf(app, 0, "a")
		device, err := app.File.Device(r.Genesis.Scheme, []string{keyInHalf(app, 1, "b"), key}, false, time.Time{})
		require.NoError(t, err)
		silenceUpperHalf(r)
		requireServed(t, r, &device, key)
	})
	t.Run("the only key is locked", func(t *testing.T) {
		r := ringOfSixteenArcs(t)
		app := r.NewApp("club")
		low, high := keyInHalf(app, 0, "a"), keyInHalf(app, 1, "b")
		_, err := app.Do(addOp(low, 1), addOp(high, 1))
		require.NoError(t, err)
		r.Run(time.Second)
		silenceUpperHalf(r)
		app.Go(client.Txn{Ops: []client.Op{addOp(low, 1), addOp(high, -1)}})
		r.Run(time.Second)
		_, err = app.Get(low)
		require.Error(t, err)
		requireServed(t, r, app.File, keyInHalf(app, 0, "c"))
	})
}

// Nothing is out. The keys are too many to read in one timeout, and none of them has the second secret.
func TestARekeyedDevicesOldFileNeedNotReadAllItsKeys(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	for i := range 8 {
		var ops []client.Op
		for j := range 100 {
			ops = append(ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint("{members}", i, "-", j), Value: make([]byte, 10_000)})
		}
		_, err := app.Do(ops...)
		require.NoError(t, err)
	}
	for _, p := range r.Peers {
		p.SetLink(sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 10e6 / 8})
	}
	device, err := rekeyedFile(app.File).Device(r.Genesis.Scheme, []string{"members"}, false, time.Time{})
	require.NoError(t, err)
	require.NoError(t, oldFile(r, &device, nil).Put("{members}ada", "Ada"))
}

// The file has not heard that the first key is revoked, and no value has the first secret any more.
func TestAnOldFileDoesNotSearchForASecretThatNoLongerSeals(t *testing.T) {
	r := ringOfSixteenArcs(t)
	file := rekeyedFile(r.Genesis.App("club"))
	file.Predecessors = []client.Predecessor{{Key: wire.Key{9}, Generation: 1}}
	revocation := r.Genesis.Founding.Charter.Charter
	revocation.Serial, revocation.Revoked = 1, []wire.Key{{9}}
	for _, p := range r.Peers {
		require.NoError(t, p.Trust.Adopt(new(r.Genesis.Sign(revocation))))
	}
	app := r.Connect(file, sim.HostConfig{})
	key := keyInHalf(app, 0, "a")
	require.NoError(t, app.Put(key, "1"))
	silenceUpperHalf(r)
	call := oldFile(r, file, nil).Go(client.Txn{Ops: []client.Op{getOp(key)}})
	_, err := call.Wait()
	require.NoError(t, err)
	require.Less(t, call.Took, time.Second)
}

func TestASoundOldFileIsServedInABusyLedger(t *testing.T) {
	r := ringOfSixteenArcs(t)
	payer := r.NewApp("shop")
	low, high := keyInHalf(payer, 0, "a"), keyInHalf(payer, 1, "b")
	for i := range 500 {
		r.After(time.Duration(i)*20*time.Millisecond, func() { payer.Go(client.Txn{Ops: []client.Op{addOp(low, 1), addOp(high, -1)}}) })
	}
	r.Run(time.Second)
	requireServed(t, r, payer.File, "receipt")
}

// The request's own group comes first, however many the device has.
func TestADeviceWithManyGroupsSpoilsNoValue(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	var groups []string
	for i := range 400 {
		groups = append(groups, fmt.Sprint("group", i))
	}
	key := keyInHalf(app, 0, "a")
	require.NoError(t, app.Put(key, "1"))
	device, err := app.File.Device(r.Genesis.Scheme, append(groups, key), false, time.Time{})
	require.NoError(t, err)
	silenceUpperHalf(r)
	require.Error(t, oldFile(r, &device, slipInSealing).Put(key, "spoilt"))
	require.NoError(t, oldFile(r, &device, nil).Put(key, "2"))
}

func TestAnOldFileThatBeginsOutOfReachIsStillChecked(t *testing.T) {
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	require.NoError(t, app.Put("ada", "Ada"))
	wrong, reached := oldFile(r, app.File, slipInSealing), false
	r.Filter(func(from, _ *sim.Host, _ wire.Message) bool { return reached || from != wrong.Host })
	require.Error(t, wrong.Put("ada", "spoilt"))
	reached, wrong.Timeout = true, time.Minute
	require.ErrorIs(t, wrong.Put("ada", "spoilt"), errDenied)
}

// The client gets the very same answers as a sound file of an app with no keys, which must be served.
func TestAMistypedOldFileIsNoticedThoughItsAppsKeysAreOutOfReach(t *testing.T) {
	if openbug.Fails(t, "R201") {
		return
	}
	r := ringOfSixteenArcs(t)
	app := r.NewApp("club")
	wrong := oldFile(r, app.File, slipInBlinding)
	key := "a"
	for app.Position(key)>>63 == 0 || wrong.Position(key)>>63 == 1 {
		key += "a"
	}
	require.NoError(t, app.Put(key, "1"))
	silenceUpperHalf(r)
	_, err := wrong.Get(key)
	require.Error(t, err, "a saved key was reported absent")
}
