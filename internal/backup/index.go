package backup

import (
	"encoding/binary"
	"hash/maphash"
	"maps"
)

// index has the version of each key that a spool holds. It keeps no names, and so takes at most 50 bytes for a key of any size.
type index struct {
	entries map[keyID]indexed
	// pass counts scans. Each one ends by dropping the keys that it did not see, so it may wrap round.
	pass uint8
}

// keyID is a keyed hash. Two of a billion keys share one in fewer than one export of 10^11.
type keyID [12]byte

type indexed struct {
	version [8]byte
	seen    uint8
}

var idSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func idOf(key string) (id keyID) {
	binary.LittleEndian.PutUint64(id[:], maphash.String(idSeeds[0], key))
	binary.LittleEndian.PutUint32(id[8:], uint32(maphash.String(idSeeds[1], key)))
	return id
}

func (x *index) set(key string, version uint64) {
	entry := indexed{seen: x.pass}
	binary.LittleEndian.PutUint64(entry.version[:], version)
	x.entries[idOf(key)] = entry
}

func (x *index) drop(key string) { delete(x.entries, idOf(key)) }

func (x *index) has(key string) bool {
	_, ok := x.entries[idOf(key)]
	return ok
}

// see spares a key from the end of this pass, and gives its version, or 0.
func (x *index) see(key string) uint64 {
	id := idOf(key)
	entry, ok := x.entries[id]
	if entry.seen = x.pass; ok {
		x.entries[id] = entry
	}
	return binary.LittleEndian.Uint64(entry.version[:])
}

// dropUnseen ends a pass.
func (x *index) dropUnseen() (dropped map[keyID]bool) {
	dropped = map[keyID]bool{}
	maps.DeleteFunc(x.entries, func(id keyID, entry indexed) bool {
		if entry.seen != x.pass {
			dropped[id] = true
		}
		return entry.seen != x.pass
	})
	return dropped
}
