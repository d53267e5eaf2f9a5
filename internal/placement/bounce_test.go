package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAReleasedPeerIsAskedBackOnlyForALastingNeed(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	released := r.byID[r.arcs[0].Standbys[6].ID]
	r.start(r.joinNear(r.arcs[0], true))
	r.requireSettles()
	a := r.arcs[0]
	require.False(t, a.Has(released.ID))

	standby := r.byID[a.Standbys[0].ID]
	standby.Offer(0, false)
	r.notify(a.Voters)
	r.Run(3 * time.Second)
	standby.Offer(1, false)
	r.Run(10 * time.Second)
	require.Empty(t, released.copies)

	standby.Offer(0, false)
	r.Run(time.Minute)
	require.True(t, r.arcs[0].Has(released.ID))
}

func TestNewcomersDoNotInviteAPeerThatWasBarredBeforeTheyCame(t *testing.T) {
	r := newRing(t, 1, 40, 0)
	culprit := r.voter(r.arcs[0], 4)
	for _, p := range r.peers {
		p.barred = []wire.Key{culprit.ID}
	}
	r.Run(time.Minute)
	require.False(t, r.arcs[0].Has(culprit.ID))

	first := r.arcs[0].Voters[0].ID
	for r.arcs[0].Voters[0].ID == first { // until one of them coordinates
		r.start(r.joinNear(r.arcs[0], true))
		require.False(t, r.RunUntil(4*time.Minute, func() bool { return len(culprit.copies) > 0 }))
	}
}
