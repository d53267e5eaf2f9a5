package sim

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"
)

// The slots are enough to remember a value until a cohort's slowest holder has written it too.
// More would only keep deleted values alive.
const (
	slotsPerHost = 4
	minSlots     = 4096
)

var hashSeed = maphash.MakeSeed()

// shared remembers values that were written lately, so that the disks of a cohort hold one copy
// between them. A miss costs only memory, so workers may race for a slot.
type shared []atomic.Pointer[[]byte]

func (s *shared) fit(hosts int) {
	if len(*s) < hosts*slotsPerHost {
		*s = make(shared, 2*hosts*slotsPerHost+minSlots)
	}
}

func (s shared) copyOf(value []byte) []byte {
	if value == nil {
		return nil
	}
	slot := &s[maphash.Bytes(hashSeed, value)%uint64(len(s))]
	if known := slot.Load(); known != nil && bytes.Equal(*known, value) {
		return *known
	}
	fresh := make([]byte, len(value))
	copy(fresh, value)
	slot.Store(&fresh)
	return fresh
}
