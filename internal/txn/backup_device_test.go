package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestOnlyItsAppsWordLetsAReadOnlyDevicePinAndItStillWritesNothing(t *testing.T) {
	for _, granted := range []bool{false, true} {
		a := newArc(t, ring.Arc{})
		name := a.NameIn(ring.Arc{}, 0)
		a.asDevice(wire.Device{ReadOnly: true, Snapshots: granted})
		permits := func(ops ...wire.Op) bool { return txn.Permits(&a.Grant, new(a.request(ops...))) == nil }
		pin := wire.Op{Kind: wire.OpPin, Name: name, Item: 1, Limit: uint32(wire.PinHeld)}
		loan := txn.Lend(wire.ID{1}, wire.ID{2}, 1)
		require.Equal(t, granted, permits(pin))
		require.Equal(t, granted, permits(loan...))
		require.False(t, permits(put(name, "v")) || permits(pin, put(name, "v")) || permits(append(loan, put(name, "v"))...))

		require.NoError(t, a.Admit(a.Vote(a.request(get(name)))))
		a.Grant.Device = new(*a.Grant.Device)
		a.Grant.Device.Snapshots = !granted
		require.Error(t, a.Admit(a.Vote(a.request(get(name)))), "the app's signature covers it")
	}
}

func TestABackupDeviceCannotHoldItsAppsWritesBackForGood(t *testing.T) {
	a, _, x, _ := twoArcs(t)
	signer := a.Signer
	for id := range uint64(20) {
		a.asDevice(wire.Device{ReadOnly: true, Snapshots: true})
		a.vote(a.pinRequest(id+1, wire.PinHeld))
		a.vote(a.pinRequest(id, wire.PinEnded))
		a.Pass(txn.MaxHold / 10)
		a.Signer, a.Grant.Device = signer, nil
		if resultOf(a.vote(a.request(put(x, "v")))).Verdict.Yes() {
			return
		}
	}
	t.Fatal("the app could not write for a minute")
}

// secondsHeldByAThief is in how many of 1,000 a write is held back, while a backup device asks for a new hold in each.
func secondsHeldByAThief(t *testing.T, hold time.Duration) (held int) {
	a, _, x, _ := twoArcs(t)
	signer := a.Signer
	for id := range uint64(1000) {
		a.asDevice(wire.Device{ReadOnly: true, Snapshots: true})
		a.vote(a.pinRequest(id, wire.PinEnded))
		pin := a.pinRequest(id+1, wire.PinHeld)
		pin.Ops[0].Amount = hold.Milliseconds()
		a.vote(pin)
		a.Signer, a.Grant.Device = signer, nil
		if !resultOf(a.vote(a.request(put(x, "v")))).Verdict.Yes() {
			held++
		}
		a.Pass(time.Second)
	}
	return held
}

func TestABackupDevicesHoldsAreRationed(t *testing.T) {
	t.Parallel()
	require.InDelta(t, 30+1000/20, secondsHeldByAThief(t, 2*time.Second), 2)
}

func TestABackupDeviceHoldsNoWritePastItsTimeout(t *testing.T) {
	if openbug.Fails(t, "J20", "actual  : 0xd") {
		return
	}
	a, _, x, _ := twoArcs(t)
	signer := a.Signer
	a.asDevice(wire.Device{ReadOnly: true, Snapshots: true})
	a.vote(a.pinRequest(1, wire.PinHeld))
	a.Pass(5 * time.Second)
	a.Signer, a.Grant.Device = signer, nil
	a.do(put(x, "v"))
}

func TestABackupDeviceEndsNoOtherSnapshot(t *testing.T) {
	a, _, _, _ := twoArcs(t)
	phase := func(id uint64, want wire.PinPhase) wire.PinPhase {
		pin := a.pinRequest(id, want)
		pin.Ops[0].Amount = min(pin.Ops[0].Amount, 1000)
		return wire.PinPhase(resultOf(a.vote(pin)).Ops[0].Number)
	}
	signer := a.Signer
	require.Equal(t, wire.PinHeld, phase(1, wire.PinHeld))
	require.Equal(t, wire.PinReleased, phase(1, wire.PinReleased))
	a.asDevice(wire.Device{ReadOnly: true, Snapshots: true})
	for id := range uint64(10) {
		phase(2+id, wire.PinHeld)
		phase(2+id, wire.PinReleased)
	}
	a.Signer, a.Grant.Device = signer, nil
	require.Equal(t, wire.PinReleased, phase(1, wire.PinReleased))
}
