//go:build !js

package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"math/big"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type certificate = func() (tls.Certificate, error)

// certify makes the loop's certificate when it is first needed. Most clients never do.
func (l *Loop) certify() {
	l.certificate = sync.OnceValues(func() (tls.Certificate, error) {
		return newCertificate(l.config.Seed, l.config.Grant, mainProtocol, l.thisRun)
	})
}

// grantExtension lies in the arc that X.660 sets aside for examples: only peers ever read it.
var grantExtension = asn1.ObjectIdentifier{2, 999, 7400, 1}

// newCertificate wraps a grant in a self-signed certificate, so that checking it costs no round
// trip. The serial number tells one run of a peer from the next.
func newCertificate(seed identity.Seed, grant *wire.Grant, protocol string, run uint64) (tls.Certificate, error) {
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{
		SerialNumber:    new(big.Int).SetUint64(run),
		Subject:         pkix.Name{CommonName: protocol},
		ExtraExtensions: []pkix.Extension{{Id: grantExtension, Value: wire.Append(nil, grant)}},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

// grantIn checks the grant in a certificate. TLS itself proves that the other end has the key.
func (l *Loop) grantIn(certificate *x509.Certificate) (*wire.Grant, error) {
	i := slices.IndexFunc(certificate.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(grantExtension) })
	if i < 0 {
		return nil, errors.New("it showed no card")
	}
	data, grant := certificate.Extensions[i].Value, new(wire.Grant)
	if err := wire.ParseUntrusted(data, grant); err != nil {
		return nil, err
	}
	if holder := grant.Holder(); !ed25519.PublicKey(holder[:]).Equal(certificate.PublicKey) {
		return nil, errBorrowedCard
	}
	return grant, l.config.Trust.CheckGrant(grant, wire.TimeOf(l.Now()))
}

func (l *Loop) shakeTLS(ctx context.Context, k *connection, dialled *host.Addr, protocols []string) error {
	own, err := l.certificate()
	if err != nil {
		return err
	}
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		Certificates:                []tls.Certificate{own},
		NextProtos:                  protocols,
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// The stewards vouch for keys, not a certificate authority: VerifyConnection checks that.
		InsecureSkipVerify: true,
		VerifyConnection:   func(state tls.ConnectionState) error { return l.identifyTLS(k, state, dialled) },
	}
	side := tls.Client
	if dialled == nil {
		answerAnyRelease(config)
		side = tls.Server
	}
	conn := side(k.raw, config)
	k.conn = conn
	err = conn.HandshakeContext(ctx)
	l.noteRefusedName(dialled, err)
	return err
}

func (l *Loop) identifyTLS(k *connection, state tls.ConnectionState, dialled *host.Addr) error {
	if state.NegotiatedProtocol == "" {
		return errOtherRelease
	}
	shown := state.PeerCertificates[0]
	if len(state.PeerCertificates) > 1 || len(shown.Raw) > maxCertificateBytes {
		return errLargeCard
	}
	k.cardBytes = 3 * len(shown.Raw) // as it came, parsed, and as a grant
	k.lane, k.visits = laneOf(state.NegotiatedProtocol), state.NegotiatedProtocol == dialBackProtocol
	k.run, k.speaks = shown.SerialNumber.Uint64(), shown.Subject.CommonName
	grant, err := l.grantIn(shown)
	return l.identify(k, grant, err, dialled)
}

// answerAnyRelease has a listener agree to whichever of Ringcohort's protocols a caller names.
func answerAnyRelease(config *tls.Config) {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config.NextProtos = slices.DeleteFunc(slices.Clone(hello.SupportedProtos), func(name string) bool {
			return !strings.HasPrefix(name, "ringcohort")
		})
		return config, nil
	}
}

// noteRefusedName knows a release before protocol 3 by how it ends a handshake.
func (l *Loop) noteRefusedName(dialled *host.Addr, err error) {
	const noApplicationProtocol = tls.AlertError(120) // RFC 7301. One that was received has no exported type
	if remote, ok := errors.AsType[*net.OpError](err); ok && dialled != nil && remote.Err.Error() == noApplicationProtocol.Error() {
		l.noteMismatch(keyOf(*dialled, link.MainLane).Addr, "the peer at "+dialled.Dial, false)
	}
}
