package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestOnlyTheOtherEndCanSignAReset(t *testing.T) {
	w := newWorld(t)
	config, other, app := w.peerConfig(), w.peerConfig(), w.config(wire.RoleApp, "")
	peer, caller := newSealer(&config, 1), newSealer(&app, 1)
	require.True(t, opens(peer, hello(caller, config, 1), 0))
	require.True(t, opens(caller, peer.seal(nil, app.Grant.Holder(), &link.Packet{Stage: link.Welcome, Session: 1, Number: 1}), 0))
	reset := func(from *Config, session uint64) []byte {
		return newSealer(from, 2).seal(nil, wire.Key{}, &link.Packet{Stage: link.Reset, Session: session, Signed: true})
	}
	genuine := reset(&config, 1)
	p, signer, err := caller.open(genuine, 0)
	require.NoError(t, err)
	require.True(t, p.Signed)
	require.Equal(t, []any{config.Grant.Holder(), uint64(2)}, []any{signer.grant.Holder(), signer.run})

	header := len(genuine) - link.ResetProofBytes
	otherRun := bytes.Clone(genuine)
	otherRun[header]++
	for name, data := range map[string][]byte{
		"bare": genuine[:header], "cut": genuine[:len(genuine)-1], "another key's": reset(&other, 1), "another run's": otherRun,
		"another session's": append(genuine[:header:header], reset(&config, 2)[header:]...),
	} {
		p, _, err := caller.open(data, 0)
		require.NoError(t, err, name)
		require.False(t, p.Signed, name)
	}
}
