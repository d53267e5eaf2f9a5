package store

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// A snapshot takes the mark back with everything else. So the number of the last synced write also goes in a file that is only
// in the machine's memory, beside an id that the store draws at each start. A store that agrees with that witness has not gone back.
// Any other may have, and notes kv.MayBeOldKey: so it is after each reboot, and on systems that have no such place.
// One that does not descend from the witnessed run, or left it before its last sync, has, and notes kv.IsOldKey too.
// Numbers alone would not tell that, since two histories can both have them.

// runKey has the id of this run, and then the ends of the runs that led to it, newest first.
var runKey = []byte("vr")

// A run's end is its id and the number of its last write. A witness's file has one of those, and then the store's directory.
const (
	runBytes     = 16
	witnessBytes = runBytes + 8
	// keptRuns is how often a store may start under other witnesses, as on another machine, before this one takes it for old.
	keptRuns = 64
)

type witness struct {
	// file is nil if there is none.
	file   *os.File
	record []byte
}

func isSinceBoot(file fs.FileInfo) bool { return time.Since(file.ModTime()).Abs() < sinceBoot() }

// writtenSinceBoot reports whether an earlier release has run since then. It must be asked before this run touches the mark or opens Pebble.
// A mark that is empty or has a history is this release's, perhaps from a start that failed.
// Version 0.1 kept no mark, and wrote Pebble's log at each start and sync. So where there is no mark, it tells of that log.
func (s *Store) writtenSinceBoot() (mark, log bool) {
	recent := func(file fs.FileInfo, err error) bool { return err == nil && isSinceBoot(file) }
	if file, err := s.files.Stat(s.config.Dir + MarkSuffix); !errors.Is(err, fs.ErrNotExist) {
		return recent(file, err) && file.Size() > 0 && file.Size() <= historyOffset, false
	}
	names, _ := s.files.List(s.config.Dir)
	return false, slices.ContainsFunc(names, func(name string) bool {
		_, _, isLog := wal.ParseLogFilename(name)
		return isLog && recent(s.files.Stat(s.files.PathJoin(s.config.Dir, name)))
	})
}

// askWitness stores any doubt before the witness names this run, so that no crash hides it.
func (s *Store) askWitness(ranSinceBoot bool) error {
	run := make([]byte, runBytes)
	_, _ = rand.Read(run)
	dir, _ := filepath.Abs(s.config.Dir)
	s.witness.record = slices.Concat(run, make([]byte, witnessBytes-runBytes), []byte(dir))
	said := make([]byte, witnessBytes)
	if place := s.config.WitnessDir; place != "" {
		sweepWitnesses(place)
		if file, err := os.OpenFile(filepath.Join(place, s.witnessName(dir)), os.O_RDWR|os.O_CREATE, 0o600); err == nil {
			_, _ = file.ReadAt(said, 0)
			_ = file.Truncate(int64(len(s.witness.record)))
			s.witness.file = file
		}
	}
	var ends [][]byte
	if runs := s.Get(runKey); len(runs)%witnessBytes == runBytes {
		ends = append(ends, binary.BigEndian.AppendUint64(slices.Clone(runs[:runBytes]), s.written))
		ends = slices.AppendSeq(ends, slices.Chunk(runs[runBytes:], witnessBytes))
	}
	runsSince := slices.IndexFunc(ends, func(end []byte) bool {
		return bytes.Equal(end[:runBytes], said[:runBytes]) && bytes.Compare(end[runBytes:], said[runBytes:]) >= 0
	})
	witnessed := !bytes.Equal(said, make([]byte, witnessBytes))
	// Version 0.4 kept no witness. If there is one all the same, the disk is a snapshot from before the upgrade.
	upgraded := ends == nil && ranSinceBoot && s.witness.file != nil && !witnessed
	changes := []kv.Change{{Key: runKey, Value: append(run, slices.Concat(ends[:min(len(ends), keptRuns)]...)...)}}
	if runsSince != 0 && !upgraded {
		changes = append(changes, kv.Change{Key: kv.MayBeOldKey, Value: []byte{1}})
	}
	if runsSince < 0 && witnessed && !s.isNew {
		changes = append(changes, kv.Change{Key: kv.IsOldKey, Value: []byte{1}})
	}
	if err := s.writeAtStart(changes); err != nil {
		return err
	}
	return s.witness.note(s.written)
}

// witnessName goes by the owner alone, so that a home's copy and its original doubt each other. But the lab's runs repeat keys.
func (s *Store) witnessName(dir string) string {
	if _, apart := s.config.FS.(interface{ StandsForAMachine() }); apart {
		return fmt.Sprintf("%x.witness", sha256.Sum256([]byte(dir)))
	}
	return fmt.Sprintf("%x.witness", s.config.Owner)
}

// note must come before anyone is told of a sync. A witness that cannot keep up must be gone, or it would vouch for an older state.
func (w *witness) note(number uint64) error {
	if w.file == nil {
		return nil
	}
	binary.BigEndian.PutUint64(w.record[runBytes:], number)
	if _, err := w.file.WriteAt(w.record, 0); err == nil {
		return nil
	}
	return errors.Join(w.file.Truncate(0), w.close())
}

func (w *witness) close() error {
	file := w.file
	if w.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// sweptAfter spares a witness that is in use, whose store may be mounted where this process cannot see it.
const sweptAfter = 24 * time.Hour

// sweptAtOnce keeps a start quick on a machine that has run thousands of stores.
const sweptAtOnce, listedAtOnce = 64, 4096

// sweepWitnesses deletes some of those whose stores are gone, from a random place in the directory.
func sweepWitnesses(place string) {
	dir, err := os.Open(place)
	if err != nil {
		return
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(listedAtOnce)
	first := mathrand.IntN(len(names) + 1)
	for i := range min(len(names), sweptAtOnce) {
		path := filepath.Join(place, names[(first+i)%len(names)])
		if file, err := os.Stat(path); err != nil || filepath.Ext(path) != ".witness" || time.Since(file.ModTime()) < sweptAfter {
			continue
		}
		if said, _ := os.ReadFile(path); len(said) > witnessBytes && said[witnessBytes] != 0 {
			if _, err := os.Stat(string(said[witnessBytes:])); errors.Is(err, fs.ErrNotExist) {
				_ = os.Remove(path)
			}
		}
	}
}
