package backup

import "encoding/binary"

// index has the version of each key that a spool holds. It keeps no names.
type index struct {
	*table
	// pass counts scans. Each one ends by dropping the keys that it did not see, so it may wrap round.
	pass uint8
	// dropped is whether it has ever lost a key, and resumed whether it had any before the first pass.
	dropped, resumed bool
}

// indexed is a row. One that is not held has been dropped in that pass.
type indexed struct {
	version uint64
	seen    uint8
	held    bool
}

func indexedOf(value []byte) indexed {
	if len(value) == 0 {
		return indexed{}
	}
	version, _ := binary.Uvarint(value[1:])
	return indexed{version, value[0], len(value) > 1}
}

func (x *index) store(s slot, row indexed) {
	value := append(make([]byte, 0, 1+binary.MaxVarintLen64), row.seen)
	if x.dropped = x.dropped || !row.held; row.held {
		value = binary.AppendUvarint(value, row.version)
	}
	x.table.set(s[:], value)
}

func (x *index) set(key string, version uint64) {
	x.store(x.slotOf(key), indexed{version, x.pass, true})
}

// drop is of a key that the caller knows of, so dropUnseen does not tell of it.
func (x *index) drop(key string) { x.store(x.slotOf(key), indexed{seen: x.pass - 1}) }

// look is quick for keys in the ring's order.
func (x *index) look(c cursor, key string) indexed { return indexedOf(c.seek(x.slotOf(key))) }

// see spares a key from the end of this pass, and gives its version, or 0.
func (x *index) see(c cursor, key string) uint64 {
	if x.pass == 1 && !x.resumed {
		return 0
	}
	s := x.slotOf(key)
	row := indexedOf(c.seek(s))
	if row.seen = x.pass; row.held {
		x.store(s, row)
	}
	return row.version
}

// count gives how many keys it holds.
func (x *index) count() (keys int, err error) {
	c := x.cursor()
	for more := c.First(); more; more = c.Next() {
		if indexedOf(c.Value()).held {
			keys++
		}
	}
	return keys, c.close()
}

// dropUnseen ends a pass, and reports whether it has dropped any key.
func (x *index) dropUnseen() (dropped bool, err error) {
	c := x.cursor()
	for more := c.First(); more; more = c.Next() {
		if row := indexedOf(c.Value()); row.held && row.seen != x.pass {
			x.store(slot(c.Key()), indexed{seen: x.pass})
			dropped = true
		}
	}
	return dropped, c.close()
}
