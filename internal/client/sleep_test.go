package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
)

// phone is a host whose monotonic clock and timers stand still while it is suspended, as Go's
// do on Linux, Android and macOS. Its wall clock is always right.
type phone struct {
	host.Host
	slept time.Duration
}

func (p *phone) Elapsed() time.Duration { return p.Host.Elapsed() - p.slept }

type timer struct{ host.Timer }

func (p *phone) After(wait time.Duration, fire func()) host.Timer {
	timer, due := &timer{}, p.Elapsed()+wait
	var ring func()
	ring = func() {
		if left := due - p.Elapsed(); left > 0 {
			timer.Timer = p.Host.After(left, ring)
		} else {
			fire()
		}
	}
	timer.Timer = p.Host.After(wait, ring)
	return timer
}

// One call of Do. The phone is suspended after the write has left and before its receipt comes.
func TestAWriteFromAPhoneThatSleepsAppliesOnce(t *testing.T) {
	t.Parallel()
	for _, sleep := range []time.Duration{30 * time.Minute, 3 * time.Hour} {
		t.Run(sleep.String(), func(t *testing.T) {
			r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(19), 1)
			office, file := r.NewApp("shop"), *r.Genesis.App("shop")
			phone := &phone{}
			device := r.World.Add(sim.HostConfig{Name: "phone", Grant: &file.Grant})
			var c *client.Client
			device.Start(func(h host.Host, _ kv.Disk) host.Machine {
				trust, err := identity.NewTrust(sim.Scheme, file.Charters...)
				require.NoError(t, err)
				phone.Host = h
				c, err = client.New(phone, trust, &file)
				require.NoError(t, err)
				return c
			})
			var done bool
			var outcome error
			do := func(op client.Op) {
				done = false
				c.Do(client.Txn{Ops: []client.Op{op}}, 5*time.Second, func(_ client.Reply, err error) { done, outcome = true, err })
			}
			do(addOp("account", 100))
			require.True(t, r.RunUntil(10*time.Second, func() bool { return done }))
			require.NoError(t, outcome)

			do(addOp("account", -30))
			r.Run(100 * time.Millisecond)
			require.False(t, done)
			frozenAt := r.Elapsed()
			device.Freeze()
			heal := r.Partition(device)
			for end := r.Elapsed() + sleep; r.Elapsed() < end; r.Run(50 * time.Second) {
				require.NoError(t, office.Put("other", "the arc is in use"))
			}
			before, err := office.Get("account")
			require.NoError(t, err)
			require.EqualValues(t, 70, before.Number, "the write was applied as the phone fell asleep")
			phone.slept = r.Elapsed() - frozenAt
			heal()
			device.Thaw()
			require.True(t, r.RunUntil(10*time.Second, func() bool { return done }))
			r.Run(5 * time.Second)

			after, err := office.Get("account")
			require.NoError(t, err)
			t.Logf("the call gave %v, and the balance is %d", outcome, after.Number)
			require.EqualValues(t, 70, after.Number, "one call took 30 once")
			require.True(t, outcome == nil || errors.Is(outcome, &client.Error{Code: client.CodeOutcomeUnknown}), outcome)
		})
	}
}
