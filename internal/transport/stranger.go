package transport

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// strangerWeight is a stranger's share of maxTurnedAway. Few are heard at once, since each may send a large frame.
const strangerWeight = maxTurnedAway / 4

// checkStranger asks a dialled peer whose card has an unknown issuer for the checkpoints that name her.
// Those prove themselves. Nothing else that it sends is believed before its card holds.
func (l *Loop) checkStranger(ctx context.Context, k *connection) error {
	check := func() error { return l.config.Trust.CheckGrant(k.sender.Grant, wire.TimeOf(time.Now())) }
	unknown := func() bool { return errors.Is(check(), identity.ErrUnknownIssuer) }
	if unknown() && !l.askStranger(ctx, k, unknown) {
		return identity.ErrUnknownIssuer
	}
	// Her checkpoint may also have come by another way, after the handshake stopped short at her key.
	if err := check(); !errors.Is(err, identity.ErrRevoked) {
		return err
	}
	return nil
}

// askStranger reports whether the connection is still open.
func (l *Loop) askStranger(ctx context.Context, k *connection, unknown func() bool) bool {
	if !l.turnedAway.TryAcquire(strangerWeight) {
		return false
	}
	defer l.turnedAway.Release(strangerWeight)
	trust, stop := l.config.Trust, context.AfterFunc(ctx, func() { k.raw.Close() })
	for progress := true; progress && unknown(); {
		have := trust.Digests()
		if _, err := k.conn.Write(new(encoded).frameOf(&wire.CheckpointSwap{Have: have})); err == nil {
			_ = trust.AdoptAll(k.awaitCheckpoints()) // a false one is no progress
		}
		progress = !slices.Equal(have, trust.Digests())
	}
	return stop()
}

var errNoRoom = errors.New("the links have no room for a stranger's frame")

// readFromStranger counts a frame in the links' budget, and takes only what they leave: it evicts none.
func (l *Loop) readFromStranger(from io.Reader, size int) ([]byte, error) {
	var held int64
	defer func() { l.counters.heldBytes.Add(-held) }()
	return readBody(from, size, func(bytes int) error {
		more := int64(bytes) - held
		held += more
		if l.counters.heldBytes.Add(more)-l.counters.sharedBytes.Load() > int64(l.budget.heldBytes) {
			return errNoRoom
		}
		return nil
	})
}

// awaitCheckpoints skips other frames, and gives nil if the connection ends first.
func (k *connection) awaitCheckpoints() []wire.SignedCharter {
	var header [headerBytes]byte
	for {
		size, err := readSize(k.conn, &header)
		if err != nil {
			return nil
		}
		body, err := k.loop.readFromStranger(k.conn, size)
		if err != nil {
			return nil
		}
		switch m, _ := wire.Decode(body); m := m.(type) {
		case *wire.CheckpointSwap:
			return m.Chain
		case *wire.Checkpoints: // this end has been revoked
			return m.Chain
		}
	}
}
