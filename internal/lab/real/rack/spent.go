package rack

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/real/proc"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// Profile asks for CPU profiles through one window: of the clients, and of a coordinator, another voter and a peer with no vote.
type Profile struct {
	scenario.Window
	Dir string
}

func (r *Rack) host() int {
	if r.Spread == nil {
		return 0
	}
	return r.Spread.Index
}

// meter takes the machine's time in each period, and this process's, nearly all of which is its clients'.
func (r *Rack) meter() {
	r.Await(0)
	was, host, own := r.Now(), proc.HostTime(), proc.CPU()
	for i, end := range r.metering.Periods[1:] {
		if end <= was {
			continue
		}
		going := r.Await(end)
		now, hostNow, ownNow := r.Now(), proc.HostTime(), proc.CPU()
		busy, stolen := hostNow.Since(host)
		of := func(share float64) time.Duration { return time.Duration(share * float64(now-was)) }
		r.recorder.Spent(&record.Spent{Hosts: []record.HostSpent{{
			From: r.metering.Periods[i], Span: now - was, Host: r.host(), Busy: of(busy), Stolen: of(stolen), ClientCPU: ownNow - own,
		}}})
		if r.cpu.Add(int64(ownNow - own)); !going {
			return
		}
		was, host, own = now, hostNow, ownNow
	}
}

func (r *Rack) profile() {
	p := r.Profile
	if p == nil || r.Now() > p.To.Duration || !r.Await(p.From.Duration) {
		return
	}
	path := func(what string, n int) string { return filepath.Join(p.Dir, fmt.Sprintf("%s-%d.pprof", what, n)) }
	stop, err := proc.Profile(path("clients", r.host()))
	if err != nil {
		fmt.Fprintln(os.Stderr, "no profile is taken:", err)
		return
	}
	defer stop()
	chosen := map[string]bool{}
	for index, m := range r.members {
		if sample := m.latest.Load(); sample != nil && !chosen[roleOf(sample)] {
			chosen[roleOf(sample)] = true
			m.profileInto(path(roleOf(sample), index))
			defer m.profileInto("")
		}
	}
	r.Await(p.To.Duration)
}

func roleOf(sample *record.Sample) string {
	for _, role := range []string{"coordinator", "voter"} {
		if slices.ContainsFunc(sample.Arcs, func(held record.Holding) bool { return held.Role == role }) {
			return role
		}
	}
	return "other"
}

func (m *member) profileInto(path string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.Profile = path; m.child != nil {
		m.child.tell(&m.Order)
	}
}
