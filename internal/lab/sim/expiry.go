package sim

import (
	"slices"
	"sort"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// kernelEnd is the offset in the stream up to which the kernel has its bytes.
func (e *end) kernelEnd() uint64 { return e.stream.Write(0) - uint64(e.stream.Unsent()) + socketBytes }

// dropExpired drops the messages that have expired before the kernel had any of them, as the transport does.
func (e *end) dropExpired() {
	if e.stream.Unsent() <= socketBytes {
		return
	}
	now, written := e.process.Elapsed(), e.kernelEnd()
	expired := func(p parcel) bool { return p.expires != 0 && now >= p.expires }
	first := sort.Search(len(e.queue), func(i int) bool { return e.queue[i].end-uint64(e.queue[i].bytes) >= written })
	if first == len(e.queue) || !expired(e.queue[first]) {
		return
	}
	var dropped uint64
	for i := first; i < len(e.queue); i++ {
		if expired(e.queue[i]) {
			dropped += uint64(e.queue[i].bytes)
		}
		e.queue[i].end -= dropped
	}
	e.queue = e.queue[:first+len(slices.DeleteFunc(e.queue[first:], expired))]
	e.stream.Truncate(e.stream.Write(0) - dropped)
}

// abandonReply closes the connection if nobody waits for the message that the kernel is being given, as the transport does.
func (e *end) abandonReply(query wire.Hash) {
	i := slices.IndexFunc(e.queue, func(p parcel) bool { return p.end > e.kernelEnd() })
	if i >= 0 && e.queue[i].awaited.GiveUp(query) {
		e.hangUp(true)
	}
}
