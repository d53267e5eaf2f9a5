package liars_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A voter retires, and a stranger is ready for its seat. Two liars report only the retirement, and
// one honest report comes late. A cohort of 6 would bear one liar, so these two could then stop it.
func TestLiarsCannotShrinkACohortWhileAStrangerIsReady(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(9), Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
	require.NoError(t, err)
	r.Run(time.Minute)
	seats := r.Voters(0)
	leaver, slow, began := seats[6], seats[5], r.Elapsed()
	for _, liar := range seats[3:5] {
		liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			if report, ok := m.(*wire.SeatReport); ok {
				return reportBy(liar, report.Cohort, marked(wire.MarkLeaving, seats[6:]))
			}
			return m
		})
	}
	slow.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if _, ok := m.(*wire.SeatReport); ok && r.Elapsed()-began < 30*time.Second {
			return nil
		}
		return m
	})
	leaver.Leave()
	require.True(t, r.Await(time.Minute, func() bool { return r.Arc(0).Epoch > 0 }))
	require.Len(t, r.Voters(0), 7)
	require.NotContains(t, r.Voters(0), leaver)
}
