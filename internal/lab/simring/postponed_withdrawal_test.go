package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// postponer sends back every client's vote that does not insist, while it lies.
type postponer struct {
	host.Machine
	host host.Host
	lies func() bool
}

func (p *postponer) Receive(from host.Sender, m wire.Message) {
	submit, ok := m.(*wire.Submit)
	if !ok || !p.lies() || from.IsPeer() || submit.Insists || submit.Entries[0].Step != wire.StepVote {
		p.Machine.Receive(from, m)
		return
	}
	p.host.Send(from.Addr, &wire.AskLast{Requests: []wire.Postponed{{Body: submit.Entries[0].Signed.Txns[0].Hash(), At: submit.Position}}})
}

func TestACoordinatorThatAlwaysAsksToGoLastHoldsUpNoWithdrawal(t *testing.T) {
	t.Parallel()
	var liar *simring.Peer
	peers := simring.Servers(4)
	for i := range peers {
		peers[i].Wrap = func(p *simring.Peer, h host.Host, build func(host.Host) host.Machine) host.Machine {
			return &postponer{build(h), h, func() bool { return p == liar }}
		}
	}
	w := newHonestRing(t, simring.Config{Peers: peers, Settings: unsplit})
	liar = w.Coordinator(0)
	require.NoError(t, w.app.Put("k", "first"), "a write gets past such a liar")

	w.app.Timeout = 50 * time.Millisecond // it ends before the liar's answer comes
	require.ErrorIs(t, w.app.Put("k", "second"), &client.Error{Code: client.CodeOutcomeUnknown})
	w.app.Timeout = time.Minute
	got, err := w.app.Get("k")
	require.NoError(t, err)
	require.Equal(t, "first", string(got.Value))
}
