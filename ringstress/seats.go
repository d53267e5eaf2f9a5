package main

import (
	"fmt"
	"slices"
	"time"
)

// These rounds are about who has a seat. They need a ring of one arc.

// seatsOf counts the seats that some peers have.
func (t *trial) seatsOf(peers []*peer) (seats int) {
	for _, c := range t.arcs() {
		seats += len(slices.DeleteFunc(t.named(c.Voters), func(p *peer) bool { return !slices.Contains(peers, p) }))
	}
	return seats
}

func (t *trial) changesSince(from time.Duration) (n float64) {
	t.note(func(e *evidence) { n = float64(e.changes(1, settle{From: from, To: never})) })
	return n
}

// copying gives those of some peers that say that their copies have not ended.
func (t *trial) copying(peers []*peer) []*peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool {
		s := t.status(p)
		return s == nil || !slices.ContainsFunc(s.Arcs, func(a arcStatus) bool { return a.Copying })
	})
}

// noStandby loses f voters, with no standby, and has newcomers copy for minutes. The lost voters must keep their seats meanwhile,
// so that their return ends an outage. Once the copies end, the newcomers take those seats.
func noStandby(t *trial) {
	db := t.throttle()
	defer db.Close()
	founders := slices.DeleteFunc(t.voters(t.cohort), func(p *peer) bool { return p.n < 2 })
	lost, others := founders[:t.f()], founders[t.f():]
	each(lost, (*peer).kill)
	var newcomers []*peer
	for range lost {
		newcomers = append(newcomers, t.join())
	}
	since := now()
	t.bear(fmt.Sprint(lost, " are gone, and ", newcomers, " copy slowly"), 60)
	copying := t.copying(newcomers)
	t.measure("round_reached_its_case", 1, float64(len(copying)), unbounded, "peers that were still copying")
	t.measure("no_seat_without_a_copy", 0, float64(t.seatsOf(copying)), 0, "seats of those")

	others[0].kill()
	t.hold(fmt.Sprint(others[0], " is down too"), 8, nil)
	each(lost, t.restart)
	newcomers[0].kill()
	t.start(newcomers[0])
	t.bear(fmt.Sprint(lost, " are back, and ", newcomers[0], " restarts"), 24)
	t.start(others[0])
	t.current([]*peer{others[0]})
	each(lost, func(p *peer) { p.beginLeaving().kill() })
	each(newcomers, func(p *peer) { t.copied(p, since) })
	took, _ := until(3*time.Minute, func() bool { return t.seatsOf(newcomers) == len(newcomers) })
	t.measure("seated_in_60s", 0, took.Seconds(), 60, "seconds from the end of their copies until the newcomers had seats")
	t.current(slices.Clone(newcomers))

	down := others[:t.f()]
	each(down, (*peer).kill)
	t.bear(fmt.Sprint(down, " are down, so every answer needs ", newcomers), 20)
	t.intact(db, slowRecords)
	each(down, t.restart)
}

// polls lets every other voter lose sight of one for longer than its grace, but only f at a time. Their reports add up only if old ones count.
func polls(t *trial) {
	v, from := t.voters(t.cohort), now()
	target, others := hostsOf(v[len(v)-1:]), v[:len(v)-1]
	for blind := range slices.Chunk(others, t.f()) {
		t.filter(drop(target, hostsOf(blind)), drop(hostsOf(blind), target))
		t.bear(fmt.Sprint(blind, " cannot reach ", v[len(v)-1]), 40)
	}
	t.filter()
	t.measure("live_voter_keeps_its_seat", 0, t.changesSince(from), 0, "changes of voters")
}
