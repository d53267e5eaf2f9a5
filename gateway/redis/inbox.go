package redis

import (
	"bufio"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternfield/ringcohort/internal/callers"
)

// maxAheadBytes is how much of a pipeline a client may send before it reads any replies.
const maxAheadBytes = 64 << 20

// inbox reads a connection's commands ahead of their running. So a client that sends everything
// before it reads is not blocked, and one that has gone is noticed.
type inbox struct {
	room *semaphore.Weighted
	// reading counts the command that is being read, and held those that wait.
	reading, held *callers.Account
	// changed is signalled, without waiting, whenever waiting or end does.
	changed chan struct{}
	// freed is signalled likewise whenever commands are done.
	freed chan struct{}

	mu      sync.Mutex
	waiting [][][]byte
	// arrivals has when each was read.
	arrivals []time.Time
	// end is why nothing more will arrive.
	end error
}

func newInbox(limits *callers.Limits) *inbox {
	ahead := min(maxAheadBytes, max(limits.HeldBytes()/4, maxCommandBytes)) // one pipeline leaves room for others
	return &inbox{
		reading: limits.NewAccount(), held: limits.NewAccount(), room: semaphore.NewWeighted(ahead),
		changed: make(chan struct{}, 1), freed: make(chan struct{}, 1),
	}
}

func signal(on chan struct{}) {
	select {
	case on <- struct{}{}:
	default:
	}
}

// charge slows a pipeline down while memory is short. It fails only once nothing of the connection's own is left to wait for.
func (b *inbox) charge(ctx context.Context, to *callers.Account, bytes int) error {
	for {
		waiting, _ := b.look()
		if to.Charge(bytes) == nil {
			return nil
		} else if len(waiting) == 0 {
			return errNoMemory
		}
		select {
		case <-b.freed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func bytesOf(words [][]byte) (bytes int64) {
	for _, word := range words {
		bytes += int64(wordBytes + len(word))
	}
	return bytes
}

// fill reads until that fails or ctx ends.
func (b *inbox) fill(ctx context.Context, from *bufio.Reader, trail *trail) {
	charge := func(bytes int) error { return b.charge(ctx, b.reading, bytes) }
	for err := error(nil); err == nil; {
		var words [][]byte
		together := from.Buffered() > 0
		if words, err = (&parser{from, maxCommandBytes, charge}).command(); err == nil {
			err = b.room.Acquire(ctx, bytesOf(words))
		}
		if b.reading.Release(); err == nil {
			err = b.charge(ctx, b.held, int(bytesOf(words)))
		}
		if err != nil {
			trail.ended(err)
		} else if len(words) > 0 {
			trail.arrived(together)
		}
		b.mu.Lock()
		if b.end = err; err == nil && len(words) > 0 {
			b.waiting, b.arrivals = append(b.waiting, words), append(b.arrivals, time.Now())
		}
		b.mu.Unlock()
		signal(b.changed)
	}
}

// look gives the commands that have arrived and are not yet done, and why no more will, if that is so.
func (b *inbox) look() (waiting [][][]byte, end error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waiting, b.end
}

func (b *inbox) firstArrival() time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.arrivals[0]
}

// done drops the first commands.
func (b *inbox) done(count int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, words := range b.waiting[:count] {
		b.room.Release(bytesOf(words))
		b.held.Add(-int(bytesOf(words)))
	}
	clear(b.waiting[:count])
	b.waiting, b.arrivals = b.waiting[count:], b.arrivals[count:]
	signal(b.freed)
}
