package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Overrides replace a file's own figures, unless they are nil.
type Overrides struct {
	Peers *int    `help:"Number of founding peers, instead of the scenario's." placeholder:"N"`
	Seed  *uint64 `help:"Seed, instead of the scenario's." placeholder:"S"`
	Width
}

// Width chooses the charter's settings.
type Width struct {
	Narrow   bool    `help:"Where the scenario leaves them out, have 7 standbys and 16 peers to an arc, not 13 and 64."`
	Standbys *uint8  `help:"Instead of the scenario's ring.standbys." placeholder:"N"`
	ArcPeers *uint16 `help:"Instead of the scenario's ring.arc_peers." placeholder:"N"`
}

// Narrow is the width of wire.NarrowSettings, at which a small ring has several arcs.
var Narrow = Width{Narrow: true}

func (w Width) defaults() Ring {
	if w.Narrow {
		return Ring(wire.NarrowSettings)
	}
	return Ring(wire.DefaultSettings)
}

// Load reads a scenario file.
func Load(path string, overrides Overrides) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(data, overrides)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	s.Name = cmp.Or(s.Name, strings.TrimSuffix(filepath.Base(path), ".json"))
	return s, nil
}

// Parse reads a scenario, fills in its defaults and reports all that is wrong with it.
func Parse(data []byte, overrides Overrides) (*Scenario, error) {
	s := &Scenario{
		Seed: 1, Peers: 32, Warmup: Duration{20 * time.Second}, Drain: Duration{10 * time.Second},
		NoUDP:   0.04,
		Ring:    overrides.defaults(),
		Apps:    Apps{Min: 1, MaxLinks: 1024},
		Devices: Devices{Idle: Duration{10 * time.Second}},
		Record:  Record{MaxOps: 2_000_000},
	}
	if err := json.Unmarshal(data, s, json.RejectUnknownMembers(true)); err != nil {
		return nil, explain(err)
	}
	s.Peers = *cmp.Or(overrides.Peers, &s.Peers)
	s.Seed = *cmp.Or(overrides.Seed, &s.Seed)
	s.Ring.Standbys = *cmp.Or(overrides.Standbys, &s.Ring.Standbys)
	s.Ring.ArcPeers = *cmp.Or(overrides.ArcPeers, &s.Ring.ArcPeers)
	s.fillDefaults()
	return s, s.validate()
}

func explain(err error) error {
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return fmt.Errorf("not valid JSON: %w", err)
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("%s is not a known field; docs/lab/lab.md lists them", semantic.JSONPointer)
	case semantic.Err != nil:
		return fmt.Errorf("%s: %w", semantic.JSONPointer, semantic.Err)
	}
	return fmt.Errorf("%s: want a %v", semantic.JSONPointer, semantic.GoType)
}

func (s *Scenario) fillDefaults() {
	s.ChurnUntil = cmp.Or(s.ChurnUntil, s.Duration)
	s.Record.StatusEvery = cmp.Or(s.Record.StatusEvery, Duration{time.Duration(1+s.Peers/10_000) * time.Second})
	if len(s.Classes) == 0 {
		s.Classes = []Class{{Name: "server", Share: 1}}
	}
	if len(s.Windows) == 0 {
		s.Windows = []Window{{Name: "all", To: s.Duration}}
	}
	for i := range s.Classes {
		c := &s.Classes[i]
		c.Link = cmp.Or(c.Link, &s.Link)
		c.Metered = cmp.Or(c.Metered, new(c.Name == "phone-cell"))
		c.Sync = cmp.Or(c.Sync, Duration{time.Millisecond})
		c.Absence = cmp.Or(c.Absence, Duration{10 * time.Minute})
		if c.FairShares == 0 {
			c.Capacity = cmp.Or(c.Capacity, 100e9)
		}
	}
	for i := range s.Data {
		d := &s.Data[i]
		if j := s.DataIndex(d.Beside); j >= 0 && j < i {
			first := &s.Data[j]
			d.KeysPerPeer, d.MinKeys, d.GroupSize, d.Stretch = first.KeysPerPeer, first.MinKeys, first.GroupSize, first.Stretch
			d.LargestKeys = first.LargestKeys
		}
		d.GroupSize = cmp.Or(d.GroupSize, 1)
		d.MinKeys = cmp.Or(d.MinKeys, 4*d.GroupSize)
		d.Bytes = cmp.Or(d.Bytes, [2]Bytes{100, 100})
	}
	for i := range s.Streams {
		t := &s.Streams[i]
		t.Name = cmp.Or(t.Name, string(t.Op)+" "+t.Data)
		t.Timeout = cmp.Or(t.Timeout, Duration{5 * time.Second})
		t.Burst = cmp.Or(t.Burst, 1)
		if t.PerPeer == 0 {
			t.PerPeer, t.PerSecond = t.PerSecond/float64(s.Peers), 0
		}
		switch t.Op {
		case Audit:
			t.Keys = cmp.Or(t.Keys, 3)
		case Transfer, Swap:
			t.Keys = cmp.Or(t.Keys, 2)
		default:
			t.Keys = cmp.Or(t.Keys, 1)
		}
	}
	for i := range s.Faults {
		s.Faults[i].Times = cmp.Or(s.Faults[i].Times, 1)
	}
}

// DataIndex finds a family of keys by name, or gives -1.
func (s *Scenario) DataIndex(name string) int {
	return slices.IndexFunc(s.Data, func(d Data) bool { return d.Name == name })
}

// ClassIndex finds a class by name, or gives -1.
func (s *Scenario) ClassIndex(name string) int {
	return slices.IndexFunc(s.Classes, func(c Class) bool { return c.Name == name })
}

// Reads reports whether an operation changes nothing.
func (op Op) Reads() bool { return op == Get || op == Audit }

// TimesAt is the factor on the stream's rate at a time.
func (t *Stream) TimesAt(at time.Duration) float64 {
	times := 1.0
	for _, step := range t.Rate {
		if step.At.Duration <= at {
			times = step.Times
		}
	}
	return times
}

// Activity is the daily wave's factor at a time, which is 1 at the start.
func (s *Scenario) Activity(at time.Duration) float64 {
	return 1 - s.DailyWave*(1-math.Cos(2*math.Pi*at.Hours()/24))/2
}

// Requests is how many the stream is expected to make in a run.
func (s *Scenario) Requests(t *Stream) (total float64) {
	for at := time.Duration(0); at < s.Duration.Duration; at += time.Second {
		total += t.TimesAt(at) * s.Activity(at) * t.PerPeer * float64(s.Peers)
	}
	return total
}
