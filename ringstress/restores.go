package main

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"time"
)

// These go past the bound of f voters with old disks. A holder or a client that knows better is always in reach, so nothing may be lost.

// restores takes f+1, then a super-majority, and then all of an arc's voters back in time at once: first their machines, so that
// they cannot tell, and then only their disks. The other holders run on. It needs a ring of one arc, with standbys.
func restores(t *trial) {
	for _, unaware := range []bool{true, false} {
		for _, n := range []int{t.f() + 1, t.cohort - t.f(), t.cohort} {
			t.restore(n, unaware)
		}
	}
}

func (t *trial) restore(n int, unaware bool) {
	forget := t.voters(n)
	each(forget, map[bool]func(*peer){true: copyMachine, false: copyHome}[unaware])
	t.phase(fmt.Sprint("copied the ", map[bool]string{true: "machines", false: "disks"}[unaware], " of ", forget), 6)
	// A write that had reached only those homes could not be kept by any design.
	t.filter(t.part(t.appHost[:])...)
	t.phase("the apps wait, while every holder gets the last write", 4)
	each(forget, (*peer).kill)
	each(forget, rollBack)
	for side := range sides { // or they would know better themselves
		t.killApp(side)
	}
	t.filter()
	each(forget, t.restart)
	if unaware || t.cohort-n > t.f() {
		t.phase(fmt.Sprint(n, " start from their old homes"), 10)
	} else {
		t.refuses("those that know that they have gone back wait for the stewards, since the rest may have missed a write", 20)
		t.phase("they recover the arc", 0)
		out, status := t.steward(t.stewards[0], 2*time.Minute, "recover", "*", "--accept-loss", "--timeout", "8s")
		t.expect("stewards_commands_work", status == 0, "recover: %s", out)
	}
	t.serving("restoring homes", time.Minute)
	took, whole := until(2*time.Minute, func() bool { return len(t.seated()) == t.cohort })
	t.expect("catches_up", whole, "%v vote after %v", t.seated(), took)
	t.current(t.live())
}

func init() {
	scenarios["witness"] = func(*flag.FlagSet) func() bool { return witness }
}

// witness restores a super-majority of homes while every other holder is paused. Only a client that saw the later write can notice.
func witness() bool {
	r, v := newRing("witness", shape{peers: 9, cohort: 7, standbys: 2, arcPeers: 64}), verdicts{}
	defer r.close()
	db, ctx := r.open(), context.Background()
	defer db.Close()
	get(db.Put(ctx, "k", []byte("old")))
	forget := r.seated()[:5]
	sound := slices.DeleteFunc(r.live(), func(p *peer) bool { return slices.Contains(forget, p) })
	each(forget, copyHome)
	for range 30 {
		get(db.Put(ctx, "k", []byte("saved")))
	}
	time.Sleep(time.Second)
	each(sound, freeze)
	each(forget, (*peer).kill)
	each(forget, rollBack)
	each(forget, func(p *peer) { r.start(p) })
	read := func(during string, d time.Duration) {
		for end := now() + d; now() < end; time.Sleep(500 * time.Millisecond) {
			got, err := db.Get(ctx, "k")
			v.check("linearizable", !answered(codeOf(err)) || string(got.Value) == "saved", "%s, the client that saved k read %q, %v", during, got.Value, err)
		}
	}
	read("with the sound holders paused", 25*time.Second)
	each(sound, thaw)
	read("with all running", 15*time.Second)
	r.describe(r.live())
	return v.print()
}
