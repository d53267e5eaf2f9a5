package portmap

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/huin/goupnp"
	igd "github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
)

const (
	// gatewayDevice is answered to by routers of both versions.
	gatewayDevice    = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"
	searchSends      = 3
	maxDocumentBytes = 1 << 20

	faultTaken         = 718
	faultOnlyPermanent = 725
)

// routerKey marks the context of an HTTP request with the one host that it may go to.
type routerKey struct{}

// routerClient dials only the router, since anything on the network can answer a search and name any address.
var routerClient = http.Client{Timeout: answerTimeout, Transport: &http.Transport{
	DisableKeepAlives: true, DisableCompression: true,
	DialContext: func(ctx context.Context, kind, addr string) (net.Conn, error) {
		if to, err := netip.ParseAddrPort(addr); err != nil || ctx.Value(routerKey{}) != to.Addr() {
			return nil, fmt.Errorf("%s is not the router", addr)
		}
		conn, err := new(net.Dialer).DialContext(ctx, kind, addr)
		if err != nil {
			return nil, err
		}
		return boundedConn{conn, io.LimitReader(conn, maxDocumentBytes)}, nil
	},
}}

func init() { goupnp.HTTPClientDefault = &routerClient }

type boundedConn struct {
	net.Conn
	bounded io.Reader
}

func (c boundedConn) Read(into []byte) (int, error) { return c.bounded.Read(into) }

func (r route) only(ctx context.Context) context.Context {
	return context.WithValue(ctx, routerKey{}, r.router)
}

type upnp struct {
	request
	service connectionService
}

// connectionService is what UPnP's three kinds of connection have in common.
type connectionService interface {
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
	AddPortMappingCtx(ctx context.Context, from string, outside uint16, network string, port uint16, local string, on bool, name string, seconds uint32) error
	DeletePortMappingCtx(ctx context.Context, from string, outside uint16, network string) error
}

func findUPnP(ctx context.Context, r request) (forwarder, error) {
	socket, err := httpu.NewHTTPUClientAddr(r.local.String())
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	searching, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	answers, err := ssdp.RawSearch(searching, socket, gatewayDevice, searchSends)
	if err != nil {
		return nil, err
	}
	for _, answer := range answers {
		if location, err := answer.Location(); err == nil {
			if found := describedAt(ctx, r, location); found != nil {
				return found, nil
			}
		}
	}
	return nil, errSilent
}

// describedAt gives the first of a device's connections that has an outside address, or nil.
func describedAt(ctx context.Context, r request, location *url.URL) (found forwarder) {
	root, err := goupnp.DeviceByURLCtx(r.only(ctx), location)
	if err != nil {
		return nil
	}
	root.Device.VisitServices(func(s *goupnp.Service) {
		client, u := goupnp.ServiceClient{SOAPClient: &soap.SOAPClient{EndpointURL: s.ControlURL.URL, HTTPClient: routerClient}}, upnp{request: r}
		switch s.ServiceType {
		case igd.URN_WANIPConnection_2:
			u.service = &igd.WANIPConnection2{ServiceClient: client}
		case igd.URN_WANIPConnection_1:
			u.service = &igd.WANIPConnection1{ServiceClient: client}
		case igd.URN_WANPPPConnection_1:
			u.service = &igd.WANPPPConnection1{ServiceClient: client}
		}
		if found == nil && u.service != nil && ctx.Err() == nil {
			if _, err := u.outsideIP(); err == nil {
				found = u
			}
		}
	})
	return found
}

func (u upnp) outsideIP() (netip.Addr, error) {
	text, err := u.service.GetExternalIPAddressCtx(u.only(context.Background()))
	if ip, _ := netip.ParseAddr(text); err != nil || ip.IsGlobalUnicast() {
		return ip, err
	}
	return netip.Addr{}, errors.New("the router has no outside address")
}

func (u upnp) open(n network, outside uint16) (grant, error) {
	ip, err := u.outsideIP()
	if err != nil {
		return grant{}, err
	}
	add := func(lasts time.Duration) error {
		return u.service.AddPortMappingCtx(u.only(context.Background()), "", outside, string(n), u.port, u.local.String(), true, "ringcohort", uint32(lasts.Seconds()))
	}
	if err = add(Lease); faultOf(err) == faultOnlyPermanent {
		err = add(0)
	}
	switch fault := faultOf(err); {
	case fault == faultTaken:
		err = errTaken
	case fault != 0:
		err = fmt.Errorf("%w: UPnP error %d", errRefused, fault)
	}
	return grant{netip.AddrPortFrom(ip, outside), Lease}, err
}

func (u upnp) close(n network, outside uint16) {
	_ = u.service.DeletePortMappingCtx(u.only(context.Background()), "", outside, string(n))
}

func faultOf(err error) int {
	if fault, ok := errors.AsType[*soap.SOAPFaultError](err); ok {
		return fault.Detail.UPnPError.Errorcode
	}
	return 0
}
