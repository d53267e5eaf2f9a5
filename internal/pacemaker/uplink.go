package pacemaker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer times its own uplink, only when a busy arc makes that matter. It sends a burst of padding to
// a few others, and sees how much later their echoes come than after a burst with none.

const (
	// paddingBytes fits a new connection's congestion window, so only the uplink holds it back.
	paddingBytes = 12_000
	// Padding arrives with the latest of its packets, so jitter lengthens its burst, and can halve a fast line's rate.
	// A line that reads over ampleRate therefore goes on with longBytes, which one echoer is still sent in one turn.
	longBytes  = 3 * paddingBytes
	maxEchoers = 8
	// Bursts are bare and padded in turn. The quickest echo of each kind counts, since loss only adds.
	bursts   = 6
	burstGap = 120 * time.Millisecond
	// measureTime leaves the last echoes time to come.
	measureTime = (bursts + 3) * burstGap
	// maxRate, in bytes a second, is as fast as jitter lets a burst tell apart.
	maxRate = 12.5e6
	// ampleRate is more than any line but fibre has.
	ampleRate = 5e6
	// A rate is measured again after rateLife, which doubles up to maxRateLife while the measures agree. It then falls to no less
	// than rateKept of itself unless the link's pacer has slowed too: other traffic only ever makes it look slower.
	rateLife    = time.Minute
	maxRateLife = 16 * rateLife
	rateKept    = 0.75

	// A mean wait of harmfulWait over waitLife is more than jitter, or one burst, makes on a line with room.
	harmfulWait = 4 * time.Millisecond
	waitLife    = 4 * time.Second

	// sentShare of the bytes counted really leave, since sizes are overstated.
	sentShare  = 0.75
	loadWindow = time.Second
	// peakLife is how long a load takes to be forgotten, by a factor of e.
	peakLife = 5 * time.Minute
)

// Uplink is a peer's host, which knows how much it is sending and how much it could.
type Uplink struct {
	host.Host
	// Line is nil if the host knows nothing of its network.
	Line host.Line

	// sent and sentBulk are the bytes since sentFrom. load, bulk and peak are in bytes a second, as of then.
	sent, sentBulk   int
	sentFrom         time.Duration
	load, bulk, peak float64
	// proposed is the part of sent that was each cohort's proposals, and proposing their part of load.
	proposed, proposing map[wire.Hash]float64
	// spared is when the proposals that went through carriers would have left.
	spared time.Duration
	// waited is how long messages have lately waited to leave, as of waitedAt.
	waited, waitedAt time.Duration
	// last and lastBytes spare a broadcast from being sized for each receiver.
	last      wire.Message
	lastBytes int

	// rate is in bytes a second, or 0 if it has never been measured. Stalls make it read low, so best is the most that it has been since the line last lost a role.
	rate, best float64
	// nextTrial is when it may be measured again, and life how long the last measure was given.
	nextTrial, life time.Duration
	trial           *trial
	// nextBurst numbers the bursts, so that an old trial's echoes count for nothing.
	nextBurst uint32
	// pledgedTo is the cohort whose heavy load it last agreed to take, which stands until pledgedUntil.
	pledgedTo    wire.Hash
	pledgedUntil time.Duration
}

// trial is a measurement under way.
type trial struct {
	first   uint32
	sentAt  []time.Duration
	echoers []host.Addr
	// quickest is, by echoer, the least round trip of a bare burst and of a padded one.
	quickest [][2]time.Duration
	// padding is what each echoer is sent in the padded bursts that count, the first of which is paddedFrom.
	padding, paddedFrom uint32
	// shortRate is what the bursts before those read. It stands if the link's pacer holds the long ones back.
	shortRate float64
}

// Send implements host.Host.
func (u *Uplink) Send(to host.Addr, m wire.Message) {
	if m != u.last {
		u.last, u.lastBytes = m, m.Msgsize()
	}
	u.noteWait()
	u.count(m, u.lastBytes)
	u.Host.Send(to, m)
}

// count takes a proposal to have gone whole. Carriers cost half a round trip, which a faster coordinator would save.
func (u *Uplink) count(m wire.Message, bytes int) {
	switch m := m.(type) {
	case *wire.Shard:
		u.sentBulk += bytes
		return
	case *wire.Manifest:
		bytes = int(float64(m.Bytes) / sentShare)
		u.spared = max(u.spared, u.Elapsed()) + time.Duration(float64(m.Bytes)/u.Pace()*float64(time.Second))
	}
	u.sent += bytes
	if p := wire.ProposalIn(m); p != nil {
		if u.proposed == nil {
			u.proposed = map[wire.Hash]float64{}
		}
		u.proposed[p.Cohort] += float64(bytes)
	}
}

// jammed reports whether a burst has filled the uplink, or would have without carriers.
func (u *Uplink) jammed() bool {
	return u.Backlog()+max(u.spared-u.Elapsed(), 0) >= burstGap && (u.best < ampleRate || u.holdsUp())
}

// noteWait samples what a message would wait, if it were not for carriers.
func (u *Uplink) noteWait() {
	now := u.Elapsed()
	if gap := now - u.waitedAt; gap >= busyLateness {
		wait := u.Wait() + max(u.spared-now, 0)
		u.waited, u.waitedAt = u.waited+time.Duration(float64(wait-u.waited)*min(gap, burstGap).Seconds()/waitLife.Seconds()), now
	}
}

// holdsUp reports whether messages have lately waited for the uplink, or may have: only the link's pacer can tell.
func (u *Uplink) holdsUp() bool {
	return u.waited >= harmfulWait || u.Line == nil || u.Line.LacksUDP()
}

// Backlog is the Line's.
func (u *Uplink) Backlog() time.Duration {
	if u.Line == nil {
		return 0
	}
	return u.Line.Backlog()
}

// Queue is the Backlog, and what the last packets then waited in the modem.
func (u *Uplink) Queue() time.Duration {
	if u.Line == nil {
		return 0
	}
	return u.Line.Backlog() + u.Line.Queueing()
}

// Pace is about how many bytes a second it carries. Before it has been measured that is a hope, so that sending finds out.
func (u *Uplink) Pace() float64 {
	switch {
	case u.Line == nil || u.Line.LacksUDP():
		return roster.SlowestLink
	case u.rate == 0:
		return max(u.Line.Hope(), 1)
	}
	u.checkRate()
	return max(u.rate, u.Line.Pace())
}

// checkRate drops a measure that the link's pacer has refuted. If a queue met only the bare bursts, any line reads as fibre.
func (u *Uplink) checkRate() {
	if u.Line != nil && !u.Line.LacksUDP() && u.rate > 2*u.Line.Hope() {
		u.rate, u.life, u.nextTrial = u.Line.Hope(), 0, min(u.nextTrial, u.Elapsed()+rateLife)
	}
}

// Owes reports whether a card's answers are queueing, so that its new reads should be refused. Work that is not
// this peer's own, as a voter that stands in, gives way to every other card's too.
func (u *Uplink) Owes(grant *wire.Grant, ownWork bool) bool {
	return u.Line != nil && (u.Line.BacklogFor(grant) > 2*burstGap || !ownWork && u.Line.Backlog() > burstGap)
}

// SendBulk implements host.Host.
func (u *Uplink) SendBulk(to host.Addr, m wire.Message) {
	u.sentBulk += m.Msgsize()
	u.Host.SendBulk(to, m)
}

func (u *Uplink) local() bool { return u.Line != nil && u.Line.Pace() >= host.LocalRate }

// pledge reports whether a voter that has room may say so. On a local network all arcs become busy together, and ask
// the same voters. So those agree to one heavy load at a time, until it would have shown.
func (u *Uplink) pledge(ask *wire.RoomAsk) bool {
	if ask.Load <= leastUplink || !u.local() {
		return true
	}
	if u.Elapsed() >= u.pledgedUntil {
		u.pledgedTo, u.pledgedUntil = ask.Cohort, u.Elapsed()+complaintLife
	}
	return u.pledgedTo == ask.Cohort
}

func (u *Uplink) known() float64 { return u.rate }

// atLeast is the rate, allowing that a probe reads too low beside a jam, or the pieces of a parcel. The load is
// a last resort: it counts what only queued, and a certificate as several times its size.
func (u *Uplink) atLeast() float64 {
	if u.Line != nil && !u.Line.LacksUDP() {
		return max(u.rate, u.Line.Pace())
	}
	return max(u.rate, sentShare*max(u.load+u.bulk, u.peak))
}

// useful is how much of a rate would serve an arc. TCP takes every lost packet for congestion, so
// however fast the line, a peer with no UDP counts as sending one burst of padding in a round trip.
func (u *Uplink) useful(rate float64, members *roster.Roster) float64 {
	if u.Line == nil || !u.Line.LacksUDP() {
		return rate
	}
	return min(rate, maxEchoers*paddingBytes/members.QuorumRTT().Seconds())
}

// loads is the bytes a second that the peer has lately been sending, and the most for some minutes.
func (u *Uplink) loads() (load, peak float64) {
	u.checkRate()
	if span := u.Elapsed() - u.sentFrom; span >= loadWindow {
		u.load, u.bulk = float64(u.sent)/span.Seconds(), float64(u.sentBulk)/span.Seconds()
		u.peak = max(u.load, u.peak*math.Exp(-span.Seconds()/peakLife.Seconds()))
		for cohort := range u.proposed {
			u.proposed[cohort] /= span.Seconds()
		}
		u.proposing, u.proposed = u.proposed, nil
		u.sent, u.sentBulk, u.sentFrom, u.last = 0, 0, u.Elapsed(), nil
	}
	return u.load, u.peak
}

// loadBeside is the part of the load that is sure to stay if one cohort's role goes: the other cohorts' proposals.
func (u *Uplink) loadBeside(cohort wire.Hash) float64 {
	others := 0
	for id, load := range u.proposing {
		if id != cohort {
			others += int(load) // a sum of floats would depend on the map's order
		}
	}
	return float64(others)
}

// shareOf is how much of an uplink an arc gets beside another load.
func shareOf(rate, arc, beside float64) float64 {
	if beside <= 0 {
		return rate
	}
	return rate * arc / (arc + beside)
}

// measure times the uplink within measureTime, unless that was done lately. It reports whether the rate is known now.
func (u *Uplink) measure(members *roster.Roster) bool {
	if u.local() { // a probe would read only how busy the machines are
		u.rate = host.LocalRate
		return true
	}
	if u.Elapsed() < u.nextTrial {
		return u.rate > 0
	}
	t := &trial{first: u.nextBurst, padding: paddingBytes, paddedFrom: 1}
	for _, member := range members.Cohort.Members() {
		if member.Public && member.ID != members.Self && !members.Down(member.ID) && len(t.echoers) < maxEchoers {
			// If the bare bursts alone met a queue, the padding would seem to take no time.
			usual := [2]time.Duration{members.Peers.RTT(member.ID)}
			t.echoers, t.quickest = append(t.echoers, members.Peers.Addr(member.ID)), append(t.quickest, usual)
		}
	}
	u.trial, u.nextBurst, u.nextTrial = t, u.nextBurst+bursts, u.Elapsed()+askGap
	for i := range uint32(bursts) {
		u.After(time.Duration(i)*burstGap, func() {
			t.sentAt = append(t.sentAt, u.Elapsed())
			if i > 1 && i%2 == 1 && t.rate() == 0 {
				return // the first padding has yet to leave, and more would hold up the arc
			}
			if i%2 == 1 && t.padding < longBytes && t.rate() > ampleRate {
				t.lengthen(i)
			}
			probe := &wire.UplinkProbe{Cohort: members.Cohort.ID, Burst: t.first + i, Padding: make([]byte, i%2*t.padding)}
			for _, to := range t.echoers {
				u.Host.Send(to, probe)
			}
		})
	}
	u.After(measureTime, func() {
		u.trial = nil
		if rate := max(t.rate(), t.shortRate); rate > 0 {
			kept := rateKept * u.rate
			if u.Line != nil && !u.Line.LacksUDP() {
				kept = min(kept, u.Line.Pace())
			}
			switch {
			case u.rate > 0 && rate >= betterRatio*u.rate: // the link's pacer is still finding out how fast the line is
				u.life = 0
			case rate < kept:
				u.life = rateLife
			default:
				u.life = min(max(2*u.life, rateLife), maxRateLife)
			}
			u.nextTrial = max(u.nextTrial, u.Elapsed()+u.life)
			u.rate, u.best = max(rate, kept), max(u.best, rate)
		}
	})
	return u.rate > 0
}

// OnProbe echoes a member's probe, or times the echo of this peer's.
func (u *Uplink) OnProbe(from host.Addr, probe *wire.UplinkProbe) {
	t := u.trial
	if !probe.Echo {
		u.Host.Send(from, &wire.UplinkProbe{Cohort: probe.Cohort, Burst: probe.Burst, Echo: true})
		return
	}
	if t == nil || !t.counts(probe.Burst-t.first) {
		return
	}
	if i := slices.IndexFunc(t.echoers, func(a host.Addr) bool { return a.ID == from.ID }); i >= 0 {
		burst := probe.Burst - t.first
		quickest, took := &t.quickest[i][burst%2], u.Elapsed()-t.sentAt[burst]
		*quickest = min(cmp.Or(*quickest, took), took)
	}
}

func (t *trial) counts(burst uint32) bool {
	return burst < uint32(len(t.sentAt)) && (burst%2 == 0 || burst >= t.paddedFrom)
}

// lengthen begins the padded bursts afresh, with more padding.
func (t *trial) lengthen(from uint32) {
	t.shortRate = t.rate()
	t.padding, t.paddedFrom = longBytes, from
	for i := range t.quickest {
		t.quickest[i][1] = 0
	}
}

// rate is the median of what the later echoers imply, each having waited for the padding before its own.
func (t *trial) rate() float64 {
	var rates []float64
	for i := len(t.echoers) / 2; i < len(t.echoers); i++ {
		if bare, padded := t.quickest[i][0], t.quickest[i][1]; bare > 0 && padded > 0 {
			rates = append(rates, min(float64(i+1)*float64(t.padding)/max(padded-bare, 1).Seconds(), maxRate))
		}
	}
	if len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}
