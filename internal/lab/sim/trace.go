package sim

import (
	"reflect"
	"time"
)

// Every event was scheduled by another: a reply by the vote that completed a quorum, that by a sync,
// and so on. With Config.Trace each event keeps that chain, which is its critical path. It says what a
// request waited for, and needs nothing from the product.

// Cause is what some time on a path was spent on.
type Cause string

// The causes.
const (
	// Flight is the network's own delay.
	Flight Cause = "flight"
	// Uplink and Downlink are queueing for a line, and crossing it.
	Uplink   Cause = "uplink"
	Downlink Cause = "downlink"
	// Connection is the wait for a lost packet, or for TCP's window.
	Connection Cause = "connection"
	Sync       Cause = "sync"
	CPU        Cause = "cpu"
	Frozen     Cause = "frozen"
	// The timers are the product's own waits: to batch, to resend, or to give up on a peer.
	PeerTimer   Cause = "peer_timer"
	ClientTimer Cause = "client_timer"
	// Earlier is what came before the part of the path that is kept.
	Earlier Cause = "earlier"
)

// traceSpan is how much of a path is kept, at least.
const traceSpan = 10 * time.Second

// leg is the end of a path. Paths share their legs, which never change.
type leg struct {
	before *leg
	// The leg lasts from the end of the one before until end. oldest is the end of the path's first.
	end, oldest time.Duration
	cause       Cause
	message     string
}

func (l *leg) then(end time.Duration, cause Cause, message string) *leg {
	switch {
	case l == nil:
		return &leg{end: end, oldest: end, cause: Earlier}
	case end <= l.end:
		return l
	}
	return &leg{before: l, end: end, oldest: l.oldest, cause: cause, message: message}
}

// since copies a path without what ended before a time.
func (l *leg) since(from time.Duration) *leg {
	if l.end <= from || l.before == nil {
		return (*leg)(nil).then(max(from, l.end), Earlier, "")
	}
	return l.before.since(from).then(l.end, l.cause, l.message)
}

// tracer is what a shard knows of the event that it is running.
type tracer struct {
	tracing bool
	path    *leg
	// left and flight are of the packet that was last sent, and delay is why an event is put off, if it is.
	left, flight time.Duration
	delay        Cause
}

// begin makes an event's path the present one.
func (t *tracer) begin(e *event) {
	if t.tracing && e.path != nil && e.at-e.path.oldest > 2*traceSpan {
		e.path = e.path.since(e.at - traceSpan)
	}
	t.path, t.left, t.delay = e.path, 0, ""
}

// finish keeps what the world does between events off the last one's path.
func (t *tracer) finish() { t.path, t.delay = nil, "" }

// resumeAfterSync keeps a waiter on its own path. Many share one sync, which another began.
func (s *shard) resumeAfterSync(done func()) func() {
	if !s.tracing {
		return done
	}
	path := s.path
	return func() {
		s.path = path.then(s.now, Sync, "")
		done()
	}
}

// extend gives a new event the present path, and the legs that lead from there to it.
func (t *tracer) extend(e *event, now time.Duration) {
	path, message := t.path.then(now, Earlier, ""), e.name()
	switch {
	case e.path != nil && t.delay == "":
		path = e.path.then(e.at, Frozen, "")
	case t.delay == Downlink && e.end != nil && e.at-now >= e.end.RTT():
		path = path.then(e.at, Connection, message) // the downlink dropped it, or one ahead of it
	case t.delay != "":
		path = path.then(e.at, t.delay, message)
	case e.inbound:
		path = path.then(t.left, Uplink, message).then(e.at-t.flight, Connection, message).then(e.at, Flight, message)
	case e.call.process == nil:
		path = path.then(e.at, Connection, "")
	case e.host.peer:
		path = path.then(e.at, PeerTimer, "")
	default:
		path = path.then(e.at, ClientTimer, "")
	}
	e.path = path
}

func (e *event) name() string {
	switch {
	case e.message != nil:
		return reflect.TypeOf(e.message).Elem().Name()
	case e.end == nil && e.packetBytes > 0:
		return "datagram"
	}
	return ""
}

// Trace shows visit the last of the path to the event that the host is running, newest first. A leg's
// message is the kind that was on its way, if any. It shows nothing without Config.Trace.
func (h *Host) Trace(last time.Duration, visit func(cause Cause, message string, took time.Duration)) {
	from := h.shard.now - last
	for l := h.shard.path; l != nil && l.end > from; l = l.before {
		began := from
		if l.before != nil {
			began = max(from, l.before.end)
		}
		visit(l.cause, l.message, l.end-began)
	}
}
