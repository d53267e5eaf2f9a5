package transport

import "github.com/lanternfield/ringcohort/internal/wire"

const (
	maxQueueBytes  = 3 * wire.MaxMessageBytes
	maxQueueFrames = 1 << 16
	// Once all queues together hold maxQueuedBytes, each may hold only tightQueueBytes. Connections
	// are evicted long before, so it takes queues that wait for a dial.
	maxQueuedBytes  = 512 << 20
	tightQueueBytes = 64 << 10
)

// queue is frames that wait to be written. bytes includes those being written now.
type queue struct {
	frames [][]byte
	bytes  int
}

// push reports whether there was room.
func (q *queue) push(c *counters, frame []byte) bool {
	limit := maxQueueBytes
	if c.queuedBytes.Load() > maxQueuedBytes {
		limit = tightQueueBytes
	}
	if q.bytes+len(frame) > limit || len(q.frames) >= maxQueueFrames {
		c.dropped.Add(1)
		return false
	}
	q.frames = append(q.frames, frame)
	q.bytes += len(frame)
	c.queuedBytes.Add(int64(len(frame)))
	return true
}

func (q *queue) release(c *counters, bytes int) {
	q.bytes -= bytes
	c.queuedBytes.Add(-int64(bytes))
}

// take empties a queue that has no writer.
func (q *queue) take(c *counters) [][]byte {
	frames := q.frames
	q.frames = nil
	q.release(c, q.bytes)
	return frames
}
