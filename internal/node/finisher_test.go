package node_test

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

// As its term opens, a coordinator hears of a certified block that it lacks. Its own first block
// then outranks that one, so it catches up without ever fetching anything.
func TestACoordinatorThatWasBehindForAMomentStillFinishesIntents(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{
		World: sim.Config{Seed: 1}, Peers: simring.Servers(4), Arcs: 2, Settings: wire.Settings{Voters: 4, ArcPeers: 64},
	})
	var locked, far string
	for i := 0; locked == "" || far == ""; i++ {
		if key := account(i); w.app.Position(key)>>63 == 0 {
			locked = key
		} else {
			far = key
		}
	}
	add := func(key string) client.Op { return client.Op{Kind: client.OpAdd, Key: key, Amount: 1} }
	dying := w.Connect(w.app.File, sim.HostConfig{}) // a client that went on would withdraw what it had abandoned
	_, err := dying.Do(add(locked), add(far))
	require.NoError(t, err)
	w.Run(5 * time.Second)
	voters := w.voters(locked)
	leader, heir, witness := voters[0], voters[1], voters[2]

	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		return !ok || submit.Position>>63 == 0
	}
	abandoned := dying.Go(client.Txn{Ops: []client.Op{add(locked), add(far)}})
	w.Run(400 * time.Millisecond)
	abandoned.Cancel()

	var hidden *wire.Cert
	height := w.arc(locked).Height
	w.pass = func(from, to *sim.Host, m wire.Message) bool {
		for _, cert := range certsIn(m) {
			if cert != nil && cert.Vote.Height > height+1 {
				hidden = cert
				return false
			}
		}
		return from != leader.Host || to != heir.Host
	}
	lost := w.app.Go(client.Txn{Ops: []client.Op{add(locked)}})
	require.True(t, w.RunUntil(time.Second, func() bool { return hidden != nil }))
	lost.Cancel()
	leader.Kill()

	var opened, told bool
	heir.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok && p.Cohort == hidden.Vote.Cohort {
			opened = true
		}
		return m
	})
	w.pass = func(from, to *sim.Host, m wire.Message) bool {
		if timeout, ok := m.(*wire.Timeout); ok && to == heir.Host && timeout.End.Cohort == hidden.Vote.Cohort {
			heir.Process().After(0, func() {
				if opened && !told {
					told = true
					heir.Node.Receive(host.Sender{Addr: witness.Addr(), Grant: &wire.Grant{Card: witness.Card}}, &wire.Chain{Cohort: hidden.Vote.Cohort, High: hidden})
				}
			})
		}
		_, chain := m.(*wire.Chain)
		return from != leader.Host && (!chain || to != heir.Host)
	}
	require.True(t, w.RunUntil(10*time.Second, func() bool { return told }))
	balance, err := w.app.Get(locked)
	require.NoError(t, err)
	require.GreaterOrEqual(t, balance.Number, int64(2))
}
