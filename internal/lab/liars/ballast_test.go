package liars_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// One lying coordinator leaves every put out. Every 10 s it also relays one unsigned probe of 2 MiB
// to each voter, which stretches the time that the voter allows it past the life of any entry.
func TestALargePendingEntryDoesNotExcuseACensor(t *testing.T) {
	t.Parallel()
	for _, megabytes := range []int{0, 2} {
		t.Run(fmt.Sprint("a probe of ", megabytes, " MiB"), func(t *testing.T) {
			const span = 5 * time.Minute
			w := quietWorld(t, 1)
			liar, seats, cohort := w.Coordinator(0), w.Voters(0), w.Arc(0).Cohort
			w.corrupt("censor", []*simring.Peer{liar})
			var count byte
			repeatFor(w, 10*time.Second, span+time.Minute, func() {
				count++
				probe := wire.Txn{ID: wire.ID{count}}
				for range megabytes {
					probe.Ops = append(probe.Ops, wire.Op{Kind: wire.OpPut, Value: make([]byte, 1<<20)})
				}
				ballast := &wire.Submit{Cohort: cohort, Relayed: true, Entries: []wire.Entry{txn.Unsigned(wire.StepProbe, probe)}}
				for _, v := range seats {
					if v != liar && megabytes > 0 {
						liar.Process().Send(v.Addr(), ballast)
					}
				}
			})
			w.Run(5 * time.Second)

			saved, tried, err := writeFor(w, span)
			t.Logf("%d of %d writes saved in %v; the liar still coordinates: %v, in term %d; last error: %v",
				saved, tried, span, w.Coordinator(0) == liar, w.Arc(0).Term, err)
			require.GreaterOrEqual(t, saved, tried-2, "one liar of 19 should cost one failover")
		})
	}
}
