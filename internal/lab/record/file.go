package record

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// FileName is what a run calls its record.
const FileName = "record.gob.gz"

// chunk keeps each gob message small, since gob holds a whole one in memory.
const chunk = 10_000

// Save writes the record as its scenario, and then as parts that merge into it.
func (r *Record) Save(path string) (err error) {
	described, err := json.Marshal(r.Scenario, json.FormatNilSliceAsNull(true))
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // fails only for a bad level
	defer func() { err = errors.Join(err, zipped.Close(), file.Close()) }()

	head := *r
	head.Scenario, head.Ops, head.Samples, head.Keys, head.Splits = nil, nil, nil, nil, nil
	parts := []*Record{&head}
	for ops := range slices.Chunk(r.Ops, chunk) {
		parts = append(parts, &Record{Ops: ops})
	}
	for samples := range slices.Chunk(r.Samples, chunk) {
		parts = append(parts, &Record{Samples: samples})
	}
	for keys := range slices.Chunk(r.Keys, chunk) {
		parts = append(parts, &Record{Keys: keys})
	}
	for splits := range slices.Chunk(r.Splits, chunk) {
		parts = append(parts, &Record{Splits: splits})
	}
	encoder := gob.NewEncoder(zipped)
	err = encoder.Encode(header{Scenario: described, Parts: len(parts)})
	for i := 0; err == nil && i < len(parts); i++ {
		err = encoder.Encode(parts[i])
	}
	return err
}

type header struct {
	Scenario []byte
	Parts    int
}

// Load reads what Save wrote.
func Load(path string) (r *Record, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if r, err = read(file); err != nil {
		return nil, fmt.Errorf("%s is not a whole record of this release: %w", path, err)
	}
	return r, nil
}

func read(file *os.File) (*Record, error) {
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	decoder, head, r := gob.NewDecoder(unzipped), header{}, &Record{}
	if err := errors.Join(decoder.Decode(&head), decoder.Decode(r)); err != nil {
		return nil, err
	}
	for range head.Parts - 1 {
		var part Record
		if err := decoder.Decode(&part); err != nil {
			return nil, err
		}
		r.absorb(&part)
	}
	r.Scenario, err = scenario.Parse(head.Scenario, scenario.Overrides{})
	return r, err
}

func (r *Record) absorb(part *Record) {
	r.ClockError = max(r.ClockError, part.ClockError)
	r.ClientCPU += part.ClientCPU
	r.Restarts += part.Restarts
	r.Loading.add(part.Loading)
	r.Usage = append(r.Usage, part.Usage...)
	r.Splits = append(r.Splits, part.Splits...)
	r.Spent.add(&part.Spent)
	r.Sent = append(r.Sent, part.Sent...)
	r.Peers = append(r.Peers, part.Peers...)
	r.Keys = append(r.Keys, part.Keys...)
	r.Ops = append(r.Ops, part.Ops...)
	r.Events = append(r.Events, part.Events...)
	r.Samples = append(r.Samples, part.Samples...)
	r.Pauses = append(r.Pauses, part.Pauses...)
	r.Lookups = append(r.Lookups, part.Lookups...)
	r.Problems = append(r.Problems, part.Problems...)
	if r.Voters == nil {
		r.Voters = map[wire.Hash][]wire.Key{}
	}
	maps.Copy(r.Voters, part.Voters)
}

// Merge joins the records of the hosts of one run. Each app and each peer must have run on one
// host. Every host may have noted a cut or a heal, and the earliest note is kept.
func Merge(parts ...*Record) (*Record, error) {
	if len(parts) == 0 {
		return nil, errors.New("there are no records to merge")
	}
	r, counted := &Record{Scenario: parts[0].Scenario, Runner: parts[0].Runner}, seconds{}
	for i, part := range parts {
		if !reflect.DeepEqual(part.Scenario, r.Scenario) {
			return nil, fmt.Errorf("record %d has another scenario, seed or number of peers than the first", i+1)
		}
		r.absorb(part)
		for _, second := range part.Seconds {
			sum := counted.at(second.Slot)
			addCounts(sum.Outcomes, second.Outcomes)
			addCounts(sum.Waits, second.Waits)
		}
	}
	r.order(counted)
	for i := 1; i < len(r.Keys); i++ {
		if r.Keys[i].Key == r.Keys[i-1].Key {
			return nil, fmt.Errorf("app %d is in two records: give each host's record once", r.Keys[i].App)
		}
	}
	r.Peers = slices.Compact(r.Peers)
	noted := map[[2]any]bool{}
	r.Events = slices.DeleteFunc(r.Events, func(e plan.Event) bool {
		id := [2]any{e.Action, e.Cut}
		repeated := e.Cut != 0 && noted[id]
		noted[id] = true
		return repeated
	})
	return r, nil
}

func addCounts[K comparable](sum, counts map[K]int) {
	for key, n := range counts {
		sum[key] += n
	}
}
