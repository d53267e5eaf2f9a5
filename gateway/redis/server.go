// Package redis serves an app's keys to Redis clients.
//
// Every command, and every MULTI … EXEC, is one transaction on the ring. Commands run against a
// draft, which reads what they need and then commits on the condition that none of it has changed.
// Writes that need not read skip the draft, and neighbours in a pipeline share a transaction.
package redis

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/tidwall/redcon"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/callers"
	"github.com/lanternfield/ringcohort/internal/whole"
)

// DefaultTimeout is less than the 3 s that go-redis waits, so that its callers hear why a command failed.
const DefaultTimeout = 2500 * time.Millisecond

// Client is the part of the Go client that a Server uses.
type Client interface {
	whole.Doer
	Names(ctx context.Context, group, cursor string, limit int) (ringcohort.Page, error)
}

// Server is the Redis front of one app.
type Server struct {
	// AllowFlush lets FLUSHDB delete all of the app's keys. Set it before Serve.
	AllowFlush bool

	client  Client
	limits  *callers.Limits
	scripts *scripts
	walks   *lru.Cache[uint64, walk]
	lines   lines
	unheard *unheard
	// working has the goroutines that serve the lines.
	working sync.WaitGroup
	token   [sha256.Size]byte
	timeout time.Duration
}

// New returns a server whose password is token. Each command is answered within timeout of its arrival.
func New(client Client, token string, timeout time.Duration) *Server {
	s := &Server{client: client, limits: callers.OfProcess(), token: sha256.Sum256([]byte(token)), timeout: timeout, scripts: newScripts(), unheard: newUnheard()}
	s.walks, _ = lru.New[uint64, walk](keptCursors) // fails only for a size below 1
	s.lines.byKey, s.lines.holders = map[string]*line{}, map[string]int{}
	return s
}

// Serve accepts connections until ctx ends, and then answers what they have begun and closes them.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.working.Wait()
	var connections sync.WaitGroup
	defer connections.Wait()
	listener = s.limits.Listen(listener, func(io.Reader) []byte {
		return redcon.AppendError(nil, "ERR max number of clients reached")
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			connections.Go(func() { s.converse(ctx, conn) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // the rest of the program, or of the machine, has taken every file
			time.Sleep(50 * time.Millisecond)
		}
	}
}
