package ringcohort

import (
	"context"
	"iter"
	"slices"

	"github.com/lanternfield/ringcohort/internal/client"
)

// Watch yields a key's proved state, found or not, and then each later state that it sees. Voters say when the key
// changes, so an idle watch costs little, and a client's watchers of one key share it. It may skip a brief
// state, and it never goes back. It waits out an arc that is unavailable, yields any other error last, and ends with the context.
func (c *Client) Watch(ctx context.Context, key string) iter.Seq2[Result, error] {
	type news struct {
		state Result
		err   error
	}
	return func(yield func(Result, error) bool) {
		newest := make(chan news, 2) // a state, and an error
		var watcher *client.Watcher
		c.loop.Post(func() {
			watcher = c.core.Watch(key, c.timeout, func(state Result, err error) { newest <- news{state, err} })
		})
		defer c.loop.Post(func() { watcher.Cancel() })
		for ctx.Err() == nil {
			select {
			case next := <-newest:
				if !yield(unshared(next.state), next.err) || next.err != nil {
					return
				}
				c.loop.Post(watcher.Next)
			case <-c.loop.Done():
				yield(Result{}, interrupted(errClosed, nil, false))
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
