package portmap

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests make their own routers, and never call Keep. cmd/ringcohort tests it against miniupnpd.

type rule struct {
	network
	port uint16
}

// router is a forwarder in memory, and what its keeper last reported.
type router struct {
	mu     sync.Mutex
	ip     netip.Addr
	way    route
	silent bool
	taken  rule
	rules  map[rule]time.Time
	held   Mapping
	why    error
}

func (r *router) open(n network, outside uint16) (grant, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.silent:
		return grant{}, io.EOF
	case r.taken == rule{n, outside}:
		return grant{}, errTaken
	}
	r.rules[rule{n, outside}] = time.Now().Add(Lease)
	return grant{netip.AddrPortFrom(r.ip, outside), Lease}, nil
}

func (r *router) close(n network, outside uint16) { r.do(func() { delete(r.rules, rule{n, outside}) }) }

func (r *router) do(act func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	act()
}

func (r *router) after(wait time.Duration, act func()) {
	time.Sleep(wait)
	synctest.Wait()
	r.do(act)
}

// keep runs a keeper during a test, and expects it to leave nothing behind.
func (r *router) keep(t *testing.T, config Config, test func(*testing.T)) {
	r.ip, r.rules = netip.MustParseAddr("192.0.2.1"), map[rule]time.Time{}
	config.Listen = func(netip.Addr) (uint16, error) { return 7400, nil }
	config.Report = func(m Mapping, err error) { r.do(func() { r.held, r.why = m, err }) }
	k := &keeper{
		Config: config, protocols: []protocol{{"mock", func(context.Context, request) (forwarder, error) { return r, nil }}},
		findRoute: func() (way route, _ error) {
			r.do(func() { way = r.way })
			return way, nil
		},
	}
	synctest.Test(t, func(t *testing.T) {
		go k.run(t.Context())
		test(t)
	})
	r.do(func() { require.Empty(t, r.rules) })
}

func TestAMappingIsRenewedAndFollowsItsRouter(t *testing.T) {
	r := &router{}
	r.keep(t, Config{}, func(t *testing.T) {
		r.after(5*Lease, func() {
			require.Equal(t, "192.0.2.1:7400", r.held.Outside.String())
			require.Positive(t, time.Until(r.rules[rule{udp, 7400}]))
			r.ip = r.ip.Next()
			clear(r.rules)
		})
		r.after(RenewEvery, func() {
			require.Equal(t, "192.0.2.2:7400", r.held.Outside.String())
			require.Len(t, r.rules, 2)
		})
	})
}

func TestASilentRouterIsBelievedUntilTheLeaseEndsOrTheMachineMoves(t *testing.T) {
	r := &router{}
	r.keep(t, Config{}, func(t *testing.T) {
		r.after(0, func() { r.silent = true })
		r.after(Lease-time.Second, func() { require.NotZero(t, r.held) })
		r.after(2*time.Second, func() {
			require.Zero(t, r.held)
			require.ErrorIs(t, r.why, errSilent)
			r.silent = false
		})
		r.after(Lease, func() {
			require.NotZero(t, r.held)
			r.silent, r.way.local = true, netip.MustParseAddr("10.0.0.2")
			clear(r.rules)
		})
		r.after(RenewEvery, func() { require.Zero(t, r.held) })
	})
}

func TestAPortThatIsHalfTakenIsGivenBack(t *testing.T) {
	r := &router{taken: rule{udp, 7400}}
	r.keep(t, Config{}, func(t *testing.T) {
		r.after(Lease, func() {
			require.GreaterOrEqual(t, r.held.Outside.Port(), uint16(firstDynamicPort))
			require.Len(t, r.rules, 2)
		})
	})
	r.keep(t, Config{Outside: 7400, Exact: true}, func(t *testing.T) {
		r.after(0, func() {
			require.ErrorIs(t, r.why, errTaken)
			require.Empty(t, r.rules)
		})
	})
}

func TestPCPSkipsWhatDoesNotAnswerItAndAsksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		asked := pcpMessage{Version: pcpVersion, Opcode: pcpMap, Seconds: 60, Nonce: [12]byte{1}, Inside: 7400, Outside: 7401}
		go func() {
			answer := asked
			answer.Opcode |= pcpAnswered
			strangers := answer
			strangers.Nonce, strangers.Outside = [12]byte{2}, 9
			_, _ = far.Read(make([]byte, pcpMaxBytes))
			_, _ = far.Write([]byte{pcpVersion})
			_ = binary.Write(far, binary.BigEndian, &strangers)
			_, _ = far.Read(make([]byte, pcpMaxBytes))
			_ = binary.Write(far, binary.BigEndian, &answer)
			_, _ = far.Read(make([]byte, pcpMaxBytes))
			_, _ = far.Write([]byte{0, 0, 0, 1}) // as a router that has only NAT-PMP
		}()
		granted, err := exchangePCP(near, &asked)
		require.NoError(t, err)
		require.EqualValues(t, 7401, granted.outside.Port())
		_, err = exchangePCP(near, &asked)
		require.ErrorIs(t, err, errors.ErrUnsupported)
	})
}

// oldRouter is a UPnP device that takes no leases, and names a control address.
func oldRouter(control string) http.HandlerFunc {
	const envelope = `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`
	return func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case r.Method == http.MethodGet:
			fmt.Fprintf(w, `<root><device><serviceList><service><serviceType>urn:schemas-upnp-org:service:WANPPPConnection:1</serviceType>
				<controlURL>%s</controlURL></service></serviceList></device></root>`, control)
		case strings.Contains(string(body), "AddPortMapping") && !strings.Contains(string(body), "<NewLeaseDuration>0<"):
			w.WriteHeader(http.StatusInternalServerError)
			fmt.Fprintf(w, envelope, "<s:Fault><detail><UPnPError><errorCode>725</errorCode></UPnPError></detail></s:Fault>")
		default:
			fmt.Fprintf(w, envelope, "<Response><NewExternalIPAddress>192.0.2.1</NewExternalIPAddress></Response>")
		}
	}
}

func serveAt(t *testing.T, ip string, handler http.Handler) *url.URL {
	listener, err := net.Listen("tcp", ip+":0")
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return &url.URL{Scheme: "http", Host: listener.Addr().String()}
}

var onLoopback = request{route: route{local: netip.MustParseAddr("127.0.0.1"), router: netip.MustParseAddr("127.0.0.1")}, port: 7400}

func TestARouterThatTakesNoLeasesIsAskedWithoutOne(t *testing.T) {
	granted, err := describedAt(t.Context(), onLoopback, serveAt(t, "127.0.0.1", oldRouter("/control"))).open(tcp, 7400)
	require.NoError(t, err)
	require.Equal(t, "192.0.2.1:7400", granted.outside.String())
}

func TestNoDeviceCanSendAPeerToAnotherHostThanItsRouter(t *testing.T) {
	var visits atomic.Int64
	bystander := serveAt(t, "127.0.0.2", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { visits.Add(1) }))
	for _, location := range []*url.URL{
		bystander,
		serveAt(t, "127.0.0.1", http.RedirectHandler(bystander.String(), http.StatusFound)),
		serveAt(t, "127.0.0.1", oldRouter(bystander.String())),
	} {
		require.Nil(t, describedAt(t.Context(), onLoopback, location))
	}
	require.Zero(t, visits.Load())
}
