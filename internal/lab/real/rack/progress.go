package rack

import (
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"github.com/lanternfield/ringcohort/internal/lab/real/proc"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/report"
)

const progressEvery = 10 * time.Second

// pulse is the requests that have ended since the last line of progress.
type pulse struct {
	mu         sync.Mutex
	unanswered int
	// reads and writes are waits, in milliseconds.
	reads, writes []int
}

func (p *pulse) note(op *record.Op) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch wait := int((op.End - op.Due).Milliseconds()); {
	case op.Outcome == record.Abandoned:
	case !op.Outcome.Answered():
		p.unanswered++
	case op.Class == record.Read:
		p.reads = append(p.reads, wait)
	default:
		p.writes = append(p.writes, wait)
	}
}

// take describes the requests, and forgets them. Its waits are of the answered alone.
func (p *pulse) take() string {
	p.mu.Lock()
	unanswered, reads, writes := p.unanswered, p.reads, p.writes
	p.unanswered, p.reads, p.writes = 0, nil, nil
	p.mu.Unlock()
	answered, share := len(reads)+len(writes), 1.0
	if unanswered > 0 {
		share = float64(answered) / float64(answered+unanswered)
	}
	return fmt.Sprintf("requests=%d answered=%.2f%% read_p99=%dms write_p99=%dms",
		answered+unanswered, 100*share, report.SpreadOf(reads).P99, report.SpreadOf(writes).P99)
}

// report prints a line at every tick, by which a run that is going badly can be stopped early.
func (r *Rack) report() {
	was, host, own := r.Now(), proc.HostTime(), proc.CPU()
	for at := max(was, -r.Plan.Warmup.Duration) + progressEvery/2; r.Await(at.Round(progressEvery)); at = r.Now() + progressEvery {
		now, hostNow, ownNow := r.Now(), proc.HostTime(), proc.CPU()
		busy, stolen := hostNow.Since(host)
		disk, _ := vfs.Default.GetDiskUsage(r.dir) // a failure shows as no room
		r.say("at=%.0fs peers=%d/%d %s cpu=%.0f%% stolen=%.0f%% client_cores=%.2f free_memory=%s free_disk=%s",
			now.Seconds(), r.running(), len(r.members), r.pulse.take(), 100*busy, 100*stolen, float64(ownNow-own)/float64(now-was),
			gigabytes(proc.FreeMemory()), gigabytes(disk.AvailBytes))
		if sent := r.kinds.Take(); sent != nil {
			r.say("sent %s", record.DescribeKinds(sent, float64(max(r.running(), 1))*(now-was).Seconds()))
		}
		was, host, own = now, hostNow, ownNow
	}
}

func gigabytes(n uint64) string { return fmt.Sprintf("%.1fGB", float64(n)/humanize.GByte) }

func (r *Rack) running() (n int) {
	for _, m := range r.members {
		if m.latest.Load() != nil {
			n++
		}
	}
	return n
}
