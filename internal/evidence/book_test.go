package evidence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type stoppedClock struct{ host.Host }

func (stoppedClock) Now() time.Time { return time.UnixMilli(0) }

// Its keys may have leaked since, and could then keep an honest voter out for ever.
func TestARetiredCohortBearsNoWitness(t *testing.T) {
	r := txntest.NewRing(t)
	cohort, steward := r.NewArc(ring.Arc{}).Cohort.Cohort, signer(1)
	word := wire.Witness{Cohort: cohort.ID, Accused: steward.Key(), Voter: steward.Key()}
	word.Signature = steward.Sign(WitnessClaim(r.Trust, word).Digest)
	counts := func() bool {
		return NewBook(stoppedClock{}, r.Trust).AddNeglect(cohort, &wire.Neglect{Witnesses: []wire.Witness{word}})
	}
	require.True(t, counts())

	next := *r.Trust.Charter()
	next.Serial, next.Anchors = 1, []wire.Anchor{{Epoch: 1}}
	require.NoError(t, r.Trust.Adopt(&wire.SignedCharter{Charter: next, Endorsements: []wire.Endorsement{identity.Endorse(steward, &next)}}))
	require.False(t, counts())
}
