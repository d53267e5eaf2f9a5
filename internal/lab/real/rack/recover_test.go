//go:build linux

package rack_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
)

func TestTheStewardBringsBackAnArcThatLostItsSuperMajority(t *testing.T) {
	t.Parallel()
	t.Run("at once", func(t *testing.T) { loseAndRecover(t, false) })
	t.Run("once it has refused", func(t *testing.T) { loseAndRecover(t, true) })
}

func loseAndRecover(t *testing.T, refusesFirst bool) {
	t.Parallel()
	r := start(t, configOf(t, `{"peers": 4, "warmup": "1s", "duration": "10m"}`))
	c := r.connect()
	r.put(c, "key", "saved")
	lost, others := r.cohort(c, "key")
	place, err := c.Locate(t.Context(), "key")
	require.NoError(t, err)
	if r.Peers[lost].ID.String() == place.Cohort[3] { // two of four are a majority only with the last seat
		lost = others[1]
	}
	r.Strike(plan.Kill, lost)
	r.Strike(plan.Kill, others[0])
	if refusesFirst {
		r.mustRefuse(c, "key")
	}

	arcs, err := r.RecoverAll()
	require.NoError(t, err)
	require.Equal(t, 1, arcs)
	r.mustRead(c, "key", "saved")
	r.put(c, "key", "again")
}
