package store

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/lanternfield/ringcohort/internal/kv"
)

const mostOpenFiles = 500

func (s *Store) options() *pebble.Options {
	memory := s.config.MemoryBytes
	options := &pebble.Options{
		FS:                 s.files,
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Pebble takes its write buffers out of the cache's size.
		CacheSize:                   int64(memory - memory/recentShare - memory/stagedShare - memory/filterShare),
		MemTableSize:                s.flushBytes(),
		MemTableStopWritesThreshold: 4,
		// A flush's tables hold only its keys, and each compaction of them rewrites the base level. So that is small, and they wait.
		L0CompactionThreshold: 16,
		L0StopWritesThreshold: 64,
		LBaseMaxBytes:         int64(4 * s.flushBytes()),
		MaxOpenFiles:          mostOpenFiles,
		Logger:                logger{s.check},
		EventListener: &pebble.EventListener{
			BackgroundError:      func(err error) { s.check(unlessNoRoom(err)) },
			CompactionBegin:      func(pebble.CompactionInfo) { s.files.beginCompaction() },
			BlobFileRewriteBegin: func(pebble.BlobFileRewriteInfo) { s.files.beginCompaction() },
			FlushEnd:             func(pebble.FlushInfo) { s.settled.tablesChanged.Store(true) },
			CompactionEnd:        func(pebble.CompactionInfo) { s.settled.tablesChanged.Store(true) },
			BlobFileRewriteEnd:   s.endRewrite,
			DataCorruption:       func(info pebble.DataCorruptionInfo) { s.config.Fatal(s.corrupt(info.Details)) },
		},
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = int64(s.tableBytes()) << min(level, 3)
	}
	options.Experimental.LevelMultiplier = 6
	options.Experimental.ReadSamplingMultiplier = -1        // reads wear no flash
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // later levels inherit it
	// Sealed values and hashes do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.FileCacheShards = 1
	options.Experimental.ValueSeparationPolicy = s.files.blobs.policy
	options.Experimental.SpanPolicyFunc = s.spanOf
	// The usual scheduler wakes ten times a second to see whether more compactions are allowed.
	// The number here is fixed at one, so the same scheduler without its ticker misses nothing.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	return options
}

// spanOf says where a table must end. A span of their own gives blocks their own blob files, which then die whole.
func (s *Store) spanOf(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	if bytes.Compare(start, kv.Agreement.End) < 0 {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, kv.Agreement.End, nil
	}
	for _, bound := range s.config.Bounds {
		if bytes.Compare(start, bound) < 0 {
			return pebble.SpanPolicy{}, bound, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

func (s *Store) flushBytes() uint64 { return min(s.config.MemoryBytes/5, 64<<20) }

// tableBytes is the size of the newest tables. Large write buffers would make many of the usual
// size, and each must be created and synced.
func (s *Store) tableBytes() uint64 { return min(max(s.config.MemoryBytes/32, 2<<20), 8<<20) }

// logger drops Pebble's chatter. Its errors also arrive as results or as background errors.
type logger struct{ check func(error) }

func (logger) Infof(string, ...any) {}

func (logger) Errorf(string, ...any) {}

func (l logger) Fatalf(format string, args ...any) { l.check(fmt.Errorf(format, args...)) }
