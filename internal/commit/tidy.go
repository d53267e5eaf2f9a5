package commit

import (
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// readsLapse is how long it takes the memos of reads to lapse.
const readsLapse = txn.MaxLife

// Tidy gets the items of deleted and trimmed lists removed, and the memos of past reads. A busy arc
// does that as it goes, but an idle one would keep them.
func (f *Finisher) Tidy() {
	reads := txn.HasReadMemos(f.state, f.arc)
	if reads {
		f.tidyAlarm.Within(readsLapse)
	}
	if f.tidying != nil || !reads && !txn.HasDeadItems(f.state, f.arc) {
		return
	}
	f.tidying = f.post.submit(f.arc.Start, txn.Unsigned(wire.StepForget, wire.Txn{ID: host.NewID(f.host)}), false, func(d courier.Delivery) {
		f.tidying = nil
		if d.Refusal == nil && txn.HasDeadItems(f.state, f.arc) {
			f.Tidy()
		}
	})
}
