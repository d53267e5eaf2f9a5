package consensus

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/evidence"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A certificate holds only the fastest votes, so being left out proves nothing. A coordinator
// summons those left out to sign a block that is already certified, and charges one that will
// not. Each voter then summons it too, offering the block, so that a coordinator cannot make a
// voter look idle by starving it or by hiding its votes.

const (
	// chargeAfter is how many of the coordinator's rounds of upkeep a summons may go unanswered.
	chargeAfter = 2
	// A witness tries witnessTries times, witnessGap apart.
	witnessTries = 6
	witnessGap   = 3 * time.Second
	witnessLife  = 3 * time.Minute
)

type rollCall struct {
	// signed has a bit for each voter in a certificate since the last call.
	signed uint64
	// forgers has one for each whose signature failed, and is checked on its own until then.
	forgers uint64
	// summoned is by seat, and made when first needed.
	summoned []*summons
	// owed is, by seat, the summonses left unanswered in the last epoch.
	owed map[int]int
}

type summons struct {
	*wire.Summons
	tries int
	// own marks a summons that this peer sent as a witness, and not as the coordinator.
	own       bool
	witnesses []wire.Witness
}

func (r *Replica) summonsOf(seat int) **summons {
	if r.roll.summoned == nil {
		r.roll.summoned = make([]*summons, len(r.cohort.Voters))
	}
	return &r.roll.summoned[seat]
}

// inheritRoll stops a change of epoch from wiping a voter's slate.
func (r *Replica) inheritRoll(last *Replica) {
	for old, s := range last.roll.summoned {
		if seat := r.cohort.Seat(last.cohort.Voters[old].ID); s != nil && !s.own && seat >= 0 {
			if r.roll.owed == nil {
				r.roll.owed = map[int]int{}
			}
			r.roll.owed[seat] = s.tries
		}
	}
}

// callRoll is part of the coordinator's upkeep. An arc that certifies nothing calls nobody.
func (r *Replica) callRoll() {
	signed, owed := r.roll.signed, r.roll.owed
	r.roll.signed, r.roll.forgers, r.roll.owed = 0, 0, nil
	if !r.Leading() || r.safety.High() == nil {
		return
	}
	for seat, voter := range r.cohort.Voters {
		s := r.summonsOf(seat)
		switch {
		case seat == r.seat || signed&(1<<seat) != 0 || r.down(voter.ID) || r.Barred(voter.ID):
			*s = nil
			continue
		case *s == nil && signed == 0:
			continue
		case *s == nil:
			*s = &summons{Summons: &wire.Summons{Cert: *r.safety.High()}, tries: owed[seat]}
		}
		r.send(voter.ID, (*s).Summons)
		if (*s).tries++; (*s).tries > chargeAfter {
			r.sendToVoters(&wire.Charge{Cohort: r.cohort.ID, Accused: voter.ID}, 1<<seat)
			r.bearWitness(voter.ID)
		}
	}
}

// onSummons signs a vote that a super-majority has signed already, which binds this voter to
// nothing new, once it has stored that block or a later one.
func (r *Replica) onSummons(from wire.Key, m *wire.Summons) {
	cert, err := r.safety.Check(&m.Cert)
	if err != nil {
		return
	}
	if r.isNews(cert.Record()) {
		r.absorb(from, cert)
	}
	_ = r.safety.Countersign(cert, func(ballot *wire.Ballot) { r.deliver(from, ballot) }) // it is summoned again
}

func (r *Replica) answerSummons(seat int, ballot *wire.Ballot) {
	if r.roll.summoned == nil {
		return
	}
	if s := r.roll.summoned[seat]; s != nil && s.Cert.Vote.Round == ballot.Round && r.Trust.Verify(identity.Claim{
		Key: r.cohort.Voters[seat].ID, Digest: r.Trust.Digest(lineage.PurposeVote, &s.Cert.Vote), Signature: ballot.Signature,
	}) {
		r.roll.summoned[seat] = nil
	}
}

func (r *Replica) onCharge(from wire.Key, m *wire.Charge) {
	seat := r.cohort.Seat(m.Accused)
	if from != r.Coordinator() || seat < 0 || seat == r.seat || !r.Current() || r.safety.High() == nil {
		return
	}
	// Two voters that only dial out cannot reach each other, and that is the fault of neither.
	slot := r.summonsOf(seat)
	if *slot != nil && (*slot).own || !r.cohort.Voters[seat].Public && !r.cohort.Voters[r.seat].Public {
		return
	}
	s := &summons{Summons: &wire.Summons{Cert: *r.safety.High()}, own: true}
	*slot = s
	var try func()
	try = func() {
		switch {
		case r.closed || *slot != s:
		case r.down(m.Accused): // absence is placement's business
			*slot = nil
		case s.tries < witnessTries:
			s.tries++
			r.send(m.Accused, s.Summons)
			r.Host.After(witnessGap, try)
		default:
			*slot = nil
			r.bearWitness(m.Accused)
		}
	}
	try()
}

func (r *Replica) bearWitness(accused wire.Key) {
	word := &wire.Witness{Cohort: r.cohort.ID, Accused: accused, Voter: r.self, Time: wire.TimeOf(r.Host.Now())}
	word.Signature = r.Signer.Sign(evidence.WitnessClaim(r.Trust, *word).Digest)
	r.send(r.Coordinator(), word)
}

func (r *Replica) onWitness(from wire.Key, word *wire.Witness) {
	seat, now := r.cohort.Seat(word.Accused), wire.TimeOf(r.Host.Now())
	if r.lead == nil || seat < 0 || word.Voter != from || *r.summonsOf(seat) == nil ||
		!r.Trust.Verify(evidence.WitnessClaim(r.Trust, *word)) {
		return
	}
	s := *r.summonsOf(seat)
	others := slices.DeleteFunc(s.witnesses, func(old wire.Witness) bool { return old.Voter == from })
	s.witnesses = slices.DeleteFunc(append(others, *word), func(w wire.Witness) bool { return w.Time < now.Add(-witnessLife) })
	if len(s.witnesses) > r.cohort.Faults() {
		r.send(r.self, &wire.Neglect{Witnesses: slices.Clone(s.witnesses)})
	}
}

// Barred reports whether there is evidence that keeps a peer from a seat in this arc.
func (r *Replica) Barred(id wire.Key) bool { return r.Evidence.Against(id, r.cohort.Arc.Arc) != nil }

// Expose sends one peer the evidence against another, if there is any.
func (r *Replica) Expose(id, to wire.Key) {
	if m := r.Evidence.Against(id, r.cohort.Arc.Arc); m != nil && to != r.self {
		r.send(to, m)
	}
}
