package node

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Voters that return together after a long outage cannot tell a power cut from a recovery that was
// made without them, which would throw away whatever they then confirmed. So a seat lapses once its
// arc has long been out. The voter follows like a standby until it has word that its generation
// stands: from voters whose seats have not lapsed, from every member, or in a new checkpoint.

const (
	// stampGap is how often a holder notes that its arc still has a super-majority.
	stampGap = time.Hour
	// wakeTime is how long a peer must run without a break before it has found out who is down.
	wakeTime    = 2 * upkeepGap
	firstAskGap = 125 * time.Millisecond
	maxAskGap   = 2 * time.Second
	// asksBeforeWarning take about ten seconds.
	asksBeforeWarning = 8
)

var stampsPrefix = []byte("nl")

type lapses struct {
	alarm *host.Alarm
	// looked and uptime are when the seats were last looked at.
	looked time.Time
	uptime time.Duration
	// drowsyUntil is the uptime before which the peer may still see the ring as it was before a sleep.
	drowsyUntil time.Duration
	rolls       map[wire.Hash]*roll
}

type roll struct {
	*revival.Roll
	asks int
}

func (h *holding) lapsed() bool { return h.replica != nil && h.replica.Lapsed() }

func (n *Node) stamp(arc ring.Arc) kv.Change {
	return kv.Change{Key: wire.Arc{Arc: arc}.Key(stampsPrefix), Value: binary.BigEndian.AppendUint64(nil, uint64(wire.TimeOf(n.Host.Now())))}
}

// lastStamp is that of the arc or else of the one that it split from, or zero.
func (n *Node) lastStamp(arc ring.Arc) wire.Time {
	for up := range arc.Depth + 1 {
		if stored := n.Disk.Get(wire.Arc{Arc: ring.ArcAt(arc.Start, arc.Depth-up)}.Key(stampsPrefix)); len(stored) == 8 {
			return wire.Time(binary.BigEndian.Uint64(stored))
		}
	}
	return 0
}

// within does not take a clock that has gone back for a sign that no time has passed.
func (n *Node) within(span time.Duration, of wire.Time) bool {
	now := wire.TimeOf(n.Host.Now())
	return now <= of.Add(span) && of <= now.Add(span)
}

func (n *Node) seatLapsed(cohort *lineage.Cohort) bool {
	stamp := n.lastStamp(cohort.Arc.Arc)
	signs := []wire.Time{stamp, cohort.Start.Time, n.Trust.Charter().Issued}
	return cohort.Seat(n.self) >= 0 && stamp != 0 &&
		!slices.ContainsFunc(signs, func(sign wire.Time) bool { return n.within(revival.LapseAfter, sign) })
}

func (o owner) Lapsed(cohort *lineage.Cohort) bool {
	o.lapses.alarm.Within(0)
	h := o.holdingOf(cohort.ID)
	return h != nil && (h.descent.disputed || o.bypassed(h)) || o.seatLapsed(cohort)
}

// noticeSleep comes before each message, since no timer runs while a machine sleeps.
func (n *Node) noticeSleep() {
	if !n.within(stampGap, wire.TimeOf(n.lapses.looked)) {
		n.reviewSeats()
	}
}

// drowsy reports whether the peer has just slept. One that has been running all along can believe what it
// sees, whatever its clock has done.
func (n *Node) drowsy() bool {
	uptime := n.Host.Elapsed()
	if n.Uptime != nil {
		uptime = n.Uptime()
	}
	if !n.lapses.looked.IsZero() && (uptime-n.lapses.uptime).Abs() > wakeTime {
		n.lapses.drowsyUntil = uptime + wakeTime
	}
	n.lapses.uptime = uptime
	return uptime < n.lapses.drowsyUntil
}

// reviewSeats lets seats lapse, takes them up again, and stamps the arcs that are in working order.
func (n *Node) reviewSeats() {
	awake := !n.drowsy()
	n.lapses.looked = n.Host.Now()
	earlier := n.lapses.rolls
	n.lapses.rolls = map[wire.Hash]*roll{}
	for _, h := range n.holdings {
		n.seekRival(h)
		switch r, stamp := h.replica, n.lastStamp(h.arc()); {
		case r == nil || h.halted() || h.descent.disputed || n.bypassed(h):
		case h.lapsed():
			n.seekWord(h, earlier[h.cohort.ID])
		case (!awake || r.Out()) && n.seatLapsed(h.cohort.Cohort):
			n.reopen(h)
		case stamp == 0 || awake && !r.Out() && !n.within(stampGap, stamp):
			n.Disk.Write([]kv.Change{n.stamp(h.arc())})
			n.Disk.AfterSync(func() {})
		}
	}
}

// seekWord takes up a lapsed seat if it may, and otherwise asks those who have not answered.
func (n *Node) seekWord(h *holding, r *roll) {
	fresh := r != nil && !r.Stale()
	if !n.seatLapsed(h.cohort.Cohort) || fresh && r.Settled(h.replica.Seated()) {
		n.Disk.Write([]kv.Change{n.stamp(h.arc())})
		n.reopen(h)
		return
	}
	if !fresh {
		r = &roll{Roll: revival.NewRoll(n.Host, n.Trust, n.self, h.cohort.Cohort)}
		n.reopen(h) // so that the answers to its probe are as new as the roll's
	}
	relay := h.cohort.Coordinator(uint64(r.asks))
	for _, query := range r.Open() {
		n.send(query.Member, query)
		if relay != n.self && relay != query.Member && n.overlay.Addr(query.Member).Dial == "" {
			n.send(relay, query)
		}
	}
	n.lapses.rolls[h.cohort.ID] = r
	n.lapses.alarm.Within(min(firstAskGap<<min(r.asks, 8), maxAskGap))
	r.asks++
	if r.asks == asksBeforeWarning {
		n.Log.Warn(n.lapseWarning(h))
	}
}

func (n *Node) reopen(h *holding) {
	h.stopReplica()
	n.open(h)
}

func (n *Node) lapseWarning(h *holding) string {
	var silent string
	if r := n.lapses.rolls[h.cohort.ID]; r != nil {
		for _, query := range r.Open() {
			silent += fmt.Sprintf(" %.8s", query.Member)
		}
	}
	return fmt.Sprintf("this peer does not vote in arc %s: the arc has been out for so long that the stewards may have recovered it without this peer. "+
		"Check the clock and the network, and start or upgrade these members:%s. If some are gone for good, "+
		"the stewards run `ringcohort checkpoint --accept-outage`, and all sign it within %.0f hours", h.arc(), silent, revival.LapseAfter.Hours())
}

func (n *Node) onHaltQuery(from host.Sender, query *wire.HaltQuery) {
	switch {
	case !from.IsPeer() || !query.Arc.Valid():
	case query.Member != n.self:
		if from.ID == query.Asker && n.relays(query) {
			n.send(query.Member, query)
		}
	case lineage.Replaced(n.Trust, query.Arc.Arc, query.Generation):
	case !slices.ContainsFunc(n.overlapping(query.Arc.Arc), (*holding).halted):
		n.Host.Send(from.Addr, revival.SignNotHalted(n.Trust, n.Signer, query))
	}
}

func (n *Node) onNotHalted(from host.Sender, answer *wire.NotHalted) {
	query := &answer.Query
	if query.Asker != n.self {
		if from.ID == query.Member && n.relays(query) {
			n.send(query.Asker, answer)
		}
		return
	}
	if h := n.holdingAt(query.Arc.Start); h != nil && from.IsPeer() {
		if r := n.lapses.rolls[h.cohort.ID]; r != nil && r.Hear(answer) && h.lapsed() && r.Settled(h.replica.Seated()) {
			n.lapses.alarm.Within(0)
		}
	}
}

func (n *Node) relays(query *wire.HaltQuery) bool {
	h := n.holdingAt(query.Arc.Start)
	return h != nil && h.cohort.Has(query.Asker) && h.cohort.Has(query.Member)
}
