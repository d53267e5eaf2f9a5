package wan

import (
	"encoding/binary"
	"net"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
)

const (
	// socketBytes may wait for the window before a write blocks.
	socketBytes = 64 << 10
	// lingerTime bounds how long a closed connection goes on sending.
	lingerTime = time.Minute
)

// outflow is the sending side of a connection. It holds each byte until the modelled TCP has sent
// it and all before it, and then passes it to the socket.
type outflow struct {
	socket  net.Conn
	network *Network
	path    *path

	mu     sync.Mutex
	room   sync.Cond
	stream netmodel.Stream
	// held begins at the offset passed.
	held   []byte
	passed uint64
	now    time.Duration
	timer  *time.Timer
	// closeBy is Never until the connection is closed.
	closeBy time.Duration
}

func newOutflow(socket net.Conn, n *Network) *outflow {
	o := &outflow{socket: socket, network: n, stream: netmodel.NewStream(), closeBy: netmodel.Never}
	o.room.L = &o.mu
	return o
}

// RTT implements netmodel.Carrier.
func (o *outflow) RTT() time.Duration { return o.path.RTT() }

// Carry implements netmodel.Carrier.
func (o *outflow) Carry(bytes int) (left time.Duration, arrives bool) {
	left, ok := o.network.upload(o.now, bytes)
	return left, ok && o.path.passes(left)
}

// write hides that the other end has gone, which only a read may tell, once the news could have come.
func (o *outflow) write(data []byte) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.stream.Unsent() > socketBytes && o.closeBy == netmodel.Never {
		o.room.Wait()
	}
	if o.closeBy != netmodel.Never {
		return net.ErrClosed
	}
	o.held = append(o.held, data...)
	o.stream.Write(len(data))
	o.pump()
	return nil
}

// close does not wait for the lock, which a write to a full socket may hold.
func (o *outflow) close() {
	_ = o.socket.SetWriteDeadline(time.Now().Add(lingerTime)) // fails only if it is closed
	go func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.closeBy = o.network.now() + lingerTime
		o.pump()
	}()
}

func (o *outflow) wake() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.pump()
}

func (o *outflow) pump() {
	defer o.room.Broadcast()
	o.now = o.network.now()
	if len(o.held) > 0 {
		_, _ = o.socket.Write(o.sendBursts())
	}
	switch {
	case o.now >= o.closeBy || len(o.held) == 0 && o.closeBy != netmodel.Never:
		o.socket.Close()
	case len(o.held) == 0:
		o.held = nil
	case o.timer == nil:
		o.timer = time.AfterFunc(o.wait(), o.wake)
	default:
		o.timer.Reset(o.wait())
	}
}

func (o *outflow) wait() time.Duration { return min(o.stream.Wake(o.RTT()), o.closeBy) - o.now }

// sendBursts sends what the window allows, and gives a frame for each burst that makes more bytes whole.
func (o *outflow) sendBursts() (frames []byte) {
	for {
		burst, ok := o.stream.Next(o.now, o)
		if !ok {
			return frames
		}
		size := o.stream.Whole() - o.passed
		if size == 0 {
			continue
		}
		frames = binary.LittleEndian.AppendUint32(frames, uint32(o.network.node))
		frames = binary.LittleEndian.AppendUint32(frames, uint32(size))
		frames = binary.LittleEndian.AppendUint64(frames, uint64(o.now))
		frames = binary.LittleEndian.AppendUint64(frames, uint64(burst.Left+o.path.flight()-o.now))
		frames = append(frames, o.held[:size]...)
		o.held, o.passed = o.held[size:], o.passed+size
	}
}
