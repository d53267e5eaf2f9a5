package room

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
)

// machine has only what a Meter uses.
type machine struct {
	kv.Disk
	host.Clock
	memory *kv.Memory
	due    []func()
}

func (m *machine) Get(key []byte) []byte                         { return m.memory.Get(key) }
func (m *machine) Scan(r kv.Range, visit func(_, _ []byte) bool) { m.memory.Scan(r, visit) }
func (m *machine) Write(changes []kv.Change, cleared ...kv.Range) {
	m.memory.Write(changes, cleared...)
}

func (m *machine) After(_ time.Duration, fire func()) host.Timer {
	m.due = append(m.due, fire)
	return nil
}

func (m *machine) run() {
	for ; len(m.due) > 0; m.due = m.due[1:] {
		m.due[0]()
	}
}

func TestAnArcIsFullOnlyOnceNoAccountIsInDoubt(t *testing.T) {
	peer, arcs := &machine{memory: kv.NewMemory()}, ring.Divide(1)
	claimed := []Stored{{Arc: arcs[0]}, {Arc: arcs[1]}}
	meter := NewMeter(Config{
		RoomFor: For,
		Clock:   peer, Disk: peer, Budget: func() uint64 { return 100_000 },
		Claimed:   func() []Stored { return []Stored{claimed[0], claimed[1]} },
		Footprint: func(arc ring.Arc) [2][]kv.Range { return [2][]kv.Range{{kv.Prefixed(arc.Key([]byte("d")))}} },
	})
	store := func(i, bytes int) {
		peer.Write([]kv.Change{{Key: arcs[i].Key([]byte("d")), Value: make([]byte, bytes)}})
		claimed[i].Bytes = uint64(bytes)
	}
	meter.Took(arcs[1], 70_000)
	store(1, 70_000)
	require.Equal(t, Weighing, meter.Check(arcs[0], 50_000))
	peer.run()
	require.Equal(t, Full, meter.Check(arcs[0], 50_000))

	store(1, 1) // by deletes that the peer voted for, which the meter does not see
	require.Equal(t, Weighing, meter.Check(arcs[0], 50_000))
	peer.run()
	require.Equal(t, Fits, meter.Check(arcs[0], 50_000))
}
