package redis

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/redcon"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/callers"
)

const (
	// Bounds on what is buffered for a command that has not yet ended, before AUTH and after.
	maxStrangerBytes = 64 << 10
	maxCommandBytes  = 8 << 20
	authWait         = 30 * time.Second
	// A client must take each replyPiece of its replies within stallWait.
	replyPiece = 64 << 10
	stallWait  = time.Minute
	// lingerWait is how long a closing connection's last replies get to arrive.
	lingerWait = time.Second
)

// conversation is one connection.
type conversation struct {
	session
	conn net.Conn
	in   *bufio.Reader
	out  *bufio.Writer
}

// converse answers commands until the client goes or ctx ends. Whatever has begun by then is answered
// too, since a client that is cut off may send it again.
func (s *Server) converse(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	c := &conversation{session: session{Server: s, host: hostOf(conn).and(digestOf(s.token[:])), trail: trail{id: rand.Uint64(), conn: conn, unheard: s.unheard}}, conn: conn, in: bufio.NewReader(conn), out: bufio.NewWriter(impatient{conn})}
	if c.greet(ctx) {
		c.serve(ctx)
	}
	c.trail.abandon()
	c.in, c.out, c.multi, c.watched = nil, nil, nil, nil // its unheard writes keep the rest
}

// greet reads no further ahead than it must, until the client has given the password.
func (c *conversation) greet(ctx context.Context) (authorised bool) {
	greeting, cancel := context.WithTimeout(ctx, authWait)
	defer cancel()
	defer context.AfterFunc(greeting, func() { c.conn.Close() })()
	for first := true; !c.authorised && !c.quit; {
		words, err := readCommand(c.in, maxStrangerBytes)
		if len(words) > 0 {
			c.patient, first = first && string(words[0]) == patientGreeting, false
			c.reply(c.handle(ctx, words))
		}
		c.explain(err)
		if c.out.Flush() != nil || err != nil {
			return false
		}
	}
	return c.authorised
}

func (c *conversation) serve(ctx context.Context) {
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	arrived, replying := newInbox(c.limits), c.limits.NewAccount()
	var reader sync.WaitGroup
	reader.Go(func() { arrived.fill(working, c.in, &c.trail) })
	defer func() {
		stop()
		_ = c.conn.SetReadDeadline(time.Now())
		reader.Wait()
		arrived.held.Release()
		replying.Release()
		c.linger()
	}()
	defer context.AfterFunc(ctx, func() {
		_ = c.conn.SetReadDeadline(time.Now())
		select { // a client that does not read must not hold the gateway up
		case <-time.After(c.timeout + lingerWait):
			c.conn.Close()
		case <-working.Done():
		}
	})()

	// behindDoubt counts the commands that had arrived when a write's outcome was reported unknown.
	behindDoubt := 0
	var answered time.Time
	for !c.quit {
		waiting, end := arrived.look()
		switch c.barred = nil; {
		case len(waiting) == 0 && end != nil:
			c.trail.finish(end)
			c.explain(end)
			return
		case len(waiting) == 0:
			<-arrived.changed
			continue
		case end != nil && gone(c.conn, end):
			return
		case c.trail.catchUp():
			c.barred = errGaveUp
		case ctx.Err() != nil:
			c.barred = errStopping
		case behindDoubt > 0:
			c.barred, waiting = errBehindDoubt, waiting[:behindDoubt]
		}
		since := arrived.firstArrival()
		if c.patient && answered.After(since) {
			since = answered
		}
		replies := c.handleSome(callers.With(working, replying), waiting, since.Add(c.timeout))
		replying.Release()
		replying.Add(sizeOf(replies))
		arrived.done(len(replies))
		behindDoubt = max(0, behindDoubt-len(replies))
		if slices.ContainsFunc(replies, inDoubt) {
			waiting, _ = arrived.look()
			behindDoubt = len(waiting)
		}
		if len(replies) == 0 {
			continue
		}
		if c.trail.answer(len(replies), func() error { return c.send(replies) }) != nil {
			return
		}
		replying.Release()
		answered = time.Now()
	}
}

func (c *conversation) send(replies []any) error {
	for _, reply := range replies {
		c.reply(reply)
	}
	return c.out.Flush()
}

func inDoubt(reply any) bool {
	err, _ := reply.(error)
	return errors.Is(err, ringcohort.ErrOutcomeUnknown)
}

// gone tells a client that has closed from one that has only finished sending. The two look alike
// until a reply has been sent, which the first answers with a reset.
func gone(conn net.Conn, end error) bool {
	_, malformed := errors.AsType[protocolError](end)
	if !malformed && !errors.Is(end, io.EOF) && !errors.Is(end, io.ErrUnexpectedEOF) && !errors.Is(end, os.ErrDeadlineExceeded) {
		return true
	}
	_ = conn.SetWriteDeadline(time.Now().Add(stallWait))
	_, err := conn.Write(nil)
	return err != nil
}

// reply leaves a failure to the next Flush.
func (c *conversation) reply(reply any) { _, _ = c.out.Write(c.encode(c.out.AvailableBuffer(), reply)) }

// explain tells the client if it is its own input that ends the connection.
func (c *conversation) explain(end error) {
	if malformed, ok := errors.AsType[protocolError](end); ok {
		_, _ = c.out.Write(redcon.AppendError(nil, "ERR "+malformed.Error()))
	} else if end == errNoMemory {
		_, _ = c.out.Write(redcon.AppendError(nil, end.Error()))
	}
}

// linger takes the client's last input, since closing with any unread would reset the connection and could lose replies.
func (c *conversation) linger() {
	if half, ok := c.conn.(interface{ CloseWrite() error }); c.out.Flush() == nil && ok && half.CloseWrite() == nil {
		_ = c.conn.SetReadDeadline(time.Now().Add(lingerWait))
		_, _ = io.Copy(io.Discard, c.conn)
	}
}

// impatient fails a write to a client that has stopped reading.
type impatient struct{ conn net.Conn }

func (w impatient) Write(replies []byte) (written int, err error) {
	for piece := range slices.Chunk(replies, replyPiece) {
		_ = w.conn.SetWriteDeadline(time.Now().Add(stallWait))
		n, err := w.conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
