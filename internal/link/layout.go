package link

import "crypto/subtle"

// layout is how a message is cut. Its count shards of data are of equal size but for the last.
// With parity, they are followed by one shard for each group, which is the XOR of its members.
type layout struct {
	bytes, count int
	parity       bool
}

func (l layout) size() int { return (l.bytes + l.count - 1) / l.count }

func (l layout) groupSize() int {
	if l.parity {
		return groupShards
	}
	return 1
}

func (l layout) groups() int { return (l.count + l.groupSize() - 1) / l.groupSize() }

func (l layout) shards() int {
	if l.parity {
		return l.count + l.groups()
	}
	return l.count
}

func (l layout) groupOf(index int) int {
	if index >= l.count {
		return index - l.count
	}
	return index / l.groupSize()
}

func (l layout) members(group int) (from, to int) {
	return group * l.groupSize(), min((group+1)*l.groupSize(), l.count)
}

// span is where a shard of data lies in its message.
func (l layout) span(index int) (from, to int) {
	return min(index*l.size(), l.bytes), min((index+1)*l.size(), l.bytes)
}

func (l layout) sizeOf(index int) int {
	if index >= l.count {
		return l.size()
	}
	from, to := l.span(index)
	return to - from
}

func (l layout) shard(message []byte, index int) []byte {
	if index < l.count {
		from, to := l.span(index)
		return message[from:to]
	}
	if l.count == 1 {
		return message
	}
	sum := make([]byte, l.size())
	for member, end := l.members(index - l.count); member < end; member++ {
		subtle.XORBytes(sum, sum, l.shard(message, member))
	}
	return sum
}

// join makes the message from shards, of which each group lacks one at most.
func (l layout) join(shards map[int][]byte) []byte {
	message := make([]byte, l.bytes)
	for index := range l.count {
		from, to := l.span(index)
		if shards[index] != nil {
			copy(message[from:to], shards[index])
			continue
		}
		missing, group := message[from:to], l.groupOf(index)
		copy(missing, shards[l.count+group])
		for member, end := l.members(group); member < end; member++ {
			subtle.XORBytes(missing, missing, shards[member])
		}
	}
	return message
}
