package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"
)

// meteredSocket counts what passes. A deaf one passes nothing on that it gets, like the owner of a forged address.
type meteredSocket struct {
	net.PacketConn
	deaf                    bool
	sent, received, retries atomic.Int64
}

func (s *meteredSocket) WriteTo(data []byte, to net.Addr) (int, error) {
	s.sent.Add(int64(len(data)))
	return s.PacketConn.WriteTo(data, to)
}

func (s *meteredSocket) ReadFrom(into []byte) (int, net.Addr, error) {
	const retry = 0xf0
	for {
		size, from, err := s.PacketConn.ReadFrom(into)
		if s.received.Add(int64(size)); size > 0 && into[0]&retry == retry {
			s.retries.Add(1)
		}
		if err != nil || !s.deaf {
			return size, from, err
		}
	}
}

func TestADoorAsksForARetryOnlyWhenCrowded(t *testing.T) {
	t.Parallel()
	door := newWorld(t).door(func(frame DoorFrame) Door {
		frame.Handshakes, frame.Grace, frame.Timeout = 32, time.Hour, time.Hour
		return RealDoor(frame)
	})
	call := func(ctx context.Context, from *meteredSocket) error {
		_, err := (&quic.Transport{Conn: from}).Dial(ctx, udpAddrOf(t, door), anyDoor(), nil)
		return err
	}
	for range 6 { // more than may be unproved at once
		page := &meteredSocket{PacketConn: loopbackSocket(t, 1)}
		require.NoError(t, call(t.Context(), page))
		require.Zero(t, page.retries.Load())
	}

	var forged []*meteredSocket
	for address := range byte(40) {
		victim := &meteredSocket{PacketConn: loopbackSocket(t, 2+address), deaf: true}
		go func() { _ = call(t.Context(), victim) }()
		require.Eventually(t, func() bool { return victim.received.Load() > 0 }, patience, time.Millisecond)
		forged = append(forged, victim)
	}
	page := &meteredSocket{PacketConn: loopbackSocket(t, 1)}
	require.NoError(t, call(t.Context(), page))
	require.Positive(t, page.retries.Load())

	time.Sleep(time.Second) // the door would send its greeting twice more by then
	for _, victim := range forged {
		require.Less(t, victim.received.Load(), victim.sent.Load())
	}
}
