package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// misledPhone is a new client with a slow clock. The holders of a busy arc show it a time that is just as old.
func misledPhone(t *testing.T, slow time.Duration) *simring.App {
	r := grownRing(t, 4, 1)
	office := r.NewApp("shop")
	require.NoError(t, office.Put("other", "v"))
	var old *wire.Cert
	r.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		if located, ok := m.(*wire.Located); ok && old == nil {
			old = located.Time
		}
		return true
	})
	require.NoError(t, r.NewApp("shop").Put("other", "v"))
	require.NotNil(t, old)
	for _, p := range r.Peers {
		p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			if located, ok := m.(*wire.Located); ok && located.Time != nil {
				lie := *located
				lie.Time = old
				return &lie
			}
			return m
		})
	}
	for range slow / time.Minute {
		r.Run(time.Minute - time.Second)
		require.NoError(t, office.Put("other", "v"))
	}
	return r.Connect(office.File, sim.HostConfig{ClockOffset: -slow})
}

func TestAnOldTimeThatSuitsASlowClockCostsOnlyTime(t *testing.T) {
	t.Parallel()
	for _, slow := range []time.Duration{2 * time.Minute, 55 * time.Minute} {
		reply, err := misledPhone(t, slow).Do(addOne("account"))
		require.NoError(t, err, slow)
		require.EqualValues(t, 1, reply.Results[0].Number)
	}
}

func TestAnOldTimeThatSuitsAClockHoursSlowCostsOneCall(t *testing.T) {
	t.Parallel()
	phone := misledPhone(t, 2*time.Hour)
	_, err := phone.Do(addOne("account"))
	require.ErrorContains(t, err, "outcome_unknown")
	reply, err := phone.Do(addOne("account"))
	require.NoError(t, err)
	require.EqualValues(t, 1, reply.Results[0].Number)
}
