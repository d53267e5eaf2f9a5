package steward

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"

	"github.com/lanternfield/ringcohort/internal/transport"
)

// refusals is a network that notes where nothing listens. A client's LinkDown cannot tell that: it
// also comes after a moment's silence, which a steward must wait out.
type refusals struct {
	transport.Network
	addrs sync.Map
}

// watchRefusals gives the network to use in place of the given one, which may be nil.
func watchRefusals(network transport.Network) (*refusals, transport.Network) {
	if network == nil {
		network = transport.Internet
	}
	r := &refusals{Network: network}
	if packets, ok := network.(transport.PacketNetwork); ok {
		return r, packetRefusals{packets, r}
	}
	return r, r
}

func (r *refusals) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := r.Network.Dial(ctx, addr)
	r.addrs.Store(addr, errors.Is(err, syscall.ECONNREFUSED))
	return conn, err
}

// refused reports whether the last connection to an address was refused.
func (r *refusals) refused(addr string) bool {
	last, _ := r.addrs.Load(addr)
	return last == true
}

type packetRefusals struct {
	transport.PacketNetwork
	refusals *refusals
}

func (p packetRefusals) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return p.refusals.Dial(ctx, addr)
}
