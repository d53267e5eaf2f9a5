package ringcohort

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// SortedAmid is Sorted, and calls before ahead of each read of changes.
func (c *Client) SortedAmid(ctx context.Context, group string, r Range, before func(values bool)) (Page, error) {
	return c.sortedBy(ctx, group, r, func(cursor string, values bool) (Changes, error) {
		before(values)
		return c.changes(ctx, group, cursor, MaxPageItems, values)
	})
}

// SortedAround is Sorted, and calls between both before and after each read of changes.
func (c *Client) SortedAround(ctx context.Context, group string, between func()) (Page, error) {
	return c.sortedBy(ctx, group, Range{}, func(cursor string, values bool) (Changes, error) {
		between()
		defer between()
		return c.changes(ctx, group, cursor, MaxPageItems, values)
	})
}

func TestSortedEndsThoughItsGroupChangesFasterThanItsLine(t *testing.T) {
	for name, endless := range map[string]func(read int, values bool) Changes{
		"while listing":      func(int, bool) Changes { return Changes{More: true} },
		"in names after it":  func(read int, _ bool) Changes { return Changes{More: read > 1} },
		"in values after it": func(read int, values bool) Changes { return Changes{More: values, Reset: read == 2} },
	} {
		t.Run(name, func(t *testing.T) {
			c, reads := &Client{timeout: time.Millisecond}, 0
			_, err := c.sortedBy(t.Context(), "g", Range{}, func(_ string, values bool) (Changes, error) {
				reads++
				require.Less(t, reads, 3000)
				time.Sleep(10 * time.Microsecond)
				return endless(reads, values), nil
			})
			require.ErrorIs(t, err, ErrUnavailable)
		})
	}
}
