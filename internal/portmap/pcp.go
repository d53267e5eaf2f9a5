package portmap

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"
)

// PCP is RFC 6887. Its one request that a peer needs is written out here; journal/reachability.md says why.

const (
	pcpPort     = 5351
	pcpVersion  = 2
	pcpMap      = 1
	pcpAnswered = 0x80
	pcpMaxBytes = 1100
	pcpSends    = 4
)

var ipProtocols = map[network]uint8{tcp: 6, udp: 17}

// pcpMessage is a MAP request or its answer.
type pcpMessage struct {
	Version, Opcode, _, Result uint8
	Seconds                    uint32
	// Client means nothing in an answer.
	Client          [16]byte
	Nonce           [12]byte
	Protocol        uint8
	_               [3]byte
	Inside, Outside uint16
	OutsideIP       [16]byte
}

type pcp request

func findPCP(_ context.Context, r request) (forwarder, error) { return pcp(r), nil }

func (p pcp) open(n network, outside uint16) (grant, error) { return p.ask(n, outside, Lease) }

func (p pcp) close(n network, _ uint16) { _, _ = p.ask(n, 0, 0) }

func (p pcp) ask(n network, outside uint16, lasts time.Duration) (grant, error) {
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(p.router, pcpPort)))
	if err != nil {
		return grant{}, err
	}
	defer conn.Close()
	return exchangePCP(conn, &pcpMessage{
		Version: pcpVersion, Opcode: pcpMap, Seconds: uint32(lasts.Seconds()), Client: p.local.As16(),
		Nonce: p.nonce, Protocol: ipProtocols[n], Inside: p.port, Outside: outside, OutsideIP: netip.IPv4Unspecified().As16(),
	})
}

func exchangePCP(conn net.Conn, asked *pcpMessage) (granted grant, err error) {
	for range pcpSends {
		if err := errors.Join(conn.SetDeadline(time.Now().Add(answerTimeout/pcpSends)), binary.Write(conn, binary.BigEndian, asked)); err != nil {
			return grant{}, err
		}
		if granted, err = awaitPCP(conn, asked); !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return granted, err
}

// awaitPCP skips whatever does not answer the request.
func awaitPCP(conn net.Conn, asked *pcpMessage) (grant, error) {
	for packet := make([]byte, pcpMaxBytes); ; {
		size, err := conn.Read(packet)
		if err != nil {
			return grant{}, err
		}
		var m pcpMessage
		switch _, err := binary.Decode(packet[:size], binary.BigEndian, &m); {
		case size > 0 && packet[0] != pcpVersion:
			return grant{}, errors.ErrUnsupported
		case err != nil || m.Opcode != pcpMap|pcpAnswered || m.Nonce != asked.Nonce || m.Protocol != asked.Protocol || m.Inside != asked.Inside:
		case m.Result != 0:
			return grant{}, fmt.Errorf("%w: PCP result %d", errRefused, m.Result)
		default:
			return grant{netip.AddrPortFrom(netip.AddrFrom16(m.OutsideIP).Unmap(), m.Outside), time.Duration(m.Seconds) * time.Second}, nil
		}
	}
}
