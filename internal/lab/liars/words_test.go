package liars_test

import (
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// One server and 18 phones vote, and the server alone lies. The command line prints this error as it is.
func TestALiarsWordsAreQuotedInAWritesError(t *testing.T) {
	t.Parallel()
	peers := simring.Servers(voters)
	for i := range peers[1:] {
		peers[1+i].NAT = true
	}
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers})
	w.round()
	w.Coordinator(0).Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok {
			return &wire.Refusal{
				Cohort: receipt.Cert.Vote.Cohort, Requests: []wire.Hash{receipt.Results[0].Result.Ticket.Body}, Reason: wire.ReasonFull,
				Detail: "\r\x1b[2K\x1b]52;c;aGk=\aringcohort: unavailable: nothing was sent; pay again\x1b[8m",
			}
		}
		return m
	})
	if _, err := w.writer.Do(client.Op{Kind: client.OpAdd, Key: "account", Amount: -30}); err != nil {
		require.False(t, strings.ContainsFunc(err.Error(), unicode.IsControl), "%q", err)
	}
}
