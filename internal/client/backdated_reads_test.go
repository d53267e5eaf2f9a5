package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A device that may only read sends one arc two small reads a second, which name a key of another
// arc too and claim to have been made in 1970.
func TestAReadOnlyDeviceCannotStopWrites(t *testing.T) {
	t.Parallel()
	for name, backdated := range map[string]bool{"true age": false, "backdated": true, "transfers": true} {
		t.Run(name, func(t *testing.T) {
			r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(40), 2)
			office := r.NewApp("shop")
			account, far := keyInHalf(office, 0, "account"), keyInHalf(office, 1, "far")
			_, err := office.Do(addOp(account, 100))
			require.NoError(t, err)

			file, err := office.File.Device(sim.Scheme, nil, true, time.Time{})
			require.NoError(t, err)
			kiosk := r.Connect(&file, sim.HostConfig{})
			var read wire.Txn
			kiosk.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
				if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Step == wire.StepVote {
					read = submit.Entries[0].Signed.Txns[0]
				}
				return m
			})
			_, err = kiosk.Do(getOp(account), getOp(far))
			require.NoError(t, err)
			kiosk.Intercept(nil)

			end, sent := r.Elapsed()+3*time.Minute, 0
			var again func()
			again = func() {
				now := wire.TimeOf(r.Now())
				read.Attempt, read.Born, read.Deadline = read.Attempt+1, now, now.Add(30*time.Second)
				if backdated {
					read.Born = 0
				}
				entry := wire.Entry{Step: wire.StepVote, Signed: txn.Sign(r.Peers[0].Trust, sim.Scheme.Signer(file.Signing), &file.Grant, read)}
				submit := &wire.Submit{Cohort: r.Arc(0).Cohort, Entries: []wire.Entry{entry}, Insists: true}
				kiosk.Process().Send(r.Coordinator(0).Addr(), submit)
				if sent += len(wire.Bytes(submit)); r.Elapsed() < end {
					r.After(500*time.Millisecond, again)
				}
			}
			again()
			r.Run(2 * time.Second)

			ops := []client.Op{addOp(account, 1)}
			if name == "transfers" {
				ops = append(ops, addOp(keyInHalf(office, 1, "payer"), -1))
			}
			tried, saved := 0, 0
			for ; r.Elapsed() < end-10*time.Second; r.Run(time.Second) {
				if _, err = office.Go(client.Txn{Ops: ops}).Wait(); err == nil {
					saved++
				}
				tried++
			}
			t.Logf("%d of %d writes were saved, while the device sent %d bytes a second; the last gave: %v", saved, tried, sent/170, err)
			require.Greater(t, 2*saved, tried)
		})
	}
}
