package peer

import (
	"io/fs"
	"os"
	"time"

	"github.com/lanternfield/ringcohort/internal/node"
)

// Usage is what a process has used since it started. It is zero where the system does not say.
type Usage struct {
	CPU time.Duration
	// WrittenBytes have gone to the disk, or will.
	WrittenBytes uint64
}

func usedCPU() (used time.Duration, known bool) {
	used = ProcessUsage().CPU
	return used, used > 0
}

// report is Status with the figures that only people ask for, since some take a walk through the home.
func (p *Peer) report() node.Status {
	status := p.Status()
	_ = p.call(func() { p.node.AddLoads(&status) }) // a peer that has failed has none
	used := ProcessUsage()
	status.UptimeS, status.CPUS, status.WrittenBytes = p.loop.Elapsed().Seconds(), used.CPU.Seconds(), used.WrittenBytes
	status.DiskBytes = p.home.diskBytes()
	return status
}

// diskBytes leaves out the files that go while it counts.
func (h Home) diskBytes() (total uint64) {
	for _, dir := range []string{string(h), h.path("data")} { // the second may be a link to another disk
		if info, err := os.Lstat(dir); dir != string(h) && (err != nil || info.IsDir()) {
			continue
		}
		_ = fs.WalkDir(os.DirFS(dir), ".", func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				if info, err := entry.Info(); err == nil {
					total += takenBytes(info)
				}
			}
			return nil
		})
	}
	return total
}
