package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const patience = 20 * time.Second

// largeMachine gives tests the same budget everywhere.
var largeMachine = Machine{Files: 16384, MemoryBytes: 8 << 30}

// world is a ring's steward, who is both root and admission key.
type world struct {
	tb      testing.TB
	steward identity.Signer
	first   wire.SignedCharter
}

func newWorld(tb testing.TB) *world {
	w := &world{tb: tb, steward: identity.Ed25519.Signer(identity.NewSeed())}
	w.first = w.charter(0)
	return w
}

func (w *world) charter(serial uint64, revoked ...wire.Key) wire.SignedCharter {
	council := wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: w.steward.Key(), Admission: w.steward.Key()}}}
	charter := wire.Charter{
		Ring: identity.RingID(&council), Serial: serial, Council: council,
		Settings: wire.Settings{Voters: 1}, Anchors: []wire.Anchor{{}}, Revoked: revoked,
	}
	return wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(w.steward, &charter)}}
}

func (w *world) config(role wire.Role, listen string) Config {
	trust, err := identity.NewTrust(identity.Ed25519, w.first)
	require.NoError(w.tb, err)
	seed := identity.NewSeed()
	card := identity.Admit(trust.Ring, w.steward, wire.Card{Role: role, Key: identity.Ed25519.Signer(seed).Key()})
	return Config{Trust: trust, Seed: seed, Grant: &wire.Grant{Card: card}, Listen: listen, Network: TCP, Machine: largeMachine}
}

func (w *world) peerConfig() Config { return w.config(wire.RolePeer, "127.0.0.1:0") }
func (w *world) peer() *end         { return w.start(w.peerConfig()) }

func (w *world) start(config Config) *end {
	loop, err := New(config)
	require.NoError(w.tb, err)
	e := &end{Loop: loop, tb: w.tb, got: make(chan delivery, 1<<14), down: make(chan wire.Key, 1<<10)}
	loop.Start(func() host.Machine { return e })
	w.tb.Cleanup(loop.Close)
	return e
}

// end is a machine that records what it is told.
type end struct {
	*Loop
	tb   testing.TB
	got  chan delivery
	down chan wire.Key
}

type delivery struct {
	from    host.Sender
	message wire.Message
}

func (e *end) Receive(from host.Sender, m wire.Message) { e.got <- delivery{from, m} }
func (e *end) LinkDown(id wire.Key)                     { e.down <- id }

func (e *end) at() host.Addr { return host.Addr{ID: e.self.ID, Dial: e.Addr()} }

func (e *end) tell(to host.Addr, n uint64) { e.Post(func() { e.Send(to, &wire.Locate{Serial: n}) }) }

func (e *end) expect(n uint64) host.Sender {
	e.tb.Helper()
	d := next(e.tb, e.got)
	require.Equal(e.tb, &wire.Locate{Serial: n}, d.message)
	return d.from
}

// insist sends until one message arrives, as the protocols do.
func (e *end) insist(to host.Addr, other *end) {
	e.tb.Helper()
	require.Eventually(e.tb, func() bool {
		e.tell(to, 0)
		return len(other.got) > 0
	}, patience, 20*time.Millisecond)
}

func (e *end) awaitLinks(n int64) {
	e.tb.Helper()
	require.Eventually(e.tb, func() bool { return e.Stats().Links == n }, patience, time.Millisecond)
}

// writeRaw puts bytes on the link to a peer, past the encoder.
func (e *end) writeRaw(to host.Addr, bytes ...byte) {
	e.Call(func() { e.linkTo(to, link.MainLane).write(bytes) })
}

func next[T any](tb testing.TB, from chan T) (value T) {
	tb.Helper()
	select {
	case value = <-from:
	case <-time.After(patience):
		tb.Fatal("nothing arrived")
	}
	return value
}

// cuttable is a network whose dialled connections can go silent without closing.
type cuttable struct {
	Network
	dials, cuts atomic.Int64
}

func (n *cuttable) Dial(ctx context.Context, addr string) (net.Conn, error) {
	n.dials.Add(1)
	conn, err := n.Network.Dial(ctx, addr)
	return &cuttableConn{Conn: conn, network: n, cuts: n.cuts.Load()}, err
}

type cuttableConn struct {
	net.Conn
	network *cuttable
	cuts    int64
}

func (c *cuttableConn) cut() bool { return c.network.cuts.Load() != c.cuts }

func (c *cuttableConn) Write(data []byte) (int, error) {
	if c.cut() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// Close keeps even the end of a cut connection from the other side.
func (c *cuttableConn) Close() error {
	if c.cut() {
		time.AfterFunc(patience, func() { c.Conn.Close() })
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}
