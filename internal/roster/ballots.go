package roster

import (
	"math/bits"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// AllSeats leaves no voter out.
const AllSeats = ^uint64(0)

const sampledEvery = 8

// Ballots gathers voters' signatures. It checks them in one batch when there are enough, and
// one by one only if that fails.
type Ballots struct {
	claims      []identity.Claim
	heard, good uint64
}

// Heard has a bit for each seat that has had its say.
func (b *Ballots) Heard() uint64 { return b.heard }

// Good has a bit for each of those that has not been found false.
func (b *Ballots) Good() uint64 { return b.good }

// Disputed reports whether more than f voters are known to have signed something else.
func (b *Ballots) Disputed(r *Roster) bool {
	return bits.OnesCount64(b.heard&^b.good) > r.Cohort.Faults()
}

// Add takes a voter's first signature. It reports, once, that more than f other voters have now answered.
func (b *Ballots) Add(r *Roster, seat int, digest wire.Hash, signature wire.Signature) (echoed bool) {
	if b.claims == nil {
		b.claims = make([]identity.Claim, len(r.Cohort.Voters))
	}
	if b.heard&(1<<seat) == 0 {
		b.claims[seat] = identity.Claim{Key: r.Cohort.Voters[seat].ID, Digest: digest, Signature: signature}
		b.heard |= 1 << seat
		// A voter that has spoilt one batch is not allowed to spoil the next.
		if r.forgers&(1<<seat) == 0 || r.Trust.Verify(b.claims[seat]) {
			b.good |= 1 << seat
		}
		echoed = seat != r.Seat && bits.OnesCount64(b.heard&^(1<<r.Seat)) == r.Cohort.Faults()+1
	}
	return echoed
}

// Discard leaves out a voter that says it has signed something else.
func (b *Ballots) Discard(seat int) { b.good &^= 1 << seat }

// Verified returns a super-majority's true signatures from among the seats, if there are that many.
func (b *Ballots) Verified(r *Roster, seats uint64) (wire.Quorum, bool) {
	return b.Quorum(r, seats, func(quorum wire.Quorum) bool {
		others := make([]identity.Claim, 0, len(quorum.Signatures))
		for rest := quorum.Signers &^ (1 << r.Seat); rest != 0; rest &= rest - 1 {
			others = append(others, b.claims[bits.TrailingZeros64(rest)])
		}
		return r.Trust.Verify(others...)
	})
}

// Sampled is Verified, for a proof that only a client relies on, and checks anyway. Until a signature has been found false,
// it checks one in sampledEvery. So liars spoil about that many proofs in an epoch, whose clients ask again.
func (b *Ballots) Sampled(r *Roster) (wire.Quorum, bool) {
	if r.forged || bits.OnesCount64(b.good) < r.Cohort.Quorum() || r.Host.Rand().IntN(sampledEvery) == 0 {
		return b.Verified(r, AllSeats)
	}
	return b.Quorum(r, AllSeats, func(wire.Quorum) bool { return true })
}

// Quorum is Verified, for a caller that checks the batch itself.
func (b *Ballots) Quorum(r *Roster, seats uint64, check func(wire.Quorum) bool) (wire.Quorum, bool) {
	need := r.Cohort.Quorum()
	for bits.OnesCount64(b.good&seats) >= need {
		quorum := wire.Quorum{Signatures: make([]wire.Signature, 0, need)}
		for rest := b.good & seats; len(quorum.Signatures) < need; rest &= rest - 1 {
			seat := bits.TrailingZeros64(rest)
			quorum.Signers |= 1 << seat
			quorum.Signatures = append(quorum.Signatures, b.claims[seat].Signature)
		}
		if check(quorum) {
			return quorum, true
		}
		before := b.good
		for rest := quorum.Signers; rest != 0; rest &= rest - 1 {
			if seat := bits.TrailingZeros64(rest); !r.Trust.Verify(b.claims[seat]) {
				b.good &^= 1 << seat
				r.forgers, r.forged = r.forgers|1<<seat, true
			}
		}
		if b.good == before {
			break
		}
	}
	return wire.Quorum{}, false
}

// Forgive lets every voter's signatures into batches again.
func (r *Roster) Forgive() { r.forgers = 0 }
