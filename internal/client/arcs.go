package client

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// Backups work on many arcs at once. What they need for that is no part of the public API.

// ArcOf is the arc that signed a scan's page. For a listing's it is the whole ring, where no other arc has more.
func ArcOf(page Page) ring.Arc { return page.arc }

// ScanFrom is the cursor of an arc's first page.
func ScanFrom(arc ring.Arc) string {
	if arc.Start == 0 {
		return ""
	}
	return cursor{at: arc.Start}.String()
}

// ScansWithin reports whether a page's Next leads to a page of an arc.
func ScansWithin(next string, arc ring.Arc) bool {
	from, _ := parseCursor(next) // Scan reports a bad one
	return next != "" && from.at <= arc.Last()
}

// Positions gives where keys lie on the ring.
func (c *Client) Positions(keys []string, done func([]ring.Position, error)) (cancel func()) {
	positions := make([]ring.Position, len(keys))
	for i, key := range keys {
		positions[i] = c.Position(key)
	}
	return c.host.After(0, func() { done(positions, nil) }).Stop
}

// ArcAt finds the arc that holds a position now.
func (c *Client) ArcAt(at ring.Position, timeout time.Duration, done func(ring.Arc, error)) (cancel func()) {
	return within(c, timeout,
		func(found func(courier.Delivery)) *courier.Errand { return c.courier.Locate(at, true, found) },
		func(d courier.Delivery) (ring.Arc, error) { return d.Cohort.Arc.Arc, nil }, done)
}
