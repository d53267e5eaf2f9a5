package steward

import (
	"context"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// enoughTold is how many peers a steward tells itself, since they tell the rest. It goes on to
	// maxTold while it lacks a cohort's word, and takes maxNamed from any one peer.
	enoughTold = 64
	maxTold    = 512
	maxNamed   = 32
	// slowLine, in bytes a second, says how long a message may take before it is sent again.
	slowLine = 256 << 10
)

// aim is how much a herald must bring about.
type aim int

const (
	toLearn aim = iota
	// toSpread wants one cohort's word that it has the steward's checkpoints.
	toSpread
	// toBeSure also wants word from beyond any one arc, which may be captured.
	toBeSure
	// toRevoke wants that word even from a half of the ring that is one arc, which may be down or may be hidden from her.
	toRevoke
)

// herald swaps checkpoints with peers, and if it is to spread them asks for more peers to tell.
type herald struct {
	*visit
	aim aim
	// revived spells out the cohorts that only stewards know of yet.
	revived []*wire.Located
	told    map[wire.Hint]*telling
	answers map[wire.Key]*answer
	// cohorts are those that peers have proved.
	cohorts map[wire.Hash]*lineage.Cohort
	// inOffice is set for those known to be recent, and false while a read is finding that out.
	inOffice  map[wire.Hash]bool
	witnesses identity.Witnesses
	// heard is when a peer last answered for the first time.
	heard     time.Duration
	seekAgain time.Duration
	// lenient is set once it is enough that a peer has all of the steward's checkpoints.
	lenient bool
}

// telling has when an address may be told again, and how often it has been.
type telling struct {
	again time.Duration
	times int
}

// answer is what a peer last said that it has.
type answer struct {
	addr        string
	position    ring.Position
	have        []wire.Hash
	fingerprint uint32
	named       int
}

func newHerald(v *visit, aim aim) *herald {
	return &herald{visit: v, aim: aim, told: map[wire.Hint]*telling{}, answers: map[wire.Key]*answer{}, cohorts: map[wire.Hash]*lineage.Cohort{}, inOffice: map[wire.Hash]bool{}}
}

// swap brings a trust and the ring up to date with each other.
func (s *Steward) swap(ctx context.Context, access Access, trust *identity.Trust, aim aim) (*herald, error) {
	v, err := s.visitWith(trust, access)
	if err != nil {
		return nil, err
	}
	h := newHerald(v, aim)
	first := slices.Concat(v.seeds, s.voters)
	for _, r := range s.known.Revived {
		if trust.AnchorAt(r.Arc.Start).Cohort == r.Hash() {
			h.revived = append(h.revived, &wire.Located{Position: r.Arc.Start, Lineage: &wire.Lineage{Cohort: r.Cohort}, Hints: r.Peers})
			first, h.inOffice[r.Hash()] = slices.Concat(r.Peers, first), true
		}
	}
	for _, cohort := range s.surveyed {
		h.cohorts[cohort.ID], h.inOffice[cohort.ID] = cohort, true
	}
	v.loop.Call(func() {
		v.also = h
		for _, hint := range first {
			h.tell(hint)
		}
		for _, hint := range s.unseated { // the handshake shows a peer its revocation
			v.loop.Send(host.Addr{ID: hint.ID, Dial: hint.Addr}, &wire.Checkpoints{})
		}
	})
	v.until(ctx, access.patience(), func() bool {
		for peer := range h.told {
			h.tell(peer)
		}
		h.seek()
		return h.finished() && (aim == toLearn || len(h.answers) == 0 || h.confirmed())
	})
	v.loop.Close()
	h.lenient = true
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case len(h.answers) == 0:
		return nil, v.unanswered()
	}
	return h, nil
}

// seek looks up a cohort in each half that has not confirmed, and tells its voters. A long lineage takes a lookup,
// and in a large ring the peers that others name are seldom of one cohort.
func (h *herald) seek() {
	if h.aim == toLearn || h.loop.Elapsed() < h.seekAgain || h.confirmed() {
		return
	}
	h.seekAgain = h.loop.Elapsed() + askAgainAfter
	for i, confirmed := range h.halvesWith(h.confirms) {
		if confirmed {
			continue
		}
		h.Locate(ring.Arc{}.Halves()[i].Start|ring.Position(h.loop.Rand().Uint64()>>1), true, func(d courier.Delivery) {
			h.note(d.Cohort.Cohort)
			for _, voter := range h.reachable(d.Cohort.Cohort) {
				if addr := h.Addr(voter); addr.Dial != "" {
					h.tell(wire.Hint{ID: voter, Addr: addr.Dial})
				}
			}
		})
	}
}

// due is nil unless it is time to tell a peer again.
func (h *herald) due(peer wire.Hint) *telling {
	if h.trust.Revoked(peer.ID) {
		return nil
	}
	t, now := h.told[peer], h.loop.Elapsed()
	if t == nil {
		t = &telling{}
		h.told[peer] = t
	}
	if now < t.again {
		return nil
	}
	t.again, t.times = now+askAgainAfter, t.times+1
	return t
}

// tell makes a peer an offer, and asks it for cohorts while any are wanted.
func (h *herald) tell(peer wire.Hint) {
	t := h.due(peer)
	if t == nil {
		return
	}
	if h.wantsCohorts() || h.aim > toLearn && t.times == 1 {
		at := ring.Position(h.loop.Rand().Uint64())
		if a := h.answerOf(peer); a != nil && t.times%2 == 0 {
			at = a.position
		}
		h.loop.Send(host.Addr{ID: peer.ID, Dial: peer.Addr}, &wire.Locate{Position: at, Serial: h.trust.Charter().Serial})
	}
	h.offer(peer, t)
}

// offer first asks what a peer has, and then sends what it lacks.
func (h *herald) offer(peer wire.Hint, t *telling) {
	to, a := host.Addr{ID: peer.ID, Dial: peer.Addr}, h.answerOf(peer)
	if h.agrees(a) {
		return
	}
	swap := &wire.CheckpointSwap{Have: h.trust.Digests()}
	if a != nil {
		swap.Chain = h.trust.Lacking(a.have)
		t.again += time.Duration(swap.Msgsize()) * time.Second / slowLine
	}
	h.loop.Send(to, swap)
	h.announce(to)
}

func (h *herald) announce(to host.Addr) {
	for _, news := range h.revived {
		h.loop.Send(to, news)
	}
}

// wantsCohorts is true while some cohort must say that the ring has the steward's checkpoints, or has one that she doubts.
func (h *herald) wantsCohorts() bool {
	return (h.aim > toLearn || len(h.agreeing()) < len(h.answers)) && !h.confirmed()
}

// answerOf matches by address a peer that was told without its id.
func (h *herald) answerOf(peer wire.Hint) *answer {
	if peer.ID != (wire.Key{}) {
		return h.answers[peer.ID]
	}
	for _, a := range h.answers {
		if a.addr == peer.Addr {
			return a
		}
	}
	return nil
}

// agrees reports whether a peer's checkpoints amount to the same as the steward's. In the end it is enough
// that it has all of hers, since she may never get the word that she needs to take a former council's.
func (h *herald) agrees(a *answer) bool {
	return a != nil && (a.fingerprint == h.trust.Fingerprint() || h.lenient && len(h.trust.Lacking(a.have)) == 0)
}

// agreeing lists the peers that agree.
func (h *herald) agreeing() (peers []wire.Hint) {
	for id, a := range h.answers {
		if h.agrees(a) {
			peers = append(peers, wire.Hint{ID: id, Addr: a.addr})
		}
	}
	return peers
}

// note counts on a proved cohort. One that has few voters to tell must first answer a read, or a liar
// could pick some old cohort in which it is the only one.
func (h *herald) note(cohort *lineage.Cohort) {
	if len(h.cohorts) >= maxTold {
		return
	}
	h.cohorts[cohort.ID] = cohort
	if _, asked := h.inOffice[cohort.ID]; !asked && len(h.reachable(cohort)) <= cohort.Faults() {
		h.inOffice[cohort.ID] = false
		h.Read(cohort.Arc.Start, probeOf(cohort.Arc.Arc), func(d courier.Delivery) {
			if d.Answer != nil {
				h.cohorts[d.Cohort.ID], h.inOffice[d.Cohort.ID] = d.Cohort.Cohort, true
			}
		})
	}
}

// reachable are the voters that accept connections, or those that stand in if none does.
func (h *herald) reachable(cohort *lineage.Cohort) []wire.Key {
	public := func(id wire.Key) bool { return cohort.Voters[cohort.Seat(id)].Public }
	return slices.DeleteFunc(cohort.Coordinators(), func(id wire.Key) bool { return h.trust.Revoked(id) || public(id) != public(cohort.Coordinator(0)) })
}

// confirmed reports whether a cohort has given its word. To be sure, one must in each half of the ring
// that has several anchors: a captured arc lies in one half, and a silent arc leaves another there to ask.
// To revoke, one must in each half.
func (h *herald) confirmed() bool {
	halves := h.halvesWith(h.confirms)
	for i, half := range (ring.Arc{}).Halves() {
		if several := h.trust.AnchorAt(half.Start).Arc.Depth > half.Depth; !halves[i] && (h.aim == toRevoke || h.aim == toBeSure && several) {
			return false
		}
	}
	return halves[0] || halves[1]
}

// confirms reports whether more than f voters of a cohort agree, or all that the steward could tell.
func (h *herald) confirms(cohort *lineage.Cohort) bool {
	voters := h.reachable(cohort)
	all := len(voters)
	agree := len(slices.DeleteFunc(voters, func(id wire.Key) bool { return !h.agrees(h.answers[id]) }))
	return agree > cohort.Faults() || agree == all && h.inOffice[cohort.ID] && len(h.agreeing()) > 0
}

// halvesWith says which halves of the ring have such a cohort, that is not retired.
func (h *herald) halvesWith(such func(*lineage.Cohort) bool) (found [2]bool) {
	for _, cohort := range h.cohorts {
		if such(cohort) && !lineage.Retired(h.trust, cohort) {
			for i, half := range (ring.Arc{}).Halves() {
				found[i] = found[i] || half.Overlaps(cohort.Arc.Arc)
			}
		}
	}
	return found
}

// finished waits for most of the peers that may be there, and a moment for the rest, since some are always away.
func (h *herald) finished() bool {
	var silent, behind int
	for peer := range h.told {
		switch a := h.answerOf(peer); {
		case h.agrees(a) || h.trust.Revoked(peer.ID):
		case a != nil:
			behind++
		case !h.dials.refused(peer.Addr):
			silent++
		}
	}
	enough := len(h.answers) > silent && (behind == 0 || len(h.agreeing()) > 0) || h.confirmed()
	return silent+behind == 0 || enough && h.loop.Elapsed() > h.heard+lastAnswerWait
}

func (h *herald) Receive(from host.Sender, m wire.Message) {
	if !from.IsPeer() {
		return
	}
	switch m := m.(type) {
	case *wire.CheckpointSwap:
		h.take(from, m)
	case *wire.Checkpoints: // with the end of a link whose card they revoke
		mine := h.trust.Chain()
		theirs, err := identity.NewTrust(identity.Ed25519, slices.Concat(mine[:1], m.Chain)...)
		if err != nil { // the oldest may not have fitted
			older := slices.DeleteFunc(slices.Clone(mine), func(c wire.SignedCharter) bool { return c.Charter.Serial >= max(m.Chain[0].Charter.Serial, 1) })
			theirs, err = identity.NewTrust(identity.Ed25519, slices.Concat(older, m.Chain)...)
		}
		if err == nil {
			h.take(from, &wire.CheckpointSwap{Have: theirs.Digests(), Fingerprint: theirs.Fingerprint(), Chain: m.Chain})
		}
	case *wire.Located:
		if m.Lineage != nil {
			if cohort := h.Directory().Get(m.Lineage.Cohort.Hash()); cohort != nil {
				h.note(cohort.Cohort)
			}
		}
		a := h.answers[from.ID]
		for _, hint := range m.Hints {
			if room := len(h.told) < enoughTold || len(h.told) < maxTold && !h.confirmed(); room && h.told[hint] == nil && a != nil && a.named < maxNamed && !host.Relayed(hint.Addr) {
				a.named++
				h.tell(hint)
			}
		}
	}
}

func (h *herald) take(from host.Sender, m *wire.CheckpointSwap) {
	before := h.trust.Fingerprint()
	h.witnesses.Hear(h.trust, from.ID, m.Chain, h.vouchedFor)
	a := h.answers[from.ID]
	if a == nil {
		a = &answer{addr: from.Dial, position: identity.Position(&from.Grant.Card)}
		h.answers[from.ID], h.heard = a, h.loop.Elapsed()
	}
	news := !slices.Equal(a.have, m.Have) || before != h.trust.Fingerprint()
	a.have, a.fingerprint = m.Have, m.Fingerprint
	if news && h.agrees(a) {
		h.announce(from.Addr)
	}
	for peer, t := range h.told {
		if news && h.answerOf(peer) == a {
			t.again = 0
		}
	}
}

// vouchedFor wants a cohort's word from each half of the ring. A captured arc lies in one, however it splits.
func (h *herald) vouchedFor(have map[wire.Key]bool) bool {
	vouched := h.halvesWith(func(cohort *lineage.Cohort) bool { return identity.CountAmong(cohort.Voters, have) > cohort.Faults() })
	return vouched[0] && vouched[1]
}

func (*herald) LinkDown(wire.Key) {}
