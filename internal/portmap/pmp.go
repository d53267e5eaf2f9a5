package portmap

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

type pmp struct {
	client *natpmp.Client
	port   int
}

func findPMP(_ context.Context, r request) (forwarder, error) {
	return pmp{natpmp.NewClientWithTimeout(r.router.AsSlice(), answerTimeout), int(r.port)}, nil
}

func (p pmp) open(n network, outside uint16) (grant, error) {
	where, err := p.client.GetExternalAddress()
	if err != nil {
		return grant{}, err
	}
	mapped, err := p.client.AddPortMappingWithDuration(strings.ToLower(string(n)), p.port, int(outside), Lease)
	if err != nil {
		return grant{}, fmt.Errorf("%w: NAT-PMP: %w", errRefused, err)
	}
	return grant{
		outside: netip.AddrPortFrom(netip.AddrFrom4(where.ExternalIPAddress), mapped.MappedExternalPort),
		lasts:   time.Duration(mapped.PortMappingLifetimeInSeconds) * time.Second,
	}, nil
}

func (p pmp) close(n network, _ uint16) {
	_, _ = p.client.AddPortMapping(strings.ToLower(string(n)), p.port, 0, 0)
}
