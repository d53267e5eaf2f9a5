package ringcohort_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/peer"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// silentAtStart drops each question about the usage of the ring's first arc.
type silentAtStart struct{ host.Machine }

func (s silentAtStart) Receive(from host.Sender, m wire.Message) {
	asks := func(q wire.Query) bool { return q.Ops[0].Amount == wire.WantUsage && q.Ops[0].Item == 0 }
	if read, ok := m.(*wire.Read); !ok || !slices.ContainsFunc(read.Queries, asks) {
		s.Machine.Receive(from, m)
	}
}

func TestUsageUnderADeadlineMissesOnlyTheSilentArc(t *testing.T) {
	t.Parallel()
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(3)), Tune: func(_ int, o *peer.Options) {
		o.Wrap = func(h host.Host, build func(host.Host) host.Machine) host.Machine { return silentAtStart{build(h)} }
	}})
	db := open(t, ring.AppFile)
	putAll(t, db, "v", numbered("k%d", 100)...)
	ctx, stop := context.WithCancel(t.Context())
	defer time.AfterFunc(8*time.Second, stop).Stop()
	usage, err := db.Usage(ctx)
	require.NoError(t, err)
	require.Equal(t, []string{"000*"}, usage.MissingArcs)
}

func TestBulkDeletesAtOnceCountEachKeyOnce(t *testing.T) {
	db := wholetest.Ring(t)
	putAll(t, db, "v", numbered("{g}%d", 300)...)
	var total atomic.Int64
	var deleters sync.WaitGroup
	for range 3 {
		deleters.Go(func() {
			count, err := db.DeleteGroup(t.Context(), "g", "")
			assert.NoError(t, err)
			total.Add(int64(count))
		})
	}
	deleters.Wait()
	require.EqualValues(t, 300, total.Load())
}
