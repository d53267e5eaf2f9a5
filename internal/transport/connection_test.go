package transport

import (
	"crypto/tls"
	"fmt"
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

// A peer reorders requests that have waited, so they are sent where no time passes.
func TestRequestsArriveInOrderAndWhole(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		peer, start := piped(t)
		arriveInOrderAndWhole(t, start(wire.RoleApp), peer, func(n uint64) wire.Message { return &wire.Locate{Serial: n} })
	})
}

func TestMessagesArriveInOrderAndWhole(t *testing.T) {
	w := newWorld(t)
	arriveInOrderAndWhole(t, w.peer(), w.peer(), func(n uint64) wire.Message { return &wire.Refusal{Detail: fmt.Sprint(n)} })
}

func arriveInOrderAndWhole(t *testing.T, from, to *end, nth func(uint64) wire.Message) {
	for n := range uint64(5000) {
		from.Post(func() { from.Send(host.Addr{Dial: to.Addr()}, nth(n)) })
	}
	large := &wire.Refusal{Detail: strings.Repeat("x", wire.MaxMessageBytes-100)}
	from.Post(func() { from.Send(host.Addr{Dial: to.Addr()}, large) })
	for n := range uint64(5000) {
		require.Equal(t, nth(n), next(t, to.got).message)
	}
	require.True(t, large.Detail == next(t, to.got).message.(*wire.Refusal).Detail)
}

func TestClientsThatShareAKeyGetTheirOwnReplies(t *testing.T) {
	w := newWorld(t)
	config := w.config(wire.RoleApp, "")
	peer, first, second := w.peer(), w.start(config), w.start(config)
	first.tell(peer.at(), 1)
	one := peer.expect(1)
	second.tell(peer.at(), 2)
	peer.tell(peer.expect(2).Addr, 20)
	peer.tell(one.Addr, 10)
	first.expect(10)
	second.expect(20)
}

func TestAPeerThatOnlyDialsOutOpensItsOwnBulkLink(t *testing.T) {
	w := newWorld(t)
	public, hidden := w.peer(), w.start(w.config(wire.RolePeer, ""))
	hidden.tell(public.at(), 1)
	public.expect(1)
	public.Post(func() { public.SendBulk(host.Addr{ID: hidden.self.ID}, &wire.Locate{Serial: 2}) })
	hidden.expect(2)
	public.awaitLinks(2)
	public.Call(func() { public.linkTo(hidden.at(), link.BulkLane).close() })
	hidden.awaitLinks(1)
	require.Empty(t, hidden.down, "a bulk link's end says nothing of its peer")
}

func TestOnlyHoldersOfGoodCardsGetIn(t *testing.T) {
	w := newWorld(t)
	foreign := w.peerConfig()
	foreign.Grant.Card = identity.Admit(foreign.Trust.Ring, newWorld(t).steward, foreign.Grant.Card)
	expired, phone := w.config(wire.RoleApp, ""), identity.NewSeed()
	expired.Grant.Device = new(identity.AdmitDevice(expired.Trust.Ring, identity.Ed25519.Signer(expired.Seed),
		wire.Device{Key: identity.Ed25519.Signer(phone).Key(), Expires: 1}))
	expired.Seed = phone
	borrower, err := New(w.peerConfig())
	require.NoError(t, err)
	others, err := newCertificate(borrower.config.Seed, w.peerConfig().Grant, mainProtocol, 1)
	require.NoError(t, err)
	borrower.certificate = func() (tls.Certificate, error) { return others, nil }
	borrowed := &end{Loop: borrower, down: make(chan wire.Key, 1)}
	borrower.Start(func() host.Machine { return borrowed })
	defer borrower.Close()

	peer := w.peer()
	for _, outsider := range []*end{w.start(foreign), w.start(expired), borrowed} {
		outsider.tell(peer.at(), 1)
		require.Equal(t, peer.self.ID, next(t, outsider.down))
	}
	require.Empty(t, peer.got)
}

func TestAnotherPeerAtTheAddressGetsNothing(t *testing.T) {
	w := newWorld(t)
	a, squatter := w.peer(), w.peer()
	a.tell(host.Addr{ID: wire.Key{1}, Dial: squatter.Addr()}, 1)
	require.Equal(t, wire.Key{1}, next(t, a.down))
	require.Empty(t, squatter.got)
}

func TestRevocationEndsAnOpenLink(t *testing.T) {
	w := newWorld(t)
	a, b := w.peer(), w.peer()
	a.tell(b.at(), 1)
	b.expect(1)
	b.Call(func() { require.NoError(t, b.config.Trust.Adopt(new(w.charter(1, a.self.ID)))) })
	require.Equal(t, b.self.ID, next(t, a.down))
}

func TestUnknownKindsAreSkippedAndBadFramesEndTheLink(t *testing.T) {
	w := newWorld(t)
	a, b := w.peer(), w.peer()
	for _, bad := range [][]byte{{0xff, 0xff, 0xff, 0xff}, {0, 0, 0, 0}, {0, 0, 0, 3, wire.Version, 1, 0xc0}} {
		a.tell(b.at(), 1)
		b.expect(1)
		a.writeRaw(b.at(), 0, 0, 0, 3, wire.Version, 250, 0x90, 0, 0, 0, 1, 250)
		a.tell(b.at(), 2)
		b.expect(2)
		a.writeRaw(b.at(), bad...)
		require.Equal(t, b.self.ID, next(t, a.down))
	}
}

func TestDialsAtTheSameTimeLoseNothingAndLeaveOneLink(t *testing.T) {
	w := newWorld(t)
	for range 30 {
		a, b := w.peer(), w.peer()
		a.tell(b.at(), 1)
		b.tell(a.at(), 2)
		a.expect(2)
		b.expect(1)
		a.awaitLinks(1)
		b.awaitLinks(1)
		require.Empty(t, a.down)
		require.Empty(t, b.down)
		a.Close()
		b.Close()
	}
}

func TestARestartedPeersLinkReplacesAHalfDeadOne(t *testing.T) {
	w := newWorld(t)
	config, network := w.config(wire.RolePeer, ""), &cuttable{Network: TCP}
	config.Network = network
	stays, before := w.peer(), w.start(config)
	before.tell(stays.at(), 1)
	stays.expect(1)
	network.cuts.Add(1)
	before.Close()
	after := w.start(config)
	after.tell(stays.at(), 2)
	stays.tell(stays.expect(2).Addr, 3)
	after.expect(3)
	require.Empty(t, stays.down)
}

func TestASilentLinkIsReplacedAndAOneWayLinkIsNot(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	config, network := w.peerConfig(), &cuttable{Network: TCP}
	config.Network = network
	a, cutOff, listener := w.start(config), w.peer(), w.peer()
	a.tell(cutOff.at(), 1)
	cutOff.expect(1)
	network.cuts.Add(1)
	require.Eventually(t, func() bool {
		a.tell(listener.at(), 0)
		a.tell(cutOff.at(), 0)
		return len(cutOff.got) > 0
	}, patience, 20*time.Millisecond)
	time.Sleep(100 * time.Millisecond)
	a.tell(listener.at(), 0)
	a.Call(func() {})
	require.EqualValues(t, 3, network.dials.Load())
	require.Empty(t, a.down, "silence gives no call")
}

func TestRedialsBackOffButANewAddressIsTriedAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	config, network, moving := w.peerConfig(), &cuttable{Network: TCP}, w.peerConfig()
	config.Network = network
	a, gone := w.start(config), w.start(moving)
	gone.Close()
	began := time.Now()
	for range 100 {
		a.tell(gone.at(), 0)
		time.Sleep(5 * time.Millisecond)
	}
	require.Equal(t, gone.self.ID, next(t, a.down))
	require.LessOrEqual(t, network.dials.Load(), 7+int64(time.Since(began)/maxBackoff))
	moved := w.start(moving)
	a.insist(moved.at(), moved)
}

func TestAStalledReceiverCostsBoundedMemoryAtBothEnds(t *testing.T) {
	w := newWorld(t)
	a, b := w.peer(), w.peer()
	a.tell(b.at(), 1)
	b.expect(1)
	resume := make(chan struct{})
	b.Post(func() { <-resume })
	m := &wire.Refusal{Detail: strings.Repeat("x", 256<<10)}
	for range 400 {
		a.Call(func() { a.Send(b.at(), m) })
	}
	sender, receiver := a.Stats(), b.Stats()
	close(resume)
	require.NotZero(t, sender.Dropped)
	require.LessOrEqual(t, sender.QueuedBytes, int64(maxQueueBytes))
	require.Less(t, receiver.BytesIn, uint64(2*allowanceBytes))
	require.Eventually(t, func() bool { return len(b.got) == 400-int(sender.Dropped) && a.Stats().QueuedBytes == 0 }, patience, time.Millisecond)
}

func TestClientsGiveWayWhenLinksRunOut(t *testing.T) {
	w := newWorld(t)
	config := w.peerConfig()
	config.MaxLinks = 2
	full, first, client, second := w.start(config), w.peer(), w.start(w.config(wire.RoleApp, "")), w.peer()
	for i, e := range []*end{first, client, second} {
		e.tell(full.at(), uint64(i))
		full.expect(uint64(i))
	}
	client.awaitLinks(0)
	client.tell(full.at(), 9)
	next(t, client.down)
	require.EqualValues(t, 1, first.Stats().Links)
	require.Empty(t, full.got)
}

func TestAnIdleLinkClosesWithoutAlarm(t *testing.T) {
	w := newWorld(t)
	a, b := w.peer(), w.peer()
	a.tell(b.at(), 1)
	b.expect(1)
	a.Call(func() {
		a.linkTo(b.at(), link.MainLane).used -= 2 * idleAfter
		a.sweep()
	})
	b.awaitLinks(0)
	a.tell(b.at(), 2)
	b.expect(2)
	require.Empty(t, a.down)
	require.Empty(t, b.down)
}

func TestSilentConnectionsDoNotShutPeersOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	a, b := w.peer(), w.peer()
	for range maxHandshakes + 10 {
		conn, err := net.Dial("tcp", b.Addr())
		require.NoError(t, err)
		defer conn.Close()
	}
	a.tell(b.at(), 1)
	b.expect(1)
}
