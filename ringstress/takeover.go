//go:build !earlier

package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"
)

// takeover begins to restore the wrong file, and then restores the right one. The first import must stop.
func init() {
	scenarios["takeover"] = func(flags *flag.FlagSet) func() bool {
		control := flags.Bool("control", false, "let the first import change something before the second begins")
		return func() bool {
			r := newRing("takeover", shape{peers: 4, cohort: 4, arcPeers: 64})
			defer r.close()
			db, v := r.open(), verdicts{}
			defer db.Close()
			var wrong bytes.Buffer
			for i := range 20_000 { // so much that it waits 30 s for its room
				fmt.Fprintf(&wrong, "{\"key\":\"wrong/%d\",\"value\":%q}\n", i, strings.Repeat("x", 300))
			}
			must(os.WriteFile(r.dir+"/wrong", wrong.Bytes(), 0o644))
			sh(r.bin, "export", "--app", r.app, "--out", r.dir+"/right")
			first := spawn(r.dir+"/first.log", r.bin, "import", r.dir+"/wrong", "--replace", "--app", r.app)
			if time.Sleep(5 * time.Second); *control {
				until(2*time.Minute, func() bool { _, err := db.Get(context.Background(), "ready0"); return codeOf(err) == "not_found" })
				first.signal(syscall.SIGSTOP)
			}
			sh(r.bin, "import", r.dir+"/right", "--replace", "--app", r.app)
			get(db.Put(context.Background(), "saved after the restore", nil))
			first.signal(syscall.SIGCONT)
			<-first.done
			_, err := db.Get(context.Background(), "saved after the restore")
			keys, _ := scan(db, 0)
			v.check("second_restore_stands", err == nil && len(keys) == 65, "the first import ended with %v. The later put: %v. The app has %d keys, not 65", first.cmd.ProcessState, err, len(keys))
			return v.print()
		}
	}
}
