package wire

import (
	"errors"

	"github.com/tinylib/msgp/msgp"
)

// A decoder allocates an array before it reads the elements, and an element of one byte may stand
// for a struct of hundreds. Only small arrays ever hold small elements, so a large one must bring
// bytes in proportion.
const (
	smallArray        = 1024
	leastElementBytes = 16
	// leastMilestoneBytes is the shortest milestone. It takes only 40 in memory, and an arc's early ones are under 16.
	leastMilestoneBytes = 4
	maxDepth            = 32
)

var errShape = errors.New("message nests too deeply, or has a long array of next to nothing")

// leastElementOf is how many bytes each element of a record's large arrays must bring.
func leastElementOf(r Record) int {
	if _, ok := r.(*AncestryAnswer); ok {
		return leastMilestoneBytes
	}
	return leastElementBytes
}

// checkShape walks one value without allocating, and returns what follows it.
func checkShape(data []byte, depth, least int) (rest []byte, err error) {
	var count uint32
	switch msgp.NextType(data) {
	case msgp.ArrayType:
		count, rest, err = msgp.ReadArrayHeaderBytes(data)
	case msgp.MapType:
		return nil, errors.New("message has a map, and records are arrays")
	default:
		return msgp.Skip(data)
	}
	if depth == 0 {
		return nil, errShape
	}
	for i := uint32(0); err == nil && i < count; i++ {
		if size := plainSize(rest); size > 0 {
			rest = rest[size:]
		} else {
			rest, err = checkShape(rest, depth-1, least)
		}
	}
	if err == nil && count > smallArray && (len(data)-len(rest))/least < int(count) {
		return nil, errShape
	}
	return rest, err
}

// plainSize is the length of a whole value of the commonest types, and otherwise 0.
func plainSize(data []byte) int {
	const null, no, yes, shortBytes = 0xc0, 0xc2, 0xc3, 0xc4
	switch {
	case len(data) < 2:
	case data[0] < 0x80 || data[0] == null || data[0] == no || data[0] == yes:
		return 1
	case data[0] == shortBytes && 2+int(data[1]) <= len(data):
		return 2 + int(data[1])
	}
	return 0
}
