package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Large values and blocks are written once, to the blob file of their flush, and compactions move only their keys. They are
// written again for two reasons. A table that has come to point into many files puts its values in order, so that scans stay
// fast and files few. And a file is rewritten without its dead values: when those are many, and in a purge if it has any.
// See journal/values-apart.md.

const (
	leastBlobBytes = 400
	// mostBlobFiles is how many one table may point into. A scan keeps them all open.
	mostBlobFiles = mostOpenFiles - 20
	// mostDead is the part of all blob files that may be dead values, and mostDeadWhenTight that on a disk with little room.
	mostDead, mostDeadWhenTight = 0.25, 0.1
	blobSuffix                  = ".blob"
	blobFooterBytes             = 38
	blobRewriteCategory         = "pebble-blob-file-rewrite"
)

// blobs is what Pebble's compactions go by. It asks with its own lock held.
type blobs struct {
	// Values that are put in order stay in their old files too, until every table has done so. That takes up to
	// unordered bytes. left and working are as in room.
	unordered, left, working atomic.Uint64
	// purging and dropping count the purges that are compacting, and the callers of dropDead.
	purging, dropping atomic.Int32
	// whole is set once every file has been found.
	whole atomic.Bool
}

func (b *blobs) policy() pebble.ValueSeparationPolicy {
	p := pebble.ValueSeparationPolicy{
		Enabled: true, MinimumSize: leastBlobBytes, MaxBlobReferenceDepth: mostBlobFiles, TargetGarbageRatio: mostDead,
		RewriteMinimumAge: math.MinInt64, // whatever the clock has done
	}
	switch left, working := b.left.Load(), b.working.Load(); {
	case !b.whole.Load():
		p.MaxBlobReferenceDepth, p.TargetGarbageRatio = math.MaxInt32, 1
	case left < working:
		p.MaxBlobReferenceDepth, p.TargetGarbageRatio = math.MaxInt32, mostDeadWhenTight
	case left-working < b.unordered.Load():
		p.TargetGarbageRatio = mostDeadWhenTight
	case b.purging.Load() > 0:
		p.TargetGarbageRatio = 1 // each file is rewritten once, at its end
	}
	if b.dropping.Load() > 0 {
		p.TargetGarbageRatio = 0
	}
	return p
}

// dropDead has blob files rewritten until none has a dead value, or that is enough.
func (s *Store) dropDead(ctx context.Context, enough func() bool) error {
	s.files.blobs.dropping.Add(1)
	defer s.files.blobs.dropping.Add(-1)
	for idle := time.Duration(0); ctx.Err() == nil && !enough(); time.Sleep(roomPause) {
		switch m := s.db.Metrics(); {
		case m.BlobFiles.ValueSize <= m.BlobFiles.ReferencedValueSize:
			return nil
		case s.files.compactions.isRefused(), idle > fullPause:
			return errNoRoomToCompact
		case m.Compact.NumInProgress > 0:
			idle = 0
		default:
			idle += roomPause
			if err := s.db.Flush(); err != nil { // after which Pebble looks for work
				return err
			}
		}
	}
	return ctx.Err()
}

// endRewrite deletes the file of one that has failed, which Pebble forgets. Nor does it report the error.
func (s *Store) endRewrite(info pebble.BlobFileRewriteInfo) {
	s.settled.tablesChanged.Store(true)
	discard := s.files.discardRewrite.Swap(nil)
	if info.Err == nil || errors.Is(info.Err, pebble.ErrCancelledCompaction) {
		return
	}
	if s.check(unlessNoRoom(info.Err)); discard != nil && info.Output.DiskFileNum == 0 {
		(*discard)()
	}
}

var liveBlob = regexp.MustCompile(`physical:\{(\d+)`)

// checkBlobs does for blob files what Pebble does for tables as it opens. It would panic on coming to one that is missing.
func (s *Store) checkBlobs(db *pebble.DB) (err error) {
	version := db.DebugCurrentVersion()
	holder, err := db.NewIter(nil) // keeps compactions from freeing that version, and its files
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, holder.Close()) }()
	if version != db.DebugCurrentVersion() {
		return s.checkBlobs(db)
	}
	for _, live := range liveBlob.FindAllStringSubmatch(version.DebugString(), -1) {
		if _, err := s.files.Stat(s.files.PathJoin(s.config.Dir, live[1]+blobSuffix)); err != nil {
			return err
		}
	}
	s.files.blobs.whole.Store(true)
	return nil
}

// guardBlob finds damage to a blob file before Pebble does, which would panic at a bad footer, or at a bad block in a rewrite.
func (f *files) guardBlob(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			f.check(err)
		}
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	if err != nil {
		_ = file.Close()
		f.check(fmt.Errorf("%s: %w", name, err))
	}
	return guardedBlob{file, name, f.check}, nil
}

type guardedBlob struct {
	vfs.File
	name  string
	check func(error)
}

// ReadAt is asked for the footer, or for one whole block.
func (b guardedBlob) ReadAt(data []byte, offset int64) (int, error) {
	n, err := b.File.ReadAt(data, offset)
	if n == len(data) && n > blobFooterBytes {
		if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, data, block.Handle{Offset: uint64(offset), Length: uint64(n - block.TrailerLen)}); err != nil {
			b.check(fmt.Errorf("%s: %w", b.name, err))
		}
	}
	return n, err
}
