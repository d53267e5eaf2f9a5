package backup

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/safefile"
)

// A backup keeps nothing in memory for each key. What it must know of them is in a table, which is a small Pebble store in the
// ring's order. Scans come in that order and batches go in it, so the table is read a stretch at a time.

// slot is a key's position, and then a keyed hash of it. Two of a billion keys share one in fewer than one backup of 10^11.
type slot [20]byte

var slotSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func slotAt(at ring.Position) (s slot) {
	binary.BigEndian.PutUint64(s[:], uint64(at))
	return s
}

func (s *slot) position() ring.Position { return ring.Position(binary.BigEndian.Uint64(s[:])) }

// table stays in memory while it is small. Its first failure stands, and makes all later calls do nothing.
type table struct {
	db     *pebble.DB
	files  *scratchFS
	locate func(key string) ring.Position
}

const tableMemoryBytes = 1 << 20

func newTable(locate func(string) ring.Position) (*table, error) {
	t := &table{files: &scratchFS{FS: vfs.NewMem(), tables: map[string]scratchTable{}}, locate: locate}
	var err error
	t.db, err = pebble.Open("", &pebble.Options{
		FS: t.files, Logger: t.files, FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true, DisableTableStats: true, MaxManifestFileSize: tableMemoryBytes,
		MemTableSize: tableMemoryBytes, MemTableStopWritesThreshold: 8, CacheSize: 4 * tableMemoryBytes,
		L0CompactionThreshold: 16, L0StopWritesThreshold: 64,
	})
	return t, err
}

func (t *table) close() {
	_ = t.db.Close() // nothing in it is wanted
	for name := range t.files.tables {
		_ = t.files.Remove(name)
	}
}

func (t *table) err() error { return t.files.note(nil) }

func (t *table) slotOf(key string) slot {
	s := slotAt(t.locate(key))
	binary.LittleEndian.PutUint64(s[8:], maphash.String(slotSeeds[0], key))
	binary.LittleEndian.PutUint32(s[16:], uint32(maphash.String(slotSeeds[1], key)))
	return s
}

// set takes a slot, which may have more bytes after it.
func (t *table) set(key, value []byte) {
	if t.err() == nil {
		_ = t.files.note(t.db.Set(key, value, pebble.NoSync))
	}
}

// cursor reads a table as it was when the cursor was made.
type cursor struct {
	*pebble.Iterator
	table *table
}

func (t *table) cursor() cursor {
	all, _ := t.db.NewIter(nil) // it fails only for options
	return cursor{all, t}
}

// seek gives the value of the first row that begins with a slot, or nil. It is quick for rising slots.
func (c cursor) seek(s slot) []byte {
	if c.SeekGE(s[:]) && slot(c.Key()) == s {
		return c.Value()
	}
	return nil
}

// close gives any failure of the table.
func (c cursor) close() error { return c.table.files.note(c.Close()) }

// scratchFS keeps a store's tables in files that have no names, so nothing is left however the process ends. The rest is in memory.
type scratchFS struct {
	vfs.FS
	mu      sync.Mutex
	tables  map[string]scratchTable
	failure error
}

type scratchTable struct {
	vfs.File
	contents *os.File
	discard  func()
	of       *scratchFS
}

func (fs *scratchFS) note(err error) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.failure = cmp.Or(fs.failure, err)
	return fs.failure
}

func (*scratchFS) Infof(string, ...any) {}

func (*scratchFS) Errorf(string, ...any) {}

func (*scratchFS) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

func (fs *scratchFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, ".sst") {
		return fs.FS.Create(name, category)
	}
	contents, discard, err := safefile.Scratch()
	if err != nil {
		return nil, fs.note(err)
	}
	empty, _ := fs.FS.Create(name, category) // memory never fails
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.tables[name] = scratchTable{empty, contents, discard, fs}
	return fs.tables[name], nil
}

func (fs *scratchFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if file, ok := fs.tables[name]; ok {
		return file, nil
	}
	return fs.FS.Open(name, options...)
}

func (fs *scratchFS) Remove(name string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if file, ok := fs.tables[name]; ok {
		file.discard()
		delete(fs.tables, name)
	}
	return fs.FS.Remove(name)
}

func (t scratchTable) Write(data []byte) (int, error) {
	n, err := t.contents.Write(data)
	if err != nil {
		return n, t.of.note(err)
	}
	return n, nil
}

func (t scratchTable) ReadAt(into []byte, offset int64) (int, error) {
	return t.contents.ReadAt(into, offset)
}

func (t scratchTable) Stat() (vfs.FileInfo, error) {
	info, err := t.contents.Stat()
	return scratchInfo{info}, err
}

func (scratchTable) Close() error { return nil }

type scratchInfo struct{ os.FileInfo }

func (scratchInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
