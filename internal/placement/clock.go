package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer refuses blocks whose time is far from its clock, yet follows their commits, and so seems able to vote. It therefore
// compares its clock with an arc's voters', and declines that arc while a super-majority of them are too far to one side.
// Liars are too few to cause that, and clocks that move together do not differ for long.
//
// A block's time cannot stand in for the question: it is old in an idle arc, and may stand in the future after a leap.

const (
	// clockStep is the least that counts as setting the clock.
	clockStep = wire.MaxClockLead / 2
	// comparisonLasts is how long clocks that agree are trusted not to drift apart.
	comparisonLasts = time.Hour
)

// clocks is this peer's comparisons: one for each arc that it holds, or has declined for its clock.
type clocks struct {
	*env
	comparisons []*comparison
}

// comparison is how this peer's clock stands against one arc's voters'.
type comparison struct {
	cohort *lineage.Proved
	// made is when it was last begun, and clockAtStart and blockTime were then the clock less the time elapsed, and the arc's time.
	made                    time.Duration
	clockAtStart, blockTime wire.Time

	// asking means that answers with the nonce are awaited. leads is how far ahead each voter that has answered is.
	asking bool
	nonce  uint64
	asked  time.Duration
	leads  map[wire.Key]time.Duration

	// known means that it has had a result, and unsure times those that did not show the clock to be right.
	known  bool
	unsure spell
	// differing is the most voters that were too far to one side, and lead how far ahead the middle one of them was.
	differing int
	lead      time.Duration
	// outvoted times their being a super-majority, and declines means that it has lasted: clocks are not set in the same instant.
	outvoted spell
	declines bool
}

// declines reports whether this peer's clock keeps it from voting in an arc.
func (k *clocks) declines(arc ring.Arc) bool {
	return slices.ContainsFunc(k.comparisons, func(c *comparison) bool { return c.declines && c.cohort.Arc.Overlaps(arc) })
}

// fit reports whether this peer's clock lets it say that it is ready.
func (k *clocks) fit(seat Seat) bool {
	c := k.follow(seat)
	return !c.outvoted.on && (c.known || c.cohort.Has(k.self))
}

// follow finds or begins a held arc's comparison, and repeats it if there is news. A member of an arc whose
// newest block suits its clock asks nobody. A newcomer always asks, since an old block may suit a slow clock.
func (k *clocks) follow(seat Seat) *comparison {
	cohort, blockTime, now := seat.Cohort(), seat.Base().Time, k.host.Elapsed()
	i := slices.IndexFunc(k.comparisons, func(c *comparison) bool { return c.cohort.Arc.Arc == cohort.Arc.Arc })
	first := i < 0
	if first {
		i, k.comparisons = len(k.comparisons), append(k.comparisons, &comparison{made: now, clockAtStart: k.clockAtStart()})
	}
	c := k.comparisons[i]
	c.cohort = cohort
	switch {
	case c.asking:
	case first && (!cohort.Has(k.self) || k.declines(cohort.Arc.Arc)):
		k.begin(c)
	case c.unsure.on || k.stepped(c):
		return c
	case blockTime == 0 || side(k.leadOf(blockTime), 1) == 0:
		c.known, c.made = true, now
	case first || now-c.made >= comparisonLasts || blockTime != c.blockTime && now-c.made >= leadingTick:
		k.begin(c)
	default:
		return c
	}
	c.blockTime = blockTime
	return c
}

// review goes on with the comparisons, and says how soon to look again.
func (k *clocks) review(seats []Seat) time.Duration {
	now, next, slowness := k.host.Elapsed(), idleTick, k.overlay.Slowness()
	var held []*comparison
	for _, seat := range seats {
		held = append(held, k.follow(seat))
	}
	k.comparisons = slices.DeleteFunc(k.comparisons, func(c *comparison) bool { return !slices.Contains(held, c) && !c.outvoted.on })
	for _, c := range k.comparisons {
		gap := min(max(c.unsure.length(now)/4, leadingTick), refusalLasts) + 4*slowness // it takes a question for every voter
		switch {
		case k.stepped(c), !c.asking && c.unsure.on && now-c.made >= gap:
			k.begin(c)
		case c.asking && now-c.made >= justNow:
			k.conclude(c, true)
		case c.asking && now-c.asked >= askGap+2*slowness:
			k.ask(c)
		}
		if c.asking {
			next = min(next, askGap)
		} else if c.unsure.on {
			next = min(next, c.made+gap-now)
		}
	}
	return next
}

func (k *clocks) clockAtStart() wire.Time { return wire.TimeOf(k.host.Now()).Add(-k.host.Elapsed()) }

func (k *clocks) stepped(c *comparison) bool {
	return (time.Duration(k.clockAtStart()-c.clockAtStart) * time.Millisecond).Abs() >= clockStep
}

// leadOf is how far a time is ahead of this peer's clock.
func (k *clocks) leadOf(t wire.Time) time.Duration {
	return time.UnixMilli(int64(t)).Sub(k.host.Now())
}

// side is 1 or -1 for a lead that is beyond a part of what a voter allows a block, and otherwise 0.
func side(lead, part time.Duration) int {
	switch {
	case lead > wire.MaxClockLead/part:
		return 1
	case lead < -wire.MaxClockLag/part:
		return -1
	}
	return 0
}

func (k *clocks) begin(c *comparison) {
	c.made, c.clockAtStart = k.host.Elapsed(), k.clockAtStart()
	c.asking, c.nonce, c.leads = true, k.host.Rand().Uint64(), map[wire.Key]time.Duration{}
	k.ask(c)
	k.alarm.Within(askGap)
}

func (k *clocks) ask(c *comparison) {
	c.asked = k.host.Elapsed()
	for _, voter := range c.cohort.Voters {
		if _, answered := c.leads[voter.ID]; !answered {
			k.send(voter.ID, &wire.ClockAsk{Nonce: c.nonce})
		}
	}
}

func (k *clocks) onAsk(from host.Sender, m *wire.ClockAsk) {
	answer := &wire.ClockReading{Nonce: m.Nonce, Now: wire.TimeOf(k.host.Now())}
	if from.ID == k.self {
		k.onReading(k.self, answer)
	} else {
		k.host.Send(from.Addr, answer)
	}
}

func (k *clocks) onReading(from wire.Key, m *wire.ClockReading) {
	for _, c := range k.comparisons {
		if c.asking && c.nonce == m.Nonce && c.cohort.Seat(from) >= 0 && k.host.Elapsed()-c.made < justNow {
			c.leads[from] = k.leadOf(m.Now)
			k.conclude(c, len(c.leads) >= len(c.cohort.Voters))
		}
	}
}

// conclude ends a comparison if a super-majority are on one side, or no more answers will come.
func (k *clocks) conclude(c *comparison, last bool) {
	now, declined, part := k.host.Elapsed(), c.declines, time.Duration(1)
	if declined {
		part = 2 // or a clock at the limit would give its seat up again and again
	}
	sides := map[int][]time.Duration{}
	for _, voter := range c.cohort.Voters {
		if lead, answered := c.leads[voter.ID]; answered {
			sides[side(lead, part)] = append(sides[side(lead, part)], lead)
		}
	}
	far, right := sides[1], len(sides[0]) >= c.cohort.Quorum()
	if len(sides[-1]) > len(far) {
		far = sides[-1]
	}
	if !last && !right && len(far) < c.cohort.Quorum() {
		return
	}
	c.asking, c.known, c.differing = false, true, len(far)
	c.unsure.note(!right, now, 0)
	// One that is only a little behind can still vote under a coordinator like itself, and the arc may need it.
	beyondHelp := slices.DeleteFunc(slices.Clone(far), func(lead time.Duration) bool { return lead.Abs() <= wire.MaxClockLag/part })
	c.declines = c.outvoted.note(len(beyondHelp) >= c.cohort.Quorum(), now, k.damping.Calm)
	if slices.Sort(far); len(far) > 0 {
		c.lead = far[len(far)/2]
	}
	if !right || declined {
		k.alarm.Within(promptTick)
	}
}

// ClockWarning is empty unless more voters of an arc than can be liars have clocks that are too far from this peer's.
func (p *Planner) ClockWarning() string {
	for _, c := range p.clocks.comparisons {
		if c.differing > c.cohort.Faults() {
			way := "behind"
			if c.lead < 0 {
				way = "ahead of"
			}
			return fmt.Sprintf("this peer's clock is %v %s those of %d voters of arc %v, so it cannot vote with them: check the machine's time and time zone",
				c.lead.Abs().Round(time.Second), way, c.differing, c.cohort.Arc.Arc)
		}
	}
	return ""
}
