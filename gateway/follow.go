package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole"
)

const heartbeat = 15 * time.Second

func (g *gateway) list(w http.ResponseWriter, r request) (err error) {
	limit := 0
	if r.query.Has("limit") {
		if limit, err = strconv.Atoi(r.query.Get("limit")); err != nil || limit < 1 {
			return txnjson.Invalid("limit must be a whole number from 1")
		}
	}
	page, err := g.client.List(r.Context(), r.name, r.query.Get("after"), limit)
	if err != nil {
		return err
	}
	answer(w, txnjson.PageOf(page))
	return nil
}

// event is a server-sent event. One with no data is only a comment.
type event struct {
	heading string
	data    any
}

func (g *gateway) watch(w http.ResponseWriter, r request) error {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	// A bad key or an absent ring gets a status, which is too late once the stream has begun.
	// But a watcher that is resuming must wait, since any status but 200 stops it for good.
	_, err := g.client.Do(ctx, whole.VersionOf(r.name))
	if err != nil && (!r.has("Last-Event-ID") || !errors.Is(err, ringcohort.ErrUnavailable)) {
		return err
	}
	events := make(chan event)
	go g.follow(ctx, r.name, r.Header.Get("Last-Event-ID"), events)

	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds the events back
	comment := event{heading: ": watching\n"}
	for next, open := comment, true; open && next.send(w); {
		select {
		case next, open = <-events:
		case <-time.After(heartbeat):
			next = comment
		}
	}
	return nil
}

func (g *gateway) follow(ctx context.Context, key, lastID string, events chan<- event) {
	defer close(events)
	for result, err := range g.client.Watch(ctx, key) {
		id := strconv.FormatUint(result.Version, 10)
		next := event{"event: change\nid: " + id + "\n", txnjson.Got(key, result)}
		if err != nil {
			next = event{"event: problem\n", txnjson.ProblemOf(err)}
		} else if id == lastID {
			continue
		}
		lastID = id
		select {
		case events <- next:
		case <-ctx.Done():
			return
		}
	}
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
