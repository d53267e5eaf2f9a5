package sim

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// frameBytes is the length prefix and the TLS record around a message.
	frameBytes = 26
	// stallTimeout is how long a connection resends into silence before it gives up.
	stallTimeout = 7 * time.Second
	// These are the transport's bounds on what waits for one connection.
	maxQueueBytes    = 3 * wire.MaxMessageBytes
	maxQueueMessages = 1 << 16
	// socketBytes is how much of that the kernel has, and sends even if the process is killed.
	socketBytes = 64 << 10
)

// outflow is what one end of a connection sends.
type outflow struct {
	stream netmodel.Stream
	// queue is what has not yet been sent whole, in order.
	queue       []parcel
	lastArrival time.Duration
	alarm       *call
	alarmAt     time.Duration
}

// parcel is a message, or else something for the other end to do after those before it.
type parcel struct {
	message wire.Message
	act     func()
	// end is the offset in the stream at which it is whole.
	end   uint64
	bytes int32
	kind  byte
	// expires and awaited are as in link.Message.
	expires time.Duration
	awaited link.Awaited
}

func (e *end) send(m wire.Message, expires time.Duration) {
	h := e.process.host
	if e.doorstep.takes(m, h.shard.now) {
		return
	}
	if e.used > 0 {
		e.process.uses++
		e.used = e.process.uses
	}
	kind, bytes := h.measure(m)
	if bytes > wire.MaxMessageBytes || e.stream.Unsent()+bytes > maxQueueBytes || len(e.queue) >= maxQueueMessages {
		return
	}
	bytes += frameBytes
	h.spend(carryingCost(bytes))
	e.enqueue(parcel{message: m, end: e.stream.Write(bytes), bytes: int32(bytes), kind: kind, expires: expires, awaited: link.AwaitedIn(e.sender.Addr, m, bytes)})
}

// signal has the other side act, after all that was sent before.
func (e *end) signal(act func()) {
	if len(e.queue) == 0 {
		e.cause(e.process.host.shard.now, e.arrivalOf(&parcel{act: act}))
	} else {
		e.enqueue(parcel{act: act, end: e.queue[len(e.queue)-1].end})
	}
}

func (e *end) enqueue(p parcel) {
	if s := e.process.host.shard; e.queue == nil {
		e.queue, s.spareQueue = s.spareQueue, nil // most connections hold a message only for this call
	}
	e.queue = append(e.queue, p)
	if e.other != nil {
		e.pump()
	}
}

// RTT implements netmodel.Carrier.
func (e *end) RTT() time.Duration { return e.process.host.pathTo(e.far).RTT() }

// Carry implements netmodel.Carrier.
func (e *end) Carry(bytes int) (left time.Duration, arrives bool) {
	h := e.process.host
	left, ok := h.upload(bytes)
	if ok && !e.passable() {
		h.spend(packetCost) // it is sent into the cut, and will be sent again
		return left, false
	}
	return left, ok && !h.loses(e.far, left)
}

// pump sends what the window allows. It is the kernel's work, so it outlives the process.
func (e *end) pump() {
	h := e.process.host
	now := h.shard.now
	if h.off || now >= e.stream.SilentSince()+stallTimeout && !e.passable() {
		e.close()
		e.abandon()
		return
	}
	e.dropExpired()
	for {
		burst, ok := e.stream.Next(now, e)
		if !ok {
			break
		}
		if burst.Packets > 0 {
			e.deliver(burst)
		}
	}
	wake := e.stream.Wake(e.RTT())
	if giveUp := e.stream.SilentSince() + stallTimeout; giveUp > now {
		wake = min(wake, giveUp)
	}
	e.wakeAt(wake)
}

func (e *end) wakeAt(at time.Duration) {
	if at >= netmodel.Never || e.alarm != nil && e.alarmAt <= at {
		return
	}
	if e.alarm != nil {
		e.alarm.Stop()
	}
	h := e.process.host
	e.alarmAt, e.alarm = max(at, h.shard.now), &call{fire: func() {
		e.alarm = nil
		e.pump()
	}}
	h.cause(e.alarmAt, event{host: h, call: e.alarm})
}

// deliver has a burst arrive, and with it the messages that it makes whole.
func (e *end) deliver(burst netmodel.Burst) {
	h, whole := e.process.host, e.stream.Whole()
	h.traffic.BytesIn += uint64(netmodel.AckBytes(burst.Bytes))
	e.lastArrival = max(e.lastArrival, burst.Left+h.flight(e.far))
	packets := event{host: e.far, end: e.other, inbound: true, packetBytes: int32(burst.Bytes)}
	done := 0
	for ; done < len(e.queue) && e.queue[done].end <= whole; done++ {
		p := &e.queue[done]
		arrival := e.arrivalOf(p)
		arrival.packetBytes, packets.packetBytes = packets.packetBytes, 0
		if p.message == nil {
			h.cause(e.lastArrival, arrival)
			continue
		}
		h.countSent(p, int(p.bytes))
		h.disturb(e.lastArrival, func() event {
			arrival.message = h.world.config.Chaos.copyOf(p.message)
			return arrival
		})
	}
	if packets.packetBytes > 0 {
		h.cause(e.lastArrival, packets)
	}
	clear(e.queue[:done])
	if done < len(e.queue) {
		e.queue = e.queue[done:]
	} else {
		h.shard.spareQueue, e.queue = e.queue[:0], nil
	}
}

func (e *end) arrivalOf(p *parcel) event {
	arrival := event{host: e.far, end: e.other, inbound: true, bytes: p.bytes}
	if p.act != nil {
		arrival.call = &call{process: e.other.process, fire: p.act}
	}
	return arrival
}

// cause has something arrive that leaves at a time, and no sooner than all before it.
func (e *end) cause(left time.Duration, arrival event) {
	h := e.process.host
	e.lastArrival = max(e.lastArrival, left+h.flight(e.far))
	h.cause(e.lastArrival, arrival)
}

// dropUnwritten loses the messages that a killed process had not yet given to the kernel.
func (e *end) dropUnwritten() {
	written := e.kernelEnd()
	e.queue = slices.DeleteFunc(e.queue, func(p parcel) bool { return p.end > written })
	if len(e.queue) == 0 {
		e.abandon()
	} else {
		e.stream.Truncate(e.queue[len(e.queue)-1].end)
	}
}

// abandon sends nothing more.
func (e *end) abandon() {
	if e.alarm != nil {
		e.alarm.Stop()
	}
	e.stream, e.queue, e.alarm = netmodel.NewStream(), nil, nil
}

// inOrder says when packets that have come to this end can be read. If the downlink has dropped
// them, they come again, and the sender slows down.
func (e *end) inOrder(arrival *event, through time.Duration, passed bool) time.Duration {
	h := e.process.host
	now, bytes := h.shard.now, int(arrival.packetBytes)
	if !passed {
		rtt, sender := e.RTT(), e.other
		if !arrival.repeated {
			e.due = max(e.due, now) + h.down.Takes(bytes)*time.Duration(h.sharers(e))
		}
		e.resent = max(e.resent, now) + h.down.Takes(bytes) // acknowledgements pace a sender, so it resends no faster
		through = max(now+rtt+rtt/4, e.resent)
		h.cause(through, event{host: h, end: e, inbound: true, packetBytes: arrival.packetBytes, repeated: true})
		if !arrival.repeated {
			through = max(through, e.due)
		}
		h.cause(now+h.flight(e.far), event{host: e.far, call: &call{fire: func() {
			sender.stream.Congested(sender.process.host.shard.now, now-rtt/2)
			sender.process.host.upload(bytes)
		}}})
	} else if acks := netmodel.AckBytes(bytes); acks > 0 {
		h.upload(acks)
	}
	if e.readable >= now {
		through = max(through, e.readable+1)
	}
	if through > now {
		e.readable = through
	}
	return through
}

// sharers counts the connections that wait for dropped packets, with one that is about to. Each gets an even part of the downlink.
func (h *Host) sharers(e *end) int {
	h.waiting = append(slices.DeleteFunc(h.waiting, func(other *end) bool { return other == e || other.due <= h.shard.now }), e)
	return len(h.waiting)
}
