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

func TestOnlyASmallRingsVotersAreTakenToRememberLineages(t *testing.T) {
	for depth, again := range map[uint8]int{7: 0, 8: 1} {
		world := txntest.NewRing(t)
		own, other := world.NewArc(ring.ArcAt(0, depth)), world.NewArc(ring.ArcAt(1<<63, depth))
		r := &Roster{Host: stoppedClock{}, Directory: world.Directory, Cohort: own.Cohort}
		entry := wire.Entry{Evidence: make([]wire.Receipt, 1)}
		entry.Evidence[0].Cert.Vote.Cohort = other.Cohort.ID
		sent := map[wire.Hash]time.Duration{}
		require.Len(t, r.Lineages([]wire.Entry{entry}, sent), 1)
		require.Len(t, r.Lineages([]wire.Entry{entry}, sent), again)
	}
}
