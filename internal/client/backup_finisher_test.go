package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// One coordinator is honest in all but this: it finishes no intents. A client dies in mid-transfer.
func TestOneCoordinatorCannotKeepADeadClientsKeysLocked(t *testing.T) {
	t.Parallel()
	for name, lies := range map[string]bool{"honest": false, "lying": true} {
		t.Run(name, func(t *testing.T) {
			r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(40), 2)
			phone, office := r.NewApp("shop"), r.NewApp("shop")
			from, to := keyInHalf(phone, 0, "account"), keyInHalf(phone, 1, "account")
			_, err := phone.Do(addOp(from, 100), addOp(to, 100))
			require.NoError(t, err)
			r.Run(5 * time.Second)

			liar := r.Coordinator(0)
			if lies {
				liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
					if submit, ok := m.(*wire.Submit); ok && !submit.Relayed {
						return nil
					}
					return m
				})
			}
			// The phone's battery dies when only the first arc has its request.
			r.Filter(func(sender, _ *sim.Host, m wire.Message) bool {
				submit, ok := m.(*wire.Submit)
				return !ok || sender != phone.Host || submit.Position>>63 == 0
			})
			phone.Go(client.Txn{Ops: []client.Op{addOp(from, -30), addOp(to, 30)}})
			r.Run(400 * time.Millisecond)
			phone.PowerOff()

			died := r.Elapsed()
			for r.Elapsed()-died < 30*time.Minute {
				_, readErr := office.Get(from)
				_, err = office.Do(client.Op{Kind: client.OpDelete, Key: from + "x"})
				require.NoError(t, err)
				if err = readErr; err == nil {
					break
				}
				r.Run(20 * time.Second)
			}
			t.Logf("after %v: %v; the same coordinator: %v", r.Elapsed()-died, err, r.Coordinator(0) == liar)
			require.NoError(t, err, "the account is still locked")
			require.Less(t, r.Elapsed()-died, 2*time.Minute)
		})
	}
}
