package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort"
)

func init() {
	scenarios["partial"] = func(*flag.FlagSet) func() bool { return partialExports }
}

// partialExports exports an app while some of its arcs are out. Each file must have just the keys that a get can still read.
func partialExports() bool {
	r, v := newRing("partial", shape{peers: 16, cohort: 4, arcPeers: 4}), verdicts{}
	defer r.close()
	db := r.open(ringcohort.Timeout(timeout))
	defer db.Close()
	const records = 100
	stock(db, records)
	run := func(args ...string) (string, int) {
		return r.command(&host{}, 3*time.Minute, append(args, "--app", r.app, "--timeout", timeout.String())...)
	}
	contents := func(name string) []byte { b, _ := os.ReadFile(r.dir + "/" + name); return b }
	holds := func(name string, i int) bool {
		return bytes.Contains(contents(name), fmt.Appendf(nil, `{"key":%q`, stockKey(i)))
	}
	out, status := run("export", "--out", "backup")
	whole := contents("backup")
	v.check("export_complete", status == 0 && holds("backup", records-1), "status %d: %s", status, out)

	first := r.live()[slices.IndexFunc(r.live(), func(p *peer) bool { return len(r.status(p).Arcs) > 0 })]
	for _, id := range r.status(first).Arcs[0].Voters[:2] {
		r.byID(id).kill()
	}
	readable := make([]bool, records)
	parallel(records, records, func(i int) {
		_, readable[i] = until(15*time.Second, func() bool { _, err := db.Get(context.Background(), stockKey(i)); return err == nil })
	})
	out, status = run("export", "--out", "backup")
	v.check("whole_backup_is_kept", status == 75 && bytes.Equal(contents("backup"), whole), "a whole export gave status %d: %s", status, out)
	out, status = run("export", "--allow-missing", "--out", "backup")
	v.check("whole_backup_is_kept", status == 75 && bytes.Equal(contents("backup.whole"), whole), "--allow-missing gave status %d: %s", status, out)
	for i := range records {
		v.check("export_complete", holds("backup", i) == readable[i], "%s can be read: %v, and the export disagrees", stockKey(i), readable[i])
	}
	served := slices.Index(readable, true)
	out, status = run("export", "--group", stockKey(served), "--out", "group")
	v.check("export_complete", status == 0 && holds("group", served), "--group gave status %d: %s", status, out)

	r.restartDead()
	for _, name := range []string{"backup", "group"} {
		out, status = run("import", name, "--replace")
		wrong := unreadable(db, records)
		v.check("stock_intact", status == 1 && wrong == 0, "import --replace of %s gave status %d, and %d records are wrong: %s", name, status, wrong, out)
	}
	return v.print()
}
