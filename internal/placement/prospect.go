package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	askEvery = 2 * time.Second
	// readyFor is how long a Ready is used, and silentFor how long an answer is waited for.
	readyFor  = 10 * time.Second
	silentFor = 25 * time.Second
	// A copy may take copyTime, and a second more for each slowestCopy bytes.
	copyTime    = time.Minute
	slowestCopy = 100 << 10
	// excusedFor is how long a peer is passed over. It doubles each time.
	excusedFor = 30 * time.Second
	// chances is how often a peer that missed a deadline is still invited while it is passed over.
	chances = 2
	// A peer that has just lost its place is asked back only for a need that lasts recallAfter, by when
	// the members that a cut had hidden have answered.
	recallAfter  = 5 * time.Second
	releasedFor  = 5 * time.Minute
	maxProspects = 256
)

// prospect is a peer that this voter wants a Ready from.
type prospect struct {
	wire.Member
	// wanted times its being due a place in the cohort, and toVote its being due a vote.
	wanted, toVote spell
	// returning marks a member that has been away, and may have come back with an empty disk.
	returning bool
	// spared marks one that was given its time again, once, because it had been out of reach.
	spared bool
	// overdue marks one that is passed over for a deadline, which a cut may have made it miss.
	overdue bool
	// declined marks one whose last answer was no. It is asked again, but not counted on.
	declined bool

	asked             spell
	lastAsked, heard  time.Duration
	unready           spell
	ready             *wire.Ready
	lastSeenCopying   time.Duration
	excusedUntil      time.Duration
	releasedUntil     time.Duration
	excuses, attempts int
}

func (t *tenure) findProspect(id wire.Key) *prospect {
	if i := slices.IndexFunc(t.prospects, func(c *prospect) bool { return c.ID == id }); i >= 0 {
		return t.prospects[i]
	}
	return nil
}

func (t *tenure) prospect(member wire.Member, now time.Duration) *prospect {
	c := t.findProspect(member.ID)
	if c == nil {
		c = &prospect{Member: member, heard: now}
		if len(t.prospects) < maxProspects {
			t.prospects = append(t.prospects, c)
		}
	}
	return c
}

func (t *tenure) excuses(id wire.Key, now time.Duration) bool {
	c := t.findProspect(id)
	return c != nil && now < c.excusedUntil
}

// awaitsVoter reports whether a peer is due a vote that it lacks, and is not passed over.
func (t *tenure) awaitsVoter(now time.Duration) bool {
	return slices.ContainsFunc(t.prospects, func(c *prospect) bool { return c.toVote.on && now >= c.excusedUntil })
}

func (t *tenure) declinedBy(peer wire.Member) bool {
	c := t.findProspect(peer.ID)
	return c != nil && c.declined && !t.cohort.Has(peer.ID)
}

// excuse passes a peer over for a while, so that the next nearest is asked instead.
func (c *prospect) excuse(now time.Duration) {
	if now >= c.excusedUntil {
		c.excusedUntil = now + doubled(excusedFor, c.excuses, time.Hour)
		c.excuses++
	}
	c.ready, c.unready, c.asked, c.attempts, c.overdue = nil, spell{}, spell{}, 0, false
}

// stillInvited reports whether a peer that is passed over can end that by getting ready.
func (c *prospect) stillInvited(now time.Duration) bool {
	return now < c.excusedUntil && c.overdue && c.excuses <= chances
}

func (c *prospect) isReady(now time.Duration) bool { return c.ready != nil && now-c.heard <= readyFor }

// noteProspects records who is due a seat that it lacks, and forgets peers of no more interest.
func (p *Planner) noteProspects(t *tenure, wanted, voters []wire.Member, down []wire.Key, now time.Duration) {
	for _, member := range wanted {
		if !t.cohort.Has(member.ID) || t.cohort.Seat(member.ID) < 0 && has(voters, member.ID) {
			t.prospect(member, now)
		}
	}
	t.prospects = slices.DeleteFunc(t.prospects, func(c *prospect) bool {
		due := has(wanted, c.ID) && !slices.Contains(down, c.ID)
		c.toVote.note(due && has(voters, c.ID) && t.cohort.Seat(c.ID) < 0, now, 0)
		c.wanted.note(c.toVote.on || due && !t.cohort.Has(c.ID), now, 0)
		c.returning = c.returning && t.cohort.Has(c.ID) && !slices.Contains(down, c.ID)
		remembered := c.excuses > 0 && now < c.excusedUntil+time.Hour || now < c.releasedUntil
		return !c.wanted.on && !c.returning && !remembered && now-c.heard > 2*silentFor
	})
}

// ask invites a prospect, unless it has just been asked or has missed its deadline.
func (p *Planner) ask(t *tenure, c *prospect) {
	now := p.host.Elapsed()
	excused := now < c.excusedUntil
	if excused && !c.stillInvited(now) || c.asked.on && now-c.lastAsked < askEvery {
		return
	}
	if now < c.releasedUntil && c.wanted.on && now-c.wanted.since < recallAfter && !t.cohort.Has(c.ID) {
		return
	}
	// A deadline runs only while the peer is being asked, which a coordinator does more often.
	gap := 2 * idleTick
	if t.seat.Leading() {
		gap = readyFor
	}
	if excused || !c.asked.on || now-c.lastAsked > gap {
		c.unready, c.attempts, c.asked = spell{}, 0, spell{on: true, since: now}
	}
	bytes := t.seat.Base().Tally.Bytes
	late := c.unready.note(c.ready == nil, now, copyTime+time.Duration(bytes/slowestCopy)*time.Second)
	if late || c.attempts > 2 && now-max(c.heard, c.asked.since) > silentFor {
		if c.spared || p.overlay.UpFor(c.ID) > silentFor {
			c.excuse(now)
			c.overdue = true
			return
		}
		c.spared, c.unready, c.asked = true, spell{}, spell{on: true, since: now}
	}
	if !c.Public && (c.attempts > 0 || excused) || !c.Public && !t.cohort.Has(c.ID) && c.lastAsked == 0 {
		p.knock(c.Member)
	}
	c.lastAsked = now
	c.attempts++
	p.send(c.ID, &wire.Invite{Cohort: t.cohort.ID, Arc: t.cohort.Arc, Bytes: bytes, Copy: true})
}

func (p *Planner) onUnready(from wire.Key, m *wire.Unready) {
	t := p.tenureOf(m.Cohort)
	if t == nil {
		return
	}
	if t.audit != nil && p.hearInAudit(t, from, reply{willing: m.Why != wire.HindranceDeclined}) && !t.seat.Leading() {
		return
	}
	c, now := t.findProspect(from), p.host.Elapsed()
	if c == nil || c.attempts == 0 || t.seat.Barred(from) {
		return // one answer to each question, so that a peer cannot make this one send proofs
	}
	c.heard, c.ready, c.attempts, c.declined = now, nil, 0, m.Why == wire.HindranceDeclined
	switch m.Why {
	case wire.HindranceCopying:
		c.lastSeenCopying = now
	case wire.HindranceUnknownCohort:
		p.sendProof(t, from, m.Serial)
	case wire.HindranceDeclined:
		c.excuses = 0 // it may have room at any moment, and a prompt no has held nothing up
		c.excuse(now)
	default:
		c.excuse(now)
	}
}

func (p *Planner) sendProof(t *tenure, to wire.Key, serial uint64) {
	invite := &wire.Invite{
		Cohort: t.cohort.ID, Arc: t.cohort.Arc, Bytes: t.seat.Base().Tally.Bytes, Copy: true,
		Proof: t.cohort.Proof(p.trust, serial, wire.Hash{}),
	}
	for _, member := range t.cohort.Members() {
		if addr := p.overlay.Addr(member.ID).Dial; addr != "" {
			invite.Hints = append(invite.Hints, wire.Hint{ID: member.ID, Addr: addr})
		}
	}
	p.send(to, invite)
}

// onReady takes a peer's own Ready, or one that a voter passes on.
func (p *Planner) onReady(from wire.Key, m *wire.Ready) {
	t, id := p.tenureOf(m.Cohort), m.Contact.Card.Key
	if t == nil {
		return
	}
	asked := from == id && (t.findProspect(id) != nil || t.audit.asks(id))
	if !asked && t.cohort.Seat(from) < 0 {
		return
	}
	if !p.soundReady(t, m) {
		t.seat.Expose(id, from)
		if from == id {
			p.onUnready(from, &wire.Unready{Cohort: m.Cohort, Why: wire.HindranceCopying})
		}
		return
	}
	if t.audit != nil && from == id {
		p.hearInAudit(t, id, reply{willing: true, ready: m})
	}
	now := p.host.Elapsed()
	c := t.prospect(memberOf(&m.Contact), now)
	if c.ready == nil && t.seat.Leading() {
		p.Changed()
	}
	c.ready, c.heard, c.attempts, c.returning, c.spared, c.declined, c.excusedUntil = m, now, 0, false, false, false, 0
}

// Copiers lists the peers that have lately told this one that they are copying a cohort's arc.
func (p *Planner) Copiers(cohort wire.Hash) (ids []wire.Key) {
	if t := p.tenureOf(cohort); t != nil {
		for _, c := range t.prospects {
			if c.ready == nil && c.lastSeenCopying != 0 && p.host.Elapsed()-c.lastSeenCopying < silentFor {
				ids = append(ids, c.ID)
			}
		}
	}
	return ids
}

// Invited reports whether this voter wants a peer to copy a cohort's arc.
func (p *Planner) Invited(cohort wire.Hash, peer wire.Key) bool {
	t := p.tenureOf(cohort)
	if t == nil {
		return false
	}
	p.explore(t) // a voter that is far from its arc knows nobody there until it asks
	return has(p.strangers(t, func(id wire.Key) bool { return !t.cohort.Has(id) }), peer)
}
