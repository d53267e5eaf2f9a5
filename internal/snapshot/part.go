package snapshot

import (
	"context"
	"slices"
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

// KnownArc is the arc that a client has last heard to hold a position. It asks nobody.
func KnownArc(ctx context.Context, c Client, at ring.Position) (ring.Arc, error) {
	s := c.source()
	return call(ctx, s, func(_ time.Duration, done func(ring.Arc, error)) func() { return s.core.KnownArc(at, done) })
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
