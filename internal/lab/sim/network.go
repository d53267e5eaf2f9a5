package sim

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	packetBytes = 1400
	// frameBytes is the length prefix and the TLS record around a message.
	frameBytes = 26
	// minRTO is what Linux adds to the round trip before it resends a lone packet.
	minRTO = 200 * time.Millisecond
	// maxBacklog stands for the transport's bounded queues.
	maxBacklog = 30 * time.Second
	minRTT     = 100 * time.Microsecond
)

// Link is a host's connection to the network. A path has the mean of its two hosts' figures.
type Link struct {
	RTT time.Duration
	// Jitter is a random extra on the round trip, up to this much.
	Jitter time.Duration
	// Loss is the share of packets lost each way. It drops datagrams, and only delays messages on links.
	Loss float64
	// UpBytesPerSecond is 0 for no limit.
	UpBytesPerSecond float64
}

// Chaos is what no TCP connection does, and the protocol must bear all the same.
type Chaos struct {
	// Drop, Repeat and Delay are shares of messages. Later messages overtake a delayed one.
	Drop, Repeat, Delay float64
	// MaxDelay bounds a delay, and how late a repeat comes.
	MaxDelay time.Duration
	// Recode delivers a decoded copy of each message instead of the sender's own.
	Recode bool
}

// SetChaos replaces the world's Chaos.
func (w *World) SetChaos(chaos Chaos) { w.config.Chaos = chaos }

// SetLink replaces the host's Link.
func (h *Host) SetLink(link Link) {
	link.RTT = max(link.RTT, minRTT)
	h.link = link
	h.world.lookahead = min(h.world.lookahead, link.RTT/2)
}

// Filter shows pass every message as it arrives, and drops those that it refuses. Nil ends that.
func (w *World) Filter(pass func(from, to *Host, m wire.Message) bool) { w.filter = pass }

type cut struct{ blocks func(from, to *Host) bool }

// Cut stops packets between the pairs that blocks names, until heal. Blocks must change nothing.
func (w *World) Cut(blocks func(from, to *Host) bool) (heal func()) {
	c := &cut{blocks}
	w.cuts = append(w.cuts, c)
	return func() { w.cuts = slices.DeleteFunc(w.cuts, func(other *cut) bool { return other == c }) }
}

// Partition cuts some hosts off from all the others, both ways.
func (w *World) Partition(side ...*Host) (heal func()) {
	inside := setOf(side)
	return w.Cut(func(from, to *Host) bool { return inside[from] != inside[to] })
}

// Mute is a one-way Partition: the side hears the others, and they do not hear it.
func (w *World) Mute(side ...*Host) (heal func()) {
	inside := setOf(side)
	return w.Cut(func(from, to *Host) bool { return inside[from] && !inside[to] })
}

// Heal ends every cut, twins' included.
func (w *World) Heal() { w.cuts = nil }

func setOf(hosts []*Host) map[*Host]bool {
	set := make(map[*Host]bool, len(hosts))
	for _, h := range hosts {
		set[h] = true
	}
	return set
}

func (h *Host) reaches(to *Host) bool {
	return !to.off && !slices.ContainsFunc(h.world.cuts, func(c *cut) bool { return c.blocks(h, to) })
}

func (h *Host) rtt(to *Host) time.Duration { return (h.link.RTT + to.link.RTT) / 2 }

// flight draws the time that one packet takes.
func (h *Host) flight(to *Host) time.Duration {
	return h.rtt(to)/2 + h.upTo((h.link.Jitter+to.link.Jitter)/4)
}

func (h *Host) upTo(limit time.Duration) time.Duration {
	return time.Duration(h.rand.Int64N(int64(limit) + 1))
}

func (h *Host) chance(p float64) bool { return p > 0 && h.rand.Float64() < p }

// loses draws whether any of some packets is lost.
func (h *Host) loses(to *Host, packets int) bool {
	loss := (h.link.Loss + to.link.Loss) / 2
	if packets > 1 && loss > 0 {
		loss = 1 - math.Pow(1-loss, float64(packets))
	}
	return h.chance(loss)
}

// resending draws the delay that loss adds to a message. TCP resends about a round trip after a
// later packet shows the gap, or else on a timeout. The next message is not known yet, so the
// time since the last one stands in for the wait until it.
func (h *Host) resending(to *Host, packets int, sinceLast time.Duration) (delay time.Duration) {
	if !h.loses(to, packets) {
		return 0
	}
	rtt := h.rtt(to)
	delay = rtt + minRTO
	if h.rand.IntN(packets) < packets-1 && sinceLast != never {
		sinceLast = 0
	}
	delay = min(delay, rtt+rtt/4+min(sinceLast, minRTO))
	for timeout := rtt + minRTO; delay < stallTimeout && h.loses(to, 1); timeout *= 2 {
		delay += timeout
	}
	return delay
}

// uplink is when a host will have sent what it has queued.
type uplink struct {
	free, bulkFree time.Duration
	// last is remembered because a message often goes to a whole cohort.
	last      wire.Message
	lastBytes int
}

// depart queues bytes on the uplink. Ordinary messages pass bulk ones, at half speed.
func (h *Host) depart(bytes int, bulk bool) (at time.Duration, ok bool) {
	u, now, rate := &h.uplink, h.shard.now, h.link.UpBytesPerSecond
	if rate == 0 {
		return now, true
	}
	takes, queue := time.Duration(float64(bytes)/rate*float64(time.Second)), &u.free
	if bulk {
		queue = &u.bulkFree
	}
	start := max(now, u.free, *queue)
	if start > now+maxBacklog {
		return 0, false
	}
	if !bulk && u.bulkFree > now {
		u.bulkFree += takes
		takes *= 2
	}
	*queue = start + takes
	return *queue, true
}

func (h *Host) measure(m wire.Message) int {
	if u := &h.uplink; u.last != m {
		h.shard.scratch = wire.Encode(h.shard.scratch[:0], m)
		u.last, u.lastBytes = m, len(h.shard.scratch)
	}
	return h.uplink.lastBytes
}

func (e *end) transmit(m wire.Message, bulk bool) {
	h, to := e.process.host, e.far
	bytes := h.measure(m)
	if bytes > wire.MaxMessageBytes {
		return
	}
	bytes += frameBytes
	left, ok := h.depart(bytes, bulk)
	if !ok {
		return
	}
	h.spend(carryingCost(bytes))
	h.traffic.MessagesOut++
	h.traffic.BytesOut += uint64(bytes)
	if bulk {
		h.traffic.BulkBytesOut += uint64(bytes)
	}
	packets := 1 + bytes/packetBytes
	e.lastArrival = max(e.lastArrival, left+h.flight(to)+h.resending(to, packets, h.shard.now-e.lastSent))
	e.lastSent = h.shard.now

	h.disturb(e.lastArrival, func() event {
		return event{host: to, end: e.other, message: h.world.config.Chaos.copyOf(m), bytes: bytes}
	})
}

// disturb schedules an arrival, as often and as late as Chaos has it.
func (h *Host) disturb(at time.Duration, arrival func() event) {
	chaos := &h.world.config.Chaos
	deliver := func(extra time.Duration) { h.cause(at+extra, arrival()) }
	switch {
	case h.chance(chaos.Drop):
	case h.chance(chaos.Delay):
		deliver(h.upTo(chaos.MaxDelay))
	default:
		deliver(0)
	}
	if h.chance(chaos.Repeat) {
		deliver(h.upTo(chaos.MaxDelay))
	}
}

func (c *Chaos) copyOf(m wire.Message) wire.Message {
	if !c.Recode {
		return m
	}
	return mustDecode(wire.Encode(nil, m))
}
