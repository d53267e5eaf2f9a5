package link

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier/couriertest"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var home, elsewhere = netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:1")

// served is a peer's endpoint, and the carrier that notes what it does for one client.
type served struct {
	*couriertest.Host
	endpoint      *Endpoint
	client        host.Addr
	delivered     int
	challenge     uint64
	sent, arrived map[netip.AddrPort]int
}

func (*served) Resolve(string) (netip.AddrPort, bool) { return netip.AddrPort{}, false }
func (*served) Forget(uint64)                         {}
func (*served) Divert(host.Addr, *Message) bool       { return false }
func (*served) Connected(host.Addr) bool              { return false }
func (*served) Down(wire.Key)                         {}

func (s *served) Deliver(from host.Sender, _ *Delivery) {
	s.client, s.delivered = from.Addr, s.delivered+1
}

func (s *served) Emit(to netip.AddrPort, _ wire.Key, p *Packet, bytes int) {
	s.sent[to] += bytes
	if to == home && p.Challenge != 0 {
		s.challenge = p.Challenge
	}
}

// request brings the client's packet of some number, which echoes the challenge that its home got.
func (s *served) request(from netip.AddrPort, number uint64) {
	const bytes = 400
	p := &Packet{Stage: Open, Session: 1, Number: number, Echo: s.challenge}
	if number == 1 {
		p.Stage = Hello
	}
	p.Shards = []Shard{{Message: number, Bytes: 1, Count: 1, Data: []byte{1}}}
	s.arrived[from] += bytes
	s.endpoint.Receive(Arrival{From: from, At: s.Elapsed(), Bytes: bytes, Grant: &wire.Grant{Card: wire.Card{Role: wire.RoleApp, Key: wire.Key{1}}}}, p)
	s.Run(10 * time.Millisecond)
}

func (s *served) reply(bytes int) {
	s.endpoint.Send(s.client, &Message{Bytes: make([]byte, bytes), Class: Urgent})
	s.Run(time.Minute)
}

// provedAtHome has served two requests, the second of which proved the client's address.
func provedAtHome() *served {
	s := &served{Host: couriertest.New().Host, sent: map[netip.AddrPort]int{}, arrived: map[netip.AddrPort]int{}}
	s.endpoint = New(s, Config{Grant: &wire.Grant{Card: wire.Card{Role: wire.RolePeer, Key: wire.Key{2}}}})
	s.request(home, 1)
	s.request(home, 2)
	return s
}

func TestAReplayIsNotRunAndDivertsNothing(t *testing.T) {
	s := provedAtHome()
	for _, from := range []netip.AddrPort{home, elsewhere} {
		s.request(from, 1)
		s.request(from, 2)
	}
	s.reply(4000)
	require.Equal(t, 2, s.delivered)
	require.Zero(t, s.sent[elsewhere])
	require.Greater(t, s.sent[home], 4000)
}

func TestProofOfOneAddressBuysNothingForAnother(t *testing.T) {
	for _, bytes := range []int{10, 1000, 3000, 100_000} {
		s := provedAtHome()
		for number := range uint64(3) {
			s.request(elsewhere, 3+number)
		}
		s.reply(bytes)
		require.Equal(t, 5, s.delivered)
		require.Positive(t, s.sent[elsewhere])
		require.LessOrEqual(t, s.sent[elsewhere], s.arrived[elsewhere])
	}
}
