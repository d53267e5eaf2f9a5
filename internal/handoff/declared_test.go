package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/ring"
)

type missingBytes uint64

func (m *missingBytes) Total() uint64                    { return 0 }
func (m *missingBytes) Upper(ring.Arc) uint64            { return 0 }
func (m *missingBytes) Missing(ring.Arc) uint64          { return uint64(*m) }
func (m *missingBytes) Arrived(_ ring.Arc, bytes uint64) { *m -= missingBytes(bytes) }
func (m *missingBytes) Dropped(ring.Arc)                 {}

func TestDeclaredDataCostsWhatRealDataDoes(t *testing.T) {
	copyOf := func(records int, declared missingBytes) (time.Duration, uint64) {
		w := newWorld(t, 1, 1, 1)
		w.fill(records, 4000)
		holder, p := w.peers[0], w.addPeer(true)
		holder.copier.LimitUpload(1 << 20)
		holder.copier.config.Declared, p.copier.config.Declared = new(missingBytes), &declared
		took := p.mustCopy(time.Minute)
		require.Zero(t, declared)
		return took, p.moved()
	}
	realTime, realBytes := copyOf(2000, 0)
	declaredTime, declaredBytes := copyOf(0, 2000*4047)
	require.InEpsilon(t, realTime, declaredTime, 0.05)
	require.InEpsilon(t, realBytes, declaredBytes, 0.02)
}
