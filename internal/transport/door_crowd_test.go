package transport

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"
)

func TestEightAddressesCannotTakeEveryPlaceAtADoor(t *testing.T) {
	door := newWorld(t).door(func(frame DoorFrame) Door {
		frame.Handshakes, frame.Grace, frame.Timeout = 16, time.Hour, time.Hour
		return RealDoor(frame)
	})
	for address := range byte(8) {
		stranger := &quic.Transport{Conn: loopbackSocket(t, 2+address)}
		for range 8 {
			if conn, err := stranger.Dial(t.Context(), udpAddrOf(t, door), anyDoor(), nil); err == nil {
				require.NoError(t, conn.CloseWithError(0, ""))
			}
		}
	}
	stream, err := byWebTransport(t.Context(), door.Addr())
	require.NoError(t, err)
	stream.Close()
}

func TestADoorSendsAnUnprovedAddressLessThanItGot(t *testing.T) {
	t.Parallel()
	door, recorder, mute := newWorld(t).door(RealDoor), loopbackSocket(t, 1), loopbackSocket(t, 1)
	short, dialler := anyDoor(), loopbackSocket(t, 1)
	short.CurvePreferences = []tls.CurveID{tls.X25519} // so that one packet has the whole greeting
	go func() { _, _ = quic.Dial(t.Context(), dialler, recorder.LocalAddr(), short, nil) }()
	packet := make([]byte, 2000)
	sent, err := recorder.Read(packet)
	require.NoError(t, err)
	_, err = mute.WriteTo(packet[:sent], udpAddrOf(t, door))
	require.NoError(t, err)
	received := 0
	for wait := patience; err == nil; wait = time.Second {
		require.NoError(t, mute.SetReadDeadline(time.Now().Add(wait)))
		var size int
		size, err = mute.Read(packet)
		received += size
	}
	require.Positive(t, received)
	require.Less(t, received, sent)
}
