package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Seven of 19 voters accept connections. A device's card expires just after it has placed an intent.
// One voter, which does not coordinate, is honest in all but that it sends no refusals.
func TestAnExpiredCardsIntentEndsWithOneSilentVoter(t *testing.T) {
	t.Parallel()
	for name, lies := range map[string]bool{"honest": false, "lying": true} {
		t.Run(name, func(t *testing.T) {
			peers := simring.Servers(19)
			for i := range peers[7:] {
				peers[7+i].NAT = true
			}
			r := settledRing(t, sim.Config{Seed: 1}, peers, 2)
			office := r.NewApp("shop")
			from, to := keyInHalf(office, 0, "account"), keyInHalf(office, 1, "account")
			_, err := office.Do(addOp(from, 100), addOp(to, 100))
			require.NoError(t, err)
			r.Run(5 * time.Second)

			if lies {
				i := slices.IndexFunc(r.Peers, func(p *simring.Peer) bool { return p != r.Coordinator(0) && p != r.Coordinator(1<<63) })
				r.Peers[i].Intercept(func(_ host.Addr, m wire.Message) wire.Message {
					if _, refuses := m.(*wire.Refusal); refuses {
						return nil
					}
					return m
				})
			}
			file, err := office.File.Device(sim.Scheme, nil, false, r.Now().Add(1500*time.Millisecond))
			require.NoError(t, err)
			phone := r.Connect(&file, sim.HostConfig{})
			r.Filter(func(sender, _ *sim.Host, m wire.Message) bool {
				submit, ok := m.(*wire.Submit)
				return !ok || sender != phone.Host || submit.Position>>63 == 0
			})
			phone.Go(client.Txn{Ops: []client.Op{addOp(from, -30), addOp(to, 30)}})
			r.Run(time.Second)
			phone.PowerOff()

			died := r.Elapsed()
			for r.Elapsed()-died < 20*time.Minute {
				if _, err = office.Get(from); err == nil {
					break
				}
				r.Run(20 * time.Second)
			}
			t.Logf("after %v: %v", r.Elapsed()-died, err)
			require.NoError(t, err, "the account is still locked")
			require.Less(t, r.Elapsed()-died, 2*time.Minute)
		})
	}
}
