package subject

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Liar is what a peer needs to sign its lies, and to know the other liars.
type Liar struct {
	Seed    identity.Seed
	Charter wire.SignedCharter
	Gang    []wire.Key
}

// wrapper gives peer.Options.Wrap.
func (s *subject) wrapper() (func(host.Host, func(host.Host) host.Machine) host.Machine, error) {
	if s.Liar == nil {
		return func(h host.Host, build func(host.Host) host.Machine) host.Machine {
			return emptying{build(labHost{h, &s.offset, &s.kinds})}
		}, nil
	}
	trust, err := identity.NewTrust(identity.Ed25519, s.Liar.Charter)
	config := liars.Config{
		Trust: trust, Signer: identity.Ed25519.Signer(s.Liar.Seed),
		Behaviour:  func() string { return s.wanted.Load().Lie },
		Accomplice: func(id wire.Key) bool { return slices.Contains(s.Liar.Gang, id) },
	}
	return func(h host.Host, build func(host.Host) host.Machine) host.Machine {
		return emptying{liars.Wrap(config, labHost{h, &s.offset, &s.kinds}, build)}
	}, err
}

// labHost has a wall clock that is wrong, tallies what is sent, and sends declared data as real bytes.
type labHost struct {
	host.Host
	offset *atomic.Int64
	kinds  *record.Kinds
}

func (h labHost) Now() time.Time { return h.Host.Now().Add(time.Duration(h.offset.Load())) }

func (h labHost) Send(to host.Addr, m wire.Message) {
	h.kinds.Note(m)
	h.Host.Send(to, m)
}

func (h labHost) SendBulk(to host.Addr, m wire.Message) {
	if piece, ok := m.(*wire.CopyPiece); ok && piece.Filler > 0 {
		filled := *piece
		filled.Data, m = make([]byte, piece.Filler), &filled
	}
	h.kinds.Note(m)
	h.Host.SendBulk(to, m)
}

// emptying takes those bytes out again, so that a copy counts them once.
type emptying struct{ host.Machine }

func (e emptying) Receive(from host.Sender, m wire.Message) {
	if piece, ok := m.(*wire.CopyPiece); ok && piece.Filler > 0 {
		emptied := *piece
		emptied.Data, m = nil, &emptied
	}
	e.Machine.Receive(from, m)
}

// Guide implements host.Guide. Without it, every page's first request would take a round trip more than outside the lab.
func (e emptying) Guide(from host.Sender, m *wire.Locate, answer func(wire.Message, bool)) {
	e.Machine.(host.Guide).Guide(from, m, answer)
}
