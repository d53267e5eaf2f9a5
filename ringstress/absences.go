package main

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// These rounds keep peers away for longer than the product's timers, just as their arc changes. No disk loses anything, so each arc must come back.

// longCut has a voter leave, and cuts off the peer that takes its seat before that hears of it. Then f other voters die, so that the arc needs the newcomer.
// It needs -delay, and a ring of one arc with no standbys.
func longCut(t *trial) {
	seated := t.voters(t.cohort)
	strangers := slices.DeleteFunc(t.live(), func(p *peer) bool { return slices.Contains(seated, p) })
	seated = slices.DeleteFunc(seated[1:], func(p *peer) bool { return p.n < 2 })
	leaver, dead := seated[0], seated[1:][:t.f()]
	each(strangers, func(p *peer) { p.lag.Store(int64(300 * time.Millisecond)) })
	rules, struck := t.part(hostsOf(strangers)), make(chan bool, 1)
	t.trap.Store(&trap{"epoch ended", func(*peer) {
		t.filter(rules...)
		struck <- true
	}})
	t.phase(fmt.Sprint(leaver, " leaves"), 0)
	var leaving sync.WaitGroup
	was := leaver.beginLeaving()
	leaving.Go(func() { t.retire(leaver, was) })
	select {
	case <-struck:
		t.phase(fmt.Sprint("cut off ", strangers, " during the handoff"), 2)
		each(dead, (*peer).kill)
		t.hold(fmt.Sprint("kill ", dead), 140, strangers)
	case <-time.After(time.Minute):
		t.expect("leave_finishes", false, "no epoch ended within a minute")
	}
	t.trap.Store(nil)
	each(strangers, func(p *peer) { p.lag.Store(0) })
	t.filter()
	t.phase("healed", 0)
	t.serving("a long cut during a handoff", time.Minute)
	t.restartDead()
	leaving.Wait()
}

// oversleep has a voter miss a split and the next 20 minutes, with nobody to take its seat. It returns as f others die.
// It needs a ring of one cohort's peers, which four more leave whole and eight split.
func oversleep(t *trial) {
	grow := func() {
		for range 4 {
			t.small[t.join("--capacity", "1kB")] = true
		}
	}
	v := t.voters(t.f() + 1)
	dead, asleep := v[:t.f()], v[t.f():]
	grow() // first, or the loss of one contact in so few would pass for a cut
	t.phase("peers with no room join", 5)
	each(asleep, (*peer).kill)
	t.phase(fmt.Sprint("kill ", asleep, "; more join, so that the arc splits"), 0)
	grow()
	took, split := until(2*time.Minute, func() bool { return len(t.arcs()) > 1 })
	t.expect("arcs_split", split, "one arc after %v", took)
	t.phase("20 minutes pass", 0)
	for range 10 {
		t.skip(2 * time.Minute)
		time.Sleep(2 * time.Second)
	}
	each(dead, (*peer).kill)
	each(asleep, t.restart)
	t.phase(fmt.Sprint("it returns, as ", dead, " die"), 0)
	t.serving("a voter slept through a split", time.Minute)
	each(dead, t.restart)
}
