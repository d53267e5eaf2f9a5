package transport

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Whoever is revoked is shown the checkpoint as its link ends, and whenever it meets anyone who has it.
// Otherwise revoked peers that make up a cohort would go on serving, and revoked apps would retry for ever.

func (l *Loop) hasRevoked(grant *wire.Grant) bool {
	return errors.Is(l.config.Trust.CheckStanding(grant, 0), identity.ErrRevoked)
}

func (l *Loop) lapsed(grant *wire.Grant) bool {
	return l.config.Trust.CheckStanding(grant, wire.TimeOf(l.Now())) != nil
}

// maxTurnedAway bounds the revoked peers that are being shown it at once.
const maxTurnedAway = 64

// revocationFrame leaves out the oldest checkpoints if they do not all fit.
func (l *Loop) revocationFrame() []byte {
	m := &wire.Checkpoints{Chain: l.config.Trust.Since(0)}
	for len(m.Chain) > 1 && m.Msgsize() > identity.MaxCheckpointBytes {
		m.Chain = m.Chain[1:]
	}
	return new(encoded).frameOf(m)
}

// turnAway ends a revoked peer's new link. It reads to the end, since a reset could lose the frame.
func (l *Loop) turnAway(k *connection) {
	if !l.turnedAway.TryAcquire(1) {
		k.raw.Close()
		return
	}
	l.workers.Go(func() {
		defer l.turnedAway.Release(1)
		defer k.raw.Close()
		allow := func(d time.Duration) { _ = k.raw.SetDeadline(time.Now().Add(d)) } // fails only once closed
		allow(handshakeTimeout)
		defer context.AfterFunc(l.ctx, func() { allow(flushTimeout) })()
		if _, err := k.conn.Write(l.revocationFrame()); err == nil && k.conn.CloseWrite() == nil {
			_, _ = io.Copy(io.Discard, k.conn)
		}
	})
}

// stillGranted is the cheap part of CheckGrant, made for every message. It ends a link that fails.
func (l *Loop) stillGranted(k *connection) bool {
	err := l.config.Trust.CheckStanding(k.sender.Grant, wire.TimeOf(l.Now()))
	if err != nil && !k.retired {
		if errors.Is(err, identity.ErrRevoked) {
			k.write(l.revocationFrame())
		}
		l.linkEnded(k, err)
		k.finish()
	}
	return err == nil
}

// isRevokedPeer reports whether this end knows that it is revoked. It has nothing to gain by dialling,
// unless it is a steward who is handing on the checkpoint that ends her own key.
func (l *Loop) isRevokedPeer() bool {
	return !l.self.Grant.Card.IsVisit() && l.hasRevoked(l.self.Grant)
}
