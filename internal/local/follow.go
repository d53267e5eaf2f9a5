package local

import (
	"context"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
)

// from is the cursor to go on from. A file with other secrets begins again, since it may unseal what the last could not.
func (c *Copy) from() string {
	if c.log.secrets != c.place.Secrets {
		return ""
	}
	return c.log.cursor
}

// fetch brings the copy to an instant since the call.
func (c *Copy) fetch(ctx context.Context) error {
	var first time.Time
	for began, tries := time.Now(), 0; ; tries++ {
		var cursor string
		var includes uint64
		var asOf time.Time
		if err := c.read(func() error { cursor, includes, asOf = c.from(), c.log.lastSaved(), c.log.asOf; return nil }); err != nil {
			return err
		}
		if tries == 0 {
			first = asOf
		} else if asOf != first && asOf.After(began) && includes == 0 { // another tab has done it
			return nil
		}
		asked := time.Now()
		changes, err := c.ring.Changes(ctx, cursor)
		if err != nil {
			return err
		}
		if added, err := c.takePage(cursor, changes, asked, includes); err != nil || added && !changes.More {
			return err
		}
	}
}

// takePage reports false if another tab has gone on from that cursor first.
func (c *Copy) takePage(cursor string, changes client.Changes, asked time.Time, includes uint64) (bool, error) {
	number, err := c.update(func() (*event, error) {
		if c.from() != cursor {
			return nil, nil
		}
		p := &page{cursor: changes.Cursor, secrets: c.place.Secrets, reset: changes.Reset || cursor == "", more: changes.More, asked: asked.Truncate(time.Millisecond), includes: includes}
		for _, key := range changes.Deleted {
			p.rows = append(p.rows, row{key: key})
		}
		for i := range changes.Entries {
			if entry := &changes.Entries[i]; !IsMarker(entry.Key) {
				p.rows = append(p.rows, rowOf(entry))
			} else if m, own := markerIn(&entry.Result, c.ring.Self); own && entry.Key == markerKey(c.place.Group, c.log.marker) {
				p.through = m.Through
			}
		}
		keys, err := c.namesOf(changes.Unreadable)
		for _, key := range keys {
			p.rows = append(p.rows, row{key: key, kind: unreadable})
		}
		return &event{page: p}, err
	})
	return number != 0, err
}

// namesOf leaves out the keys whose names neither the page nor the copy has.
func (c *Copy) namesOf(spoilt []client.Unreadable) (keys []string, err error) {
	nameless := map[string]bool{}
	for _, one := range spoilt {
		if one.Key == "" {
			nameless[one.Blinded] = true
		} else if !IsMarker(one.Key) {
			keys = append(keys, one.Key)
		}
	}
	named := func(rows []row) {
		for i, blinded := range c.ring.Blind(keysIn(rows)) {
			if nameless[blinded] {
				keys = append(keys, rows[i].key)
			}
		}
	}
	for i := 0; len(nameless) > 0 && i < len(c.log.table) && err == nil; i++ {
		var rows []row
		rows, err = c.log.table[i].open(c.log.sealer)
		named(rows)
	}
	for i := 0; len(nameless) > 0 && i < len(c.log.staged); i++ {
		named(slices.DeleteFunc(slices.Clone(c.log.staged[i].rows), func(r row) bool { return r.kind == "" }))
	}
	return keys, err
}

func keysIn(rows []row) []string {
	keys := make([]string, len(rows))
	for i := range rows {
		keys[i] = rows[i].key
	}
	return keys
}

// watch takes each page that the ring has, and has fetch confirm it, since only that can date the copy.
func (c *Copy) watch(ctx context.Context) error {
	if err := c.fetching.do(ctx); err != nil {
		return err
	}
	var cursor string
	c.peek(func() { cursor = c.from() })
	for changes, err := range c.ring.Watch(ctx, cursor) {
		if err == nil && changes.Cursor != cursor {
			_, err = c.takePage(cursor, changes, time.Time{}, 0)
			c.fetching.wanted.Ring()
		}
		if err != nil {
			return err
		}
		cursor = changes.Cursor
	}
	return ctx.Err()
}
