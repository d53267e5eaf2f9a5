package transport

import (
	"context"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Clients before protocol 3 print no remote text but a refusal by voters. So they are shown a cohort, and each of
// their requests is refused. The reason is "denied", which all of them report as outcome_unknown once a write was sent.
//
// Old peers are told only by offerTo. A lineage would raise their own warning, but also make them give up their copies.

// maxOldFrames bounds the work that one handshake can bring.
const maxOldFrames = 64

// anchorLocator is a machine that can name a cohort which needs no lineage, since old clients can check none of today's.
type anchorLocator interface {
	LocateAnchor(*wire.Locate) *wire.Located
}

// tellOldClient keeps the connection's place among the handshakes, and ends with its time.
func (l *Loop) tellOldClient(ctx context.Context, k *connection) {
	if k.sender.Grant.Card.Role != wire.RoleApp || k.speaks != "" || l.hasRevoked(k.sender.Grant) {
		return
	}
	defer context.AfterFunc(ctx, func() { k.raw.Close() })()
	var header [headerBytes]byte
	for range maxOldFrames {
		size, err := readSize(k.conn, &header)
		if err != nil {
			return
		}
		body, err := l.readFromStranger(k.conn, size)
		if err != nil {
			return
		}
		_, _ = k.conn.Write(inOldClientsTurn(ctx, func() []byte { return l.answerOldClient(ctx, body) })) // the next read fails too
	}
}

// oldClientsTurn is held by one answer at a time, and then for oldClientsRest times as long. None of those clients can be served, so they share it.
var oldClientsTurn = make(chan struct{}, 1)

const oldClientsRest = 19

func inOldClientsTurn(ctx context.Context, answer func() []byte) []byte {
	select {
	case oldClientsTurn <- struct{}{}:
	case <-ctx.Done():
		return nil
	}
	began := time.Now()
	defer func() {
		time.AfterFunc(min(oldClientsRest*time.Since(began), backlogAfter), func() { <-oldClientsTurn })
	}()
	return answer()
}

// answerOldClient gives a frame, or nil.
func (l *Loop) answerOldClient(ctx context.Context, body []byte) []byte {
	version, m, record := unwrapOld(body)
	switch m := m.(type) {
	case *wire.Locate:
		if wire.Parse(record, m) != nil {
			return nil
		}
		if located, ok := l.locateAnchor(ctx, m).(*wire.Located); ok {
			return oldLocated(version, located)
		}
	case *wire.Read:
		return oldRefusal(version, oldQueries(record))
	case *wire.Submit:
		return oldRefusal(version, oldTxns(record))
	}
	return nil
}

func (l *Loop) locateAnchor(ctx context.Context, m *wire.Locate) wire.Message {
	return onLoop(ctx, l, func() wire.Message {
		if locator, ok := l.machine.(anchorLocator); ok {
			return locator.LocateAnchor(m)
		}
		return nil
	})
}
