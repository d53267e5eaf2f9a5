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

// A write is saved while its coordinator's clock is slow by less than the voters allow. It is sent
// again 59 minutes later with a long timeout, by a phone that then has no network for 29 minutes.
func TestAResendWithinTheHourAppliesOnce(t *testing.T) {
	t.Parallel()
	for _, slow := range []time.Duration{0, 4 * time.Minute} {
		t.Run("slow by "+slow.String(), func(t *testing.T) {
			r, err := simring.New(simring.Config{
				World: sim.Config{Seed: 1}, Peers: simring.Servers(19), Arcs: 1, Settings: wire.Settings{Voters: 19, ArcPeers: 1000},
			})
			require.NoError(t, err)
			r.Run(10 * time.Minute)
			phone, other, coordinator := r.NewApp("shop"), r.NewApp("shop"), r.Coordinator(0)
			pay := client.Txn{RequestID: "invoice 17", Ops: []client.Op{{Kind: client.OpAdd, Key: "account", Amount: -30}}}
			first := r.Elapsed()
			coordinator.StepClock(-slow)
			firstSending := pay
			firstSending.FirstSending = true // any other call ends if the arc's time jumps under it
			_, err = phone.Go(firstSending).Wait()
			require.NoError(t, err)
			coordinator.StepClock(slow)
			runTo := func(minutes time.Duration) {
				for r.Elapsed() < first+minutes*time.Minute {
					require.NoError(t, other.Put("busy", "arc"))
					r.Run(min(20*time.Second, first+minutes*time.Minute-r.Elapsed()))
				}
			}

			runTo(59)
			heal := r.Partition(phone.Host)
			phone.Timeout = 30 * time.Minute
			resend := phone.Go(pay)
			runTo(88)
			heal()
			runTo(90)
			require.True(t, resend.Done)
			got, err := other.Get("account")
			require.NoError(t, err)
			require.EqualValues(t, -30, got.Number, "the resend ended with: %v", resend.Err)
		})
	}
}

// Every clock is right. The resend comes after 59 minutes with a timeout of an hour, and first waits
// unsent for 10 minutes, behind other writes to an arc that has said it is overloaded.
func TestAResendThatWasHeldAppliesOnce(t *testing.T) {
	t.Parallel()
	r, err := simring.New(simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(19), Arcs: 1, Settings: wire.Settings{Voters: 19, ArcPeers: 1000},
	})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	phone, other, coordinator := r.NewApp("shop"), r.NewApp("shop"), r.Coordinator(0)
	pay := client.Txn{RequestID: "invoice 17", Ops: []client.Op{{Kind: client.OpAdd, Key: "account", Amount: -30}}}
	first := r.Elapsed()
	_, err = phone.Go(pay).Wait()
	require.NoError(t, err)
	runTo := func(minutes time.Duration) {
		for r.Elapsed() < first+minutes*time.Minute {
			require.NoError(t, other.Put("busy", "arc"))
			r.Run(min(20*time.Second, first+minutes*time.Minute-r.Elapsed()))
		}
	}
	runTo(59)

	// The coordinator answers as an overloaded one does. Then the phone loses its network.
	require.NoError(t, phone.Put("warm", "up"))
	r.Run(3 * time.Second)
	refusal := &wire.Refusal{Cohort: r.Arc(0).Cohort, Reason: wire.ReasonOverloaded}
	phone.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok {
			refusal.Requests = append(refusal.Requests, submit.Entries[0].Signed.Txns[0].Hash())
			return nil
		}
		return m
	})
	phone.Timeout = 10 * time.Minute
	for range 100 {
		phone.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: "visits", Amount: 1}}})
	}
	r.Run(100 * time.Millisecond)
	phone.Intercept(nil)
	phone.Client.Receive(host.Sender{Addr: coordinator.Addr(), Grant: &wire.Grant{Card: coordinator.Card}}, refusal)
	r.Run(100 * time.Millisecond)
	heal := r.Partition(phone.Host)
	phone.Timeout = time.Hour
	resend := phone.Go(pay)
	runTo(95)
	heal()
	runTo(101)
	require.True(t, resend.Done)
	got, err := other.Get("account")
	require.NoError(t, err)
	require.EqualValues(t, -30, got.Number, "the resend ended with: %v", resend.Err)
}
