package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

type stoppedClock struct{ host.Host }

func (stoppedClock) Elapsed() time.Duration { return 0 }

func TestALineageIsSentOnceWhateverTheRingsSize(t *testing.T) {
	world := txntest.NewRing(t)
	own, other := world.NewArc(ring.ArcAt(0, 12)), world.NewArc(ring.ArcAt(1<<63, 12))
	r := &Roster{Host: stoppedClock{}, Directory: world.Directory, Cohort: own.Cohort}
	entry := wire.Entry{Evidence: make([]wire.Receipt, 1)}
	entry.Evidence[0].Cert.Vote.Cohort = other.Cohort.ID
	sent := map[wire.Hash]time.Duration{}
	require.Len(t, r.Lineages([]wire.Entry{entry}, sent), 1)
	require.Empty(t, r.Lineages([]wire.Entry{entry}, sent))
}
