package commit

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// UnsettledWrite is all that is needed to withdraw a write that may yet apply.
type UnsettledWrite struct {
	ID wire.ID `json:"id"`
	// Attempt and Deadline cover all of its attempts.
	Attempt  uint32    `json:"attempt"`
	Deadline wire.Time `json:"deadline"`
	// Places has a key at each of its positions, in their order.
	Places  []wire.Name `json:"places"`
	Changes []wire.Name `json:"changes"`
}

// Unsettled is what a driver that has stopped leaves for the next, by source. Its own writes, which include those that
// were under way, have none unless they were noted.
func (d *Driver) Unsettled() map[string][]UnsettledWrite {
	left, met := map[string][]UnsettledWrite{}, map[*unsettled]bool{}
	for _, key := range d.exposed {
		if u := key.write; !met[u] && !d.hasOutlasted(key) {
			w := UnsettledWrite{ID: u.id, Attempt: u.attempt, Deadline: u.deadline, Places: u.names}
			for _, changed := range u.keys {
				w.Changes = append(w.Changes, changed.name)
			}
			met[u], left[u.source] = true, append(left[u.source], w)
		}
	}
	for r := range d.running {
		if w := r.asUnsettled(); len(w.Changes) > 0 {
			left[r.note] = append(left[r.note], w)
		}
	}
	return left
}

// hasOutlasted reports whether a key's arc is too far past a write's deadline to go back to it.
func (d *Driver) hasOutlasted(key *exposedKey) bool {
	cohort := d.post.cohortAt(key.at)
	if cohort == nil || d.clock.readings[cohort.Arc.Arc] == nil {
		return false
	}
	return min(d.clock.readings[cohort.Arc.Arc].time, CallNow(d.host).wall) > key.write.deadline.Add(txn.MaxProbation)
}

// RecallUnsettled takes an earlier driver's writes. It takes none, and reports false, if they are another app's.
func (d *Driver) RecallUnsettled(source string, app wire.ID, writes []UnsettledWrite) bool {
	if app != d.grant.Card.App || slices.ContainsFunc(writes, func(w UnsettledWrite) bool { return len(w.Places) == 0 }) {
		return false
	}
	for _, w := range writes {
		d.expose(source, w).recalled = true
	}
	return true
}

func (d *Driver) mayWithdraw(w UnsettledWrite) bool {
	return w.ID == txn.OwnID(d.grant, w.ID) && !slices.ContainsFunc(w.Places, func(name wire.Name) bool {
		t := txn.Withdrawal(d.grant.Card.App, w.ID, name, 0, 0)
		t.Acting = d.grant.Acting()
		return txn.Permits(d.grant, &t) != nil
	})
}
