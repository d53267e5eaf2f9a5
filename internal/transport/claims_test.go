package transport_test

import (
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/transport"
)

// A read-only device sends 100 packets a second, for 3 s, to two of four real peers.
func TestAReadOnlyDeviceCannotStopAnArcWithAFewPackets(t *testing.T) {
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
		next := transport.LastBytes(transport.Config{Trust: trust, Seed: device.Signing, Grant: &device.Grant}, peer.ID, 1)
		sends = append(sends, func() { _, _ = conn.Write(next()) })
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 300 {
		for _, send := range sends {
			send()
		}
		time.Sleep(10 * time.Millisecond)
	}
	_, err = db.Put(t.Context(), "key", []byte("after"))
	require.NoError(t, err)
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/600, uint64(1<<20), "bytes that the whole ring allocated for each packet")
}
