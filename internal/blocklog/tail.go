package blocklog

// tailBytes take a slow home's downlink a few seconds.
const tailBytes = 1 << 20

// tail has the sizes of the newest committed blocks, as many as fit in tailBytes and in a segment.
type tail struct {
	sizes []int32
	bytes int
}

func (t *tail) add(bytes int) {
	t.sizes, t.bytes = append(t.sizes, int32(bytes)), t.bytes+bytes
	for t.bytes > tailBytes || len(t.sizes) > segmentBlocks {
		t.sizes, t.bytes = t.sizes[1:], t.bytes-int(t.sizes[0])
	}
}

// Near reports whether the committed blocks above a height are known to be quick to fetch.
func (l *Log) Near(height uint64) bool { return height >= l.root.Height-uint64(len(l.tail.sizes)) }
