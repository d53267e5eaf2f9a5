package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// blackouts cuts every peer's power, again and again, while their logs are written past the page cache. It needs disks that lose power.
func blackouts(t *trial) {
	direct := 0
	for _, p := range t.live() {
		if p.writesDirectly() {
			direct++
		}
	}
	t.measure("round_reached_its_case", float64(t.peers), float64(direct), unbounded, "peers with a file open for direct writes")
	for i := range 14 {
		all := t.live()
		each(all, freeze)
		each(all, (*peer).kill)
		each(all, t.restart)
		t.phase("every peer has lost power", t.between(.2, []float64{2, 14, 14}[i%3]).Seconds()) // some cuts come while the log is replayed
	}
}

func (p *peer) writesDirectly() bool {
	for _, file := range get(filepath.Glob(fmt.Sprint("/proc/", p.running().pid(), "/fdinfo/*"))) {
		var position, flags int
		info, _ := os.ReadFile(file) // it may have been closed
		if _, err := fmt.Sscanf(string(info), "pos: %d\nflags: %o", &position, &flags); err == nil && flags&syscall.O_DIRECT != 0 {
			return true
		}
	}
	return false
}
