package backup

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txn"
)

const (
	pageBytes = flightBytes / 4
	// listedBytes is about what a key takes in a page, beside its name and value.
	listedBytes = 140
)

// scanned is what a scan of a whole app found, beside its keys.
type scanned struct {
	unreadable []ringcohort.Unreadable
	// erasures has each count that a page gave, in the ring's order.
	erasures []ringcohort.Erasures
}

// scanner reads all arcs at once, as far as one flight has room. An arc's first page shows its depth, and so
// where other arcs begin. Arcs never merge, so no page crosses those bounds, and a split only adds more.
type scanner struct {
	from   snapshot.Reader
	visit  func([]ringcohort.Entry) error
	gaps   gaps
	flight flight

	mu    sync.Mutex
	parts map[ring.Position]scanned
	// keys have been found in so large a share of the ring.
	keys     int
	share    float64
	progress Progress
}

// gaps gives the arc to pass over at the start of a span, if there is one. failed is whether it has just given no page.
type gaps func(ctx context.Context, span ring.Arc, failed bool) (ring.Arc, bool)

func noGaps(context.Context, ring.Arc, bool) (ring.Arc, bool) { return ring.Arc{}, false }

// scan calls visit with each page's keys, from several goroutines. progress may be nil, and is told a likely total.
func scan(ctx context.Context, from snapshot.Reader, gaps gaps, progress Progress, visit func([]ringcohort.Entry) error) (all scanned, err error) {
	s := &scanner{from: from, gaps: gaps, visit: visit, progress: progress, parts: map[ring.Position]scanned{}}
	s.flight, ctx = newFlight(ctx)
	s.flight.Go(func() error { return s.cover(ctx, ring.Arc{}, pace{keys: 1}) })
	err = s.flight.Wait()
	for _, start := range slices.Sorted(maps.Keys(s.parts)) {
		part := s.parts[start]
		all.unreadable, all.erasures = append(all.unreadable, part.unreadable...), append(all.erasures, part.erasures...)
	}
	return all, err
}

// cover reads a span of whole arcs. It keeps the first, and hands the others on.
func (s *scanner) cover(ctx context.Context, span ring.Arc, p pace) error {
	narrow := func(to ring.Arc) {
		for span.Depth < to.Depth {
			halves, begin := span.Halves(), p
			s.flight.widen()
			s.flight.Go(func() error { return s.cover(ctx, halves[1], begin) })
			span = halves[0]
		}
	}
	passOver := func(failed bool) bool {
		arc, ok := s.gaps(ctx, span, failed)
		narrow(arc)
		return ok
	}
	if passOver(false) {
		return nil
	}
	var found scanned
	for cursor, first := client.ScanFrom(span), true; first || client.ScansWithin(cursor, span); first = false {
		var page ringcohort.Page
		err := s.flight.do(ctx, int64(p.keys*p.keyBytes), func() (err error) {
			if page, err = s.from.Scan(ctx, cursor, p.keys); err != nil {
				p.keys = 1 // it may have been too large for the link
				return err
			}
			return s.visit(page.Entries) // which holds the page's room, so that a slow disk lets none pile up
		})
		if mayBeCrowded(err) && ctx.Err() == nil && passOver(true) {
			return nil
		} else if err != nil {
			return err
		}
		began := client.ScannedTo(cursor)
		cursor, p = page.Next, p.after(page)
		found.unreadable, found.erasures = append(found.unreadable, page.Unreadable...), slices.Compact(append(found.erasures, page.Erasures))
		if first {
			narrow(client.ArcOf(page))
		}
		if client.ScansWithin(cursor, span) {
			s.advance(len(page.Entries), client.ScannedTo(cursor)-began)
		} else {
			s.advance(len(page.Entries), span.Last()-began)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.parts[span.Start] = found
	return nil
}

func (s *scanner) advance(keys int, width ring.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys, s.share = s.keys+keys, s.share+float64(width)/(1<<64)
	total := 0
	if s.share > 0 && s.keys >= txn.MaxPage {
		total = max(int(min(float64(s.keys)/s.share, 1<<30)), s.keys)
	}
	if s.progress != nil {
		s.progress(s.keys, total)
	}
}

// pace is how many keys to ask for, and how large each is likely to be.
type pace struct{ keys, keyBytes int }

func (p pace) after(page ringcohort.Page) pace {
	keys, bytes := len(page.Entries)+len(page.Unreadable), 0
	if keys == 0 {
		return p
	}
	for i := range page.Entries {
		bytes += len(page.Entries[i].Key) + len(page.Entries[i].Value)
	}
	p.keyBytes = listedBytes + bytes/keys
	p.keys = max(min(max(p.keys, 4*keys), pageBytes/p.keyBytes, txn.MaxPage), 1)
	return p
}
