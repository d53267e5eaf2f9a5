package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/flynn/noise"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A session's handshake is Noise IK between the cards' keys, in their X25519 form. Each message
// has its sender's run and grant. The first also has a key for the packets that leave before the
// answer, and every one of those repeats it, so that whichever arrives opens the session.
const (
	// A Hello costs key agreements and a signature check before it can be refused. Those get one
	// every strangerGap, or strangerBurst's worth at once.
	strangerGap   = time.Millisecond
	strangerBurst = time.Second

	purposeReset = "reset"
)

var (
	suite   = noise.NewCipherSuite(keyAgreement{}, noise.CipherChaChaPoly, noise.HashSHA256)
	errJunk = errors.New("not a packet from a holder of a card")
)

// sealer has the keys of a loop's sessions.
type sealer struct {
	trust  *identity.Trust
	static noise.DHKey
	signer identity.Signer
	// introduction is this end's run and grant.
	introduction []byte
	sessions     map[uint64]*keys
	strangers    host.Bucket
	frames       []byte
}

// keys is one end of a session.
type keys struct {
	// greeting is this end's handshake message, and handshake is set while it awaits the other's.
	greeting  []byte
	handshake *noise.HandshakeState
	// Only the end that dialled has sendEarly, and only the other receiveEarly.
	sendEarly, receiveEarly, send, receive noise.Cipher

	dialled wire.Key
	grant   *wire.Grant
	run     uint64
}

func newSealer(config *Config, run uint64) *sealer {
	return &sealer{
		trust:        config.Trust,
		static:       staticKey(config),
		signer:       identity.Ed25519.Signer(config.Seed),
		introduction: introduce(nil, run, config.Grant),
		sessions:     map[uint64]*keys{},
	}
}

func staticKey(config *Config) noise.DHKey {
	holder := config.Grant.Holder()
	public, _ := montgomery(holder) // it was made from the seed
	return noise.DHKey{Private: x25519.EdPrivateKeyToX25519(slices.Concat(config.Seed[:], holder[:])), Public: public}
}

// montgomery refuses a key that is no point, or one of small order.
func montgomery(key wire.Key) ([]byte, error) {
	var point curve.EdwardsPoint
	if point.UnmarshalBinary(key[:]) != nil || point.IsSmallOrder() {
		return nil, errJunk
	}
	return curve.NewMontgomeryPoint().SetEdwards(&point)[:], nil
}

func (s *sealer) newHandshake(session uint64, peer []byte) (*noise.HandshakeState, error) {
	prologue := binary.BigEndian.AppendUint64(append([]byte(mainProtocol), s.trust.Ring[:]...), session)
	return noise.NewHandshakeState(noise.Config{
		CipherSuite: suite, Pattern: noise.HandshakeIK, Prologue: prologue, Initiator: peer != nil, StaticKeypair: s.static, PeerStatic: peer,
	})
}

func (s *sealer) dial(session uint64, peer wire.Key) (*keys, error) {
	public, err := montgomery(peer)
	if err != nil {
		return nil, err
	}
	var early [32]byte
	_, _ = rand.Read(early[:]) // it never fails
	k := &keys{dialled: peer, sendEarly: suite.Cipher(early)}
	if k.handshake, err = s.newHandshake(session, public); err != nil {
		return nil, err
	}
	k.greeting, _, _, err = k.handshake.WriteMessage(nil, append(early[:], s.introduction...))
	return k, err
}

func (s *sealer) accept(session uint64, hello []byte) (*keys, error) {
	handshake, err := s.newHandshake(session, nil)
	if err != nil {
		return nil, err
	}
	payload, _, _, err := handshake.ReadMessage(nil, hello)
	if err != nil || len(payload) < 32 {
		return nil, errJunk
	}
	k := &keys{receiveEarly: suite.Cipher([32]byte(payload))}
	if err := s.identify(k, handshake, payload[32:]); err != nil {
		return nil, err
	}
	greeting, receive, send, err := handshake.WriteMessage(nil, s.introduction)
	if err != nil {
		return nil, err
	}
	k.greeting, k.receive, k.send = greeting, receive.Cipher(), send.Cipher()
	return k, nil
}

func (s *sealer) finish(k *keys, welcome []byte) error {
	payload, send, receive, err := k.handshake.ReadMessage(nil, welcome)
	if err != nil {
		return err
	}
	err = s.identify(k, k.handshake, payload)
	k.handshake = nil
	if err != nil || k.grant.Holder() != k.dialled || k.grant.Card.Role != wire.RolePeer {
		return errJunk
	}
	k.send, k.receive = send.Cipher(), receive.Cipher()
	return nil
}

// identify checks the other end's introduction.
func (s *sealer) identify(k *keys, handshake *noise.HandshakeState, introduction []byte) error {
	grant, run, err := introduced(handshake, introduction)
	if err != nil {
		return err
	}
	k.grant, k.run = grant, run
	return s.trust.CheckGrant(grant, wire.TimeOf(time.Now()))
}

func introduce(into []byte, run uint64, grant *wire.Grant) []byte {
	return wire.Append(binary.BigEndian.AppendUint64(into, run), grant)
}

// introduced reads an introduction, whose grant must be for the static key that Noise has proved.
func introduced(handshake *noise.HandshakeState, introduction []byte) (_ *wire.Grant, run uint64, _ error) {
	grant := new(wire.Grant)
	if len(introduction) < 8 || wire.ParseUntrusted(introduction[8:], grant) != nil {
		return nil, 0, errJunk
	}
	if public, err := montgomery(grant.Holder()); err != nil || !bytes.Equal(public, handshake.PeerStatic()) {
		return nil, 0, errBorrowedCard
	}
	return grant, binary.BigEndian.Uint64(introduction), nil
}

// seal appends a packet to into, or gives nil if the peer's key is unusable.
func (s *sealer) seal(into []byte, peer wire.Key, p *link.Packet) []byte {
	into = p.AppendHeader(into)
	if p.Signed {
		run := s.introduction[:8]
		signature := s.signer.Sign(s.resetDigest(p.Session, run))
		return append(append(into, run...), signature[:]...)
	}
	if p.Stage == link.Reset {
		return into
	}
	k := s.sessions[p.Session]
	if k == nil {
		dialled, err := s.dial(p.Session, peer)
		if err != nil {
			return nil
		}
		k, s.sessions[p.Session] = dialled, dialled
	}
	header, cipher := into, k.send
	if p.Stage == link.Hello {
		cipher = k.sendEarly
	}
	if p.Stage != link.Open {
		into = append(binary.BigEndian.AppendUint16(into, uint16(len(k.greeting))), k.greeting...)
	}
	s.frames = p.AppendFrames(s.frames[:0])
	return cipher.Encrypt(into, p.Number, header, s.frames)
}

// open authenticates a packet. If it knows no such session, it gives the header alone, and no keys.
func (s *sealer) open(data []byte, now time.Duration) (*link.Packet, *keys, error) {
	p := new(link.Packet)
	body, err := p.ParseHeader(data)
	if err != nil {
		return nil, nil, err
	}
	header, k := data[:len(data)-len(body)], s.sessions[p.Session]
	if p.Stage == link.Reset {
		signer := s.signerOfReset(k, p.Session, body, now)
		p.Signed = signer != nil
		return p, signer, nil
	}
	if k == nil && p.Stage != link.Hello {
		return p, nil, nil
	}
	if p.Stage != link.Open {
		if k, body, err = s.greet(k, p, body, now); err != nil {
			return nil, nil, err
		}
	}
	cipher := k.receive
	if p.Stage == link.Hello {
		cipher = k.receiveEarly
	}
	if cipher == nil {
		return nil, nil, errJunk
	}
	frames, err := cipher.Decrypt(body[:0], p.Number, header, body)
	if err != nil {
		return nil, nil, err
	}
	if err := p.ParseFrames(frames); err != nil {
		return nil, nil, err
	}
	s.sessions[p.Session] = k
	return p, k, nil
}

// greet acts on the handshake message at the start of a packet's body, if that is news.
func (s *sealer) greet(k *keys, p *link.Packet, body []byte, now time.Duration) (_ *keys, rest []byte, err error) {
	if len(body) < 2 || len(body)-2 < int(binary.BigEndian.Uint16(body)) {
		return nil, nil, errJunk
	}
	end := 2 + int(binary.BigEndian.Uint16(body))
	switch {
	case k == nil && !s.strangers.Take(now, strangerGap, strangerBurst):
		err = errJunk
	case k == nil:
		k, err = s.accept(p.Session, body[2:end])
	case k.handshake != nil && p.Stage == link.Welcome:
		err = s.finish(k, body[2:end])
	}
	return k, body[end:], err
}

func (s *sealer) resetDigest(session uint64, run []byte) wire.Hash {
	statement := wire.ID(append(binary.BigEndian.AppendUint64(nil, session), run...))
	return s.trust.Digest(purposeReset, &statement)
}

// signerOfReset gives the other end's grant and present run, or nil if a Reset does not prove them.
func (s *sealer) signerOfReset(k *keys, session uint64, proof []byte, now time.Duration) *keys {
	if k == nil || k.grant == nil || len(proof) != link.ResetProofBytes || !s.strangers.Take(now, strangerGap, strangerBurst) {
		return nil
	}
	run, signature := proof[:8], wire.Signature(proof[8:])
	if !identity.Ed25519.Verify(identity.Claim{Key: k.grant.Holder(), Digest: s.resetDigest(session, run), Signature: signature}) {
		return nil
	}
	return &keys{grant: k.grant, run: binary.BigEndian.Uint64(run)}
}
