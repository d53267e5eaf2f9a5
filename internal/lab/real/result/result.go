// Package result is the small file that each host of a spread run leaves, and the joining of them.
//
// A file may leave out what the plan gives again, and what can only make the checker surer. It
// never leaves out a write that may have changed a sampled key, or a change in what a peer holds.
package result

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/real/column"
	"github.com/lanternfield/ringcohort/internal/lab/record"
	"github.com/lanternfield/ringcohort/internal/safefile"
)

const (
	// Suffix ends the name of every host's file.
	Suffix = ".result"
	// maxThinning keeps one in 64.
	maxThinning = 6
	// headerBytes is room for all of a file but its scenario and its record.
	headerBytes = 400
)

// Origin says which host of which run a file is from.
type Origin struct {
	Run        string
	Host       int
	Hosts      int
	ClientRate float64
}

type file struct {
	Origin
	Restarts int
	Scenario []byte
	// Ended is the time of the host's last sample.
	Ended time.Duration
	// One in 2^Thinning of the reads and the failed checks was kept.
	Thinning int
	Record   []byte
	// Spent is the record's, with one in 2^SpentThinning of the traced requests.
	Spent         []byte
	SpentThinning int
}

// Save writes a host's record, thinned as far as it takes to fit in limit bytes. If no thinning
// is enough, it writes the file all the same. It changes the record.
func Save(path string, origin Origin, p *plan.Plan, r *record.Record, limit int) (size, keptOneIn int, err error) {
	f := file{Origin: origin, Restarts: r.Restarts, Ended: p.Duration.Duration}
	if f.Scenario, err = json.Marshal(p.Scenario, json.FormatNilSliceAsNull(true)); err != nil {
		return 0, 0, err
	}
	if n := len(r.Samples); n > 0 {
		f.Ended = r.Samples[n-1].At
	}
	if f.Spent, f.SpentThinning, err = packSpent(&r.Spent, record.TracingOf(p.Scenario), limit/spentParts); err != nil {
		return 0, 0, err
	}
	r.Spent = record.Spent{}
	known := idsOf(r.Peers)
	prune(p, r)
	coarsen(r)
	shortenCohorts(r, known)
	for ; ; f.Thinning++ {
		if f.Record, err = column.Pack(*thin(r, f.Thinning), known); err != nil {
			return 0, 0, err
		}
		if size = len(f.Record) + len(f.Spent) + len(f.Scenario) + headerBytes; size <= limit || f.Thinning == maxThinning {
			break
		}
	}
	return size, 1 << f.Thinning, safefile.Replace(path, safefile.Public, func(w io.Writer) error { return gob.NewEncoder(w).Encode(&f) })
}

func open(path string) (*file, error) {
	in, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	f := new(file)
	if err := gob.NewDecoder(in).Decode(f); err != nil {
		return nil, notWhole(path, err)
	}
	if f.Host < 0 || f.Host >= f.Hosts {
		return nil, notWhole(path, errors.New("it names no host"))
	}
	return f, nil
}

func notWhole(path string, err error) error {
	return fmt.Errorf("%s is not a whole result file of this release: %w", path, err)
}
