package commit

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// readsLapse is how long it takes the memos of reads to lapse.
const readsLapse = txn.MaxLife

const (
	// An arc counts at most a minute for each block, so one that is to forget on time needs a block every tickEvery.
	tickEvery = 50 * time.Second
	// forgetting is how long that must go on.
	forgetting = txn.Memory + txn.MaxLead + 5*txn.MaxLife
)

// keepTicking sees that an idle arc forgets what it now remembers: stored values, or requests that fill an app's room.
func (f *Finisher) keepTicking() {
	if f.Leads() {
		f.tidyUntil = f.host.Elapsed() + forgetting
		f.tidyAlarm.Within(tickEvery)
	}
}

// Tidy gets the items of deleted and trimmed lists removed, old pins and lapsed memos. A busy
// arc does that as it goes, but an idle one would keep them.
func (f *Finisher) Tidy() {
	waiting := f.Leads() && (f.swept || f.host.Elapsed() < f.tidyUntil || txn.HasReadMemos(f.state, f.arc) || txn.HasManyMemos(f.state, f.arc))
	f.swept = false
	if waiting {
		f.tidyAlarm.Within(tickEvery)
	}
	if f.tidying != nil || !waiting && !f.hasSlicesLeft() && !txn.HasPins(f.state, f.arc) && !txn.HasOldTombstones(f.state, f.arc, wire.TimeOf(f.host.Now())) {
		return
	}
	f.tidying = f.post.submit(f.arc.Start, txn.Unsigned(wire.StepForget, wire.Txn{ID: host.NewID(f.host)}), false, func(d courier.Delivery) {
		f.tidying = nil
		if d.Refusal == nil && f.hasSlicesLeft() {
			f.Tidy()
		}
	})
}

// hasSlicesLeft reports whether the arc has work that each chore does a little of.
func (f *Finisher) hasSlicesLeft() bool {
	return txn.HasDeadItems(f.state, f.arc) || txn.BuildsIndex(f.state, f.arc)
}
