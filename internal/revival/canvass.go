package revival

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	askEvery = 300 * time.Millisecond
	// SettleTime is enough asks for last statements to come back through relays.
	SettleTime = 5 * askEvery
)

// Canvass is a host.Machine that counts a cohort's members, and then halts them and gathers their
// statements. It keeps telling them of the highest certificate, so that the honest come to name one tip.
type Canvass struct {
	host  host.Host
	trust *identity.Trust
	root  identity.Signer
	lost  *lineage.Cohort
	alarm *host.Alarm
	// order is nil until Halt.
	order *wire.SignedHalt
	// cue is what the members are told, but for its turns and signature.
	cue wire.Cue
	// nominee is nil until Nominate. own is the cohort of the recovery at hand, which is no rival.
	nominee *wire.Nominee
	own     wire.Hash
	// outsiders have answered a lookup, and are no members. They too may hold another history.
	outsiders []host.Addr
	// testified is nil in a canvass that only counts.
	testified map[wire.Key]*wire.Nominees

	addrs   map[wire.Key][]hearsay
	present map[wire.Key]*wire.Presence
	synced  map[wire.Key]bool
	finals  map[wire.Key]*wire.Final
	round   int
}

// hearsay is where one peer says that a member listens.
type hearsay struct {
	teller wire.Key
	addr   string
}

// NewCanvass is NewCount for a recovery, so it also asks for testimony.
func NewCanvass(h host.Host, t *identity.Trust, self wire.Key, root identity.Signer, lost *lineage.Cohort, seeds []wire.Hint) *Canvass {
	c := NewCount(h, t, self, root, lost, seeds)
	c.testified = map[wire.Key]*wire.Nominees{}
	return c
}

// NewCount starts to count at once, from any peers' addresses, and runs until it is stopped. self
// is the key that h connects with, and root that of the steward who runs it.
func NewCount(h host.Host, t *identity.Trust, self wire.Key, root identity.Signer, lost *lineage.Cohort, seeds []wire.Hint) *Canvass {
	c := &Canvass{
		host: h, trust: t, root: root, lost: lost,
		cue:   wire.Cue{Arc: lost.Arc, Generation: lost.Generation, Kind: wire.CueCount, Asker: self, Root: root.Key()},
		addrs: map[wire.Key][]hearsay{}, present: map[wire.Key]*wire.Presence{}, synced: map[wire.Key]bool{}, finals: map[wire.Key]*wire.Final{},
	}
	c.alarm = host.NewAlarm(h, c.askAll)
	for _, seed := range seeds {
		c.locate(host.Addr{ID: seed.ID, Dial: seed.Addr})
	}
	c.alarm.Within(0)
	return c
}

// Halt shows the members the order, which cannot be undone, and has them catch up with each other.
func (c *Canvass) Halt(order *wire.SignedHalt) {
	c.order, c.cue.Kind = order, wire.CueCatchUp
	c.alarm.Within(0)
}

// Recount asks halted members for their statements again, and moves none of them.
func (c *Canvass) Recount(order *wire.SignedHalt, revived *lineage.Cohort) {
	c.order, c.own = order, revived.ID
	c.alarm.Within(0)
}

// Settle has the members stay where they are. Their statements are their last after SettleTime.
func (c *Canvass) Settle() {
	c.cue.Kind = wire.CueSettle
	c.alarm.Within(0)
}

// Stop ends the asking.
func (c *Canvass) Stop() { c.alarm.Close() }

func (c *Canvass) locate(to host.Addr) {
	c.host.Send(to, &wire.Locate{Position: c.lost.Arc.Start, Serial: c.trust.Charter().Serial, Known: c.lost.ID})
}

func (c *Canvass) askAll() {
	c.alarm.Within(askEvery)
	c.round++
	cue := c.cue
	for _, member := range c.lost.Members() {
		if presence := c.present[member.ID]; presence != nil {
			cue.Turns = append(cue.Turns, presence.Turn)
		}
	}
	cue.Signature = c.root.Sign(cueDigest(c.trust, cue))
	ask, members := c.ask(), c.Addrs()
	for _, to := range members {
		c.host.Send(to, &cue)
		if ask != nil {
			c.host.Send(to, ask)
		}
		c.locate(to)
	}
	if c.testified != nil {
		for _, to := range slices.Concat(members, c.outsiders) {
			c.host.Send(to, &wire.NomineesAsk{Cue: cue, Nominee: c.nominee})
		}
	}
}

func (c *Canvass) isOutsider(peer wire.Key) bool {
	return slices.ContainsFunc(c.outsiders, func(a host.Addr) bool { return a.ID == peer })
}

// Addrs are the ways to the members so far, through relays for those that only dial out.
func (c *Canvass) Addrs() (addrs []host.Addr) {
	relays := c.liveRelays()
	for _, member := range c.lost.Members() {
		to := host.Addr{ID: member.ID, Dial: c.addr(member.ID)}
		if told, relayed := strings.CutPrefix(to.Dial, host.ViaRelays); relayed {
			to.Dial = relays + told
		}
		if member.Public || to.Dial != "" {
			addrs = append(addrs, to)
		}
	}
	return addrs
}

// liveRelays names the public members that have answered. After a wide loss, the relays that others name may all be dead.
func (c *Canvass) liveRelays() string {
	var relays []host.Addr
	for _, member := range c.lost.Members() {
		if to := (host.Addr{ID: member.ID, Dial: c.addr(member.ID)}).Direct(); to.Dial != "" && c.present[member.ID] != nil {
			relays = append(relays, to)
		}
	}
	return host.Via(relays, math.MaxInt)
}

func (c *Canvass) ask() *wire.FinalAsk {
	if c.order == nil {
		return nil
	}
	ask := &wire.FinalAsk{Order: *c.order, Cohort: c.lost.ID}
	// Holders take turns, since the one with the highest certificate may be withholding its block.
	if statements := c.Statements(); len(statements) > 0 {
		holder := &statements[c.round%len(statements)]
		ask.High, ask.Holder = holder.High, holder.Member
	}
	return ask
}

// addr takes a member's own word, and until then tries each teller's in turn, since some may lie.
func (c *Canvass) addr(member wire.Key) string {
	told := c.addrs[member]
	if i := slices.IndexFunc(told, func(h hearsay) bool { return h.teller == member }); i >= 0 {
		return told[i].addr
	}
	if len(told) == 0 {
		return ""
	}
	return told[c.round%len(told)].addr
}

// Statements are the members' latest, in the cohort's order.
func (c *Canvass) Statements() (statements []wire.Final) {
	for _, member := range c.lost.Members() {
		if final := c.finals[member.ID]; final != nil {
			statements = append(statements, *final)
		}
	}
	return statements
}

// Plan is NewPlan of the statements. If it may lose writes, the members that doubt their disks make it unlike any
// that they may have served in and forgotten. Asking them again gives the same.
func (c *Canvass) Plan() (*Plan, error) {
	plan, err := NewPlan(c.trust, c.lost, c.Statements())
	if err != nil || plan.Bears >= 0 {
		return plan, err
	}
	var draw uint64
	for _, final := range plan.Statements {
		if presence := c.present[final.Member]; final.Blank && presence != nil {
			draw += DrawOf(presence.Turn.Number)
		}
	}
	return plan, plan.Distinguish(draw)
}

// Ready counts a revived cohort's voters that have testified, and state the block which it starts from.
func (c *Canvass) Ready(revived *lineage.Cohort) (voters int) {
	for _, voter := range revived.Voters {
		if final := c.finals[voter.ID]; final != nil && c.testified[voter.ID] != nil && final.Tip.Hash() == revived.Previous {
			voters++
		}
	}
	return voters
}

// Hints are where the members that have answered listen.
func (c *Canvass) Hints() (hints []wire.Hint) {
	for _, member := range c.lost.Members() {
		if addr := c.addr(member.ID); addr != "" && !host.Relayed(addr) && c.finals[member.ID] != nil {
			hints = append(hints, wire.Hint{ID: member.ID, Addr: addr})
		}
	}
	return hints
}

// Receive implements host.Machine.
func (c *Canvass) Receive(from host.Sender, m wire.Message) {
	switch m := m.(type) {
	case *wire.Nominees:
		if c.testified != nil {
			c.noteTestimony(m)
		}
	case *wire.Located:
		if from.Dial != "" && c.testified != nil && !c.lost.Has(from.ID) && !c.isOutsider(from.ID) {
			c.outsiders = append(c.outsiders, from.Addr)
		}
		// A member that was seated as one that only dials out may have an address by now.
		for _, hint := range append(slices.Clip(m.Hints), wire.Hint{ID: from.ID, Addr: from.Dial}) {
			if c.lost.Has(hint.ID) && hint.Addr != "" {
				if c.addrs[hint.ID] == nil && host.Relayed(hint.Addr) {
					c.alarm.Within(0)
				}
				others := slices.DeleteFunc(c.addrs[hint.ID], func(h hearsay) bool { return h.teller == from.ID })
				c.addrs[hint.ID] = append(others, hearsay{from.ID, hint.Addr})
				slices.SortFunc(c.addrs[hint.ID], func(a, b hearsay) int { return bytes.Compare(a.teller[:], b.teller[:]) })
			}
		}
	case *wire.Presence:
		c.notePresence(m)
	case *wire.Finals:
		for i := range m.Statements {
			if final := &m.Statements[i]; Supersedes(final, c.finals[final.Member]) && Check(c.trust, c.lost, final) == nil {
				c.finals[final.Member] = final
			}
		}
	}
}

// notePresence learns no turn once settling has begun, or a liar could save a cue for a later canvass.
func (c *Canvass) notePresence(m *wire.Presence) {
	member := m.Turn.Member
	old := c.present[member]
	switch {
	case c.cue.Kind == wire.CueSettle, old != nil && m.Turn.Number < old.Turn.Number:
	case m.Asker != c.cue.Asker || m.Arc != c.cue.Arc || m.Generation != c.cue.Generation:
	case !c.lost.Has(member) || !c.trust.Holds(presenceClaim(c.trust, *m)):
	case m.Synced: // the rest of it is as old as the sync was slow
		c.synced[member] = true
	default:
		c.present[member] = m
	}
}

// LinkDown implements host.Machine.
func (*Canvass) LinkDown(wire.Key) {}

// Supersedes reports whether a member's statement is later than its old one, which may be nil.
func Supersedes(final, old *wire.Final) bool {
	return old == nil || final.Tip.Base.Round.After(old.Tip.Base.Round) ||
		final.Tip.Base.Round == old.Tip.Base.Round && old.High == nil && final.High != nil
}
