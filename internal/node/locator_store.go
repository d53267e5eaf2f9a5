package node

import (
	"slices"

	"github.com/lanternfield/ringcohort/internal/kv"
)

// directoryPrefix has the other arcs' cohorts. They are checked as they are read, and can be fetched again.
var directoryPrefix = []byte("nD")

// cohortsInMemory is how many of those are in memory too.
const cohortsInMemory = 128

// directoryStore is a lineage.Store.
type directoryStore struct{ disk kv.Disk }

func (s directoryStore) Names() (names [][]byte) {
	s.disk.Scan(kv.Prefixed(directoryPrefix), func(key, _ []byte) bool {
		names = append(names, slices.Clone(key[len(directoryPrefix):]))
		return true
	})
	return names
}

func (s directoryStore) Get(name []byte) []byte {
	return s.disk.Get(slices.Concat(directoryPrefix, name))
}

func (s directoryStore) Put(name, value []byte) {
	s.disk.Write([]kv.Change{{Key: slices.Concat(directoryPrefix, name), Value: value}})
}
