package search

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Sweep plays seeds on every core until they run out or the context ends, and gives how many it
// played. It calls found for one finding at a time.
func (g *Game) Sweep(ctx context.Context, first, seeds uint64, found func(*Finding)) (played uint64) {
	var group errgroup.Group
	var reporting sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	for ; played < seeds && ctx.Err() == nil; played++ {
		seed := first + played
		group.Go(func() error {
			if finding := g.Try(seed); finding != nil {
				reporting.Lock()
				defer reporting.Unlock()
				found(finding)
			}
			return nil
		})
	}
	_ = group.Wait() // no run returns an error
	return played
}
