package v7

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Forgetting a request id, refusing a late attempt without a trace and certifying a horizon are safe
// only if time never goes back. But a block's time comes from clocks, which may all be wrong for a
// while. So those acts go by the arc's settled time, and a block's time may go back as far as that.
// The settled time follows small steps at once, and a leap only when the new time has lasted.

const (
	smallStep = time.Minute
	// MaxProbation delays erasure too. A leap must last a quarter of its length, up to that.
	MaxProbation = 2 * time.Hour
)

// upkeep is a working copy of the arc's wire.Upkeep.
type upkeep struct {
	wire.Upkeep
	key    []byte
	stored int
}

func loadUpkeep(state kv.Reader, at *Context) upkeep {
	u := upkeep{Upkeep: wire.Upkeep{Settled: at.Began}, key: upkeepKey(at.Arc)}
	value := state.Get(u.key)
	decode(value, &u.Upkeep)
	u.stored = storedBytes(u.key, value)
	return u
}

// Settled is the earliest time that a block may have. state and at are its parent's.
func Settled(state kv.Reader, at Context) wire.Time {
	return loadUpkeep(state, &at).Settled
}

// pass takes in a block's time.
func (u *upkeep) pass(now wire.Time) {
	if now < u.Leapt {
		u.Leapt = 0
	}
	if u.Leapt != 0 && now >= min(u.Leapt+(u.Leapt-u.Settled)/4, u.Leapt.Add(MaxProbation)) {
		u.Settled, u.Leapt = u.Leapt, 0
	}
	switch {
	case u.Leapt != 0:
	case now > u.Settled.Add(smallStep):
		u.Leapt = now
	default:
		u.Settled = max(u.Settled, now)
	}
}

func (b *block) openUpkeep() {
	b.upkeep = loadUpkeep(b.layer.Layer, &b.Context)
	b.upkeep.pass(b.Time)
	b.Time = max(b.Time, b.upkeep.Settled)
}

func (b *block) saveUpkeep() {
	u := &b.upkeep
	u.Spent = b.whileFull(u.Spent)
	b.set(u.key, u.stored, b.encode(&u.Upkeep))
}
