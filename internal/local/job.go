package local

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/nap"
)

// job is work that runs when it is wanted, one run at a time.
type job struct {
	copy   *Copy
	run    func(context.Context) error
	wanted nap.Bell
	turn   chan struct{}
	// problem is the last run's. The copy's mutex guards it.
	problem error
}

func (c *Copy) newJob(run func(context.Context) error) job {
	return job{copy: c, run: run, wanted: nap.NewBell(), turn: make(chan struct{}, 1)}
}

func (j *job) do(ctx context.Context) error {
	select {
	case j.turn <- struct{}{}:
		defer func() { <-j.turn }()
	case <-ctx.Done():
		return &client.Error{Code: client.CodeUnavailable, Message: "the local copy is still waiting for the ring", Cause: ctx.Err()}
	}
	err := j.run(ctx)
	j.copy.peek(func() {
		if ctx.Err() == nil && (err != nil || j.problem != nil) {
			if j.problem = err; err == nil {
				announce(&j.copy.mended)
			}
			announce(&j.copy.changed)
		}
	})
	return err
}

func (j *job) serve() {
	for {
		select {
		case <-j.wanted:
			j.copy.persist(j.do)
		case <-j.copy.life.Done():
			return
		}
	}
}

// maxPauses bounds the pause between tries, in the client's timeouts.
const maxPauses = 6

// persist tries until it succeeds or the copy ends.
func (c *Copy) persist(try func(context.Context) error) {
	for pause := c.ring.Timeout / 8; try(c.life) != nil; pause = min(2*pause, maxPauses*c.ring.Timeout) {
		var mended <-chan struct{}
		c.peek(func() { mended = c.mended })
		select {
		case <-mended:
		case <-time.After(pause/2 + rand.N(pause/2+1)):
		case <-c.life.Done():
			return
		}
	}
}
