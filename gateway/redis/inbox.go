package redis

import (
	"bufio"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxAheadBytes is how much of a pipeline a client may send before it reads any replies.
const maxAheadBytes = 64 << 20

// inbox reads a connection's commands ahead of their running. So a client that sends everything
// before it reads is not blocked, and one that has gone is noticed.
type inbox struct {
	room *semaphore.Weighted
	// changed is signalled, without waiting, whenever waiting or end does.
	changed chan struct{}

	mu      sync.Mutex
	waiting [][][]byte
	// arrivals has when each was read.
	arrivals []time.Time
	// end is why nothing more will arrive.
	end error
}

func newInbox() *inbox {
	return &inbox{room: semaphore.NewWeighted(maxAheadBytes), changed: make(chan struct{}, 1)}
}

func bytesOf(words [][]byte) (bytes int64) {
	for _, word := range words {
		bytes += int64(wordBytes + len(word))
	}
	return bytes
}

// fill reads until that fails or ctx ends.
func (b *inbox) fill(ctx context.Context, from *bufio.Reader, trail *trail) {
	for err := error(nil); err == nil; {
		var words [][]byte
		together := from.Buffered() > 0
		if words, err = readCommand(from, maxCommandBytes); err == nil {
			err = b.room.Acquire(ctx, bytesOf(words))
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
		select {
		case b.changed <- struct{}{}:
		default:
		}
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
	}
	clear(b.waiting[:count])
	b.waiting, b.arrivals = b.waiting[count:], b.arrivals[count:]
}
