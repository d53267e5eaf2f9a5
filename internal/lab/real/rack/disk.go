package rack

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/real/proc"
)

// changeDisk does an action's part to the peer's data directory, if it has one.
func (m *member) changeDisk(action plan.Action) {
	data, backup := filepath.Join(m.home, "data"), filepath.Join(m.home, "backup")
	var err error
	switch action {
	case plan.Backup:
		if c := m.child; c != nil && !m.frozen {
			proc.Freeze(c.Process)
			defer proc.Thaw(c.Process)
		}
		err = replaceDir(backup, data)
	case plan.Restore:
		m.kill()
		err = replaceDir(data, backup)
	case plan.Wipe:
		m.kill()
		err = os.RemoveAll(data)
	case plan.Damage:
		m.kill()
		err = damage(data, m.rack.Plan.Rand("damage", m.index))
	}
	if err != nil {
		m.rack.recorder.Problem("could not %s the disk of peer %d: %v", action, m.index, err)
	}
}

// replaceDir leaves no directory if there is none to copy, as for a peer that has yet to join.
func replaceDir(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	// Or a host's real power loss would empty files that the peer had synced before they were copied.
	return filepath.WalkDir(to, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
}

// damage flips one bit in each of the store's tables, blob files and logs.
func damage(dir string, random *rand.Rand) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if kind := filepath.Ext(entry.Name()); kind == ".sst" || kind == ".blob" || kind == ".log" {
			err = errors.Join(err, flipBit(filepath.Join(dir, entry.Name()), random))
		}
	}
	return err
}

func flipBit(path string, random *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	return os.WriteFile(path, data, 0o644)
}
