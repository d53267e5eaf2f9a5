package transport

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/quic-go/quic-go"
	"github.com/quic-go/webtransport-go"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var RealDoor func(DoorFrame) Door

// anyDoor takes a door's certificate as it is. Chromium's check of it is tested in clients/typescript.
func anyDoor() *tls.Config { return &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h3"}} }

func byWebSocket(ctx context.Context, addr string) (net.Conn, error) {
	socket, _, err := websocket.Dial(ctx, "ws://"+addr+"/ringcohort", nil)
	if err != nil {
		return nil, err
	}
	return websocket.NetConn(context.Background(), socket, websocket.MessageBinary), nil
}

type sessionStream struct {
	*webtransport.Stream
	*webtransport.Session
}

func (s sessionStream) Close() error { return s.CloseWithError(0, "") }

func byWebTransport(ctx context.Context, addr string) (net.Conn, error) {
	_, session, err := (&webtransport.Transport{TLSClientConfig: anyDoor()}).Dial(ctx, "https://"+addr+"/ringcohort", nil)
	if err != nil {
		return nil, err
	}
	stream, err := session.AcceptStream(ctx)
	return sessionStream{stream, session}, err
}

func eachWay(t *testing.T, test func(t *testing.T, w *world, door *end, page Config)) {
	for name, way := range map[string]Doors{"WebSocket": byWebSocket, "WebTransport": byWebTransport} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			page := w.config(wire.RoleApp, "")
			page.Network = way
			test(t, w, w.door(RealDoor), page)
		})
	}
}

func (w *world) door(newDoor func(DoorFrame) Door) *end {
	config := w.peerConfig()
	config.NewDoor = newDoor
	return w.online(config)
}

func TestAPageIsAClientAtThePeersOwnPorts(t *testing.T) {
	eachWay(t, func(t *testing.T, w *world, door *end, config Config) {
		page := w.start(config)
		page.tell(door.at(), 1)
		from := door.expect(1)
		require.Equal(t, config.Grant, from.Grant)
		text := make([]byte, 3<<20)
		_, _ = rand.Read(text)
		large := &wire.Refusal{Detail: string(text)}
		door.Post(func() { door.Send(from.Addr, large) })
		require.True(t, next(t, page.got).message.(*wire.Refusal).Detail == large.Detail)

		w.peer().tell(door.at(), 2) // by TLS
		door.expect(2)
		page.Close()
		require.Eventually(t, func() bool { return door.Stats().Links == 1 && door.counters.heldBytes.Load() < doorWindowBytes }, patience, time.Millisecond)
	})
}

func TestAPageReachesAPeerBehindNATThroughADoor(t *testing.T) {
	eachWay(t, func(_ *testing.T, w *world, door *end, config Config) {
		home := w.config(wire.RolePeer, "")
		home.Network = Internet
		page, hidden := w.start(config), w.start(home)
		hidden.tell(door.at(), 1)
		door.expect(1)
		page.tell(host.Addr{ID: hidden.self.ID, Dial: host.Via([]host.Addr{door.at()}, 300)}, 2)
		hidden.tell(hidden.expect(2).Addr, 3)
		page.expect(3)
	})
}

func TestADoorTakesNoMessageWithoutAGoodCard(t *testing.T) {
	for name, spoil := range map[string]func(*world, *wire.Grant){
		"altered":  func(_ *world, grant *wire.Grant) { grant.Card.QuotaBytes++ },
		"borrowed": func(w *world, grant *wire.Grant) { *grant = *w.config(wire.RoleApp, "").Grant },
	} {
		t.Run(name, func(t *testing.T) {
			eachWay(t, func(t *testing.T, w *world, door *end, config Config) {
				page := w.start(config)
				page.staticKey()
				page.Call(func() { spoil(w, config.Grant) })
				page.tell(door.at(), 1)
				next(t, page.down)
				require.Empty(t, door.got)
			})
		})
	}
}

func TestAPageTellsNothingToAnotherPeerThanItCalled(t *testing.T) {
	eachWay(t, func(t *testing.T, w *world, door *end, config Config) {
		page := w.start(config)
		page.tell(host.Addr{ID: w.peerConfig().Grant.Holder(), Dial: door.Addr()}, 1)
		next(t, page.down)
		require.Empty(t, door.got)
	})
}

func TestARevokedPageIsShownTheCheckpoint(t *testing.T) {
	eachWay(t, func(t *testing.T, w *world, door *end, config Config) {
		page := w.start(config)
		door.Call(func() { require.NoError(t, door.config.Trust.Adopt(new(w.charter(1, page.self.ID)))) })
		page.tell(door.at(), 1)
		require.IsType(t, &wire.Checkpoints{}, next(t, page.got).message)
		require.Empty(t, door.got)
	})
}

func TestADoorServesNothingButStreams(t *testing.T) {
	door := newWorld(t).door(RealDoor)
	for path, status := range map[string]int{"/": 404, "/device.json": 404, "/ringcohort?to=elsewhere": 404, "/ringcohort": 426} {
		response, err := http.Get("http://" + door.Addr() + path)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, status, response.StatusCode, path)
	}
}

func TestCallersThatOpenNoStreamAreBounded(t *testing.T) {
	// With one place, a second caller waits out the first one's grace, and then takes its place.
	for _, grace := range []time.Duration{0, time.Hour} {
		door := newWorld(t).door(func(frame DoorFrame) Door {
			frame.Handshakes, frame.Grace, frame.Timeout = 1, grace, time.Hour
			return RealDoor(frame)
		})
		first, err := quic.DialAddr(t.Context(), door.Addr(), anyDoor(), nil)
		require.NoError(t, err)
		if _, err = quic.DialAddr(t.Context(), door.Addr(), anyDoor(), nil); grace > 0 {
			require.ErrorContains(t, err, "CONNECTION_REFUSED")
			continue
		}
		require.NoError(t, err)
		require.Eventually(t, func() bool { return first.Context().Err() != nil }, patience, time.Millisecond)
	}
}
