package transport

import (
	"bytes"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func (w *world) online(config Config) *end {
	config.Network = Internet
	e := w.start(config)
	for e.socket == nil { // another process has the UDP port that matches the listener's
		e = w.start(config)
	}
	return e
}

func TestPeersAndClientsNeedNoConnection(t *testing.T) {
	for _, role := range []wire.Role{wire.RoleApp, wire.RolePeer} {
		inBubble(t, func(t *testing.T) {
			n := newLan(t)
			peer, caller := n.add(wire.RolePeer, true), n.add(role, false)
			answersArrive(t, peer.end, caller.end)
			require.Zero(t, peer.Stats().Links)
		})
		w := newWorld(t)
		answersArrive(t, w.online(w.peerConfig()), w.online(w.config(role, "")))
	}
}

func answersArrive(t *testing.T, peer, caller *end) {
	caller.tell(peer.at(), 1)
	from := peer.expect(1)
	require.Equal(t, caller.self.Grant, from.Grant)
	for _, bytes := range []int{10, 5000, 3_000_000} {
		reply := &wire.Refusal{Detail: strings.Repeat("x", bytes)}
		peer.Post(func() { peer.Send(from.Addr, reply) })
		got := next(t, caller.got)
		require.Equal(t, reply, got.message)
		require.Equal(t, peer.self.Grant, got.from.Grant)
	}
	caller.Call(func() { require.Equal(t, 1, caller.socket.endpoint.Sessions()) })
}

func TestAHostsNameIsLookedUp(t *testing.T) {
	w := newWorld(t)
	peer, client := w.online(w.peerConfig()), w.online(w.config(wire.RoleApp, ""))
	_, port, _ := net.SplitHostPort(peer.Addr())
	to := host.Addr{ID: peer.self.ID, Dial: net.JoinHostPort("localhost", port)}
	client.tell(to, 1)
	peer.expect(1)
	peer.Call(func() { require.Equal(t, 1, peer.socket.endpoint.Sessions(), "the first message took TCP") })
}

func TestAPeerWithoutUDPIsReachedByAConnection(t *testing.T) {
	w := newWorld(t)
	peer, client := w.peer(), w.online(w.config(wire.RoleApp, ""))
	client.tell(peer.at(), 1)
	peer.expect(1)
	client.awaitLinks(1)
}

func TestAPeerThatStopsSaysSo(t *testing.T) {
	w := newWorld(t)
	a, b := w.online(w.peerConfig()), w.online(w.peerConfig())
	a.Post(func() { a.Send(b.at(), &wire.Refusal{}) })
	next(t, b.got)
	b.Close()
	require.Equal(t, b.self.ID, next(t, a.down))
}

// hello is a session's first packet, with one shard.
func hello(from *sealer, to Config, session uint64) []byte {
	shard := link.Shard{Message: 1, Bytes: 6, Count: 1, Data: []byte("secret")}
	return from.seal(nil, to.Grant.Holder(), &link.Packet{Stage: link.Hello, Session: session, Number: 1, Shards: []link.Shard{shard}})
}

func opens(s *sealer, data []byte, at time.Duration) bool {
	_, keys, err := s.open(bytes.Clone(data), at)
	return err == nil && keys != nil
}

func TestOnlyAGoodCardsOwnHolderIsHeard(t *testing.T) {
	w := newWorld(t)
	config, app, other := w.peerConfig(), w.config(wire.RoleApp, ""), w.config(wire.RoleApp, "")
	peer, now := newSealer(&config, 1), time.Duration(0)
	showing := func(by Config, grant *wire.Grant) []byte {
		s := newSealer(&by, 1)
		s.introduction = wire.Append(make([]byte, 8), grant)
		return hello(s, config, 1)
	}
	refused := func(why string, data []byte) {
		now += strangerGap
		require.False(t, opens(peer, data, now), why)
	}
	stranger, device := newWorld(t).config(wire.RoleApp, ""), w.config(wire.RoleApp, "")
	expired := identity.AdmitDevice(app.Trust.Ring, identity.Ed25519.Signer(app.Seed), wire.Device{Key: device.Grant.Holder(), Expires: 1})
	refused("another app's card", showing(other, app.Grant))
	refused("another ring's card", showing(Config{Trust: app.Trust, Seed: stranger.Seed, Grant: stranger.Grant}, stranger.Grant))
	refused("an expired card", showing(device, &wire.Grant{Card: app.Grant.Card, Device: &expired}))
	refused("no card", showing(app, &wire.Grant{}))

	caller := newSealer(&app, 1)
	good := hello(caller, config, 1)
	require.NotContains(t, string(good), "secret")
	require.NotContains(t, string(good), string(app.Grant.Card.Key[:]))
	for i := range good {
		good[i] ^= 1
		refused("a changed bit", good)
		good[i] ^= 1
		refused("a short packet", good[:i])
	}
	require.Empty(t, peer.sessions)
	require.False(t, opens(newSealer(&other, 1), good, 0), "it was sealed for another")
	require.False(t, opens(caller, good, 0), "it was reflected")
	packet, keys, err := peer.open(bytes.Clone(good), now+strangerGap)
	require.NoError(t, err)
	require.Equal(t, app.Grant, keys.grant)
	require.Equal(t, len(good), packet.SealedBytes(len(wire.Append(nil, app.Grant))))

	for _, stage := range []link.Stage{link.Welcome, link.Open} {
		answer := &link.Packet{Stage: stage, Session: 1, Number: uint64(stage), Ack: link.Ack{Highest: 1}, Challenge: 7}
		sealed := peer.seal(nil, app.Grant.Holder(), answer)
		require.Len(t, sealed, answer.SealedBytes(len(wire.Append(nil, config.Grant))))
		require.False(t, opens(peer, sealed, now), "it was reflected")
		require.True(t, opens(caller, sealed, 0))
	}

	revocation := w.charter(1, app.Grant.Holder())
	require.NoError(t, config.Trust.Adopt(&revocation))
	refused("a revoked card", hello(caller, config, 2))
}

func TestKeysOfSmallOrderAreRefused(t *testing.T) {
	config := newWorld(t).peerConfig()
	for _, key := range []wire.Key{{}, {1}, {31: 0x80}} {
		require.Nil(t, newSealer(&config, 1).seal(nil, key, &link.Packet{Stage: link.Hello}))
	}
}

func TestJunkShutsOutNobodyWhoIsKnown(t *testing.T) {
	w := newWorld(t)
	config, app := w.peerConfig(), w.config(wire.RoleApp, "")
	peer, caller := newSealer(&config, 1), newSealer(&app, 1)
	require.True(t, opens(peer, hello(caller, config, 1), 0))
	junk := append([]byte{byte(link.Hello)}, make([]byte, 200)...)
	for range strangerBurst / strangerGap {
		require.False(t, opens(peer, junk, 0))
	}
	require.False(t, opens(peer, hello(caller, config, 2), 0), "no more key agreements are paid for")
	require.True(t, opens(peer, hello(caller, config, 1), 0))
	require.True(t, opens(peer, hello(caller, config, 2), strangerGap))
}

func FuzzOpen(f *testing.F) {
	w := newWorld(f)
	config, app := w.peerConfig(), w.config(wire.RoleApp, "")
	good := hello(newSealer(&app, 1), config, 1)
	f.Add(good)
	f.Fuzz(func(t *testing.T, data []byte) {
		if packet, keys, err := newSealer(&config, 1).open(data, 0); err == nil && keys != nil {
			require.Equal(t, "secret", string(packet.Shards[0].Data))
		}
	})
}
