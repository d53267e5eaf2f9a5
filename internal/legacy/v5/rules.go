// Package v5 is rules 3, 4 and 5, as versions 0.1, 0.2 and 0.3 ran them. It is frozen: see package legacy.
package v5

import (
	"errors"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Limits on what users send and store.
const (
	// sealBytes is what sealing may add to a value or a key's name.
	sealBytes = 64
	maxKeys   = 128
	// maxOps bounds a transaction's ops, and also its checks.
	maxOps = 512
	// maxTxnBytes bounds the values that a transaction writes, and those that one arc returns
	// to it, before sealing.
	maxTxnBytes   = 4 << 20
	maxGroupBytes = 256 << 20
	defaultPage   = 100
	maxPage       = 1000
)

const (
	// memory is how long a request id's outcome is kept, at least.
	memory = time.Hour
	// maxLife is how far ahead of a block's time an attempt's deadline may be.
	maxLife = time.Minute
	// maxLead is how long after a request is made its attempts may be dated, by the ring's time.
	maxLead = memory / 2
	// maxSkew is how far apart the times may be that voters with true clocks accept for one block.
	maxSkew = 6 * time.Minute
)

// Context is where and when a block runs. Time never goes back before Settled, and Height never repeats.
type Context struct {
	Arc    ring.Arc
	Rules  uint32
	Height uint64
	Time   wire.Time
	// Began is the time at which the epoch began.
	Began wire.Time
	Tally wire.Tally
	// Full makes writes that would grow the arc fail.
	Full bool
}

func (c *Context) rules3() bool { return c.Rules < 4 }

func (c *Context) rules5() bool { return c.Rules >= 5 }

// Effect is what a block came to: one Result for each ticket, in order, and the new Tally.
type Effect struct {
	Results []wire.Result
	Tally   wire.Tally
}

// ErrTooMuchWork means that a block goes on after it should have ended.
var ErrTooMuchWork = errors.New("it reads or writes too much")
