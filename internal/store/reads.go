package store

import (
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reads are those that the disk has yet to answer. An owner that is stuck in one never gets as far as a sync.
type reads struct {
	mu    sync.Mutex
	last  uint64
	began map[uint64]time.Time
}

func (r *reads) begin() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.began == nil {
		r.began = map[uint64]time.Time{}
	}
	r.last++
	r.began[r.last] = time.Now()
	return r.last
}

func (r *reads) end(number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.began, number)
}

func (r *reads) longestWait() (longest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, began := range r.began {
		longest = max(longest, time.Since(began))
	}
	return longest
}

func (f *files) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.reads.end(f.reads.begin())
	file, err := f.FS.Open(name, options...)
	if err == nil {
		file = timedFile{file, &f.reads}
	}
	if strings.HasSuffix(name, blobSuffix) {
		return f.guardBlob(name, file, err)
	}
	return file, err
}

type timedFile struct {
	vfs.File
	reads *reads
}

func (f timedFile) ReadAt(data []byte, offset int64) (int, error) {
	defer f.reads.end(f.reads.begin())
	return f.File.ReadAt(data, offset)
}
