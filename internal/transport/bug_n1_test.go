package transport_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/transport"
)

// A read-only device sends 100 packets a second, for 3 s, to two of four real peers.
func TestN1AReadOnlyDeviceCannotStopAnArcWithAFewPackets(t *testing.T) {
	if openbug.MayFail(t, "N1") {
		return
	}
	ring := peertest.Start(t, peertest.Config{})
	db, err := ringcohort.Open(ring.AppFile)
	require.NoError(t, err)
	defer db.Close()
	_, err = db.Put(t.Context(), "key", []byte("before"))
	require.NoError(t, err)

	device, err := ring.App.Device(identity.Ed25519, []string{"one"}, true, time.Time{})
	require.NoError(t, err)
	trust, err := identity.NewTrust(identity.Ed25519, device.Charters...)
	require.NoError(t, err)
	var sends []func()
	for _, peer := range ring.Peers[:2] {
		conn, err := net.Dial("udp", peer.Addr)
		require.NoError(t, err)
		defer conn.Close()
		next := transport.NLastBytes(transport.Config{Trust: trust, Seed: device.Signing, Grant: &device.Grant}, peer.ID, 1)
		sends = append(sends, func() { _, _ = conn.Write(next()) })
	}
	for range 300 {
		for _, send := range sends {
			send()
		}
		time.Sleep(10 * time.Millisecond)
	}
	began := time.Now()
	_, err = db.Put(t.Context(), "key", []byte("after"))
	require.NoError(t, err)
	require.Less(t, time.Since(began), 2*time.Second)
}
