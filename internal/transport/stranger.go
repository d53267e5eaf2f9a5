package transport

import (
	"context"
	"errors"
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
	trust := l.config.Trust
	unknown := func() bool { return errors.Is(trust.CheckGrant(k.sender.Grant, 0), identity.ErrUnknownIssuer) }
	if !unknown() {
		return nil
	}
	if !l.turnedAway.TryAcquire(strangerWeight) {
		return identity.ErrUnknownIssuer
	}
	defer l.turnedAway.Release(strangerWeight)
	stop := context.AfterFunc(ctx, func() { k.raw.Close() })
	for progress := true; progress && unknown(); {
		have := trust.Digests()
		if _, err := k.conn.Write(new(encoded).frameOf(&wire.CheckpointSwap{Have: have})); err == nil {
			_ = trust.AdoptAll(k.awaitCheckpoints()) // a false one is no progress
		}
		progress = !slices.Equal(have, trust.Digests())
	}
	if !stop() {
		return identity.ErrUnknownIssuer
	}
	if err := trust.CheckGrant(k.sender.Grant, wire.TimeOf(time.Now())); !errors.Is(err, identity.ErrRevoked) {
		return err
	}
	return nil
}

// awaitCheckpoints skips other frames, and gives nil if the connection ends first.
func (k *connection) awaitCheckpoints() []wire.SignedCharter {
	var header [headerBytes]byte
	for {
		size, err := readSize(k.conn, &header)
		if err != nil {
			return nil
		}
		body, err := readBody(k.conn, size, func(int) error { return nil })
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
