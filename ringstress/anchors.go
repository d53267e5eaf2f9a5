package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
)

// These rounds give stewards' commands a bad view of the ring. A command may be refused, but may never strand an arc.

// turnOver replaces voters until the first arc has had so many more epochs, with some time passing after each.
// The newest voter goes each time. Cohorts then overlap, so that holders can drop links from their lineages.
func (t *trial) turnOver(epochs uint64, between time.Duration) {
	epoch := func() uint64 {
		t.watch.Lock()
		defer t.watch.Unlock()
		had := t.e.cohortsOf(1, never, never)
		return had[len(had)-1].Epoch
	}
	for end, tries := epoch()+epochs, uint64(0); epoch() < end && tries < 2*epochs; tries++ {
		t.join()
		newest := slices.MaxFunc(t.voters(t.cohort), func(a, b *peer) int { return a.n - b.n })
		t.retire(newest, newest.beginLeaving())
		if between > 0 {
			t.skip(between)
		}
		time.Sleep(time.Second)
	}
}

// oldCheckpoint lets five weeks of handoffs pass with no checkpoint. One is then made through a holder that slept through them,
// and another is drafted on a fast clock and signed many handoffs later. It needs a ring of one arc.
func oldCheckpoint(t *trial) {
	const day = 24 * time.Hour
	sleeper := slices.DeleteFunc(t.voters(3), func(p *peer) bool { return p.n < 2 })[0]
	took, replaced := t.replace(sleeper)
	t.expect("absent_voters_are_replaced", replaced, "%v after %v", sleeper, took)
	t.phase("five weeks pass, with handoffs and no checkpoint", 0)
	t.turnOver(7, 7*day)
	t.serving("five weeks", time.Minute)
	t.start(sleeper)
	t.identify(sleeper)
	out, status := t.command(t.appHost[0], 2*time.Minute, "checkpoint", "--steward", t.stewards[0], "--via", sleeper.addr)
	t.phase(fmt.Sprintf("a checkpoint through %v, which has just woken: status %d: %.80q", sleeper, status, out), 3)
	t.serving("a checkpoint through a stale holder", time.Minute)

	council := []string{t.stewards[0], t.dir + "/bo"}
	sh(t.bin, "keygen", "steward", "--out", council[1])
	t.decree("checkpoint", "--council", council[0]+"/request.json,"+council[1]+"/request.json", "--threshold", "2")
	out, status = t.steward(council[1], time.Minute, "sign", "checkpoint.json")
	t.expect("stewards_commands_work", status == 0, "taking up the ring: %s", out)
	t.stewards = council
	t.turnOver(3, 0)
	t.setClock(7*time.Hour, t.appHost[0])
	out, status = t.steward(council[1], time.Minute, "checkpoint")
	t.setClock(0, t.appHost[0])
	t.phase(fmt.Sprintf("a draft on a clock that is 7 hours ahead: status %d: %.80q", status, out), 0)
	if status == 0 {
		t.turnOver(12, 0)
		t.skip(7 * time.Hour)
		time.Sleep(3 * time.Second)
		out, status = t.steward(council[0], time.Minute, "sign", "checkpoint.json")
		t.phase(fmt.Sprintf("its last signature: status %d: %.80q", status, out), 3)
	}
	t.serving("a draft from a fast clock", time.Minute)
}

// silentArcs revokes while all the voters of one arc are off: an app, which must work and name that arc, and then those voters, which must not.
// It needs a ring of one arc, so that the charter knows nothing of the halves.
func silentArcs(t *trial) {
	for range 3 * t.peers {
		t.join()
	}
	took, split := until(2*time.Minute, func() bool { return len(t.arcs()) > 1 })
	t.expect("arcs_split", split, "one arc after %v", took)
	t.phase("the ring has split since its charter", 20)
	lostFile := t.newApp("lost")
	lost := get(ringcohort.Open(lostFile))
	defer lost.Close()

	silent := t.voters(t.cohort)
	each(silent, (*peer).kill)
	t.phase(fmt.Sprint("revoke an app while ", silent, " are off"), 0)
	out, status := t.steward(t.stewards[0], 2*time.Minute, "revoke", lostFile, "--timeout", "4s")
	// The command cannot know that a silent arc's voters will hear, and must say so.
	arcs := t.arcs()
	running := func(c cohort) int {
		return len(slices.DeleteFunc(t.named(c.Voters), func(p *peer) bool { return slices.Contains(silent, p) }))
	}
	silentHalf := slices.ContainsFunc([]string{"0*", "1*"}, func(half string) bool { return arcs[half].Voters != nil && running(arcs[half]) <= t.f() })
	told := silentHalf && strings.Contains(out, "peers have the checkpoint, but no arc confirmed it in one half")
	if _, listed, ok := strings.Cut(out, "may still obey the key: ["); ok && status == 75 {
		listed, _, _ = strings.Cut(listed, "]")
		told = true
		for name, c := range arcs {
			covers := func(named string) bool { return strings.HasPrefix(name, strings.TrimSuffix(named, "*")) } // it may not have heard of a split
			told = told && (running(c) >= t.cohort-t.f() || slices.ContainsFunc(strings.Fields(listed), covers))
		}
	}
	each(silent, t.restart)
	if t.expect("stewards_commands_work", told, "revoke, with an arc silent: status %d: %s", status, out) {
		t.spread()
		parallel(16, 16, func(i int) {
			_, err := lost.Put(context.Background(), fmt.Sprint("late", i), nil)
			t.expect("revoked_key_is_refused", err != nil, "late%d was saved", i)
		})
	}
	t.serving("a revocation with an arc silent", time.Minute)
	out, status = t.steward(t.stewards[0], 2*time.Minute, "publish")
	t.expect("stewards_commands_work", status == 0, "publish, with every arc back: %s", out)
	t.decree("checkpoint", "--timeout", "4s")
	t.spread()

	silent = t.voters(t.cohort)
	each(silent, (*peer).kill)
	t.phase(fmt.Sprint("revoke ", silent, " while they are off"), 0)
	args := []string{"revoke", "--timeout", "4s"}
	for _, p := range silent {
		args = append(args, p.home)
	}
	out, status = t.steward(t.stewards[0], 2*time.Minute, args...)
	t.expect("revoking_keeps_the_arc", status != 0, "all of an arc's voters were revoked without --accept-outage: %s", out)
	each(silent, t.restart)
	t.serving("an attempt to revoke a silent arc's voters", time.Minute)
}

// unattended takes the steward's directory away, and lets a year and a half pass, with a voter lost and back in each quarter. Then every peer restarts.
func unattended(t *trial) {
	must(os.Rename(t.stewards[0], t.stewards[0]+".away"))
	for quarter := range 6 {
		victim := t.voters(1)[0]
		t.phase(fmt.Sprint("quarter ", quarter+1, " with no steward: kill ", victim), 0)
		took, replaced := t.replace(victim)
		t.expect("absent_voters_are_replaced", replaced, "%v after %v", victim, took)
		t.skip(91 * 24 * time.Hour)
		t.start(victim)
		t.serving(fmt.Sprint(quarter+1, " quarters"), time.Minute)
		t.current(t.live())
	}
	all := t.live()
	each(all, (*peer).kill)
	each(all, t.restart)
	t.serving("a restart of every peer", time.Minute)
	must(os.Rename(t.stewards[0]+".away", t.stewards[0]))
}

// replace kills a peer, and waits until it votes in no arc.
func (t *trial) replace(p *peer) (took time.Duration, replaced bool) {
	p.kill()
	return until(90*time.Second, func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(t.arcs())), func(c cohort) bool { return slices.Contains(c.Voters, p.id) })
	})
}
