package store

import (
	"bytes"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// Every write first looks up its request id, which is nearly always new, and Pebble must search
// each write buffer and level to say so. One Bloom filter over all such keys says it in one step.

// leastMisses is how many searches in vain make a filter worth its memory. A quiet peer has none.
const leastMisses = 4096

// A filter has bitsPerKey for twice the keys that the last one came to have, but at least one part in leastFilter of its most.
const bitsPerKey, leastFilter = 10, 8

// filter has every key of its range that exists, once it is whole. Deleted keys stay in it, so it
// fills up in time. That shows as searches in vain, and then it is replaced.
type filter struct {
	seed  maphash.Seed
	words []atomic.Uint64
	whole atomic.Bool
	// scanned is how many keys it began with. It may be read once the filter is whole. written counts the rest.
	scanned, written int
}

func (f *filter) bitsOf(key []byte) (*atomic.Uint64, uint64) {
	h := maphash.Bytes(f.seed, key)
	return &f.words[(h>>32)*uint64(len(f.words))>>32], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) | 1<<(h>>24&63)
}

func (f *filter) add(key []byte) {
	word, bits := f.bitsOf(key)
	word.Or(bits)
}

// absences knows which keys under a prefix do not exist.
type absences struct {
	prefix []byte
	// words is the most that a filter may have.
	words    int
	filter   *filter
	misses   int
	building sync.WaitGroup
	closed   atomic.Bool
}

func (a *absences) covers(key []byte) bool { return a.prefix != nil && bytes.HasPrefix(key, a.prefix) }

func (a *absences) written(change kv.Change) {
	if a.filter != nil && change.Value != nil {
		a.filter.add(change.Key)
		a.filter.written++
	}
}

// nextWords is the size of the next filter, or 0 if the last is still good. A new one waits for as many searches in vain as the last
// one scanned keys, unless it would be much larger. So scanning stays a small share of the work even if the keys are too many for any filter.
func (a *absences) nextWords() int {
	least := max(a.words/leastFilter, 1)
	if a.filter == nil {
		return least
	}
	had := len(a.filter.words)
	words := min(max(2*(a.filter.scanned+a.filter.written)*bitsPerKey/64, least), a.words)
	if words < 2*had && a.misses < max(a.filter.scanned, had/4) {
		return 0
	}
	return words
}

func (a *absences) lacks(key []byte) bool {
	if a.filter == nil || !a.filter.whole.Load() {
		return false
	}
	word, bits := a.filter.bitsOf(key)
	return word.Load()&bits != bits
}

// missed counts a search in vain.
func (s *Store) missed() {
	a := &s.absences
	if a.filter != nil && !a.filter.whole.Load() {
		return
	}
	if a.misses++; a.misses < leastMisses || a.nextWords() == 0 {
		return
	}
	within := kv.Prefixed(a.prefix)
	f := &filter{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, a.nextWords())}
	s.mu.Lock()
	s.unsettled.over(kv.NewMemory(), s.unsettled.open.Patch).Scan(within, func(key, _ []byte) bool { f.add(key); return true })
	s.mu.Unlock()
	// The iterator sees every other earlier write, and later ones go to the new filter as they are made.
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: within.Start, UpperBound: within.End})
	s.check(err)
	a.filter, a.misses = f, 0
	a.building.Go(func() {
		more := iter.First()
		for ; more && !a.closed.Load(); more = iter.Next() {
			f.add(iter.Key())
			f.scanned++
		}
		s.check(iter.Close())
		f.whole.Store(!more)
	})
}

func (a *absences) close() {
	a.closed.Store(true)
	a.building.Wait()
}
