package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// Each shard is the last byte of a new message of 12 MiB, and gives up the message before it.
func TestOnePacketTakesMemoryInProportionToItsSize(t *testing.T) {
	const count = wire.MaxMessageBytes / leastShardBytes
	p, id := newFed(t), uint64(0)
	lastByte := func() *Shard {
		id++
		return &Shard{Message: id, Bytes: (count-1)*leastShardBytes + 1, Count: count, Parity: true, Index: count - 1, Data: []byte{1}}
	}
	p.take(1, func() *Shard { return nil })
	_, before := memory()
	var bytes int
	took := threadTime(t, func() { bytes = p.take(1, lastByte) })
	_, after := memory()
	t.Logf("a packet of %d bytes with %d shards took %d MB and %v", bytes, id, (after-before)>>20, took)
	require.Less(t, after-before, uint64(1<<20), "bytes allocated for one packet")
}
