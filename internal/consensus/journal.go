package consensus

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A replica keeps between one and two segments of committed blocks, for holders that lag.
const (
	segmentBlocks = 1024
	segmentBytes  = 16 << 20
	// Blocks that are older than burstLife may take only a small share of their arc's size.
	burstLife    = 20 * time.Second
	burstBytes   = 1 << 20
	burstDivisor = 16
)

// The records under a cohort's prefix.
const (
	blockRecord  = 'b' // by height and hash; at or below the base, only committed ones
	certRecord   = 'k' // by the height that it commits
	markRecord   = 'm' // the hash of the last block whose changes were staged
	baseRecord   = 'r'
	safetyRecord = 's'
)

// journal names one cohort's records, and tracks the segment being written.
type journal struct {
	cohort        wire.Hash
	segmentHeight uint64
	segmentBytes  int
	segmentBegan  time.Duration
	earlierBytes  int
	// pruned is the height up to which this process has dropped blocks.
	pruned uint64
}

func (j *journal) key(record byte) []byte {
	return append(append(append(make([]byte, 0, 58), 'c'), j.cohort[:16]...), record)
}

func (j *journal) keyAt(record byte, height uint64) []byte {
	return binary.BigEndian.AppendUint64(j.key(record), height)
}

func (j *journal) blockKey(b *block) []byte {
	return j.keyOf(wire.BlockName{Height: b.Height, Hash: b.hash})
}

func (j *journal) keyOf(name wire.BlockName) []byte {
	return append(j.keyAt(blockRecord, name.Height), name.Hash[:]...)
}

func (j *journal) between(record byte, first, end uint64) kv.Range {
	return kv.Range{Start: j.keyAt(record, first), End: j.keyAt(record, end)}
}

func (j *journal) put(record byte, value wire.Record) kv.Change {
	return kv.Change{Key: j.key(record), Value: wire.Bytes(value)}
}

// Begin is the records of a holder whose data is exactly where a cohort starts.
func Begin(cohort *lineage.Cohort, blank bool) []kv.Change {
	start := cohort.Start
	j := journal{cohort: cohort.ID}
	return []kv.Change{Remember(cohort.ID, blank), j.put(baseRecord, &wire.Base{
		Cohort: cohort.ID, Height: start.Height, Block: cohort.ID, Time: start.Time,
		Tally: wire.Tally{Bytes: start.Bytes},
	})}
}

// Remember is the first safety record of a cohort's holder. A blank holder had no earlier part
// in the arc as far as its disk can tell, which is also how a wiped voter looks.
func Remember(cohort wire.Hash, blank bool) kv.Change {
	return (&journal{cohort: cohort}).put(safetyRecord, &wire.Safety{Blank: blank})
}

// WasBlank reads back whether a cohort's holder is blank.
func WasBlank(disk kv.Reader, cohort wire.Hash) bool {
	return (&journal{cohort: cohort}).promises(disk).Blank
}

func (j *journal) promises(disk kv.Reader) (promises wire.Safety) {
	kv.MustParse(disk.Get(j.key(safetyRecord)), &promises)
	return promises
}

// Install is the record of a holder whose data has been copied at base. Blocks up to there are
// cleared, since nothing shows that they were the committed ones.
func Install(base *wire.Base) (kv.Change, []kv.Range) {
	j := journal{cohort: base.Cohort}
	return j.put(baseRecord, base), append(j.upTo(base.Height+1), kv.Prefixed(j.key(markRecord)))
}

func (j *journal) upTo(end uint64) []kv.Range {
	return []kv.Range{j.between(blockRecord, 0, end), j.between(certRecord, 0, end)}
}

// Records is everything that a cohort's holder has stored here.
func Records(cohort wire.Hash) kv.Range {
	key := (&journal{cohort: cohort}).key(0)
	return kv.Prefixed(key[:len(key)-1])
}

func (r *Replica) load() {
	var base wire.Base
	kv.MustParse(r.Disk.Get(r.journal.key(baseRecord)), &base)
	r.root = rootAt(base)
	r.term = max(r.safety.Promises().Voted.Term, safety.RoundOf(r.safety.High()).Term, r.safety.Promised())
	r.replay()
	r.journal.segmentHeight = r.root.Height
	r.commit = r.journal.certAt(r.Disk, r.root.Height)
}

// replay runs the stored blocks above the base. Those up to the mark had been committed, and
// their changes were lost while they waited in memory.
func (r *Replica) replay() {
	mark := r.Disk.Get(r.journal.key(markRecord))
	var stored []kv.Change
	r.Disk.Scan(r.journal.between(blockRecord, r.root.Height+1, math.MaxUint64), func(key, value []byte) bool {
		stored = append(stored, kv.Change{Key: key, Value: value})
		return true
	})
	for _, record := range stored {
		var b wire.Block
		kv.MustParse(record.Value, &b)
		parent := r.find(b.Parent)
		if parent == nil {
			r.Disk.Write([]kv.Change{{Key: record.Key}})
			continue
		}
		last := r.execute(safety.HashBlock(&b), parent)
		last.size, r.pending = len(record.Value), append(r.pending, last)
		if bytes.Equal(last.hash[:], mark) {
			for _, committed := range r.uncommitted(last) {
				r.makeRoot(committed, nil, false)
			}
		}
	}
}

func (j *journal) certAt(disk kv.Reader, height uint64) *wire.Cert {
	stored := disk.Get(j.keyAt(certRecord, height))
	if stored == nil {
		return nil
	}
	cert := new(wire.Cert)
	kv.MustParse(stored, cert)
	return cert
}

// promiseStore is the disk as package safety sees it.
type promiseStore struct {
	*kv.Lazy
	journal *journal
}

func (s promiseStore) Save(promises *wire.Safety) {
	s.WriteAhead([]kv.Change{s.journal.put(safetyRecord, promises)})
}

// Prune starts a new segment and drops those before the last. Calling it now and then bounds how
// long a quiet arc keeps overwritten values in its blocks.
func (r *Replica) Prune() {
	j := &r.journal
	keep := j.segmentHeight
	if pinned, ok := r.Owner.Pinned(r.cohort.ID); ok {
		keep = min(keep, pinned)
	}
	if keep != j.pruned { // an idle arc leaves the store alone
		r.Disk.Write(nil, j.between(blockRecord, 0, keep+1), j.between(certRecord, 0, keep))
		j.pruned = keep
	}
	j.segmentHeight, j.segmentBegan = r.root.Height, r.Host.Elapsed()
	j.earlierBytes, j.segmentBytes = j.segmentBytes, 0
}

func (j *journal) segmentFull(last *block, now time.Duration) bool {
	return j.segmentBytes > segmentBytes || last.Height-j.segmentHeight > segmentBlocks ||
		now-j.segmentBegan > burstLife && uint64(j.earlierBytes+j.segmentBytes) > max(burstBytes, last.Tally.Bytes/burstDivisor)
}
