package transport

import (
	"context"
	"io"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// A revoked peer is shown the checkpoint as its link ends, and whenever it meets anyone who has it.
// Otherwise revoked peers that make up a cohort would never hear, and would go on serving.

// isOwedNotice is true of a peer, and of a steward, who must not go on signing cards that are void.
func isOwedNotice(card *wire.Card) bool { return card.Role == wire.RolePeer || card.IsVisit() }

// maxTurnedAway bounds the revoked peers that are being shown it at once.
const maxTurnedAway = 64

func (l *Loop) revocationFrame() []byte {
	return new(encoded).frameOf(&wire.Checkpoints{Chain: l.config.Trust.Since(0)})
}

// turnAway ends a revoked peer's new link. It reads to the end, since a reset could lose the frame.
func (l *Loop) turnAway(k *link) {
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
func (l *Loop) stillGranted(k *link) bool {
	err := l.config.Trust.CheckStanding(k.sender.Grant, wire.TimeOf(l.Now()))
	if err != nil && !k.retired {
		if isOwedNotice(&k.sender.Grant.Card) {
			k.write(l.revocationFrame())
		}
		l.linkEnded(k, err)
		k.finish()
	}
	return err == nil
}

// isRevokedPeer reports whether this is one. It has nothing to gain by dialling.
func (l *Loop) isRevokedPeer() bool {
	return l.self.IsPeer() && l.config.Trust.Withdrawn(&l.self.Grant.Card)
}
