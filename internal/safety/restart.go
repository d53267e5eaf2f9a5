package safety

import (
	"errors"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A peer cannot tell that its disk is old. So after every start it asks a super-majority where the
// arc stands, catches up with them, and sits out the rounds in which it might have voted already.

const (
	purposeStanding = "standing"
	// purposeSighting marks the answer of a member whose word is worth nothing. Its certificates prove themselves.
	purposeSighting = "sighting"
)

type restart struct {
	probe wire.Probe
	// highs is, by seat, the round that each voter in heard reported.
	highs []wire.Round
	heard uint64
	// sighted is the members that have answered without adding a voter's word.
	sighted map[wire.Key]bool
	// high, height and term are the most that anyone proved.
	high         wire.Round
	height, term uint64
	done         bool
	// floor is the last round that the voter may have signed, and forgotten the highest certificate that it may have had.
	floor, forgotten wire.Round
}

func (v *Voter) beginRestart(nonce wire.ID) {
	v.restart = restart{
		probe: wire.Probe{Cohort: v.cohort.ID, Asker: v.signer.Key(), Nonce: nonce},
		highs: make([]wire.Round, len(v.cohort.Voters)), sighted: map[wire.Key]bool{},
	}
	if v.seat >= 0 && !v.promises.Blank {
		v.restart.note(v.seat, v.High())
	}
}

func (r *restart) note(seat int, high *wire.Cert) {
	r.heard, r.highs[seat] = r.heard|1<<seat, RoundOf(high)
	r.reach(high)
}

func (r *restart) reach(high *wire.Cert) {
	if RoundOf(high).After(r.high) {
		r.high, r.height = high.Vote.Round, max(r.height, high.Vote.Height)
	}
}

// Succeed opens the voter of the next epoch. It needs no restart of its own if the last block of
// this one came after v's, since then it can hold no forgotten votes.
func (v *Voter) Succeed(c Config) *Voter {
	next := Open(c)
	next.restart.done = v.restart.done && c.Cohort.Previous == v.cohort.ID && c.Cohort.Start.Height > v.restart.height
	next.outgrowBlank()
	return next
}

// Probe is the question to put to the voters until Recover succeeds.
func (v *Voter) Probe() wire.Probe { return v.restart.probe }

// Answer says where this voter stands, or is nil if its word would be worth nothing.
func (v *Voter) Answer(probe wire.Probe) *wire.Standing {
	if v.seat < 0 || v.promises.Blank || probe.Cohort != v.cohort.ID {
		return nil
	}
	return v.standing(purposeStanding, probe, v.High())
}

// OnceStored calls back, perhaps at once, when the highest certificate and its block are on the disk. An Answer must wait
// for that. A certified block may be on no disk at all, and an asker that has been told of one cannot do without it.
func (v *Voter) OnceStored(send func()) {
	if v.HighRound().After(v.synced) {
		v.afterSaving(send)
	} else {
		send()
	}
}

// Sighting is the answer of a holder that has no Answer to give: a standby, or a blank or halted voter.
// Only a vote saves the highest certificate, so after a start the one that last committed a block here may be higher.
func (v *Voter) Sighting(probe wire.Probe, lastCommit *wire.Cert) *wire.Standing {
	if RoundOf(lastCommit).After(v.HighRound()) {
		return v.standing(purposeSighting, probe, lastCommit)
	}
	return v.standing(purposeSighting, probe, v.High())
}

func (v *Voter) standing(purpose string, probe wire.Probe, high *wire.Cert) *wire.Standing {
	standing := &wire.Standing{Probe: probe, Voter: v.signer.Key(), High: high, End: v.promises.End}
	standing.Signature = v.sign(purpose, standing)
	return standing
}

func signedAs(trust *identity.Trust, purpose string, standing *wire.Standing) bool {
	unsigned := *standing
	unsigned.Signature = wire.Signature{}
	claim := identity.Claim{Key: standing.Voter, Digest: trust.Digest(purpose, &unsigned), Signature: standing.Signature}
	return trust.Verify(claim)
}

// Hear takes in a member's answer to the probe, and counts a voter's first sound Answer. It returns
// the answer's certificate if that is the highest so far.
func (v *Voter) Hear(standing *wire.Standing) (highest Cert, err error) {
	r, seat := &v.restart, v.cohort.Seat(standing.Voter)
	switch {
	case standing.Probe != r.probe:
		return Cert{}, errors.New("it answers another probe")
	case r.done || !v.cohort.Has(standing.Voter) || v.gaveWord(seat) || standing.Voter == r.probe.Asker:
		return Cert{}, errors.New("it adds no member's word")
	}
	counts := seat >= 0 && signedAs(v.trust, purposeStanding, standing)
	if !counts && !signedAs(v.trust, purposeSighting, standing) {
		return Cert{}, errors.New("its signature is false")
	}
	if RoundOf(standing.High).After(r.high) {
		highest, err = v.Check(standing.High)
		if err != nil {
			return Cert{}, errors.New("its certificate is false")
		}
	}
	if end := standing.End; end != nil && end.Term > max(r.term, v.Promised()) {
		if v.checkEnd(end) != nil {
			return Cert{}, errors.New("its term end is false")
		}
		r.term = end.Term
	}
	if counts {
		r.note(seat, standing.High)
	} else {
		r.sighted[standing.Voter] = true
		r.reach(standing.High)
	}
	return highest, nil
}

func (v *Voter) gaveWord(seat int) bool { return seat >= 0 && v.restart.heard&(1<<seat) != 0 }

// HeardFrom reports whether a member has answered, whether or not its word counts.
func (v *Voter) HeardFrom(member wire.Key) bool {
	return v.restart.sighted[member] || v.gaveWord(v.cohort.Seat(member))
}

// Heard has a bit for each voter whose answer counts, this one's included unless it is blank.
func (v *Voter) Heard() uint64 { return v.restart.heard }

// Reported is the highest round that any of them proved to be certified.
func (v *Voter) Reported() wire.Round { return v.restart.high }

// Recover ends the restart if the voter has caught up with a super-majority of those that answered.
// It need not with all, since a liar may report a block that nobody has.
func (v *Voter) Recover() bool {
	r, met := &v.restart, 0
	for seat, high := range r.highs {
		if r.heard&(1<<seat) != 0 && !high.After(v.HighRound()) {
			met++
		}
	}
	if r.done || met < v.cohort.Quorum() {
		return r.done
	}
	r.done, r.floor = true, v.Reach(max(r.term, v.Promised()), r.high)
	r.forgotten = wire.Round{Term: r.floor.Term, Step: r.floor.Step - uint64(v.Window())}
	v.locked = v.HighRound()
	if !v.outgrowBlank() {
		v.store.Save(&v.promises)
		v.store.AfterSync(func() {})
	}
	return true
}

// outgrowBlank reports whether the holder has just ceased to be blank. A voter's lost vote may yet help to commit a
// block whose certificate only a liar has. So its word is good again only once it has a certificate as high.
func (v *Voter) outgrowBlank() bool {
	isVoter := v.cohort.Seat(v.signer.Key()) >= 0 // even one whose seat is empty for now
	lacking := isVoter && v.restart.forgotten.After(v.HighRound())
	if outgrown := v.promises.Blank && v.restart.done && !lacking; !outgrown {
		return false
	}
	v.promises.Blank, v.locked = false, v.HighRound()
	v.store.Save(&v.promises)
	v.store.AfterSync(func() {})
	return true
}

// Recovered reports whether the restart is over.
func (v *Voter) Recovered() bool { return v.restart.done }

// Floor is the round at or below which the voter sits out.
func (v *Voter) Floor() wire.Round { return v.restart.floor }

// Reach is the last round that a voter may have signed, given the latest term and certificate that
// anyone knows.
func (v *Voter) Reach(term uint64, high wire.Round) wire.Round {
	sitOut := uint64(v.Window()) // these may be certified with only their coordinator knowing,
	sitOut += uint64(v.Window()) // and these may follow the last of them
	if term > high.Term {
		return wire.Round{Term: term, Step: sitOut - 1}
	}
	return wire.Round{Term: high.Term, Step: high.Step + sitOut}
}
