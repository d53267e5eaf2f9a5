//go:build !js

package door

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"
	"golang.org/x/sync/semaphore"
)

// quicBit is set in the first byte of every QUIC packet, and of none of the ring's own.
const quicBit = 0x40

// maxWindowBytes lets the largest value through in one round trip.
const maxWindowBytes = 2 << 20

var errBusy = errors.New("too many callers are yet to open their streams")

// quicSide serves WebTransport. Each connection has one session, and that has one stream.
type quicSide struct {
	*door
	packets   *packets
	credit    *credit
	transport *quic.Transport
	server    *webtransport.Server
	growth    *semaphore.Weighted

	mu sync.Mutex
	// callers has the latest connections, and next is the place of the oldest.
	callers []*caller
	next    int
}

// caller is a connection until it has its stream. It is closed if its context ends first.
type caller struct {
	ctx    context.Context
	cancel context.CancelFunc
	began  time.Time
	from   netip.Prefix
	conn   *quic.Conn
	// keep stops that from happening.
	keep func() bool
}

type callerKey struct{}

func (d *door) TakePacket(data []byte, from netip.AddrPort) bool {
	if len(data) == 0 || data[0]&quicBit == 0 {
		return false
	}
	if d.starting.Do(d.startQUIC); d.quic != nil {
		d.quic.credit.earn(data, from)
		d.quic.packets.push(data, from)
	}
	return true
}

func (d *door) startQUIC() {
	q := &quicSide{door: d, credit: newCredit(d.frame.SendPacket, d.frame.Handshakes, d.frame.Grace), callers: make([]*caller, d.frame.Handshakes)}
	q.packets, q.growth = newPackets(q.credit.spend), semaphore.NewWeighted(int64(d.frame.GrowthBytes))
	q.transport = &quic.Transport{Conn: q.packets, ConnContext: q.admit, VerifySourceAddress: q.mustProve}
	q.server = &webtransport.Server{
		H3:          &http3.Server{Handler: q, MaxHeaderBytes: maxRequestBytes},
		CheckOrigin: func(*http.Request) bool { return true },
	}
	listener, err := q.transport.ListenEarly(&tls.Config{
		NextProtos: []string{http3.NextProtoH3}, CurvePreferences: []tls.CurveID{tls.X25519}, SessionTicketsDisabled: true, GetCertificate: thisWeeks,
	}, &quic.Config{
		EnableDatagrams: true, EnableStreamResetPartialDelivery: true, RequireStreamCreditRelease: true,
		InitialStreamReceiveWindow: maxWindowBytes, InitialConnectionReceiveWindow: d.frame.WindowBytes,
		MaxConnectionReceiveWindow: maxWindowBytes, AllowConnectionWindowIncrease: q.grow,
		MaxIncomingStreams: 2, MaxIncomingUniStreams: 8, InitialPacketSize: packetBytes, DisablePathMTUDiscovery: true,
	})
	if err != nil {
		return // pages take WebSocket
	}
	d.quic = q
	go func() {
		for conn, err := listener.Accept(d.ctx); err == nil; conn, err = listener.Accept(d.ctx) {
			c := conn.Context().Value(callerKey{}).(*caller)
			c.conn = conn
			q.credit.proveBy(conn.HandshakeComplete(), addrOf(conn.RemoteAddr()))
			c.keep = context.AfterFunc(c.ctx, c.close)
			go func() { _ = q.server.ServeQUICConn(conn) }() // a caller that fails runs out of time
		}
	}()
}

func thisWeeks(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), []byte{31: 1})
	return &tls.Certificate{Certificate: [][]byte{certificate(weekOf(time.Now()))}, PrivateKey: key}, err
}

func (q *quicSide) grow(conn *quic.Conn, bytes uint64) bool {
	allowed := q.growth.TryAcquire(int64(bytes))
	if allowed {
		context.AfterFunc(conn.Context(), func() { q.growth.Release(int64(bytes)) })
	}
	return allowed
}

func (c *caller) close() { _ = c.conn.CloseWithError(0, "") }

func (q *quicSide) waits(c *caller) bool {
	return c != nil && c.ctx.Err() == nil && time.Since(c.began) < q.frame.Grace
}

func addrOf(udp net.Addr) netip.AddrPort { return udp.(*net.UDPAddr).AddrPort() }

// mustProve asks for a Retry once half of the places are taken, so that a forged packet never takes another caller's.
func (q *quicSide) mustProve(from net.Addr) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	taken := 0
	for _, c := range q.callers {
		if q.waits(c) {
			taken++
		}
	}
	return 2*taken >= len(q.callers) || !q.credit.spare(addrOf(from))
}

// networkOf gives an IPv4 address, or as much of an IPv6 one as a single customer may have.
func networkOf(info *quic.ClientInfo) netip.Prefix {
	addr := addrOf(info.RemoteAddr).Addr().Unmap()
	from, _ := addr.Prefix(min(addr.BitLen(), 48))
	return from
}

func (q *quicSide) admit(ctx context.Context, info *quic.ClientInfo) (context.Context, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	from := networkOf(info)
	place := q.placeFor(from)
	if place == nil || !q.credit.connect(ctx, addrOf(info.RemoteAddr), info.AddrVerified) {
		return nil, errBusy
	}
	if *place != nil {
		(*place).cancel()
	}
	c := &caller{began: time.Now()}
	c.ctx, c.cancel = context.WithTimeout(q.ctx, q.frame.Timeout)
	*place = &caller{ctx: c.ctx, cancel: c.cancel, began: c.began, from: from} // which will not keep a closed connection in memory
	return context.WithValue(ctx, callerKey{}, c), nil
}

// placeFor gives the place of the oldest caller that has had its grace. A network may have no more than are left free.
// When none is free, a network that has no place takes one from whichever has most, but never its last.
func (q *quicSide) placeFor(from netip.Prefix) **caller {
	var crowding **caller
	held, all, most := map[netip.Prefix]int{}, 0, 1
	for i, c := range q.callers {
		if !q.waits(c) {
			continue
		}
		all++
		if held[c.from]++; held[c.from] > most {
			crowding, most = &q.callers[i], held[c.from]
		}
	}
	if held[from] > 0 && held[from]+all >= len(q.callers) {
		return nil
	}
	for range q.callers {
		place := &q.callers[q.next]
		if q.next = (q.next + 1) % len(q.callers); !q.waits(*place) {
			return place
		}
	}
	return crowding
}

// ServeHTTP opens the stream itself, so that the peer's answer to the first bytes leaves with the response.
func (q *quicSide) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := r.Context().Value(callerKey{}).(*caller)
	first, err := firstBytes(w, r)
	if err != nil {
		return
	}
	session, err := q.server.Upgrade(w, r)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	stream, err := session.OpenStreamSync(c.ctx)
	if err == nil {
		_, err = stream.Write(nil) // until then the page cannot see the stream
	}
	if err != nil || c.ctx.Err() != nil {
		c.close()
		return
	}
	conn := open(first, sessionConn{stream, session}, func() {
		_ = stream.SetDeadline(time.Now()) // these fail only once it has ended
		_ = stream.Close()
		// The page closes the connection when it has read all that was written.
		time.AfterFunc(q.frame.Grace, c.close)
	})
	select {
	case q.streams <- conn:
		c.keep()
		c.cancel()
	case <-c.ctx.Done():
	}
}

type sessionConn struct {
	*webtransport.Stream
	session *webtransport.Session
}

func (s sessionConn) LocalAddr() net.Addr  { return s.session.LocalAddr() }
func (s sessionConn) RemoteAddr() net.Addr { return s.session.RemoteAddr() }

func (q *quicSide) close() {
	q.server.Close()
	q.packets.Close()
	q.transport.Close()
}
