package transport

import (
	"context"
	"errors"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// costOf is the memory that a decoded message keeps.
func costOf(w wire.Weighed) int { return w.RecordBytes + w.ParsedBytes + messageCostBytes }

// decode gives an empty event for a message that the loop need not see.
//
// What decoding allocates has a budget of its own, for which readers wait. Evicting a link would free
// none of it, since a message that has been read still goes to the loop.
func (k *connection) decode(body []byte) (event, error) {
	weighed, err := wire.Weigh(body)
	switch {
	case errors.Is(err, wire.ErrUnknownKind):
		return event{}, nil
	case err != nil:
		return event{}, err
	}
	e := event{connection: k, cost: int64(costOf(weighed)), held: costOf(weighed)}
	if weighed.ParsedBytes > idleLinkBytes {
		e.held -= weighed.ParsedBytes
		e.parsed = int64(min(weighed.ParsedBytes, k.loop.budget.heldBytes))
		if err := k.reserveParsed(e.parsed); err != nil {
			return event{}, err
		}
	}
	e.message, err = weighed.Decode()
	if unwanted, ok := e.message.(*wire.Unwanted); ok {
		k.abandon(unwanted.Query)
	} else if err == nil {
		return e, nil
	}
	k.loop.parsed.Release(e.parsed)
	return event{}, err
}

// reserveParsed gives up when the link ends, so that an evicted reader lets its frame go.
func (k *connection) reserveParsed(bytes int64) error {
	ctx, cancel := context.WithCancel(k.loop.ctx)
	defer cancel()
	k.loop.workers.Go(func() {
		select {
		case <-k.ended:
			cancel()
		case <-ctx.Done():
		}
	})
	return k.loop.parsed.Acquire(ctx, bytes)
}
