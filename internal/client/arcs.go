package client

import (
	"sync"
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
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

// ScannedTo is the position at which a page's Next goes on.
func ScannedTo(next string) ring.Position {
	from, _ := parseCursor(next)
	return from.at
}

// NewLocator gives a Position for other goroutines. Any of those may call it.
func (c *Client) NewLocator() func(key string) ring.Position {
	var mu sync.Mutex
	keys := newKeyring(c.file)
	return func(key string) ring.Position {
		mu.Lock()
		defer mu.Unlock()
		return keys.position(key)
	}
}

func (k *keyring) position(key string) ring.Position {
	if record, ok := ParseRecord(key); ok && k.members != nil {
		return k.recordName(record).Position(k.app)
	}
	return wire.Name{Group: k.group(groupOf(key))}.Position(k.app)
}

// ArcAt finds the arc that holds a position now.
func (c *Client) ArcAt(at ring.Position, timeout time.Duration, done func(ring.Arc, error)) (cancel func()) {
	return within(c, timeout,
		func(found func(courier.Delivery)) *courier.Errand { return c.courier.Locate(at, true, found) },
		func(d courier.Delivery) (ring.Arc, error) { return d.Cohort.Arc.Arc, nil }, done)
}
