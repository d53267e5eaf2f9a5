package overlay

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	jurors     = 3
	juryPool   = 8 // drawn at random from this many, so that no fixed pair of liars decides
	maxWaiters = 128
)

// jury is the public peers that were asked about a peer that cannot be dialled.
type jury struct {
	awaited     []wire.Key
	alive, dead int
}

// leansAlive decides a check that ran out of time before a majority had answered. One juror can
// keep a peer up, but cannot bring up one that may have left long ago.
func (e *entry) leansAlive() bool {
	j := e.check.jury
	return j != nil && j.alive >= j.dead && (j.alive > 1 || j.alive > 0 && e.state == up)
}

func (d *detector) empanel(about *entry) *jury {
	near := d.table.self.position
	if about.placed {
		near = about.position
	}
	pool := d.table.closest(near, juryPool, (*entry).livePublic)
	d.host.Rand().Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	j, inquiry := &jury{}, &wire.Inquiry{ID: about.id}
	for _, juror := range pool[:min(len(pool), jurors)] {
		j.awaited = append(j.awaited, juror.id)
		d.host.Send(juror.to(), inquiry)
	}
	return j
}

// onInquiry answers from this peer's own links, and stays silent if it cannot tell.
func (d *detector) onInquiry(from host.Sender, m *wire.Inquiry) {
	e := d.table.byID[m.ID]
	testify := func(alive bool) { d.host.Send(from.Addr, &wire.Finding{ID: m.ID, Alive: alive}) }
	switch {
	case e == nil || e == d.table.self:
	case e.linked && d.now()-e.heard < roundEvery:
		testify(true)
	case e.state == down:
		testify(false)
	case e.reachable() || e.check != nil && e.check.jury == nil:
		d.probe(e)
		if len(e.check.waiters) < maxWaiters {
			e.check.waiters = append(e.check.waiters, testify)
		}
	}
}

func (d *detector) onFinding(from host.Sender, m *wire.Finding) {
	e := d.table.byID[m.ID]
	if e == nil || e.check == nil || e.check.jury == nil {
		return
	}
	j := e.check.jury
	i := slices.Index(j.awaited, from.ID)
	if i < 0 {
		return
	}
	j.awaited = slices.Delete(j.awaited, i, i+1)
	if m.Alive {
		j.alive++
	} else {
		j.dead++
	}
	switch {
	case j.alive >= j.dead+len(j.awaited):
		d.markUp(e)
	case j.dead > j.alive+len(j.awaited):
		d.markDown(e)
	}
}
