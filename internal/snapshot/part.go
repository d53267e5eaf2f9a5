package snapshot

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// Part is the share of an app that is read. The zero Part is all of it.
type Part struct {
	// Group, if set, is the only one.
	Group string
	// Without are arcs that are out.
	Without []ring.Arc
}

// Omits gives the arc that is left out at a position, if one is.
func (p Part) Omits(at ring.Position) (ring.Arc, bool) {
	if i := slices.IndexFunc(p.Without, func(arc ring.Arc) bool { return arc.Contains(at) }); i >= 0 {
		return p.Without[i], true
	}
	return ring.Arc{}, false
}

// List reads a page of the Group as it is now.
func (p Part) List(ctx context.Context, c Client, cursor string, limit int) (client.Page, error) {
	return (&snapshot{Source: c.source(), part: p}).Scan(ctx, cursor, limit)
}

// Silent narrows a span, whose first position does not answer, to the part in which no other arc is found.
// The last arc that the client has heard of there may be an ancestor, and only the silent one could say so.
func Silent(ctx context.Context, c Client, span ring.Arc) ring.Arc {
	const places = lookupsAtOnce
	all := make([]ring.Position, places-1)
	for i := range all {
		all[i] = span.Last() - ring.Position(i)*((span.Last()-span.Start)/places+1)
	}
	// Lookups in what the client takes for one arc wait for the first of them, so a few go alone.
	for _, round := range [][]ring.Position{{all[0]}, {all[places/4]}, {all[places/2]}, all} {
		found := make([]ring.Arc, len(round))
		var lookups sync.WaitGroup
		for i, at := range round {
			lookups.Go(func() { found[i], _ = c.source().arcAt(ctx, at) }) // a failure gives the whole ring, which narrows nothing
		}
		lookups.Wait()
		if slices.ContainsFunc(found, func(arc ring.Arc) bool { return arc.Depth > span.Depth }) {
			return Silent(ctx, c, span.Halves()[0])
		}
	}
	return span
}

// arcs finds those that hold the part, in the ring's order.
func (s *snapshot) arcs(ctx context.Context) (all []ring.Arc, err error) {
	for at, first := ring.Position(0), true; at != 0 || first; first = false {
		arc, omitted := s.part.Omits(at)
		if !omitted {
			arc, err = call(ctx, s.Source, func(timeout time.Duration, done func(ring.Arc, error)) func() {
				return s.core.ArcToPin(s.part.Group, at, timeout, done)
			})
			if all = append(all, arc); err != nil || s.part.Group != "" {
				return all, err
			}
		}
		if arc.Start != at {
			return nil, client.Errorf(client.CodeUnavailable, "the ring names arc %v, and also a part of it; retry", arc)
		}
		at = arc.Last() + 1
	}
	return all, nil
}
