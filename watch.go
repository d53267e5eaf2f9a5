package ringcohort

import (
	"context"
	"iter"
	"slices"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/local"
)

// Watch yields a key's proved state, found or not, and then each later state that it sees. Voters say when the key
// changes, so an idle watch costs little, and a client's watchers of one key share it. It may skip a brief
// state, and it never goes back. It waits out an arc that is unavailable, yields any other error last, and ends with the context.
func (c *Client) Watch(ctx context.Context, key string) iter.Seq2[Result, error] {
	return follow(ctx, c, unshared, func(tell func(Result, error)) *client.Watcher { return c.core.Watch(key, c.timeout, tell) })
}

// WatchGroup yields a group's changes since a cursor: the first page at once, even if it is empty, and then each as it comes.
// In all else it is like Watch.
func (c *Client) WatchGroup(ctx context.Context, group, cursor string) iter.Seq2[Changes, error] {
	return c.watchGroup(ctx, group, cursor, func(page Changes) Changes { return local.HideMarkers(unsharedPage(page)) })
}

func (c *Client) watchGroup(ctx context.Context, group, cursor string, own func(Changes) Changes) iter.Seq2[Changes, error] {
	return follow(ctx, c, own, func(tell func(Changes, error)) *client.Watcher {
		return c.core.WatchGroup(group, cursor, c.timeout, tell)
	})
}

func follow[T any](ctx context.Context, c *Client, own func(T) T, begin func(tell func(T, error)) *client.Watcher) iter.Seq2[T, error] {
	type news struct {
		state T
		err   error
	}
	return func(yield func(T, error) bool) {
		newest := make(chan news, 2) // a state, and an error
		var watcher *client.Watcher
		c.loop.Post(func() { watcher = begin(func(state T, err error) { newest <- news{state, err} }) })
		defer c.loop.Post(func() { watcher.Cancel() })
		for ctx.Err() == nil {
			select {
			case next := <-newest:
				if !yield(own(next.state), next.err) || next.err != nil {
					return
				}
				c.loop.Post(watcher.Next)
			case <-c.loop.Done():
				var none T
				yield(none, interrupted(client.CodeUnavailable, errClosed))
				return
			case <-ctx.Done():
			}
		}
	}
}

// unshared is a copy that its watcher may change.
func unshared(state Result) Result {
	state.Value, state.Items = slices.Clone(state.Value), slices.Clone(state.Items)
	for i := range state.Items {
		state.Items[i].Value = slices.Clone(state.Items[i].Value)
	}
	return state
}

func unsharedPage(page Changes) Changes {
	page.Entries, page.Deleted, page.Unreadable = slices.Clone(page.Entries), slices.Clone(page.Deleted), slices.Clone(page.Unreadable)
	for i := range page.Entries {
		page.Entries[i].Result = unshared(page.Entries[i].Result)
	}
	return page
}
