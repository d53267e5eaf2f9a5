package room

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
)

type smallDisk struct {
	machine
	size, used uint64
}

func (d *smallDisk) Usage() (used, free uint64) { return d.used, d.size - min(d.size, d.used) }

func TestACopyOfTheWholeRingStopsAtTheDisksEnd(t *testing.T) {
	const piece = 1 << 20
	disk := &smallDisk{machine: machine{memory: kv.NewMemory()}, size: 100 * piece}
	meter := NewMeter(Config{Disk: disk})
	for meter.Check(ring.Arc{}, piece) == Fits && disk.used < 2*disk.size {
		disk.used += piece
	}
	require.Equal(t, disk.size+overdraftBytes, disk.used)
	require.Equal(t, Fits, meter.Check(ring.Arc{}, 0), "blocks still come, since they may delete")
	disk.size *= 2
	require.Equal(t, Fits, meter.Check(ring.Arc{}, piece))
}
