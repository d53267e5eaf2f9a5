package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"runtime"
	"time"
)

// A web page can open neither TCP nor UDP, so a peer takes its WebTransport and WebSocket at the same two ports.
// Either gives a stream that ends at this peer, and is a client's connection like any other once it has shown a card.

// inPage lets the linker drop what a page can never run.
const inPage = runtime.GOOS == "js"

// Door is a peer's way in for web pages. It accepts the streams that its packets open.
type Door interface {
	net.Listener
	// TakePacket reports whether a packet is the door's. It neither waits nor keeps data.
	TakePacket(data []byte, from netip.AddrPort) bool
	// Upgrade answers a connection that begins with an HTTP request. Closing either connection closes the other.
	Upgrade(raw net.Conn) (net.Conn, error)
}

// DoorFrame is what a loop lends its Door.
type DoorFrame struct {
	SendPacket func(data []byte, to netip.AddrPort)
	// At most Handshakes callers may be yet to open their stream. Each has Timeout for that, or Grace while others wait.
	Handshakes     int
	Timeout, Grace time.Duration
	// An accepted stream may hold WindowBytes unread, and all together GrowthBytes more.
	WindowBytes, GrowthBytes uint64
}

// doorWindowBytes is charged to a page's card while its stream is open.
const doorWindowBytes = 256 << 10

func (l *Loop) doorFrame() DoorFrame {
	return DoorFrame{
		Handshakes: min(maxHandshakes, l.budget.spareSockets), Timeout: handshakeTimeout, Grace: handshakeGrace,
		WindowBytes: doorWindowBytes, GrowthBytes: uint64(l.budget.heldBytes / 4),
		SendPacket: func(data []byte, to netip.AddrPort) { l.socket.write(data, to) },
	}
}

// doorway is a stream through a door.
type doorway struct {
	net.Conn
	// heldBytes is the memory that it may take beyond a socket's.
	heldBytes int
}

// answer shakes hands with a caller.
func (l *Loop) answer(ctx context.Context, raw net.Conn, from net.Listener) (*connection, error) {
	if _, ok := from.(Door); ok {
		raw = doorway{raw, doorWindowBytes}
	} else {
		socket := raw
		if err := until(ctx, socket, func() (err error) {
			raw, err = l.sortCaller(socket)
			return err
		}); err != nil {
			socket.Close()
			return nil, err
		}
	}
	return l.handshake(ctx, raw, nil)
}

// sortCaller goes by the first byte. A door's handshake begins with a small length, TLS with 22, and a page's request with "GET".
func (l *Loop) sortCaller(raw net.Conn) (net.Conn, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(raw, first); err != nil {
		return nil, err
	}
	raw = rewound{raw, io.MultiReader(bytes.NewReader(first), raw)}
	if int(first[0])<<8 <= suite.DHLen()+maxQuestionBytes {
		return doorway{Conn: raw}, nil
	}
	if first[0] != 'G' || l.door == nil {
		return raw, nil
	}
	stream, err := l.door.Upgrade(raw)
	return doorway{Conn: stream}, err
}

// until ends some work on a connection, by closing that, if the context ends first.
func until(ctx context.Context, conn net.Conn, work func() error) error {
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	if err := work(); keep() {
		return err
	}
	return ctx.Err()
}

// rewound is a connection whose first bytes can be read again.
type rewound struct {
	net.Conn
	all io.Reader
}

func (r rewound) Read(into []byte) (int, error) { return r.all.Read(into) }

// Doors is the Network of a client that reaches each peer by its door. The function opens a stream there.
type Doors func(ctx context.Context, addr string) (net.Conn, error)

// Dial implements Network.
func (d Doors) Dial(ctx context.Context, addr string) (net.Conn, error) { return d(ctx, addr) }

// Listen implements Network.
func (Doors) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

// ListenPacket implements PacketNetwork, so that there is a link layer to reach peers behind relays with.
func (Doors) ListenPacket(string) (PacketConn, error) { return noPackets{}, nil }

// UsesDoors implements host.Connector.
func (l *Loop) UsesDoors() bool {
	_, ok := l.config.Network.(Doors)
	return ok
}

type noPackets struct{}

func (noPackets) ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error) {
	return 0, netip.AddrPort{}, net.ErrClosed
}
func (noPackets) WriteToUDPAddrPort([]byte, netip.AddrPort) (int, error) { return 0, net.ErrClosed }
func (noPackets) Waited() time.Duration                                  { return 0 }
func (noPackets) Close() error                                           { return nil }
