// Package evidence checks and keeps proof that a voter is alive and does not vote. Nothing here is
// needed for a right answer: it only decides who is given seats.
//
// No pair of signatures convicts their signer, since a peer with an old disk can be led to make two
// proposals or two votes in a round.
package evidence

import (
	"errors"
	"fmt"
	"math"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// WitnessClaim is the signature that a witness's word must carry.
func WitnessClaim(t *identity.Trust, m wire.Witness) identity.Claim {
	signature := m.Signature
	m.Signature = wire.Signature{}
	return identity.Claim{Key: m.Voter, Digest: t.Digest("witness", &m), Signature: signature}
}

// CheckNeglect checks that more than f voters of a trusted cohort bore witness against one of its
// voters. It gives the earliest of their times, which no liar among them can put off.
func CheckNeglect(t *identity.Trust, cohort *lineage.Cohort, m *wire.Neglect) (wire.Time, error) {
	if len(m.Witnesses) <= cohort.Faults() {
		return 0, fmt.Errorf("%d voters bore witness, and %d must", len(m.Witnesses), cohort.Faults()+1)
	}
	accused, earliest := m.Witnesses[0].Accused, wire.Time(math.MaxInt64)
	var seats uint64
	var claims []identity.Claim
	for _, word := range m.Witnesses {
		seat := cohort.Seat(word.Voter)
		if word.Cohort != cohort.ID || word.Accused != accused || seat < 0 || seats&(1<<seat) != 0 {
			return 0, errors.New("the witnesses are not different voters of the cohort, against one peer")
		}
		seats, earliest, claims = seats|1<<seat, min(earliest, word.Time), append(claims, WitnessClaim(t, word))
	}
	if cohort.Seat(accused) < 0 || !t.Verify(claims...) {
		return 0, errors.New("the accused is no voter, or a witness's signature is false")
	}
	return earliest, nil
}
