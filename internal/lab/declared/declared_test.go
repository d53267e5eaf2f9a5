package declared

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
)

type disk struct {
	kv.Disk
	memory *kv.Memory
}

func (d disk) Get(key []byte) []byte                          { return d.memory.Get(key) }
func (d disk) Write(changes []kv.Change, cleared ...kv.Range) { d.memory.Write(changes, cleared...) }

func TestOnlyWhatAPeerLacksIsMissing(t *testing.T) {
	a, arcs := Account{Disk: disk{memory: kv.NewMemory()}, RingBytes: 1600}, ring.Divide(1)
	arc, halves := arcs[0], arcs[0].Halves()
	missing := func() []uint64 {
		return []uint64{a.Missing(arc), a.Missing(halves[0]), a.Missing(halves[1]), a.Missing(arcs[1])}
	}
	require.Equal(t, []uint64{800, 400, 400, 800}, missing())
	a.Arrived(arcs[1], 800)
	a.Arrived(arc, 600)
	require.Equal(t, []uint64{200, 100, 100, 0}, missing())
	a.Arrived(halves[0], 1000)
	a.Dropped(halves[1])
	require.Equal(t, []uint64{0, 400, 0}, missing()[1:])
	a.Dropped(arc)
	require.Equal(t, []uint64{800, 400, 400, 0}, missing())
}
