package link

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// counting notes what goes to each address.
type counting struct {
	*fed
	sent            map[netip.AddrPort]int
	challenge, last uint64
}

func (*counting) Resolve(dial string) (netip.AddrPort, bool) {
	addr, err := netip.ParseAddrPort(dial)
	return addr, err == nil
}

func (c *counting) Emit(to netip.AddrPort, _ wire.Key, p *Packet, bytes int) {
	c.sent[to] += bytes
	if c.last = p.Number; p.Challenge != 0 {
		c.challenge = p.Challenge
	}
}

// A lying peer advertises a bystander's address, and forges none: it only uses two ports of its own.
func TestAnAdvertisedAddressThatNeverAnswersGetsLittle(t *testing.T) {
	first, second, bystander := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.1:2"), netip.MustParseAddrPort("192.0.2.99:53")
	c, liar, spent := &counting{fed: newFed(t), sent: map[netip.AddrPort]int{}}, &wire.Grant{Card: wire.Card{Role: wire.RolePeer, Key: wire.Key{9}}}, 0
	e := New(c, Config{Grant: &wire.Grant{Card: wire.Card{Role: wire.RolePeer, Key: wire.Key{2}}}})
	say := func(from netip.AddrPort, p *Packet) {
		p.Session = 1
		bytes := p.SealedBytes(200)
		spent += bytes
		e.Receive(Arrival{From: from, At: c.Elapsed(), Bytes: bytes, Grant: liar}, p)
		c.Run(100 * time.Millisecond)
	}
	to := host.Addr{ID: liar.Holder(), Dial: bystander.String()}
	say(first, &Packet{Stage: Hello, Number: 1, Ping: true, Padding: 500})
	say(first, &Packet{Stage: Open, Number: 500, Echo: c.challenge, Ack: Ack{Highest: c.last}})
	e.Send(to, &Message{Bytes: []byte{1}})
	c.Run(time.Second) // of silence, after which the advertised address is tried too

	for number := uint64(2); number < 100; number++ {
		all := Ack{Highest: c.last, SeenBytes: 64}
		for i := range all.Seen {
			all.Seen[i] = math.MaxUint64
		}
		say(second, &Packet{Stage: Open, Number: number, Ack: all})
		e.Send(to, &Message{Bytes: make([]byte, 256<<10), Class: Bulk})
	}
	t.Logf("the liar sent %d bytes, and the bystander got %d", spent, c.sent[bystander])
	require.Less(t, c.sent[bystander], 64<<10)
}
