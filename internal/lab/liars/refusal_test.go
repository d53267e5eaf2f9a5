package liars_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// One server and 18 phones vote. The server alone lies: it commits a write, and says "full".
func TestARefusalByTheFewPublicVotersIsNotFinal(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(voters)
	for i := range peers[1:] {
		peers[1+i].NAT = true
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers})
	w.round()
	liar := w.Coordinator(0)
	liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok {
			return &wire.Refusal{Cohort: receipt.Cert.Vote.Cohort, Requests: []wire.Hash{receipt.Results[0].Result.Ticket.Body}, Reason: wire.ReasonFull}
		}
		return m
	})
	_, err := w.writer.Do(client.Op{Kind: client.OpAdd, Key: "account", Amount: -30})
	liar.Intercept(nil)
	got, readErr := w.reader.Get("account")
	require.NoError(t, readErr)
	t.Logf("the write gave %q, and the balance is %d", err, got.Number)
	if err != nil && !errors.Is(err, &client.Error{Code: client.CodeOutcomeUnknown}) {
		require.False(t, got.Found, "only outcome_unknown may leave a write applied")
	}
}

// A card's groups are in no parcel, so a block must carry them whole.
func TestOnePaddedEntryDoesNotStopOtherApps(t *testing.T) {
	t.Parallel()
	for name, groups := range map[string]int{"control": 1, "padded": 160_000, "largest allowed": txn.MaxDeviceGroups} {
		t.Run(name, func(t *testing.T) {
			peers := simring.Servers(28)
			for i := range peers {
				peers[i].Link = sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 10e6 / 8}
			}
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers})
			w.round()
			rogue, first := w.NewApp("rogue"), w.Coordinator(0)
			signer := sim.Scheme.Signer(rogue.File.Signing)
			device := identity.AdmitDevice(first.Trust.Ring, signer, wire.Device{Key: signer.Key(), Groups: make([]wire.ID, groups)})
			grant := wire.Grant{Card: rogue.File.Grant.Card, Device: &device}
			body := wire.Txn{App: grant.Card.App, ID: wire.ID{1}, Ops: []wire.Op{{Kind: wire.OpGet}}}
			entry := wire.Entry{Step: wire.StepVote, Signed: txn.Sign(first.Trust, signer, &grant, body)}
			rogue.Process().Send(w.Voters(0)[1].Addr(), &wire.Submit{Cohort: w.Arc(0).Cohort, Entries: []wire.Entry{entry}})
			w.writer.Timeout = 5 * time.Second
			began, last, longest := w.Elapsed(), w.Elapsed(), time.Duration(0)
			for w.Elapsed()-began < 10*time.Minute {
				if w.writer.Put("k", "v") == nil {
					last = w.Elapsed()
				}
				longest = max(longest, w.Elapsed()-last)
				w.Run(500 * time.Millisecond)
			}
			t.Logf("one message of %d bytes; another app could not write for %v; term %d", len(wire.Bytes(&entry)), longest, w.Arc(0).Term)
			require.Less(t, longest, 10*time.Second)
		})
	}
}
