package steward

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/revival"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// census learns what a revocation would cost: who is up in the cohorts that it may touch, and
// which cards its admission keys have signed.
type census struct {
	*visit
	// ask is nil unless an admission key is being revoked.
	ask     *wire.CardsAsk
	cohorts []*lineage.Proved
	cards   map[wire.ID]wire.Card
	gave    map[wire.Key]bool
	health  map[wire.Hash]map[wire.Key]*wire.Health
	// counts are under way, and able has the voters that they have shown to be able to vote.
	counts []*revival.Canvass
	able   map[seat]bool
	// silent are the arcs whose voters are unknown, if any of those may be revoked.
	silent []ring.Arc
	// unproved are all the arcs that did not show that they serve.
	unproved []ring.Arc
}

type seat struct {
	cohort wire.Hash
	voter  wire.Key
}

func (s *Steward) takeCensus(ctx context.Context, v *visit, patience time.Duration, found []finding, changes Changes) (*census, error) {
	c := &census{visit: v, cards: map[wire.ID]wire.Card{}, gave: map[wire.Key]bool{}, health: map[wire.Hash]map[wire.Key]*wire.Health{}, able: map[seat]bool{}, unproved: silentArcs(found)}
	issuers := slices.DeleteFunc(slices.Concat(changes.Revoke, changes.End), func(key wire.Key) bool { return !v.trust.IsIssuer(key) })
	known, err := s.register()
	if err != nil {
		return nil, err
	}
	if len(changes.End) > 0 || slices.ContainsFunc(changes.Revoke, func(key wire.Key) bool { return mayHoldSeats(v.trust, key, changes.Clients, known) }) {
		for _, f := range found {
			for _, arc := range f.silent {
				if !slices.Contains(f.unconcerned, arc) {
					c.silent = append(c.silent, arc)
				}
			}
		}
	}
	root, err := s.signer(rootFile)
	if err != nil {
		return nil, err
	}
	if len(issuers) > 0 {
		c.ask = v.trust.AskForCards(root, v.self, issuers)
		c.note(known)
	}
	for _, cohort := range inOffice(found) {
		if c.ask != nil || slices.ContainsFunc(changes.Revoke, cohort.Has) {
			c.cohorts, c.health[cohort.ID] = append(c.cohorts, cohort), map[wire.Key]*wire.Health{}
		}
	}
	v.loop.Call(func() { v.also = c })
	defer v.loop.Call(func() { v.also = nil })
	var arcs errgroup.Group
	arcs.SetLimit(arcsAtOnce)
	for _, cohort := range c.cohorts {
		arcs.Go(func() error { return c.poll(ctx, patience, root, cohort) })
	}
	return c, arcs.Wait()
}

// wouldStopAnArc takes the census again for revocations that the ring still lacks, and says what is against them now.
func (s *Steward) wouldStopAnArc(ctx context.Context, access Access, inRing *identity.Trust, next *wire.Charter) (why string, err error) {
	changes := changesTo(inRing, next)
	if !changes.mayUnseat() {
		return "", nil
	}
	v, err := s.visitWith(inRing.Fork(), access)
	if err != nil {
		return "", err
	}
	defer v.loop.Close()
	_, found, err := s.surveySeats(ctx, v, access.patience(), changes)
	if err != nil {
		return "", err
	}
	c, err := s.takeCensus(ctx, v, access.patience(), found, changes)
	if err != nil || c.checkQuorums(next) == nil && c.checkSilent() == nil {
		return "", err
	}
	return "revokes a voter that an arc may need by now", nil
}

// mayHoldSeats is false for a key that is known to be no peer's, nor to have admitted any.
func mayHoldSeats(t *identity.Trust, key wire.Key, clients []wire.Key, register []wire.Card) bool {
	registeredAs := func(role wire.Role) bool {
		return slices.ContainsFunc(register, func(card wire.Card) bool { return card.Key == key && card.Role == role })
	}
	return t.IsIssuer(key) || registeredAs(wire.RolePeer) || !slices.Contains(clients, key) && !registeredAs(wire.RoleApp) && !t.IsSteward(key)
}

func (c *census) checkSilent() error {
	if len(c.silent) == 0 {
		return nil
	}
	return fmt.Errorf("arc %s does not answer, so nothing shows that it can do without what this revokes. Start its holders, or add --accept-outage. "+
		"An app or a device that is named by its file needs neither", c.silent[0])
}

// poll asks every member that accepts connections, since each has met different apps. One that
// is silent counts as down only once the time is up, and so does a running voter that has not shown that it can vote.
func (c *census) poll(ctx context.Context, patience time.Duration, root identity.Signer, cohort *lineage.Proved) error {
	var count *revival.Canvass // it only counts, and reaches the members that cannot be dialled
	c.loop.Call(func() {
		count = revival.NewCount(c.loop, c.trust, c.self, root, cohort.Cohort, nil)
		c.counts = append(c.counts, count)
	})
	defer c.loop.Call(func() {
		count.Stop()
		c.counts = slices.DeleteFunc(c.counts, func(other *revival.Canvass) bool { return other == count })
	})
	var answered int
	var heard, askAt time.Duration
	c.until(ctx, patience, func() bool {
		now, health := c.loop.Elapsed(), c.health[cohort.ID]
		public := slices.DeleteFunc(cohort.Members(), func(m wire.Member) bool { return !m.Public && !cohort.MayCoordinate(m.ID) })
		awaited := slices.DeleteFunc(slices.Clone(public), func(m wire.Member) bool { return health[m.ID] != nil && (c.ask == nil || c.gave[m.ID]) })
		if done := len(public) - len(awaited); done > answered {
			answered, heard = done, now
		}
		doubted := c.noteAble(cohort, count)
		if now >= askAt {
			askAt = now + askAgainAfter
			for _, member := range public {
				if slices.Contains(awaited, member) || len(doubted) > 0 {
					c.question(member.ID, cohort)
				}
			}
		}
		return len(doubted) == 0 && (len(awaited) == 0 || answered > 0 && now > heard+lastAnswerWait && !slices.ContainsFunc(awaited, c.mayListen))
	})
	if answered == 0 {
		return fmt.Errorf("the holders of arc %s did not say how it stands: try again", cohort.Arc.Arc)
	}
	return ctx.Err()
}

// noteAble goes by each voter's own word, and gives those that are up and have yet to give it. A voter of a
// busy arc is often a block behind, so it is enough to have been current once.
func (c *census) noteAble(cohort *lineage.Proved, count *revival.Canvass) (doubted []wire.Member) {
	for _, voter := range cohort.Voters {
		at, health := seat{cohort.ID, voter.ID}, c.health[cohort.ID][voter.ID]
		c.able[at] = count.Able(voter.ID) && (c.able[at] || !voter.Public || health != nil && health.Current)
		if !c.able[at] && c.isUp(cohort, voter) && !c.trust.Revoked(voter.ID) {
			doubted = append(doubted, voter)
		}
	}
	return doubted
}

// mayListen is false for a member that has refused a connection at every address given for it.
func (c *census) mayListen(member wire.Member) bool {
	return slices.ContainsFunc(c.addrs[member.ID], func(addr string) bool { return !c.dials.refused(addr) })
}

func (c *census) question(member wire.Key, cohort *lineage.Proved) {
	for _, addr := range c.addrs[member] {
		to := host.Addr{ID: member, Dial: addr}
		c.loop.Send(to, &wire.Checkup{Cohort: cohort.ID})
		c.loop.Send(to, &wire.Locate{Position: cohort.Arc.Start, Serial: c.trust.Charter().Serial, Known: cohort.ID})
		if c.ask != nil && !c.gave[member] {
			c.loop.Send(to, c.ask)
		}
	}
}

func (c *census) Receive(from host.Sender, m wire.Message) {
	for _, count := range c.counts {
		count.Receive(from, m)
	}
	switch m := m.(type) {
	case *wire.Health:
		if health := c.health[m.Cohort]; health != nil {
			health[from.ID] = m
		}
	case *wire.Cards:
		c.gave[from.ID] = true
		c.note(m.Cards)
	}
}

func (*census) LinkDown(wire.Key) {}

func (c *census) note(cards []wire.Card) {
	for _, card := range cards {
		id := identity.CardID(&card)
		if _, known := c.cards[id]; !known && !card.IsVisit() && c.trust.CheckCard(&card) == nil {
			c.cards[id] = card
		}
	}
}

// keep fills in a checkpoint's new lists of kept cards, and gives the cards. A seat whose card nobody
// could show is kept too: its peer has been away, and any steward may have admitted it.
func (c *census) keep(next *wire.Charter, ended []wire.Key) (kept []wire.Card) {
	for i := range next.Clauses {
		clause := &next.Clauses[i]
		if clause.Kind != wire.ClauseKeep || !slices.Contains(ended, clause.Key) {
			continue
		}
		for id, card := range c.cards {
			if card.Issuer == clause.Key && !slices.Contains(next.Revoked, card.Key) {
				clause.IDs, kept = append(clause.IDs, id), append(kept, card)
			}
		}
		for _, cohort := range c.cohorts {
			for _, member := range cohort.Members() {
				if _, known := c.cardOf(member); !known && !slices.Contains(next.Revoked, member.ID) {
					clause.IDs = append(clause.IDs, identity.MemberCardID(member))
				}
			}
		}
		slices.SortFunc(clause.IDs, func(a, b wire.ID) int { return slices.Compare(a[:], b[:]) })
		clause.IDs = slices.Compact(clause.IDs)
	}
	return kept
}

func (c *census) cardOf(member wire.Member) (wire.Card, bool) {
	card, known := c.cards[identity.MemberCardID(member)]
	return card, known
}

// unseated lists the members whose cards a checkpoint is known to withdraw.
func (c *census) unseated(next *wire.Charter) (members []wire.Key) {
	for _, cohort := range c.cohorts {
		for _, member := range cohort.Members() {
			if card, _ := c.cardOf(member); withdraws(next, member, card.Issuer) && !slices.Contains(members, member.ID) {
				members = append(members, member.ID)
			}
		}
	}
	return members
}

func withdraws(next *wire.Charter, member wire.Member, issuer wire.Key) bool {
	return slices.Contains(next.Revoked, member.ID) || slices.Contains(next.Revoked, issuer) &&
		!slices.Contains(identity.FindClause(next, wire.ClauseKeep, issuer).IDs, identity.MemberCardID(member))
}

// checkQuorums refuses a checkpoint that would stop an arc, or keep one from ever coming back. A
// revoked voter is cut off at once, so it cannot help to hand its seat over.
func (c *census) checkQuorums(next *wire.Charter) error {
	for _, cohort := range c.cohorts {
		var up, taken int
		var left, leftAble []wire.Member
		for _, voter := range cohort.Voters {
			isUp := c.isUp(cohort, voter)
			if isUp {
				up++
			}
			switch {
			case c.trust.Revoked(voter.ID):
			case c.mayLose(next, voter):
				taken++
			case isUp && c.able[seat{cohort.ID, voter.ID}]:
				left, leftAble = append(left, voter), append(leftAble, voter)
			default:
				left = append(left, voter)
			}
		}
		if up >= cohort.Quorum() || !slices.Contains(c.unproved, cohort.Arc.Arc) { // some that vote may be out of her reach
			left = leftAble
		}
		canServe := len(left) >= cohort.Quorum() && slices.ContainsFunc(left, func(m wire.Member) bool { return m.Public })
		if taken > 0 && !canServe {
			keep := ""
			if c.ask != nil {
				keep = "To end a steward's key and not her peers' cards, use `ringcohort revoke --keep-existing`. "
			}
			return fmt.Errorf("that would stop arc %s: it takes %d of its %d voters and leaves %d that can vote, and %d are needed, one of which accepts connections. %s"+
				"Revoked peers must hand over first: run `ringcohort dismiss` on the same keys, and try again once they have left. "+
				"If they cannot or will not, add --accept-outage and then run `ringcohort recover`",
				cohort.Arc.Arc, taken, len(cohort.Voters), len(left), cohort.Quorum(), keep)
		}
	}
	return nil
}

// mayLose takes a voter whose card is unknown to be from any of the issuers in question.
func (c *census) mayLose(next *wire.Charter, voter wire.Member) bool {
	card, known := c.cardOf(voter)
	if known || c.ask == nil {
		return withdraws(next, voter, card.Issuer)
	}
	return slices.ContainsFunc(c.ask.Issuers, func(issuer wire.Key) bool { return withdraws(next, voter, issuer) })
}

// isUp goes by most members' word for a voter that cannot be dialled. One that is up may still be unable to vote.
func (c *census) isUp(cohort *lineage.Proved, voter wire.Member) bool {
	health := c.health[cohort.ID]
	if voter.Public {
		return health[voter.ID] != nil
	}
	balance := 0
	for _, member := range cohort.Members() {
		if view := health[member.ID]; view != nil && slices.Contains(view.Down, voter.ID) {
			balance--
		} else if view != nil {
			balance++
		}
	}
	return balance > 0
}

// hints are where the members that answered listen: those that a checkpoint unseats, and the rest.
func (c *census) hints(next *wire.Charter) (unseated, staying []wire.Hint) {
	gone := c.unseated(next)
	for _, cohort := range c.cohorts {
		for _, member := range cohort.Members() {
			for _, addr := range c.addrs[member.ID] {
				hint := wire.Hint{ID: member.ID, Addr: addr}
				if slices.Contains(gone, member.ID) {
					unseated = append(unseated, hint)
				} else if c.health[cohort.ID][member.ID] != nil && len(staying) < maxRemembered && !slices.Contains(staying, hint) {
					staying = append(staying, hint)
				}
			}
		}
	}
	return unseated, staying
}
