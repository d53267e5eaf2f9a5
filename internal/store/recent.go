package store

import (
	"maps"

	"github.com/lanternfield/ringcohort/internal/kv"
)

const (
	// entryBytes is roughly what a map spends on an entry beyond its key and value.
	entryBytes = 80
	// largestRecent keeps large values from pushing out the small, hot records.
	largestRecent = 4 << 10
	// agreement begins the keys of blocks and votes, which are always being written and seldom read.
	agreement = 'c'
)

// recent remembers records that were lately read or written, since a lookup in a map costs a
// twentieth of one in Pebble. When it is full, records leave at random. A hot one is soon back,
// and a hit need not note anything.
type recent struct {
	records      map[string][]byte
	bytes, limit int
}

func newRecent(limitBytes int) recent {
	return recent{records: map[string][]byte{}, limit: limitBytes}
}

func (r *recent) get(key []byte) ([]byte, bool) {
	value, ok := r.records[string(key)]
	return value, ok
}

func ofAgreement(key []byte) bool { return len(key) > 0 && key[0] == agreement }

func costOf(keyBytes int, value []byte) int { return keyBytes + cap(value) + entryBytes }

// put keeps value, or forgets the key if there is none worth keeping.
func (r *recent) put(key, value []byte) {
	if ofAgreement(key) {
		return
	}
	if before, ok := r.records[string(key)]; ok {
		r.bytes -= costOf(len(key), before)
	}
	if value == nil || cap(value) > largestRecent {
		delete(r.records, string(key))
		return
	}
	r.records[string(key)] = value
	for r.bytes += costOf(len(key), value); r.bytes > r.limit; {
		for key, value := range r.records { // which starts anywhere
			delete(r.records, key)
			r.bytes -= costOf(len(key), value)
			break
		}
	}
}

func (r *recent) forget(within kv.Range) {
	if ofAgreement(within.Start) && ofAgreement(within.End) {
		return
	}
	maps.DeleteFunc(r.records, func(key string, value []byte) bool {
		inside := key >= string(within.Start) && key < string(within.End)
		if inside {
			r.bytes -= costOf(len(key), value)
		}
		return inside
	})
}
