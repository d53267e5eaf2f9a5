package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
)

// These copy homes file by file, as their owners would. A peer can notice that, as it cannot a snapshot. They need a ring of one arc.

// refuses is a phase in which no request may be answered, though the peers run.
func (t *trial) refuses(name string, seconds float64) {
	from := now()
	t.phase(name, seconds)
	t.e.Holds = append(t.e.Holds, hold{From: from, To: now()})
}

// copiedHomes moves every home with --moved, and leaves that flag on. Backups then replace f homes, a super-majority, and all.
func copiedHomes(t *trial) {
	must(os.Setenv("XDG_CONFIG_HOME", t.dir+"/config")) // where a peer notes that it has used the flag
	withFlag := func(p *peer) { t.start(p, "--moved") }
	appsWait := func() { // a write that only the restored homes had could not be kept by any design
		t.filter(t.part(t.appHost[:])...)
		t.phase("the apps wait, while every holder gets the last write", 4)
	}
	all := t.live()
	restoreAlone := func(restored []*peer) {
		each(all, (*peer).kill)
		each(restored, rollBack)
		for side := range sides { // or they would know better themselves
			t.killApp(side)
		}
		t.filter()
		each(restored, withFlag)
		t.refuses(fmt.Sprint("only restored homes run ", restored), 20)
		each(slices.DeleteFunc(slices.Clone(all), func(p *peer) bool { return p.running() != nil }), withFlag)
		t.phase("all run, and the stewards recover", 5)
		out, status := t.steward(t.stewards[0], 2*time.Minute, "recover", "*", "--accept-loss", "--timeout", "8s")
		t.expect("stewards_commands_work", status == 0, "recover: %s", out)
		t.serving("the recovery", time.Minute)
		took, whole := until(2*time.Minute, func() bool { return len(t.seated()) == t.cohort })
		t.expect("catches_up", whole, "%v vote after %v", t.seated(), took)
		t.current(t.live())
	}

	each(all, (*peer).kill)
	each(all, func(p *peer) { backUpHome(p); rollBack(p) })
	each(all, withFlag)
	t.bear("every home has moved", 20)

	v := t.voters(2 * t.f())
	restored, down := v[:t.f()], v[t.f():]
	each(restored, backUpHome)
	t.phase(fmt.Sprint("backed up ", restored), 4)
	each(restored, func(p *peer) { p.kill(); rollBack(p); withFlag(p) })
	t.phase("they start from their backups", 8)
	t.current(slices.Clone(restored))
	each(down, (*peer).kill)
	t.bear(fmt.Sprint(down, " are down, so every answer needs them"), 20)
	each(down, withFlag)
	t.current(t.live())

	restored = t.voters(t.cohort - t.f())
	each(restored, backUpHome)
	t.phase(fmt.Sprint("backed up ", restored), 6)
	appsWait()
	restoreAlone(restored)

	appsWait()
	each(all, backUpHome)
	restoreAlone(all)
}

func init() {
	scenarios["rejoin"] = func(*flag.FlagSet) func() bool { return rejoin }
}

// rejoin takes three of four voters back by snapshots. They must wait if only their disks go back, and otherwise go on without the fourth.
// That alone has some saved writes, so it must keep its copy and say so, until its owner gives them up.
func rejoin() bool {
	r, v := newRing("rejoin", shape{peers: 4, cohort: 4, arcPeers: 64}), verdicts{}
	defer r.close()
	put := func(times, bytes int) {
		db := r.open()
		defer db.Close()
		for range times {
			must(insist(db, fmt.Sprint(now()), ringcohort.Op{Kind: ringcohort.OpPut, Key: "k", Value: make([]byte, bytes)}))
		}
	}
	others, keeper := r.live()[:3], r.live()[3]
	arcOf := func(p *peer) (a arcStatus) {
		until(time.Minute, func() bool {
			s := r.status(p)
			if s != nil && len(s.Arcs) > 0 {
				a = s.Arcs[0]
			}
			return s != nil
		})
		return a
	}
	each(others, copyMachine)
	put(30, 1)
	until(time.Minute, func() bool { return arcOf(keeper).Height >= arcOf(others[0]).Height })
	kept := arcOf(keeper)
	each(r.live(), (*peer).kill)
	each(others, func(p *peer) { rollDiskBack(p); r.start(p) })
	v.check("restored_disks_wait", r.saves(20*time.Second) != nil, "they saved a write without %v", keeper)
	each(others, func(p *peer) { p.kill(); rollBack(p) })
	// A later term at a lower height would prove the fork and halt the arc, and so would the blocks, until they are pruned.
	for term := uint64(0); term <= kept.Term; term = arcOf(others[0]).Term {
		each(others, func(p *peer) { p.kill(); r.start(p) })
		put(1, 1)
	}
	put(100, 1)
	put(80, ringcohort.MaxValueBytes)

	staysOut := func() bool {
		s := r.status(keeper)
		return s != nil && strings.Contains(strings.Join(s.Warnings, " "), "two histories")
	}
	for range 2 {
		keeper.kill()
		r.start(keeper)
		_, warned := until(2*time.Minute, staysOut)
		v.check("last_copy_is_kept", warned, "%v does not say that it has another history: %+v", keeper, r.status(keeper))
		out, status := r.command(keeper.host, time.Minute, "rejoin", "*", "--home", keeper.home)
		v.check("loss_needs_consent", status != 0 && strings.Contains(out, "--accept-loss"), "status %d: %s", status, out)
	}
	out, status := r.command(keeper.host, time.Minute, "rejoin", "*", "--accept-loss", "--home", keeper.home)
	_, current := until(2*time.Minute, func() bool { return !staysOut() && arcOf(keeper).Current })
	v.check("catches_up", status == 0 && current, "rejoin gave status %d: %s", status, out)
	others[0].kill()
	err := r.saves(time.Minute)
	v.check("serves_again", err == nil, "when every answer needs %v: %v", keeper, err)
	db := r.open()
	defer db.Close()
	got, err := db.Get(context.Background(), "k")
	v.check("saved_writes", len(got.Value) == ringcohort.MaxValueBytes, "k has %d bytes, %v", len(got.Value), err)
	v.check("no_crashes", r.crashes == nil, "%v", r.crashes)
	return v.print()
}
