// Package v7 is rules 6 and 7, as versions 0.4 and 0.5 ran them. It is frozen: see package legacy.
package v7

import (
	"errors"
	"time"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Limits on what users send and store.
const (
	// SealBytes is what sealing may add to a value or a key's name.
	SealBytes = 64
	MaxKeys   = 128
	// MaxOps bounds a transaction's ops, and also its checks.
	MaxOps = 512
	// MaxTxnBytes bounds the values that a transaction writes, and those that one arc returns
	// to it, before sealing.
	MaxTxnBytes   = 4 << 20
	MaxGroupBytes = 256 << 20
	DefaultPage   = 100
	MaxPage       = 1000
)

const (
	// Memory is how long a request id's outcome is kept, at least.
	Memory = time.Hour
	// MaxLife is how far ahead of a block's time an attempt's deadline may be.
	MaxLife = time.Minute
	// MaxLead is how long after a request is made its attempts may be dated, by the ring's time.
	MaxLead = Memory / 2
	// MaxSkew is how far apart the times may be that voters with true clocks accept for one block.
	MaxSkew = 6 * time.Minute
)

// Context is where and when a block runs. Time never goes back before Settled, and Height never repeats.
type Context struct {
	Arc ring.Arc
	// Rules is the version that the arc's cohort names.
	Rules  uint32
	Height uint64
	Time   wire.Time
	// Began is the time at which the epoch began.
	Began wire.Time
	Tally wire.Tally
	// Full makes writes that would grow the arc fail.
	Full bool
	// Clocks is what keys expire by.
	Clocks wire.Clocks
}

// rules6 marks each place that computes what version 0.4 did, faults included.
func (c *Context) rules6() bool { return c.Rules == 6 }

// Effect is what a block came to: one Result for each ticket, in order, and the new Tally.
type Effect struct {
	Results []wire.Result
	Tally   wire.Tally
}

// ErrTooMuchWork means that a proposed block goes on after it should have ended.
var ErrTooMuchWork = errors.New("it reads or writes too much")
