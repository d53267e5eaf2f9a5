package node

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Voters that return together after a long outage cannot tell a power cut from a recovery that was
// made without them, which would throw away whatever they then confirmed. So a seat lapses once its
// arc has long been out. The voter follows like a standby until it has word that its generation
// stands: from voters whose seats have not lapsed, from every member, or from the stewards.
//
// Nor can they tell a power cut from a return to snapshots of their disks. So a seat also lapses at a start whose disk
// may be old. The same word ends that, but the seated voters must be a majority, each member must also show how far its
// copy goes, and the checkpoint must be from after the start. If a super-majority know that they went back, only a recovery
// helps: their generation would give the lost writes' versions out again. See journal/waiting-after-a-power-cut.md.

const (
	// stampGap is how often a holder notes that its arc still has a super-majority.
	stampGap = time.Hour
	// wakeTime is how long a peer must run without a break before it has found out who is down.
	wakeTime    = 2 * upkeepGap
	firstAskGap = 125 * time.Millisecond
	maxAskGap   = 2 * time.Second
	// asksBeforeWarning take about ten seconds.
	asksBeforeWarning = 8
	// mayBeOld is a bit in the stamp of an arc whose copy may have gone back.
	mayBeOld wire.Time = 1 << 62
	// isOld is one more, if the copy is known to have.
	isOld     wire.Time = 1 << 61
	doubtBits           = mayBeOld | isOld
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
	// started is when the peer did, and resumed the date of the last stewards' word that it had then.
	started time.Duration
	resumed wire.Time
}

type roll struct {
	*revival.Roll
	asks int
	// empty has the members that have said that they have no copy.
	empty map[wire.Key]bool
}

func (h *holding) lapsed() bool { return h.replica != nil && h.replica.Lapsed() }

func (rc *recovery) stamp(arc ring.Arc) kv.Change { return stampAt(arc, wire.TimeOf(rc.Host.Now())) }

// restamp keeps any doubt of the disk, unless that is over.
func (rc *recovery) restamp(arc ring.Arc, over bool) kv.Change {
	if over {
		return rc.stamp(arc)
	}
	return stampAt(arc, wire.TimeOf(rc.Host.Now())|rc.lastStamp(arc)&doubtBits)
}

func stampAt(arc ring.Arc, at wire.Time) kv.Change {
	return kv.Change{Key: wire.Arc{Arc: arc}.Key(stampsPrefix), Value: binary.BigEndian.AppendUint64(nil, uint64(at))}
}

// doubtDisk comes before the stored holdings are opened. Each keeps the doubt until it has word, through any further start.
// So does each arc that the peer once held, since it may have had a seat there again, and have signed.
func (rc *recovery) doubtDisk(records []*wire.Holding) {
	rc.lapses.started, rc.lapses.resumed = rc.Host.Elapsed(), identity.Resumed(rc.Trust.Charter())
	if rc.Disk.Get(kv.MayBeOldKey) == nil {
		return
	}
	changes, doubt := []kv.Change{{Key: kv.MayBeOldKey}, {Key: kv.IsOldKey}}, mayBeOld
	forgotten := []kv.Range{kv.Prefixed(turnsPrefix)} // so that the next draft differs from any that the disk has forgotten
	if rc.Disk.Get(kv.IsOldKey) != nil {
		doubt, forgotten = doubt|isOld, append(forgotten, kv.Prefixed(draftedPrefix))
	}
	rc.Disk.Scan(kv.Prefixed(stampsPrefix), func(key, stamp []byte) bool {
		if len(stamp) == 8 {
			changes = append(changes, kv.Change{Key: slices.Clone(key), Value: binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(stamp)|uint64(doubt))})
		}
		return true
	})
	for _, record := range records {
		if record.Duty == wire.DutyFollow || record.Duty == wire.DutyCopy {
			arc := record.Lineage.Cohort.Arc.Arc
			changes = append(changes, stampAt(arc, rc.lastStamp(arc)|doubt))
		}
	}
	rc.Disk.Write(changes, forgotten...)
}

// lastStamp is that of the arc or else of the one that it split from, or zero.
func (rc *recovery) lastStamp(arc ring.Arc) wire.Time {
	for up := range arc.Depth + 1 {
		if stored := rc.Disk.Get(wire.Arc{Arc: ring.ArcAt(arc.Start, arc.Depth-up)}.Key(stampsPrefix)); len(stored) == 8 {
			return wire.Time(binary.BigEndian.Uint64(stored))
		}
	}
	return 0
}

func (rc *recovery) doubts(arc ring.Arc) bool { return rc.lastStamp(arc)&mayBeOld != 0 }

func (rc *recovery) wentBack(arc ring.Arc) bool { return rc.lastStamp(arc)&isOld != 0 }

func (rc *recovery) seatLapsed(cohort *lineage.Cohort) bool {
	arc := cohort.Arc.Arc
	return rc.longAway(cohort) || cohort.Seat(rc.self) >= 0 && rc.doubts(arc) && (rc.wentBack(arc) || !rc.outageAccepted())
}

// outageAccepted reports whether the stewards have accepted one since the peer started.
func (rc *recovery) outageAccepted() bool {
	resumed := identity.Resumed(rc.Trust.Charter())
	return resumed != rc.lapses.resumed && rc.within(rc.Host.Elapsed()-rc.lapses.started, resumed)
}

func (rc *recovery) longAway(cohort *lineage.Cohort) bool {
	stamp := rc.lastStamp(cohort.Arc.Arc) &^ doubtBits
	signs := []wire.Time{stamp, cohort.Start.Time, identity.Resumed(rc.Trust.Charter())}
	return cohort.Seat(rc.self) >= 0 && stamp != 0 &&
		!slices.ContainsFunc(signs, func(sign wire.Time) bool { return rc.within(revival.LapseAfter, sign) })
}

// noticeSleep comes before each message, since no timer runs while a machine sleeps.
func (rc *recovery) noticeSleep() {
	if !rc.within(stampGap, wire.TimeOf(rc.lapses.looked)) {
		rc.reviewSeats()
	}
}

// drowsy reports whether the peer has just slept. One that has been running all along can believe what it
// sees, whatever its clock has done.
func (rc *recovery) drowsy() bool {
	uptime := rc.Host.Elapsed()
	if rc.Uptime != nil {
		uptime = rc.Uptime()
	}
	if !rc.lapses.looked.IsZero() && (uptime-rc.lapses.uptime).Abs() > wakeTime {
		rc.lapses.drowsyUntil = uptime + wakeTime
	}
	rc.lapses.uptime = uptime
	return uptime < rc.lapses.drowsyUntil
}

// reviewSeats lets seats lapse, takes them up again, and stamps the arcs that are in working order.
func (rc *recovery) reviewSeats() {
	awake := !rc.drowsy()
	rc.lapses.looked = rc.Host.Now()
	earlier := rc.lapses.rolls
	rc.lapses.rolls = map[wire.Hash]*roll{}
	for _, h := range rc.arcs.all() {
		rc.seekRival(h)
		switch r, stamp := h.replica, rc.lastStamp(h.arc()); {
		case r == nil || h.halted() || h.descent.disputed || rc.bypassed(h):
		case h.lapsed():
			rc.seekWord(h, earlier[h.cohort.ID])
		case (!awake || r.Out()) && rc.seatLapsed(h.cohort.Cohort):
			rc.arcs.reopen(h)
		case rc.doubts(h.arc()) && !r.Current():
		case stamp == 0 || awake && !r.Out() && !rc.within(stampGap, stamp):
			rc.Disk.Write([]kv.Change{rc.stamp(h.arc())})
			rc.Disk.AfterSync(func() {})
		}
	}
}

// seekWord takes up a lapsed seat if it may, and otherwise asks those who have not answered.
func (rc *recovery) seekWord(h *holding, r *roll) {
	fresh := r != nil && !r.Stale()
	if fresh {
		r.Excused = rc.wentBack(h.arc()) && rc.outageAccepted() && !rc.longAway(h.cohort.Cohort)
	}
	if settled := fresh && r.settles(h); settled || !rc.seatLapsed(h.cohort.Cohort) {
		rc.Disk.Write([]kv.Change{rc.restamp(h.arc(), settled)})
		rc.arcs.reopen(h)
		return
	}
	if !fresh {
		r = &roll{Roll: revival.NewRoll(rc.Host, rc.Trust, rc.self, h.cohort.Cohort), empty: map[wire.Key]bool{}}
		if rc.doubts(h.arc()) {
			r.WentBack = rc.wentBack(h.arc()) && !h.replica.Blank() // a blank one needs more than that anyway
			r.Shown = func(member wire.Key) bool {
				now := rc.arcs.holdingOf(h.cohort.ID)
				return r.empty[member] || now != nil && now.replica != nil && now.replica.HeardFrom(member)
			}
		}
		rc.arcs.reopen(h) // so that the answers to its probe are as new as the roll's
	}
	for _, query := range r.Open() {
		rc.send(query.Member, query)
	}
	rc.askByProxy(h, r)
	if len(r.Open()) == 0 && h.replica.Out() {
		h.replica.AskEveryMember()
	}
	rc.lapses.rolls[h.cohort.ID] = r
	rc.lapses.alarm.Within(min(firstAskGap<<min(r.asks, 8), maxAskGap))
	r.asks++
	if r.asks == asksBeforeWarning {
		rc.Log.Warn(rc.lapseWarning(h))
	}
}

func (r *roll) settles(h *holding) bool {
	return r.Settled(h.replica.Seated()) && (r.Shown == nil || !h.replica.AwaitsBlocks())
}

// heardWord follows anything that may have completed a holding's roll.
func (rc *recovery) heardWord(h *holding) {
	if r := rc.lapses.rolls[h.cohort.ID]; r != nil && h.lapsed() && r.settles(h) {
		rc.lapses.alarm.Within(0)
	}
}

// moved has a doubt end as soon as its holding has caught up, or the next start would bring the wait back.
func (rc *recovery) moved(h *holding) {
	if !h.lapsed() && !h.halted() && h.replica.Current() && rc.doubts(h.arc()) {
		rc.lapses.alarm.Within(0)
	}
}

func (rc *recovery) lapseWarning(h *holding) string {
	var silent string
	if r := rc.lapses.rolls[h.cohort.ID]; r != nil {
		for _, query := range r.Open() {
			silent += fmt.Sprintf(" %.8s", query.Member)
		}
	}
	why := "the arc has been out for so long that the stewards may have recovered it without this peer"
	if rc.doubts(h.arc()) {
		why = "most of its voters' machines have restarted, and if their disks went back to snapshots, only a missing member may have the last writes"
	}
	if rc.wentBack(h.arc()) {
		why = "its disk has gone back to a snapshot, and too few voters are known to have kept theirs"
	}
	remedy := fmt.Sprintf("this release's `ringcohort checkpoint --accept-outage`, and all sign it within %.0f hours", revival.LapseAfter.Hours())
	revive := fmt.Sprintf("`ringcohort recover '%s' --accept-loss`, which gives up only the writes that no running member has", h.arc())
	switch r := rc.lapses.rolls[h.cohort.ID]; {
	case rc.wentBack(h.arc()) && silent == "":
		return fmt.Sprintf("this peer does not vote in arc %s: %s. Put back any newer disks. Then the stewards run %s", h.arc(), why, revive)
	case r != nil && !r.CouldServe(h.replica.Seated()):
		remedy = fmt.Sprintf("`ringcohort recover '%s'`", h.arc())
	case rc.wentBack(h.arc()):
		remedy += ". If the arc still waits, put back any newer disks, and have them run " + revive
	case rc.doubts(h.arc()):
		remedy += ". That is not for an arc whose disks did go back: see docs/stewards/recovery.md"
	}
	return fmt.Sprintf("this peer does not vote in arc %s: %s. "+
		"Check the clock and the network, and start or upgrade these members:%s. If some are gone for good, the stewards run %s", h.arc(), why, silent, remedy)
}

func (rc *recovery) onHaltQuery(from host.Sender, query *wire.HaltQuery) {
	switch {
	case !from.IsPeer() || !query.Arc.Valid():
	case query.Member != rc.self:
		rc.onReturned(from.ID, query)
	case lineage.Replaced(rc.Trust, query.Arc.Arc, query.Generation):
	case !slices.ContainsFunc(rc.arcs.overlapping(query.Arc.Arc), func(h *holding) bool { return h.halted() || blocklog.Halted(rc.Disk, h.cohort.Cohort) }):
		rc.Host.Send(from.Addr, revival.SignNotHalted(rc.Trust, rc.Signer, query))
		if rc.lacksOwnCopy(query.Arc.Arc) {
			rc.Host.Send(from.Addr, query)
		}
	}
}

// lacksOwnCopy reports whether the peer is a member that has nothing to show. It says so by sending the query back.
// One that is replacing its copy can answer no probe either, but may be the last that knows of a saved write.
func (rc *recovery) lacksOwnCopy(arc ring.Arc) bool {
	newest := rc.locator.newestAt(arc.Start)
	return newest != nil && newest.Has(rc.self) && !slices.ContainsFunc(rc.arcs.overlapping(arc), func(h *holding) bool {
		return !newest.Outranks(h.cohort.Cohort) && (h.whole() || blocklog.KnowsCertificate(rc.Disk, h.cohort.ID))
	})
}

func (rc *recovery) onReturned(from wire.Key, query *wire.HaltQuery) {
	if h := rc.arcs.holdingAt(query.Arc.Start); h != nil && query.Member == from {
		if r := rc.lapses.rolls[h.cohort.ID]; r != nil && r.Asked(query) {
			r.empty[from] = true
			rc.heardWord(h)
		}
	}
}

func (rc *recovery) onNotHalted(from host.Sender, answer *wire.NotHalted) {
	switch h := rc.arcs.holdingAt(answer.Query.Arc.Start); {
	case h == nil || !from.IsPeer():
	case answer.Query.Asker != rc.self:
		if answer.Query.Member == from.ID {
			rc.passOn(h, from.ID, answer.Query.Asker, answer)
		}
	default:
		if r := rc.lapses.rolls[h.cohort.ID]; r != nil && r.Hear(answer) {
			rc.heardWord(h)
		}
	}
}

func (rc *recovery) lapsed(cohort *lineage.Cohort) bool {
	rc.lapses.alarm.Within(0)
	h := rc.arcs.holdingOf(cohort.ID)
	return h != nil && (h.descent.disputed || rc.bypassed(h)) || rc.seatLapsed(cohort)
}
