package simring_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// heldUpAdd lets an add time out on its way, reads the counter after a wait, and then lets the add arrive.
func heldUpAdd(t *testing.T, wait time.Duration) (read, final int64) {
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(4), Settings: unsplit})
	require.NoError(t, w.app.Put("other", "v"))
	var held []func()
	w.app.Intercept(func(to host.Addr, m wire.Message) wire.Message {
		held = append(held, func() { w.app.Process().Send(to, m) })
		return nil
	})
	w.app.Timeout = 2 * time.Second
	_, err := w.app.Do(client.Op{Kind: client.OpAdd, Key: "c", Amount: 100})
	require.ErrorIs(t, err, &client.Error{Code: client.CodeOutcomeUnknown})
	w.app.Intercept(nil)
	w.Run(wait)
	before, err := w.app.Get("c")
	require.NoError(t, err)
	for _, send := range held {
		send()
	}
	w.Run(time.Second)
	after, err := w.app.Get("c")
	require.NoError(t, err)
	return before.Number, after.Number
}

func TestAReadShowsWhatBecameOfAWriteOfUnknownOutcome(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R493") {
		return
	}
	read, final := heldUpAdd(t, 0)
	require.Equal(t, read, final)
}

func TestAReadAMinuteLaterShowsWhatBecameOfAWrite(t *testing.T) {
	t.Parallel()
	read, final := heldUpAdd(t, time.Minute)
	require.Equal(t, read, final)
}
