package txn

import (
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// vacant reports whether the arc's counts show that an app has no key here, so that a scan need not read other apps'.
// It is false where they cannot: a wrong true would leave keys out of a backup.
func (v *View) vacant(state kv.Reader, app wire.ID) bool {
	arc := v.At.Arc
	if past, ok := state.(pinned); ok {
		if past.pin.Bytes > 0 { // the counts are the present's
			return false
		}
		state = past.live
	}
	if state.Get(spaceUsage.key(arc.Start, app)) != nil {
		return false
	}
	var r recount
	if decode(state.Get(recountKey(arc)), &r.Recount); r.Depth != arc.Depth || !r.over() {
		return false
	}
	// An intent's keys are not counted yet, though its transaction may have been confirmed.
	end := v.Read + scanBytes
	return Intents(state, arc, nil, func(_ wire.Hash, request func() wire.Signed) bool {
		return v.Read < end && request().Txns[0].App != app
	}) == nil
}
