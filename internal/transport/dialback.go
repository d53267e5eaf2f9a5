package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A dial-back takes two connections, neither of which becomes a link. The first proves where the asker is, as a datagram's
// source could not, and the helper dials that host alone. The second comes from a port that the asker has never sent to, so a
// router lets it in only if it would let anyone in.

const (
	dialBackProtocol = mainProtocol + "+dial-back"
	// dialBackTimeout covers both handshakes, and looking a name up.
	dialBackTimeout  = 3 * handshakeTimeout
	maxDialBackBytes = 512

	// A peer helps maxHelped askers at once. Each card gets one dial for each handshakeTimeout, or dialBackBurst together.
	maxHelped     = 16
	dialBackBurst = 4
	maxAskers     = 1024
)

// dialBacks is a loop's part in them, as asker and as helper.
type dialBacks struct {
	// awaited has an *atomic.Bool for each open request's nonce, which is set when the helper's connection brings that.
	awaited sync.Map
	helping *semaphore.Weighted

	mu     sync.Mutex
	askers *simplelru.LRU[wire.Key, host.Bucket]
}

func newDialBacks() *dialBacks {
	askers, _ := simplelru.NewLRU[wire.Key, host.Bucket](maxAskers, nil) // fails only for a size below 1
	return &dialBacks{helping: semaphore.NewWeighted(maxHelped), askers: askers}
}

// SetPublic implements host.DialBacks.
func (l *Loop) SetPublic(public bool) {
	if l.dialsOutOnly = !public; l.socket != nil {
		l.socket.endpoint.SetUnreachable(!public)
	}
}

// DialBack implements host.DialBacks.
func (l *Loop) DialBack(helper host.Addr, claimed string, done func(host.DialBack)) {
	request := &wire.DialMe{Addr: claimed, Nonce: host.NewID(l)}
	l.workers.Go(func() {
		answer, err := l.askToBeDialled(helper, request)
		if err != nil {
			l.config.Log.Debug("a dial-back went unanswered", "addr", helper.Dial, "error", err)
		}
		l.Post(func() { done(answer) })
	})
}

func (l *Loop) askToBeDialled(helper host.Addr, request *wire.DialMe) (host.DialBack, error) {
	ctx, cancel := context.WithTimeout(l.ctx, dialBackTimeout)
	defer cancel()
	var reached atomic.Bool
	l.dialBacks.awaited.Store(request.Nonce, &reached)
	defer l.dialBacks.awaited.Delete(request.Nonce)
	k, err := l.visit(ctx, helper, request)
	if err != nil {
		return host.DialBack{}, err
	}
	report, ok := k.readShort().(*wire.Dialled)
	if !ok {
		return host.DialBack{}, errors.New("the helper gave no report")
	}
	seen := netip.AddrFrom16(report.Seen).Unmap()
	answer := host.DialBack{Helper: k.sender.Addr, Seen: seen.String()}
	switch {
	case reached.Load():
		answer.Outcome = host.Reached
	case report.Tried:
		answer.Outcome = host.Blocked
	case l.hasOtherAddress(request.Addr, remoteIP(k.raw), seen):
		answer.Outcome = host.Untestable
	default:
		answer.Outcome = host.Elsewhere
	}
	return answer, nil
}

// hasOtherAddress reports whether a claimed address may work though this peer's requests are seen to come from another: it is of the
// other IP version, or it leads to this peer and is no more private than the one seen.
func (l *Loop) hasOtherAddress(claimed string, helper, seen netip.Addr) bool {
	ctx, cancel := context.WithTimeout(l.ctx, dialBackTimeout)
	defer cancel()
	addrs, _ := lookUpAll(ctx, claimed)
	addrs = slices.DeleteFunc(addrs, func(a netip.AddrPort) bool { return scopeOf(a.Addr()) < scopeOf(seen) })
	if len(addrs) == 0 {
		return false
	}
	if claimed == l.Addr() || !slices.ContainsFunc(addrs, func(a netip.AddrPort) bool { return a.Addr().Is4() == helper.Is4() }) {
		return true
	}
	_, err := l.visit(ctx, host.Addr{ID: l.self.ID, Dial: claimed}, &wire.Dialling{})
	return errors.Is(err, errOwnKey)
}

// visit sends one message on a connection of its own, which ends with ctx.
func (l *Loop) visit(ctx context.Context, to host.Addr, m wire.Message) (*connection, error) {
	opening, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	k, err := l.open(opening, to, dialBackProtocol)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, k.close)
	_, err = k.conn.Write(new(encoded).frameOf(m))
	return k, err
}

// readShort gives nil for anything but a small, sound message.
func (k *connection) readShort() wire.Message {
	size, err := readSize(k.conn, new([headerBytes]byte))
	if err != nil || size > maxDialBackBytes {
		return nil
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(k.conn, body); err != nil {
		return nil
	}
	m, _ := wire.Decode(body)
	return m
}

// receiveVisit serves either connection of a dial-back, and closes it. Until its message has come, it counts as a handshake.
func (l *Loop) receiveVisit(handshake context.Context, k *connection, heard func()) {
	defer k.close()
	keep := context.AfterFunc(handshake, k.close)
	var m wire.Message
	if k.sender.IsPeer() {
		m = k.readShort()
	}
	keep()
	heard()
	switch m := m.(type) {
	case *wire.Dialling:
		if reached, ok := l.dialBacks.awaited.Load(m.Nonce); ok {
			reached.(*atomic.Bool).Store(true)
		}
	case *wire.DialMe:
		l.help(k, m)
	}
}

// help says nothing if the fault may be this peer's own, since a report counts against the asker.
func (l *Loop) help(asker *connection, m *wire.DialMe) {
	from := remoteIP(asker.raw)
	if !from.IsValid() || !l.dialBacks.mayAsk(asker.sender.ID, l.Elapsed()) {
		return
	}
	for _, room := range []*semaphore.Weighted{l.dialBacks.helping, l.silentDials, l.dials} {
		if !room.TryAcquire(1) {
			return
		}
		defer room.Release(1)
	}
	ctx, cancel := context.WithTimeout(l.ctx, dialBackTimeout)
	defer cancel()
	context.AfterFunc(ctx, asker.close)
	claimed, err := lookUpAll(ctx, m.Addr)
	if failure, ok := errors.AsType[*net.DNSError](err); ok && !failure.IsNotFound {
		return
	}
	i := slices.IndexFunc(claimed, func(a netip.AddrPort) bool { return a.Addr() == from })
	if i >= 0 {
		if back, err := l.visit(ctx, host.Addr{ID: asker.sender.ID, Dial: claimed[i].String()}, &wire.Dialling{Nonce: m.Nonce}); err == nil {
			back.readShort() // the asker closes it once it has noted the nonce
		}
	}
	if ctx.Err() == nil {
		_, _ = asker.conn.Write(new(encoded).frameOf(&wire.Dialled{Seen: from.As16(), Tried: i >= 0})) // a lost report is silence
	}
}

func (d *dialBacks) mayAsk(card wire.Key, now time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	bucket, _ := d.askers.Get(card)
	allowed := bucket.Take(now, handshakeTimeout, dialBackBurst*handshakeTimeout)
	d.askers.Add(card, bucket)
	return allowed
}
