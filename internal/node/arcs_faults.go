package node

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// An arc whose records or blocks cannot be run costs the peer that holding, and nothing more.

// faultPause is how long such a holding stays closed if no copy is on its way to mend it.
const faultPause = 30 * time.Second

// contain is deferred by each event. It stops the holding that a *txn.Fault names.
func (as *arcs) contain() {
	cause := recover()
	if cause == nil {
		return
	}
	fault, ok := txn.FaultOf(cause)
	if !ok {
		panic(cause)
	}
	if as.Faulted != nil {
		as.Faulted(fault)
	}
	as.Log.Error("an arc's data cannot be run; copying it again. If this recurs, check the memory and tell the stewards", "why", fault)
	for _, h := range as.overlapping(fault.Arc) {
		if h.copy == nil || h.whole() {
			as.suspend(h)
		}
	}
}

// suspend closes a replica, and keeps its data and its promises until a copy replaces them. Every
// voter may have met the same fault, and then none can vouch for a copy, so it also tries again.
func (as *arcs) suspend(h *holding) {
	if h.replacement == nil {
		h.replacement = &replacement{arcs: as, holding: h, cohort: h.cohort}
	}
	r := h.replacement
	r.rotten = true
	r.closeReplica()
	if h.copy == nil {
		as.replace(h, r.cohort)
	}
	var retry func()
	retry = func() {
		switch {
		case h.replacement != r || h.copy == nil:
		case h.copy.Vouched():
			as.Host.After(faultPause, retry)
		default:
			r.rotten = false
			r.Resume()
		}
	}
	as.Host.After(faultPause, retry)
}

func (as *arcs) contained(event func()) func() {
	return func() {
		defer as.contain()
		event()
	}
}

// containedHost and containedDisk run the node's timers and syncs under contain.
type (
	containedHost struct {
		host.Host
		arcs *arcs
	}
	containedDisk struct {
		kv.Disk
		arcs  *arcs
		syncs *syncWatch
	}
)

func (c containedHost) After(wait time.Duration, fire func()) host.Timer {
	due := c.Elapsed() + max(wait, 0)
	return c.Host.After(wait, func() {
		defer c.arcs.contain()
		c.arcs.book.Rang(due)
		fire()
	})
}

func (c containedDisk) AfterSync(done func()) {
	c.Disk.AfterSync(c.syncs.await(c.arcs.book.TimeSync(c.arcs.contained(done))))
}
