package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestOnlyAVoterCanShowAShortage(t *testing.T) {
	r := newRing(t, 1, 19, 0)
	r.Run(time.Second)
	a := r.arcs[0]
	evidence := &wire.Shortage{Cohort: a.ID}
	for seat := range a.Faults() + 1 {
		voter := r.voter(a, seat).arcOf(a.ID)
		claim := wire.NoRoom{Cohort: a.ID, Voter: voter.self, Time: wire.TimeOf(voter.host.Now())}
		claim.Signature = voter.signer.Sign(noRoomClaim(voter.trust, claim).Digest)
		evidence.Claims = append(evidence.Claims, claim)
	}
	hearer := r.voter(a, 18)
	hearer.arcOf(a.ID).onShortage(wire.Key{1}, evidence)
	require.False(t, hearer.AllowsFull(testSeat{hearer, a}))
	hearer.arcOf(a.ID).onShortage(r.voter(a, 0).ID, evidence)
	require.True(t, hearer.AllowsFull(testSeat{hearer, a}))
}
