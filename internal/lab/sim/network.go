package sim

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/netmodel"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const minRTT = 100 * time.Microsecond

// Link is a host's connection to the network.
type Link = netmodel.Link

// Chaos is what no TCP connection does, and the protocol must bear all the same.
type Chaos struct {
	// Drop, Repeat and Delay are shares of messages. Later messages overtake a delayed one.
	Drop, Repeat, Delay float64
	// MaxDelay bounds a delay, and how late a repeat comes.
	MaxDelay time.Duration
	// Recode delivers a decoded copy of each message instead of the sender's own.
	// It is off because that takes time, which was not measured. ringlab's --chaos turns it on, to test the encoding.
	Recode bool
}

// SetChaos replaces the world's Chaos.
func (w *World) SetChaos(chaos Chaos) { w.config.Chaos = chaos }

// SetLink replaces the host's Link.
func (h *Host) SetLink(link Link) {
	link.RTT = max(link.RTT, minRTT)
	h.access.Link, h.up, h.down = link, link.Up(), link.Down()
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

func (h *Host) pathTo(to *Host) netmodel.Path { return netmodel.Path{From: &h.access, To: &to.access} }

func (h *Host) flight(to *Host) time.Duration {
	h.shard.flight = h.pathTo(to).Flight(&h.rand)
	return h.shard.flight
}

func (h *Host) loses(to *Host, left time.Duration) bool { return h.pathTo(to).Loses(left, &h.rand) }

func (h *Host) upTo(limit time.Duration) time.Duration {
	return time.Duration(h.rand.Int64N(int64(limit) + 1))
}

func (h *Host) chance(p float64) bool { return p > 0 && h.rand.Float64() < p }

// upload queues a packet on the uplink, and reports false if that is full.
func (h *Host) upload(bytes int) (left time.Duration, ok bool) {
	left, ok = h.up.Send(h.shard.now, bytes)
	if ok {
		h.traffic.BytesOut += uint64(bytes)
		h.shard.left = left
	}
	return left, ok
}

// download takes an arrival through the downlink, and reports whether there is something to do now.
func (h *Host) download(arrival *event) bool {
	now := h.shard.now
	through, passed := now, true
	if arrival.packetBytes > 0 {
		through, passed = h.down.Receive(now, int(arrival.packetBytes))
	}
	if passed && !h.off {
		h.traffic.BytesIn += uint64(arrival.packetBytes)
	}
	if arrival.end != nil && !h.off {
		through = arrival.end.inOrder(arrival, through, passed)
	} else if !passed {
		return false
	}
	arrival.inbound = false
	if arrival.call != nil {
		arrival.call.due = through
	}
	switch {
	case arrival.message == nil && arrival.call == nil:
		return false
	case through > now:
		h.cause(through, *arrival)
		return false
	}
	return true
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
	copied := mustDecode(wire.Encode(nil, m))
	if envelope, ok := m.(*wire.Envelope); ok {
		copied.(*wire.Envelope).Note = envelope.Note
	}
	return copied
}
