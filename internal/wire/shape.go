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
	// maxParsedBytes bounds what one record may allocate. The densest valid block, of nothing but gets, takes 3.2 times its length.
	maxParsedBytes = 4 * MaxMessageBytes
)

var (
	errShape  = errors.New("message nests too deeply, or has a long array of next to nothing")
	errSwells = errors.New("message would take too much memory once decoded")
)

// leastElementOf is how many bytes each element of a record's large arrays must bring.
func leastElementOf(r Record) int {
	if _, ok := r.(*AncestryAnswer); ok {
		return leastMilestoneBytes
	}
	return leastElementBytes
}

// weigh checks a record's shape without allocating, and gives the memory that parsing it will take.
func weigh(data []byte, into Record) (bytes int, err error) {
	s := shape{leastElementBytes: leastElementOf(into)}
	_, err = s.check(data, layoutOf(into), maxDepth)
	return s.bytes, err
}

// shape is a walk over an encoded record.
type shape struct {
	leastElementBytes int
	// bytes is what a decoder would have allocated so far.
	bytes int
}

// check walks one value, and returns what follows it.
func (s *shape) check(data []byte, as *layout, depth int) (rest []byte, err error) {
	switch msgp.NextType(data) {
	case msgp.NilType:
		return data[1:], nil
	case msgp.MapType:
		return nil, errors.New("message has a map, and records are arrays")
	case msgp.ArrayType:
		rest, err = s.checkArray(data, as, depth)
	default:
		if rest, err = msgp.Skip(data); as.copied {
			s.bytes += len(data) - len(rest)
		}
	}
	if s.bytes += as.ownBytes; err == nil && s.bytes > maxParsedBytes {
		return nil, errSwells
	}
	return rest, err
}

func (s *shape) checkArray(data []byte, as *layout, depth int) ([]byte, error) {
	if depth == 0 {
		return nil, errShape
	}
	count, rest, err := msgp.ReadArrayHeaderBytes(data)
	for i := uint32(0); err == nil && i < count; i++ {
		if size, part := plainSize(rest), as.part(i); size > 0 && part == flat {
			rest = rest[size:]
		} else {
			rest, err = s.check(rest, part, depth-1)
		}
	}
	if err != nil {
		return nil, err
	}
	if count > smallArray && (len(data)-len(rest))/s.leastElementBytes < int(count) {
		return nil, errShape
	}
	s.bytes += int(count) * as.elementBytes
	return rest, nil
}

// plainSize is the length of a whole value of the commonest types, and otherwise 0.
func plainSize(data []byte) int {
	const null, no, yes, firstNumber, lastNumber = 0xc0, 0xc2, 0xc3, 0xcc, 0xd3
	switch {
	case len(data) < 2:
	case data[0] < 0x80 || data[0] == null || data[0] == no || data[0] == yes:
		return 1
	case data[0] == shortBytes && 2+int(data[1]) <= len(data):
		return 2 + int(data[1])
	case data[0] >= firstNumber && data[0] <= lastNumber && len(data) > 8:
		return 1 + 1<<(data[0]&3)
	}
	return 0
}
