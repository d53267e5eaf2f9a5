package ringcohort

import (
	"context"
	"time"

	"github.com/lanternfield/ringcohort/internal/local"
)

// Changes reads a page of the keys of a group that were written or deleted since a cursor, each with its present state.
// The empty cursor gives all its keys, and a limit of 0 is the default. A cursor is good in any client of the app.
func (c *Client) Changes(ctx context.Context, group, cursor string, limit int) (Changes, error) {
	return c.changes(ctx, group, cursor, limit, true)
}

func (c *Client) changes(ctx context.Context, group, cursor string, limit int, values bool) (Changes, error) {
	page, err := c.allChanges(ctx, group, cursor, limit, values)
	return local.HideMarkers(page), err
}

// allChanges has the markers of local copies too.
func (c *Client) allChanges(ctx context.Context, group, cursor string, limit int, values bool) (Changes, error) {
	return call(ctx, c, func(timeout time.Duration, done func(Changes, error)) func() {
		return c.core.Changes(group, cursor, limit, values, timeout, done)
	})
}

// Names is List, or Scan if the group is empty, but leaves out the values.
func (c *Client) Names(ctx context.Context, group, cursor string, limit int) (Page, error) {
	return c.list(ctx, group, func(timeout time.Duration, done func(Page, error)) func() {
		return c.core.Names(group, cursor, limit, timeout, done)
	})
}

// list leaves the markers of local copies out of a group's page. A scan has them.
func (c *Client) list(ctx context.Context, group string, begin func(time.Duration, func(Page, error)) func()) (Page, error) {
	page, err := call(ctx, c, begin)
	if group != "" {
		dropKeys(&page, local.IsMarker)
	}
	return page, err
}

// GroupUsage reads the room that a group's keys take.
func (c *Client) GroupUsage(ctx context.Context, group string) (Usage, error) {
	return call(ctx, c, func(timeout time.Duration, done func(Usage, error)) func() {
		return c.core.GroupUsage(group, timeout, done)
	})
}
