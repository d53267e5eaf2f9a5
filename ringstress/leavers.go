package main

import (
	"flag"
	"time"
)

// These have one of four voters leave a ring with no spare peer, while another cannot vote. The arc must go on serving.
func init() {
	scenarios["leavedead"] = func(*flag.FlagSet) func() bool { return leaveBesideDead }
	scenarios["leavewiped"] = func(*flag.FlagSet) func() bool { return leaveBesideWiped }
}

var fourOfSeven = shape{peers: 4, cohort: 7, standbys: 2, arcPeers: 64}

// leaveBeside has the first peer leave while the last is unwell. It wants service then, and the leaver gone after `mend`.
func leaveBeside(r *ring, records int, mend func()) bool {
	v, leaver := verdicts{}, r.all[0]
	was := leaver.beginLeaving()
	defer was.kill()
	go r.command(leaver.host, 5*time.Minute, "leave", "--home", leaver.home)
	for range 4 { // past the 30 s for which a silent voter keeps its seat
		time.Sleep(10 * time.Second)
		err := r.saves(20 * time.Second)
		v.check("serves_within_the_bound", err == nil, "while %v leaves: %v", leaver, err)
	}
	mend()
	_, left := until(2*time.Minute, was.exited)
	if v.check("leave_finishes", left, "%v still runs", leaver); left {
		leaver.wipe()
	}
	err := r.saves(time.Minute)
	v.check("serves_again", err == nil, "at the end: %v", err)
	r.describe(r.live())
	db := r.open()
	defer db.Close()
	wrong := unreadable(db, records)
	v.check("stock_intact", wrong == 0, "%d of %d records are wrong or unreadable", wrong, records)
	v.check("no_crashes", r.crashes == nil, "%v", r.crashes)
	return v.print()
}

func leaveBesideDead() bool {
	const records = 200
	r := newRing("leavedead", fourOfSeven)
	defer r.close()
	db, dead := r.open(), r.all[3]
	stock(db, records)
	db.Close()
	time.Sleep(10 * time.Second)
	dead.kill()
	time.Sleep(3 * time.Second)
	return leaveBeside(r, records, func() { r.start(dead) })
}

func leaveBesideWiped() bool {
	r := newRing("leavewiped", fourOfSeven)
	defer r.close()
	db, wiped := r.open(), r.all[3]
	stock(db, slowRecords)
	db.Close()
	for _, p := range r.live() {
		p.kill()
		r.start(p, "--upload-limit", "60kB")
		r.identify(p)
		must(r.saves(time.Minute))
	}
	time.Sleep(5 * time.Second)
	wiped.kill()
	wiped.wipe()
	r.start(wiped)
	if _, copying := until(time.Minute, func() bool {
		s := r.status(wiped)
		return s != nil && len(s.Arcs) > 0 && s.Arcs[0].Copying
	}); !copying {
		panic("the wiped voter does not copy")
	}
	time.Sleep(5 * time.Second)
	return leaveBeside(r, slowRecords, func() {}) // its copy ends by itself
}
