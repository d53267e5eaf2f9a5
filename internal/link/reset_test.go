package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

func TestAForgedResetDoesNotEndASessionThatWorks(t *testing.T) {
	client, other := &wire.Grant{Card: wire.Card{Key: wire.Key{1}}}, &wire.Grant{Card: wire.Card{Key: wire.Key{3}}}
	for name, proof := range map[string]Arrival{"unsigned": {}, "of the same run": {Grant: client}, "of another key": {Grant: other, Run: 1}} {
		s := provedAtHome()
		proof.From = home
		s.endpoint.Receive(proof, &Packet{Stage: Open, Session: 1, Number: 3, Ack: Ack{Highest: s.endpoint.sessions[1].flights.last, SeenBytes: 1, Seen: window{0xff}}})
		s.endpoint.Receive(proof, &Packet{Stage: Reset, Session: 1, Signed: proof.Grant != nil})
		s.Run(time.Second)
		s.request(home, 4)
		require.Equal(t, 3, s.delivered, name)
		s.reply(100) // which is never acknowledged
		require.Equal(t, 1, s.endpoint.Sessions(), "a sealed packet has outweighed a Reset %s", name)
	}
}

// That is all that an earlier release sends, and any peer that has forgotten a session without a restart.
func TestAnUnsignedResetEndsASessionThatFallsSilent(t *testing.T) {
	s := provedAtHome()
	s.endpoint.Send(s.client, &Message{Bytes: []byte{1}})
	s.endpoint.Receive(Arrival{From: home}, &Packet{Stage: Reset, Session: 1})
	s.Run(time.Second)
	require.Zero(t, s.endpoint.Sessions())
}
