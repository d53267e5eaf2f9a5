// Package cachedir keeps small records that can be fetched again, one to a file in a folder that processes may share.
//
// Nothing is synced, locked or reported, and writing never holds the caller up. So a record may be lost or
// damaged, and its reader must check it. What cannot be written stays in memory.
package cachedir

import (
	"encoding/hex"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/lanternfield/ringcohort/internal/safefile"
)

const maxFileBytes = 1 << 20

// Dir is one folder. Any goroutine may use it.
type Dir struct {
	path    string
	writers sync.WaitGroup

	mu sync.Mutex
	// unwritten has the records whose files are out of date, and queue those of them that are yet to be tried.
	unwritten map[string]*[]byte
	queue     map[string]bool
	writing   bool
}

// Open touches nothing. The folder is made with its first record. If path is empty, all stay in memory.
func Open(path string) *Dir {
	return &Dir{path: path, unwritten: map[string]*[]byte{}, queue: map[string]bool{}}
}

// Names lists the records that have files.
func (d *Dir) Names() (names [][]byte) {
	files, _ := os.ReadDir(d.path)
	for _, file := range files {
		if name, err := hex.DecodeString(file.Name()); err == nil && file.Type().IsRegular() {
			names = append(names, name)
		}
	}
	return names
}

// Get gives nil for a record that cannot be read.
func (d *Dir) Get(name []byte) []byte {
	base := hex.EncodeToString(name)
	d.mu.Lock()
	waiting := d.unwritten[base]
	d.mu.Unlock()
	if waiting != nil {
		return *waiting
	}
	if d.path == "" {
		return nil
	}
	file, err := os.Open(filepath.Join(d.path, base))
	if err != nil {
		return nil
	}
	defer file.Close()
	value, _ := io.ReadAll(io.LimitReader(file, maxFileBytes))
	return value
}

// Put keeps value, and deletes the record if that is nil.
func (d *Dir) Put(name, value []byte) {
	base := hex.EncodeToString(name)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unwritten[base], d.queue[base] = &value, true
	if !d.writing {
		d.writing = true
		d.writers.Go(d.drain)
	}
}

// Flush follows the last Put, and waits until each has been tried.
func (d *Dir) Flush() { d.writers.Wait() }

func (d *Dir) drain() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.queue) > 0 {
		queue := d.queue
		d.queue = map[string]bool{}
		for base := range queue {
			value := d.unwritten[base]
			if value == nil {
				continue
			}
			d.mu.Unlock()
			written := d.write(base, *value)
			d.mu.Lock()
			if (written || *value == nil) && d.unwritten[base] == value {
				delete(d.unwritten, base)
			}
		}
	}
	d.writing = false
}

// write makes a new file each time, so that it follows no link that was left in its place.
func (d *Dir) write(base string, value []byte) bool {
	if d.path == "" {
		return false
	}
	path := filepath.Join(d.path, base)
	if err := os.Remove(path); value == nil {
		return err == nil
	}
	if _, err := os.Lstat(d.path); err != nil && os.MkdirAll(d.path, 0o700) == nil {
		_ = safefile.Adopt(d.path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return false
	}
	_, err = file.Write(value)
	return file.Close() == nil && err == nil
}
