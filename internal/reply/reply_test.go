package reply_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/reply"
	"github.com/lanternfield/ringcohort/internal/roster/rostertest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// peer is a member of a cohort whose coordinator is in seat 0, on a line of 1 MB/s.
type peer struct {
	*rostertest.Holder
	*reply.Sender
	backlog time.Duration
}

func (p *peer) Backlog() time.Duration { return p.backlog }
func (*peer) Pace() float64            { return 1e6 }

func newPeer(t *testing.T, seat int) *peer {
	p := &peer{Holder: rostertest.New(t, seat)}
	held := func(id wire.Hash) (*lineage.Cohort, wire.Key) {
		if id != p.Cohort.ID {
			return nil, wire.Key{}
		}
		return p.Cohort.Cohort, p.ID(0)
	}
	p.Sender = reply.New(reply.Config{Host: p.Holder.Host, Line: p, Peers: p.Holder.Peers, Held: held, Self: p.ID(seat)})
	return p
}

func client(n uint64) host.Sender {
	return host.Sender{Addr: host.Addr{ID: wire.Key{byte(n)}, Link: n}, Grant: &wire.Grant{Card: wire.Card{Role: wire.RoleApp}}}
}

func (p *peer) member(seat int) host.Sender {
	return host.Sender{Addr: host.Addr{ID: p.ID(seat)}, Grant: &wire.Grant{Card: wire.Card{Role: wire.RolePeer}}}
}

func (p *peer) answer(to uint64) {
	p.Send(client(to).Addr, &wire.Answers{
		Vote: wire.ReadVote{Cohort: p.Cohort.ID}, Quorum: wire.Quorum{Signatures: make([]wire.Signature, 13)}, Answers: []wire.ProvenAnswer{{Index: uint32(to)}},
	})
}

// crowded gives a coordinator the offers that it has made to a crowd, one client after another.
func (p *peer) crowded(clients uint64) []*wire.CarrierOffer {
	for i := range 100 * clients {
		p.answer(1 + i%clients)
	}
	offers, _ := rostertest.Take[*wire.CarrierOffer](p.Holder)
	p.Sent = nil
	return offers
}

func TestOnlyAClientThatComesBackToAFullUplinkIsOfferedACarrier(t *testing.T) {
	p := newPeer(t, 0)
	for n := range uint64(1000) {
		p.answer(1)
		p.Run(20 * time.Millisecond)
		require.Len(t, p.Sent, int(n+1), "with room")
	}
	for n := range uint64(1000) {
		p.answer(2 + n)
	}
	require.Len(t, p.Sent, 2000, "each asks once")
	require.Len(t, p.crowded(12), 12)
	require.Empty(t, newPeer(t, 1).crowded(12), "from a stand-in")
}

func TestACarrierSendsEachClientItsOwnFromOneMessage(t *testing.T) {
	p := newPeer(t, 0)
	offers := p.crowded(1)
	seat := p.Cohort.Seat(offers[0].Carrier.ID)
	carrier, listen := newPeer(t, seat), &wire.Listen{Cohort: p.Cohort.ID, Token: offers[0].Token}
	carried := func() (bundles []*wire.Replies) {
		p.Sent = nil
		p.answer(1)
		p.answer(1)
		p.Run(0)
		bundles, _ = rostertest.Take[*wire.Replies](p.Holder)
		return bundles
	}
	p.Receive(p.member(seat%6+1), listen)
	p.Receive(client(1), listen)
	require.Empty(t, carried(), "only its carrier can say that the client has come")

	carrier.Receive(client(1), listen)
	passed, to := rostertest.Take[*wire.Listen](carrier.Holder)
	require.Equal(t, []int{0}, to)
	p.Receive(p.member(seat), passed[0])
	bundles := carried()
	require.Len(t, bundles, 1)
	require.Empty(t, p.Sent)

	carrier.Receive(p.member(seat%6+1), bundles[0])
	require.Empty(t, carrier.Sent, "from another voter")
	carrier.Receive(p.member(0), bundles[0])
	require.Equal(t, []rostertest.Letter{{To: client(1).ID, Message: bundles[0].Answers}}, carrier.Sent)

	p.Receive(client(1), &wire.Listen{Token: listen.Token, Stop: true})
	p.Run(time.Second)
	p.Receive(client(1), &wire.Listen{Token: listen.Token, Stop: true, Got: 2})
	require.Len(t, carried(), 1, "a client that waits for the arc keeps its carrier")
	p.Run(time.Second)
	p.Receive(client(1), &wire.Listen{Token: listen.Token, Stop: true, Got: 3})
	p.Receive(p.member(seat), passed[0])
	require.Empty(t, carried(), "once the client has left")
	for range 5 {
		p.Run(2 * time.Second)
		require.NotEqual(t, p.ID(seat), p.crowded(1)[0].Carrier.ID)
	}
}

func TestACarrierTakesOnlyWhatItHasRoomFor(t *testing.T) {
	p := newPeer(t, 1)
	takes := func(from uint64, m *wire.Listen) bool {
		p.Sent = nil
		p.Receive(client(from), m)
		passed, _ := rostertest.Take[*wire.Listen](p.Holder)
		return len(passed) > 0 && !passed[0].Stop
	}
	require.False(t, takes(1, &wire.Listen{Token: 1}), "of another cohort")
	require.True(t, takes(1, &wire.Listen{Cohort: p.Cohort.ID, Token: 1}))
	require.False(t, takes(1, &wire.Listen{Cohort: p.Cohort.ID, Token: 2}), "a second at once")
	require.False(t, takes(2, &wire.Listen{Cohort: p.Cohort.ID, Token: 1}), "another's token")
	p.backlog = 100 * time.Millisecond
	require.False(t, takes(2, &wire.Listen{Cohort: p.Cohort.ID, Token: 2}), "with a queue")

	receipt := &wire.Receipt{Results: make([]wire.Proven, 1)}
	for _, malformed := range []*wire.Replies{{Tokens: []uint64{1}}, {Receipt: receipt, Tokens: []uint64{1, 1}}} {
		p.Receive(p.member(0), malformed)
	}
	require.Empty(t, p.Sent)
	p.Receive(p.member(0), &wire.Replies{Receipt: receipt, Tokens: []uint64{1}})
	stops, _ := rostertest.Take[*wire.Listen](p.Holder)
	require.Equal(t, []*wire.Listen{{Token: 1, Stop: true}}, stops)
	require.Len(t, p.Sent, 1, "that reply still goes")
}
