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
	const longArray, longestArray = 0xdc, 0xdd
	switch {
	case len(data) > 0 && (data[0]-shortArray <= longestShortArray || data[0] == longArray || data[0] == longestArray):
		rest, err = s.checkArray(data, as, depth)
	case msgp.IsNil(data):
		return data[1:], nil
	case msgp.NextType(data) == msgp.MapType:
		return nil, errors.New("message has a map, and records are arrays")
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

func (s *shape) checkArray(data []byte, as *layout, depth int) (rest []byte, err error) {
	if depth == 0 {
		return nil, errShape
	}
	count, at := uint32(data[0]-shortArray), 1
	if count > longestShortArray {
		if count, rest, err = msgp.ReadArrayHeaderBytes(data); err != nil {
			return nil, err
		}
		at = len(data) - len(rest)
	}
	for i := range count {
		if at >= len(data) {
			return nil, msgp.ErrShortBytes
		}
		switch first, part := data[at], as.part(i); {
		case first == null || first == shortArray && part.ownBytes == 0:
			at++
		case part == flat && plainBytes[first] > 0:
			at += int(plainBytes[first])
		case part == flat && first == shortBytes && at+1 < len(data):
			at += 2 + int(data[at+1])
		default:
			if rest, err = s.check(data[at:], part, depth-1); err != nil {
				return nil, err
			}
			at = len(data) - len(rest)
		}
	}
	if at > len(data) {
		return nil, msgp.ErrShortBytes
	}
	if count > smallArray && at/s.leastElementBytes < int(count) {
		return nil, errShape
	}
	s.bytes += int(count) * as.elementBytes
	return data[at:], nil
}

const null, shortArray, longestShortArray = 0xc0, 0x90, 15

// plainBytes has the length of a number or a bool by its first byte, and 0 for any other value.
var plainBytes = func() (lengths [256]uint8) {
	const no, yes, firstNumber, lastNumber, firstNegative = 0xc2, 0xc3, 0xcc, 0xd3, 0xe0
	for first := range lengths {
		switch {
		case first < 0x80 || first == no || first == yes || first >= firstNegative:
			lengths[first] = 1
		case first >= firstNumber && first <= lastNumber:
			lengths[first] = 1 + 1<<(first&3)
		}
	}
	return lengths
}()
