package courier_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestOnlyAPeerIsHeard(t *testing.T) {
	w := warmWorld(t)
	c := w.At(low)
	c.Lead().Silent = true
	read := w.read(low)
	w.Run(time.Millisecond)
	answers := c.Answers(couriertest.Only[*wire.Read](w.Host)[0])
	hear := func(grant *wire.Grant) {
		require.NotPanics(t, func() { w.courier.Receive(host.Sender{Addr: host.Addr{ID: c.Lead().ID}, Grant: grant}, answers) })
		w.Run(time.Millisecond)
	}
	hear(nil)
	hear(&wire.Grant{Card: wire.Card{Role: wire.RoleApp}})
	require.Zero(t, read.calls)
	hear(&wire.Grant{Card: wire.Card{Role: wire.RolePeer}})
	require.Equal(t, 1, read.calls)
}

func TestAReceiptThatCommitsNothingIsRefused(t *testing.T) {
	w := newWorld()
	c := w.At(low)
	receipt := c.Receipt(&wire.Submit{Entries: []wire.Entry{w.entry()}})
	require.NoError(t, c.CheckReceipt(w.Trust, receipt))
	receipt.Cert.Vote.Commit = nil
	var err error
	require.NotPanics(t, func() { err = c.CheckReceipt(w.Trust, receipt) })
	require.ErrorContains(t, err, "commits nothing")
}
