package client_test

import (
	"fmt"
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

// idleBank has a client that has made one transfer, between two arcs that share no voter.
type idleBank struct {
	*simring.Ring
	app, other   *simring.App
	payer, payee string
}

func newIdleBank(t *testing.T) *idleBank {
	r, err := simring.New(simring.Config{Peers: simring.Servers(16), Arcs: 2, Settings: wire.Settings{Voters: 4, ArcPeers: 8}})
	require.NoError(t, err)
	r.Run(5 * time.Second)
	b := &idleBank{Ring: r, app: r.NewApp("shop"), other: r.NewApp("shop"), payee: "payee"}
	shares := func(p *simring.Peer) bool { return slices.Contains(r.Voters(b.app.Position(b.payee)), p) }
	for i := 0; b.payer == "" || slices.ContainsFunc(r.Voters(b.app.Position(b.payer)), shares); i++ {
		require.Less(t, i, 100)
		b.payer = fmt.Sprint(i)
	}
	_, err = b.transfer(b.app).Wait()
	require.NoError(t, err)
	return b
}

func (b *idleBank) transfer(from *simring.App) *simring.Call {
	return from.Go(client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: b.payer, Amount: -1}, {Kind: client.OpAdd, Key: b.payee, Amount: 1}}})
}

func TestAnIdleClientsTransferRunsAProbeOnlyInQuietArcs(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]int{"quiet": 0, "in use": 2} {
		t.Run(name, func(t *testing.T) {
			b := newIdleBank(t)
			b.Run(15 * time.Second)
			if name == "in use" {
				_, err := b.transfer(b.other).Wait()
				require.NoError(t, err)
			}
			b.Run(time.Second)
			var asked, shown int
			b.Filter(func(from, _ *sim.Host, m wire.Message) bool {
				if submit, is := m.(*wire.Submit); is && from == b.app.Host && submit.Entries[0].Step == wire.StepProbe {
					asked++
				} else if _, is := m.(*wire.Life); is {
					shown++
				}
				return true
			})
			_, err := b.transfer(b.app).Wait()
			require.NoError(t, err)
			require.Equal(t, 2, asked)
			require.Equal(t, want, shown)
		})
	}
}

func TestALiarInADeadArcCannotGetThePayerLocked(t *testing.T) {
	t.Parallel()
	b := newIdleBank(t)
	liar := b.Coordinator(b.app.Position(b.payee))
	var last wire.Cert
	liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if receipt, is := m.(*wire.Receipt); is {
			last = receipt.Cert
		}
		return m
	})
	require.NoError(t, b.other.Put("{payee}note", "x"))
	require.NotZero(t, last.Vote.RunTime())
	for _, p := range b.Voters(b.app.Position(b.payee)) {
		if p != liar {
			p.PowerOff()
		}
	}
	b.Run(11 * time.Second)
	lies := 0
	liar.Intercept(func(to host.Addr, m wire.Message) wire.Message {
		if to.ID != b.app.ID() {
			return m
		}
		lies++
		return &wire.Life{Cert: last}
	})
	b.Filter(func(from, _ *sim.Host, m wire.Message) bool {
		if submit, is := m.(*wire.Submit); is && from == b.app.Host {
			require.NotEqual(t, wire.StepVote, submit.Entries[0].Step, "whoever has a signed vote can lock its keys")
		}
		return true
	})
	_, err := b.transfer(b.app).Wait()
	require.ErrorIs(t, err, &client.Error{Code: client.CodeUnavailable})
	require.Positive(t, lies)
	balance, err := b.other.Get(b.payer)
	require.NoError(t, err)
	require.EqualValues(t, -1, balance.Number)
}
