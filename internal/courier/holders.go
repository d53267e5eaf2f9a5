package courier

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A stored cohort is of little use without its members' addresses, so the directory keeps those beside it.

// recallHolders begins a new route from what was stored.
func (r *route) recallHolders() {
	for i, hint := range r.courier.directory.Holders(r.cohort.Arc.Start) {
		voter := r.seatOf(hint.ID)
		if voter&r.public == 0 {
			continue
		}
		if peer := r.contact(voter); peer.Addr == "" {
			peer.suggest(hint.Addr)
		}
		if i == 0 {
			r.lead = slices.Index(r.turns, uint8(voter.lowest()))
		}
	}
}

// noteHolders follows news of the addresses, or of who coordinates.
func (r *route) noteHolders() {
	var holders []wire.Hint
	for i := range r.turns {
		peer := r.contact(seat(int(r.turns[(r.lead+i)%len(r.turns)])))
		if addr := r.courier.book.addr(peer.ID).Dial; addr != "" {
			holders = append(holders, wire.Hint{ID: peer.ID, Addr: addr})
		}
	}
	r.courier.directory.NoteHolders(r.cohort.ID, holders)
}

// forgetRecalled lets a holder's proof displace a later cohort that is known only from an earlier run. The ring may
// have been restored since, and a client must be no worse off than if it had remembered nothing.
func (c *Courier) forgetRecalled(m *wire.Located, proved *lineage.Proved, from wire.Key) {
	newest := c.directory.At(m.Position)
	if newest != nil && newest.ID != proved.ID && m.Holds && proved.Has(from) && c.directory.Recalled(newest.ID) && c.routeTo(newest).provedAt() == 0 {
		c.directory.Forget(newest.Arc.Arc)
		c.directory.Add(proved)
	}
}
