package mobile

import (
	"context"
	"encoding/json"

	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// Watcher is what an app implements to hear of a key. Calls come one at a time, and not on the main thread.
type Watcher interface {
	// Changed gets the key's state as the JSON result of a get: first the present one, and then later ones.
	Changed(state string)
	// Failed is the last call, if there is an error that waiting cannot mend or the client is closed.
	Failed(problem string)
}

// Watch is a key that is being watched.
type Watch struct{ stop context.CancelFunc }

// Watch follows a key until Stop. It returns at once.
func (c *Client) Watch(key string, watcher Watcher) (*Watch, error) {
	if watcher == nil {
		return nil, coded(txnjson.Invalid("a watch needs a watcher"))
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for got, err := range c.db.Watch(ctx, key) {
			var state []byte
			if err == nil {
				state, err = json.Marshal(txnjson.Got(key, got))
			}
			if err != nil {
				watcher.Failed(coded(err).Error())
				return
			}
			watcher.Changed(string(state))
		}
	}()
	return &Watch{stop}, nil
}

// Stop ends the watch. It does not wait, so a Watcher may call it, and one more call may be on its way.
func (w *Watch) Stop() { w.stop() }
