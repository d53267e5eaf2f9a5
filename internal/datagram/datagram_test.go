package datagram

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	oneWay = 40 * time.Millisecond
	home   = "home:1"
)

var (
	appGrant  = &wire.Grant{Card: wire.Card{Role: wire.RoleApp, Key: wire.Key{1}}}
	peerGrant = &wire.Grant{Card: wire.Card{Role: wire.RolePeer, Key: wire.Key{2}}}
	peerAddr  = host.Addr{ID: peerGrant.Holder(), Dial: "peer:1"}
)

// side is a Carrier that notes what it is asked to do.
type side struct {
	*couriertest.Host
	emit func(addr string, p *wire.Packet)
	// linked is whether SendOnLink succeeds.
	linked  bool
	packets []*wire.Packet
	bytes   map[string]int
	onLink  [][]byte
	got     []host.Sender
	gotAt   []time.Duration
	respond func(host.Sender)
}

func (s *side) Emit(_ wire.Key, addr string, p *wire.Packet) {
	s.packets, s.bytes[addr] = append(s.packets, p), s.bytes[addr]+Size(p)
	s.After(oneWay, func() { s.emit(addr, p) })
}

func (s *side) SendOnLink(_ host.Addr, message []byte) bool {
	if s.linked {
		s.onLink = append(s.onLink, message)
	}
	return s.linked
}

func (s *side) Deliver(from host.Sender, _ []byte) {
	s.got, s.gotAt = append(s.got, from), append(s.gotAt, s.Elapsed())
	if s.respond != nil {
		s.respond(from)
	}
}

type pair struct {
	*couriertest.Host
	client, peer *side
	caller       *Caller
	server       *Server
	// source is the address that the client's packets bear. It receives only at home.
	source string
	cut    bool
	silent int
}

// newPair has the peer answer each request with so many bytes, after a delay.
func newPair(replyBytes int, delay time.Duration) *pair {
	w := &pair{Host: couriertest.New().Host, source: home}
	w.client = &side{Host: w.Host, bytes: map[string]int{}, linked: true, emit: func(_ string, p *wire.Packet) {
		if !w.cut {
			w.server.Receive(appGrant.Holder(), w.source, Size(p), p)
		}
	}}
	w.peer = &side{Host: w.Host, bytes: map[string]int{}, emit: func(addr string, p *wire.Packet) {
		if addr == home {
			w.caller.Receive(peerAddr.ID, p)
		}
	}}
	w.peer.respond = func(from host.Sender) {
		w.After(delay, func() { w.server.Send(from.Addr, make([]byte, replyBytes)) })
	}
	w.caller = NewCaller(w.client, appGrant, 7, func(wire.Key) { w.silent++ })
	w.server = NewServer(w.peer, peerGrant)
	return w
}

func (w *pair) ask(m wire.Message) bool {
	defer w.Run(time.Second)
	return w.caller.Send(peerAddr, m)
}

func TestAnAddressIsProvedWhileTheVotersSign(t *testing.T) {
	w := newPair(8000, 2*oneWay)
	require.True(t, w.ask(&wire.Read{}))
	require.Equal(t, []time.Duration{4 * oneWay}, w.client.gotAt)
	require.True(t, w.Idle())
}

func TestPaddingPaysForALookup(t *testing.T) {
	w := newPair(2200, 0)
	w.ask(&wire.Locate{})
	require.Equal(t, []time.Duration{2 * oneWay}, w.client.gotAt)
	before := w.client.bytes[peerAddr.Dial]
	w.ask(&wire.Locate{})
	require.Less(t, w.client.bytes[peerAddr.Dial]-before, MaxBytes, "a proved address needs no padding")
}

func TestAnUnprovedAddressGetsNoMoreThanCameFromIt(t *testing.T) {
	for _, replyBytes := range []int{10, 1000, 3000, 100_000} {
		for _, request := range []wire.Message{&wire.Locate{}, &wire.Read{}} {
			w := newPair(replyBytes, 0)
			w.ask(request) // a token for one address must not prove another
			before := w.client.bytes[peerAddr.Dial]
			w.source = "victim:1"
			for range 10 {
				w.caller.Send(peerAddr, request)
			}
			w.Run(2 * holdTime)
			require.Len(t, w.peer.got, 11)
			require.LessOrEqual(t, w.peer.bytes[w.source], w.client.bytes[peerAddr.Dial]-before)
			require.Zero(t, w.server.heldBytes)
		}
	}
}

func TestAReplayIsNotRunAndDivertsNothing(t *testing.T) {
	w := newPair(100, 2*time.Second)
	w.ask(&wire.Read{})
	for _, p := range w.client.packets {
		w.server.Receive(appGrant.Holder(), home, Size(p), p)
		w.server.Receive(appGrant.Holder(), "thief:1", Size(p), p)
	}
	w.Run(2 * time.Second)
	require.Len(t, w.peer.got, 1)
	require.Len(t, w.client.got, 1)
	require.Zero(t, w.peer.bytes["thief:1"])
}

// Both directions are sealed under one shared key.
func TestAReflectedPacketIsIgnored(t *testing.T) {
	w := newPair(100, 0)
	w.ask(&wire.Read{})
	sent := len(w.client.packets) + len(w.peer.packets)
	for _, p := range w.client.packets {
		w.caller.Receive(peerAddr.ID, p)
	}
	for _, p := range w.peer.packets {
		w.server.Receive(appGrant.Holder(), home, Size(p), p)
	}
	w.ask(&wire.Submit{Entries: make([]wire.Entry, 100)}) // too large to be sent
	require.Equal(t, sent, len(w.client.packets)+len(w.peer.packets))
	require.Len(t, w.client.got, 1)
}

func TestALargeReplyWaitsForTheLinkThatItAsksFor(t *testing.T) {
	w := newPair(100_000, 0)
	w.ask(&wire.Read{})
	require.Contains(t, w.client.onLink, []byte(nil))
	w.peer.linked = true
	w.server.Linked(w.peer.got[0].Addr)
	require.Len(t, w.peer.onLink, 1)
	require.True(t, w.Idle())
}

func TestAPeerThatRestartsIsHeardAtOnce(t *testing.T) {
	w := newPair(100, 0)
	w.ask(&wire.Read{})
	w.server = NewServer(w.peer, peerGrant)
	w.ask(&wire.Read{})
	require.Len(t, w.client.got, 2)
	require.Empty(t, w.client.onLink)
}

func TestSilenceMovesToALinkForAWhile(t *testing.T) {
	w := newPair(100, 0)
	w.ask(&wire.Read{})
	w.cut = true
	require.True(t, w.ask(&wire.Read{}))
	require.Equal(t, [][]byte{wire.Encode(nil, &wire.Read{})}, w.client.onLink)
	require.Equal(t, 1, w.silent)
	require.False(t, w.ask(&wire.Read{}))
	w.cut = false
	w.Run(firstShun)
	require.True(t, w.ask(&wire.Read{}))
	require.Len(t, w.client.got, 2)
}

func TestAStreamTakesALinkUntilItSlows(t *testing.T) {
	w := newPair(100, 0)
	for range 50_000 {
		w.caller.Send(peerAddr, &wire.Read{})
		w.Run(100 * time.Microsecond)
	}
	require.Less(t, len(w.client.packets), 200)
	w.Run(streamTime)
	require.True(t, w.ask(&wire.Read{}))
}

func TestFewPacketsGoIntoANetworkThatLosesThem(t *testing.T) {
	w := newPair(100, 0)
	w.cut = true
	for i := range 5000 {
		w.caller.Send(host.Addr{ID: wire.Key{byte(i), byte(i >> 8), 1}, Dial: "peer:1"}, &wire.Read{})
		w.Run(time.Millisecond)
	}
	require.LessOrEqual(t, len(w.client.packets), 2*minWindow)
	require.Zero(t, w.silent, "no peer is blamed for a network without UDP")
}

func TestSilentPeersGetFewLinksWhileAnotherAnswers(t *testing.T) {
	w := newPair(100, 0)
	w.ask(&wire.Read{})
	deliver, links := w.client.emit, 0
	w.client.emit = func(addr string, p *wire.Packet) {
		if addr == peerAddr.Dial {
			deliver(addr, p)
		}
	}
	const seconds = 10
	for i := range 100 * seconds {
		if !w.caller.Send(host.Addr{ID: wire.Key{byte(i), byte(i >> 8), 1}, Dial: "dead:1"}, &wire.Read{}) {
			links++
		}
		if i%50 == 49 {
			w.caller.Send(peerAddr, &wire.Read{})
		}
		w.Run(10 * time.Millisecond)
	}
	require.LessOrEqual(t, links+len(w.client.onLink), int((linkBurst+seconds*time.Second)/linkGap)+1)
	require.Greater(t, w.silent, 900, "the courier still hears of each, and asks another voter")
}

func TestAPeerKeepsLittleForManyClients(t *testing.T) {
	w := newPair(1<<20, 0)
	w.peer.emit = func(string, *wire.Packet) {}
	for run := range uint64(maxSessions + 100) {
		p := &wire.Packet{Kind: wire.PacketRequest, Run: run, Grant: appGrant, Serial: 1, Bytes: 2, Data: []byte{1}}
		w.server.Receive(appGrant.Holder(), fmt.Sprint(run), Size(p), p)
		if run < 100 {
			w.server.Send(SessionOf(appGrant.Holder(), run), make([]byte, 1<<20))
			require.LessOrEqual(t, w.server.heldBytes, maxHeldBytes)
		}
	}
	assembling := 0
	for _, c := range w.server.sessions.Values() {
		assembling += len(c.inbox.partial)
	}
	require.Equal(t, []int{maxSessions, maxAssembling, 0}, []int{w.server.sessions.Len(), assembling, w.server.heldBytes})
}
