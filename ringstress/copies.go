package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort"
)

// These rounds make a copy take longer than the minute in which cohorts must settle. They need a ring of one cohort's peers and one arc.

const (
	slowRecords = 5000   // 7.5 MB
	uploadLimit = 20_000 // bytes a second, from each peer
)

// throttle fills the arc, and restarts every peer with a limit on its copies.
func (t *trial) throttle() *ringcohort.Client {
	db := get(ringcohort.Open(t.newApp("stock")))
	stock(db, slowRecords)
	for _, p := range t.live() {
		p.kill()
		t.start(p, "--upload-limit", fmt.Sprint(uploadLimit, "B"))
		t.identify(p)
		t.current([]*peer{p})
	}
	t.phase("copies are limited", 5)
	return db
}

// nearerPeer has peers join until one lies nearer the arc's centre than some voter. The others go at once.
func (t *trial) nearerPeer() *peer {
	distance := func(p *peer) uint64 { return min(p.position-1<<63, 1<<63-p.position) }
	for {
		voters, p := t.live(), t.join()
		if slices.ContainsFunc(voters, func(v *peer) bool { return distance(v) > distance(p) }) {
			return p
		}
		p.beginLeaving().kill()
	}
}

// copied waits until a peer holds the whole arc, and wants that to have taken as long as the limits demand.
func (t *trial) copied(p *peer, since time.Duration) {
	var s *status
	_, whole := until(8*time.Minute, func() bool {
		s = t.status(p)
		return s != nil && slices.ContainsFunc(s.Arcs, func(a arcStatus) bool { return !a.Copying && a.Bytes > 0 })
	})
	took := now() - since
	say("%v has its copy: %v, after %.0f s", p, whole, took.Seconds())
	t.expect("catches_up", whole, "%v after %v", p, took)
	least := time.Duration(slowRecords*1000/(uploadLimit*t.cohort)) * time.Second // no record is under 1 kB
	t.expect("uploads_keep_to_the_limit", took >= least, "%v copied in %v what needs %v", p, took, least)
}

// slowCopies kills a newcomer and its sources during a slow copy, and then has it take a dead voter's seat while f others are down.
func slowCopies(t *trial) {
	db := t.throttle()
	defer db.Close()
	newcomer, since := t.nearerPeer(), now()
	t.bear(fmt.Sprint(newcomer, " copies slowly"), 40)
	newcomer.kill()
	t.start(newcomer)
	sources := t.voters(t.f())
	each(sources, (*peer).kill)
	t.bear(fmt.Sprint("it restarts, and ", sources, " are down"), 24)
	each(sources, t.restart)
	from := now()
	t.copied(newcomer, since)
	t.e.Borne = append(t.e.Borne, span{"the rest of the copy", from, now()})

	founders := slices.DeleteFunc(t.voters(t.cohort), func(p *peer) bool { return p == newcomer || p.n < 2 })
	took, replaced := t.replace(founders[0])
	t.expect("absent_voters_are_replaced", replaced, "%v after %v", founders[0], took)
	down := founders[1:][:t.f()]
	each(down, (*peer).kill)
	t.phase(fmt.Sprint(down, " are down, so every answer needs ", newcomer), 0)
	t.intact(db, slowRecords)
	each(down, t.restart)
}

// lateCopy ends with the arrival of a nearer peer whose copy is slow.
func lateCopy(t *trial) {
	t.throttle().Close()
	t.phase(fmt.Sprint(t.nearerPeer(), " is nearer than a voter, and copies slowly"), 0)
}
