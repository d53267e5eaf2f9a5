package courier

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// pageWait is how long a page may take before the next sender is asked too. It grows with each miss.
	pageWait  = 2 * time.Second
	maxMisses = 5
	// These bound what waits for lineages: from one key, and from all peers or all clients.
	maxWaitersOfOne = 128
	maxWaiters      = 1024
	// maxKeptBytes is more than any true Located has beside its checkpoints, if it has one link or is short.
	maxKeptBytes = 64 << 10
)

// pull gets one cohort's lineage from those who have named it, one of them at a time.
type pull struct {
	courier *Courier
	cohort  wire.Hash
	sources []*source
	// misses counts the waits that have run out since the last page, and slow all that have.
	misses, slow int
	alarm        *host.Alarm
}

type source struct {
	host.Addr
	lineage.Transfer
	// asks counts the requests for its present page.
	asks int
	// askedShort says that the last of them allowed bridges.
	askedShort bool
	waiters    []func()
}

// Pull asks one who has named a cohort of an arc for its proof, and calls then once the cohort is
// known or that sender has failed. It reports false, and does nothing, if too much is waiting.
func (c *Courier) Pull(from host.Addr, cohort wire.Hash, arc ring.Arc, then func()) bool {
	return c.pull(from, lineage.Transfer{Cohort: cohort, Arc: arc, Wants: wire.WantsShort}, then)
}

func (c *Courier) pull(from host.Addr, x lineage.Transfer, then func()) bool {
	p := c.await(from, x, then)
	if p != nil && !p.begun() {
		p.ask(p.sourceAt(from))
	}
	return p != nil
}

// PullLater is Pull that first gives a lookup of the arc time to bring the cohort, or one near it.
func (c *Courier) PullLater(from host.Addr, cohort wire.Hash, arc ring.Arc, then func()) bool {
	return c.await(from, lineage.Transfer{Cohort: cohort, Arc: arc, Wants: wire.WantsShort}, then) != nil
}

func (c *Courier) await(from host.Addr, x lineage.Transfer, then func()) *pull {
	own, all := 0, 0
	for _, p := range c.pulls {
		for _, s := range p.sources {
			if (s.Link == 0) == (from.Link == 0) {
				all += len(s.waiters)
			}
			if s.ID == from.ID {
				own += len(s.waiters)
			}
		}
	}
	if own >= maxWaitersOfOne || all >= maxWaiters {
		return nil
	}
	p := c.pullOf(x.Cohort)
	if p == nil {
		p = &pull{courier: c, cohort: x.Cohort}
		p.alarm = host.NewAlarm(c.host, p.missed)
		p.alarm.Within(2 * pageWait)
		c.pulls = append(c.pulls, p)
	}
	s := p.sourceAt(from)
	if s == nil {
		s = &source{Addr: from, Transfer: x}
		p.sources = append(p.sources, s)
	} else if x.Wants == wire.WantsLineage {
		s.FallBack()
	}
	s.waiters = append(s.waiters, then)
	return p
}

func (c *Courier) pullOf(cohort wire.Hash) *pull {
	if i := slices.IndexFunc(c.pulls, func(p *pull) bool { return p.cohort == cohort }); i >= 0 {
		return c.pulls[i]
	}
	return nil
}

func (p *pull) sourceAt(addr host.Addr) *source {
	if i := slices.IndexFunc(p.sources, func(s *source) bool { return s.ID == addr.ID && s.Link == addr.Link }); i >= 0 {
		return p.sources[i]
	}
	return nil
}

func (p *pull) begun() bool {
	return slices.ContainsFunc(p.sources, func(s *source) bool { return s.asks > 0 })
}

func (p *pull) ask(s *source) {
	s.asks, s.askedShort = s.asks+1, s.Wants == wire.WantsShort
	p.courier.send(s.Addr, p.courier.directory.Ask(&s.Transfer), p.slow > 0)
	p.alarm.Clear()
	p.alarm.Within(pageWait * time.Duration(1+min(p.slow, maxMisses)))
}

// next is the latest sender of those that have been asked least, and a peer if it can be, since an app
// can make any number of keys.
func (p *pull) next() (next *source) {
	for _, s := range p.sources {
		if next == nil || s.asks < next.asks || s.asks == next.asks && (s.Link == 0 || next.Link != 0) {
			next = s
		}
	}
	return next
}

func (p *pull) missed() {
	if p.begun() {
		p.misses, p.slow = p.misses+1, p.slow+1
	}
	if p.misses > maxMisses || !slices.ContainsFunc(p.sources, func(s *source) bool { return !p.courier.directory.Has(&s.Transfer) }) {
		p.release(p.sources...)
	} else {
		p.ask(p.next())
	}
}

// release gives up some senders, and lets what waits on them go on.
func (p *pull) release(sources ...*source) {
	p.sources = slices.DeleteFunc(slices.Clone(p.sources), func(s *source) bool { return slices.Contains(sources, s) })
	if c := p.courier; len(p.sources) == 0 {
		p.alarm.Close()
		c.pulls = slices.DeleteFunc(c.pulls, func(other *pull) bool { return other == p })
	} else if !p.begun() {
		p.ask(p.next())
	}
	for _, s := range sources {
		for _, then := range s.waiters {
			then()
		}
	}
}

// TakePage takes the answer to a pull, from a peer or a client.
func (c *Courier) TakePage(from host.Addr, page *wire.LineagePage) {
	p := c.pullOf(page.Cohort)
	if p == nil {
		return
	}
	// A client's answer may come by another link than its request did.
	i := slices.IndexFunc(p.sources, func(s *source) bool { return s.ID == from.ID && s.asks > 0 })
	if i < 0 {
		return
	}
	s := p.sources[i]
	switch cohort, err := c.directory.LearnPage(&s.Transfer, page.Lineage); {
	case errors.Is(err, lineage.ErrRepeated):
	case err != nil && s.askedShort && lineage.Bridged(page.Lineage) && !c.directory.Has(&s.Transfer):
		s.FallBack()
		p.ask(s)
	case err != nil:
		p.release(s)
	case cohort == nil:
		s.asks, p.misses = 0, 0
		p.ask(s)
	default:
		c.learnt(cohort)
	}
}

// learnt ends the pull of a cohort that is now known, and begins those that waited for its arc.
func (c *Courier) learnt(cohort *lineage.Proved) {
	if p := c.pullOf(cohort.ID); p != nil {
		p.release(p.sources...)
	}
	for _, p := range c.pulls {
		if s := p.next(); !p.begun() && s.Arc.Overlaps(cohort.Arc.Arc) {
			p.ask(s)
		}
	}
}

// PullRest calls take with a message, after pulling the rest of its lineage if that was cut to its end,
// or all of it if its bridges will not do.
func (c *Courier) PullRest(from host.Addr, m *wire.Located, take func(*wire.Located)) {
	if m.Lineage != nil && c.directory.LacksRest(m.Lineage) {
		kept, proof := *m, m.Lineage
		kept.Lineage = &wire.Lineage{Links: proof.Links, Cohort: proof.Cohort} // its checkpoints are adopted
		kept = *wire.Own(new(kept), m.Msgsize())
		x := lineage.Transfer{Cohort: proof.Cohort.Hash(), Arc: proof.Cohort.Arc.Arc, Wants: c.directory.Wants(&proof.Cohort)}
		if kept.Msgsize() <= maxKeptBytes && c.pull(from, x, func() { take(&kept) }) {
			return
		}
	}
	take(m)
}
