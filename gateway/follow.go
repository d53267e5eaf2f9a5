package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/callers"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole"
)

const heartbeat = 15 * time.Second

// event is a server-sent event. One with no data is only a comment.
type event struct {
	heading string
	data    any
	// bytes is what it takes until it has been sent.
	bytes int
}

func (g *gateway) watch(w http.ResponseWriter, r request) error {
	_, err := g.client.Do(r.Context(), whole.VersionOf(r.name))
	lastID := r.Header.Get("Last-Event-ID")
	return stream(w, r, err, func(ctx context.Context, send func(event, error)) {
		for result, err := range g.client.Watch(ctx, r.name) {
			if id := strconv.FormatUint(result.Version, 10); id != lastID || err != nil {
				lastID = id
				send(event{"event: change\nid: " + id + "\n", txnjson.Got(r.name, result), callers.SizeOf(result)}, err)
			}
		}
	})
}

// stream answers with what follow sends, unless a first read has failed. A bad name or an absent ring gets a status,
// which is too late once the stream has begun. But a watcher that is resuming must wait, since any status but 200 stops it for good.
func stream(w http.ResponseWriter, r request, firstRead error, follow func(ctx context.Context, send func(event, error))) error {
	if firstRead != nil && (!r.has("Last-Event-ID") || !errors.Is(firstRead, ringcohort.ErrUnavailable)) {
		return firstRead
	}
	ctx, cancel := context.WithCancel(r.Context())
	events := make(chan event)
	defer func() {
		cancel()
		for range events { //nolint:revive // nothing may be charged once the request has ended
		}
	}()
	go func() {
		defer close(events)
		follow(ctx, func(next event, err error) {
			if err != nil {
				next = event{heading: "event: problem\n", data: txnjson.ProblemOf(err)}
			}
			if r.held.Charge(next.bytes) != nil {
				cancel() // the watcher comes back with its last id
			}
			select {
			case events <- next:
			case <-ctx.Done():
			}
		})
	}()

	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds the events back
	comment := event{heading: ": watching\n"}
	for next, open := comment, true; open && ctx.Err() == nil && next.send(w); {
		r.held.Add(-next.bytes)
		select {
		case next, open = <-events:
		case <-time.After(heartbeat):
			next = comment
		}
	}
	return nil
}

// send reports whether the watcher is still there.
func (e event) send(w http.ResponseWriter) bool {
	fmt.Fprint(w, e.heading)
	if e.data != nil {
		fmt.Fprint(w, "data: ")
		_ = txnjson.Write(w, e.data) // a failure shows in Flush
	}
	fmt.Fprintln(w)
	return http.NewResponseController(w).Flush() == nil
}
