package result

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/real/column"
	"github.com/lanternfield/ringcohort/internal/lab/real/rack"
	"github.com/lanternfield/ringcohort/internal/lab/real/traffic"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
)

// Merger is what must be known of a spread run that its hosts could not know.
type Merger struct {
	Outside    []Outside     `sep:"none" placeholder:"FAULT" help:"A fault made from outside, as partition:FIRST-LAST@AT+FOR or power_loss:FIRST-LAST. Hosts count from 0, and AT from the end of the warm-up."`
	ClockError time.Duration `default:"50ms" help:"The most that any two hosts' clocks were apart."`
}

// Merged is a whole run, as far as its hosts told of it.
type Merged struct {
	*record.Record
	Hosts int
	// Missing are the hosts that left no file.
	Missing []int
	// KeptOneIn is how far the most thinned file was thinned.
	KeptOneIn int
}

// Merge joins the result files at or under some paths. A host with no file spoils the run, and
// the record says so.
func (m *Merger) Merge(paths ...string) (*Merged, error) {
	files, err := gather(paths)
	if err != nil {
		return nil, err
	}
	some := files[slices.IndexFunc(files, func(f *named) bool { return f != nil })]
	if m.ClockError < 0 || slices.ContainsFunc(m.Outside, func(o Outside) bool { return o.Last >= some.Hosts }) {
		return nil, fmt.Errorf("--clock-error must not be negative, and --outside can name hosts 0 to %d", some.Hosts-1)
	}
	s, err := scenario.Parse(some.Scenario, scenario.Overrides{})
	if err != nil {
		return nil, notWhole(some.path, err)
	}
	p, err := plan.New(s)
	if err != nil {
		return nil, err
	}
	seats := traffic.Seats(p, some.Hosts, some.ClientRate)
	common := m.common(p, files, seats)
	merged := &Merged{Hosts: some.Hosts}
	for host, f := range files {
		if f == nil {
			merged.Missing = append(merged.Missing, host)
		}
	}
	files = slices.DeleteFunc(files, func(f *named) bool { return f == nil })
	ended, spentThinning := some.Ended, 0
	for _, f := range files {
		ended, merged.KeptOneIn = min(ended, f.Ended), max(merged.KeptOneIn, 1<<f.Thinning)
		spentThinning = max(spentThinning, f.SpentThinning)
	}
	tracing := record.TracingOf(s).Thinner(spentThinning)
	ended = max(ended, p.Duration.Duration+p.Drain.Duration)
	divided := map[int32]bool{}
	for _, seat := range seats {
		divided[int32(seat.App)] = seat.Lane.Parts > 1 && some.Hosts > 1
	}
	pieces, known := make([]*record.Record, len(files)), idsOf(common.Peers)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, f := range files {
		group.Go(func() error {
			pieces[i] = new(record.Record)
			if err := column.Unpack(f.Record, known, pieces[i]); err != nil {
				return notWhole(f.path, err)
			}
			if err := column.Unpack(f.Spent, nil, &pieces[i].Spent); err != nil {
				return notWhole(f.path, err)
			}
			keepTraced(&pieces[i].Spent, tracing) // or the sample would favour the less busy hosts
			restore(pieces[i])
			m.widen(pieces[i].Ops, divided)
			// Once a host has ended, the others' peers see it as a fault.
			pieces[i].Samples = cutSamples(pieces[i].Samples, ended, f.Thinning > 0)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	merged.Record, err = record.Join(s, rack.Runner, append(pieces, common)...)
	return merged, err
}

// widen allows for an app whose clients had different clocks.
func (m *Merger) widen(ops []record.Op, divided map[int32]bool) {
	for i := range ops {
		if op := &ops[i]; divided[op.App] {
			op.Start, op.End = op.Start-m.ClockError/2, op.End+m.ClockError/2
		}
	}
}

// common is the part of the record that belongs to no host.
func (m *Merger) common(p *plan.Plan, files []*named, seats []traffic.Seat) *record.Record {
	r, cuts := &record.Record{ClockError: m.ClockError}, 0
	r.Peers, _ = rack.Identify(p)
	for _, event := range p.Events {
		if event.Peer < 0 {
			r.Events, cuts = append(r.Events, event), max(cuts, event.Cut)
		}
	}
	for i, fault := range m.Outside {
		if fault.Kind == scenario.Partition {
			fault.note(r, cuts+1+i, p, len(files), seats)
		}
	}
	for host, f := range files {
		struck := slices.ContainsFunc(m.Outside, func(o Outside) bool { return o.Kind == scenario.PowerLoss && o.struck(host) })
		switch {
		case f == nil:
			r.Problems = append(r.Problems, fmt.Sprintf("host %d left no result, so its requests and its peers' faults are unknown", host))
		case f.Restarts > 0 && !struck:
			r.Problems = append(r.Problems, fmt.Sprintf("host %d was restarted; if that was meant, give --outside power_loss:%[1]d", host))
		case f.Restarts == 0 && struck:
			r.Problems = append(r.Problems, fmt.Sprintf("host %d was to lose its power, and never did", host))
		}
	}
	return r
}

type named struct {
	*file
	path string
}

// gather gives the files by host, of which at least one is not nil.
func gather(paths []string) (files []*named, err error) {
	var first *named
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(path, Suffix) {
			return err
		}
		f, err := open(path)
		if err != nil {
			return err
		}
		if first == nil {
			first, files = &named{f, path}, make([]*named, f.Hosts)
		}
		if f.Run != first.Run || f.Hosts != first.Hosts {
			return fmt.Errorf("%s and %s are from different runs: their hosts had other scenarios, flags or start times", first.path, path)
		}
		if other := files[f.Host]; other != nil {
			return fmt.Errorf("%s and %s are both from host %d: give each once", other.path, path, f.Host)
		}
		files[f.Host] = &named{f, path}
		return nil
	}
	for _, path := range paths {
		if err := filepath.WalkDir(path, visit); err != nil {
			return nil, err
		}
	}
	if first == nil {
		return nil, errors.New("there are no *" + Suffix + " files there: give the hosts' output directories")
	}
	return files, nil
}
