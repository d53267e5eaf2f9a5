package store

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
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
// One that also lacks a write of any run since the boot has, and notes kv.IsOldKey too.

var runKey = []byte("vr")

// A witness's file has the run's id, its number, the highest number of the runs before it, and the store's directory.
const (
	runBytes      = 16
	highestOffset = runBytes + 8
	witnessBytes  = highestOffset + 8
)

type witness struct {
	// file is nil if there is none.
	file   *os.File
	record []byte
}

// writtenSinceBoot must be asked before this run touches the mark or opens Pebble.
// Version 0.1 kept no mark, and wrote Pebble's log at each start and sync. So where there is no mark, it tells of that log.
func (s *Store) writtenSinceBoot() (mark, log bool) {
	recent := func(file fs.FileInfo, err error) bool {
		return err == nil && time.Since(file.ModTime()).Abs() < sinceBoot()
	}
	if file, err := s.files.Stat(s.config.Dir + MarkSuffix); !errors.Is(err, fs.ErrNotExist) {
		return recent(file, err), false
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
	changes, said := []kv.Change{{Key: runKey, Value: run}}, make([]byte, len(s.witness.record))
	if place := s.config.WitnessDir; place != "" {
		sweepWitnesses(place)
		if file, err := os.OpenFile(filepath.Join(place, s.witnessName(dir)), os.O_RDWR|os.O_CREATE, 0o600); err == nil {
			_, _ = file.ReadAt(said, 0)
			_ = file.Truncate(int64(len(s.witness.record)))
			s.witness.file = file
		}
	}
	// Version 0.4 kept no witness. If there is one all the same, the disk is a snapshot from before the upgrade.
	upgraded := s.Get(runKey) == nil && ranSinceBoot && s.witness.file != nil && bytes.Equal(said[:witnessBytes], make([]byte, witnessBytes))
	last := binary.BigEndian.Uint64(said[runBytes:])
	agrees := bytes.Equal(said[:runBytes], s.Get(runKey)) && s.written >= last
	if !agrees && !upgraded {
		changes = append(changes, kv.Change{Key: kv.MayBeOldKey, Value: []byte{1}})
	}
	if string(said[witnessBytes:]) == dir {
		// A run on one snapshot must not lower the bar for the next.
		highest := max(last, binary.BigEndian.Uint64(said[highestOffset:]))
		binary.BigEndian.PutUint64(s.witness.record[highestOffset:], highest)
		if !agrees && !s.isNew && s.written < highest {
			changes = append(changes, kv.Change{Key: kv.IsOldKey, Value: []byte{1}})
		}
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

// sweepWitnesses deletes those whose stores are gone.
func sweepWitnesses(place string) {
	paths, _ := filepath.Glob(filepath.Join(place, "*.witness"))
	for _, path := range paths {
		if file, err := os.Stat(path); err != nil || time.Since(file.ModTime()) < sweptAfter {
			continue
		}
		if said, _ := os.ReadFile(path); len(said) > witnessBytes && said[witnessBytes] != 0 {
			if _, err := os.Stat(string(said[witnessBytes:])); errors.Is(err, fs.ErrNotExist) {
				_ = os.Remove(path)
			}
		}
	}
}
