package blocklog

import (
	"encoding/binary"
	"math"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The records under a cohort's prefix.
const (
	ancestryRecord = 'a'
	blockRecord    = 'b' // by height and hash; at or below the base, only committed ones
	forkRecord     = 'f' // a certificate of another history
	certRecord     = 'k' // by the height that it commits
	markRecord     = 'm' // the hash of the last block whose changes were staged
	baseRecord     = 'r'
	safetyRecord   = 's'
	statedRecord   = 't' // the holder has told the stewards where it ended
)

// journal names one cohort's records.
type journal struct{ cohort wire.Hash }

func (j *journal) key(record byte) []byte {
	return append(append(append(make([]byte, 0, 58), 'c'), j.cohort[:16]...), record)
}

func (j *journal) keyAt(record byte, height uint64) []byte {
	return binary.BigEndian.AppendUint64(j.key(record), height)
}

func (j *journal) blockKey(b *Block) []byte {
	return j.keyOf(wire.BlockName{Height: b.Height, Hash: b.Hash})
}

func (j *journal) keyOf(name wire.BlockName) []byte {
	return append(j.keyAt(blockRecord, name.Height), name.Hash[:]...)
}

func (j *journal) nameOf(blockKey []byte) wire.BlockName {
	name := blockKey[len(j.key(blockRecord)):]
	return wire.BlockName{Height: binary.BigEndian.Uint64(name), Hash: wire.Hash(name[8:])}
}

func (j *journal) between(record byte, first, end uint64) kv.Range {
	return kv.Range{Start: j.keyAt(record, first), End: j.keyAt(record, end)}
}

func (j *journal) put(record byte, value wire.Record) kv.Change {
	return kv.Change{Key: j.key(record), Value: wire.Bytes(value)}
}

func (j *journal) upTo(end uint64) []kv.Range {
	return []kv.Range{j.between(blockRecord, 0, end), j.between(certRecord, 0, end)}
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

// Start is the state that a cohort begins with.
func Start(cohort *lineage.Cohort) wire.Base {
	start := cohort.Start
	return wire.Base{Cohort: cohort.ID, Height: start.Height, Block: cohort.ID, Time: start.Time, Tally: wire.Tally{Bytes: start.Bytes}}
}

// Begin is the records of a holder whose data is exactly where a cohort starts.
func Begin(cohort *lineage.Cohort, blank bool) []kv.Change {
	return []kv.Change{Remember(cohort.ID, blank), (&journal{cohort.ID}).put(baseRecord, new(Start(cohort)))}
}

// End is the certificate that ended an archived epoch, or nil.
func End(disk kv.Reader, cohort wire.Hash) (end *wire.Cert) {
	disk.Scan((&journal{cohort}).between(certRecord, 0, math.MaxUint64), func(_, value []byte) bool {
		cert := new(wire.Cert)
		if kv.MustParse(value, cert); cert.Vote.Commit != nil && len(cert.Vote.Commit.Next) > 0 {
			end = cert
		}
		return end == nil
	})
	return end
}

// DropBlocks deletes those of an archived epoch. Its certificates and milestones stay.
func DropBlocks(disk kv.Disk, cohort wire.Hash) {
	blocks, found := (&journal{cohort}).between(blockRecord, 0, math.MaxUint64), false
	disk.Scan(blocks, func(_, _ []byte) bool {
		found = true
		return false
	})
	if found {
		disk.Write(nil, blocks)
	}
}

// Install is the records of a holder whose data has been copied at base. Blocks up to there are
// cleared, since nothing shows that they were the committed ones, and so is the ancestry.
func Install(base *wire.Base) ([]kv.Change, []kv.Range) {
	j := journal{cohort: base.Cohort}
	changes := []kv.Change{j.put(baseRecord, base), j.put(ancestryRecord, &wire.Ancestry{Partial: true})}
	return changes, append(j.upTo(base.Height+1), kv.Prefixed(j.key(markRecord)))
}

// Records is everything that a cohort's holder has stored here.
func Records(cohort wire.Hash) kv.Range {
	key := (&journal{cohort: cohort}).key(0)
	return kv.Prefixed(key[:len(key)-1])
}
