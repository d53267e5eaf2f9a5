package liars_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
)

func (w *world) keysIn(arc ring.Arc, n int) (keys []string) {
	for i := 0; len(keys) < n; i++ {
		if key := fmt.Sprint("key", i); arc.Contains(w.writer.Position(key)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// The f liars of a large arc invite the voters of a small one, and say that there is nothing to copy.
func TestAnUnderstatedInvitationDoesNotFillAnotherArcsVoters(t *testing.T) {
	t.Parallel()
	const capacity = 6 << 20
	for name, stated := range map[string]uint64{"control, the true size": 8 << 20, "no size": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(60), Arcs: 2})
			small, large := w.Genesis.Founding.Cohorts[0], w.Genesis.Founding.Cohorts[1]
			for _, key := range w.keysIn(large.Arc.Arc, 8) {
				require.NoError(t, w.writer.Put(key, string(make([]byte, 1<<20))))
			}
			liars, victims := w.Voters(large.Arc.Start)[9:][:faults], w.Voters(small.Arc.Start)
			victims = slices.DeleteFunc(victims, func(p *simring.Peer) bool { return p.Holding(large.Arc.Start) != nil })
			for _, p := range victims {
				p.Kill()
				p.SetCapacity(capacity)
				p.Restart()
			}
			w.Run(time.Minute)
			for _, liar := range liars {
				repeatEvery(liar, time.Second, func() {
					for _, p := range victims {
						liar.Process().Send(p.Addr(), inviteBy(liar, p.ID(), large, stated))
					}
				})
			}
			var most uint64
			full, keys := 0, w.keysIn(small.Arc.Arc, 60)
			for _, key := range keys {
				if err := w.writer.Put(key, "v"); err != nil && strings.HasPrefix(err.Error(), "full") {
					full++
				}
				w.Run(time.Second)
				most = max(most, victims[0].Node.Status().StoredBytes)
			}
			t.Logf("a voter stored up to %d%% of its capacity and then offered %.2f of the ring; %d of %d small writes to the empty arc were told that it is full; %d of its %d voters are left",
				100*most/capacity, victims[0].Node.Status().Reach, full, len(keys), w.seated(victims), len(victims))
			require.LessOrEqual(t, most, uint64(capacity))
			require.Zero(t, full)
		})
	}
}

// The invitations come from a peer that has no place in any arc. It does not know
// its victim's budget, so it names every size from 1 GB up, in steps of half a percent.
func TestAStrangersInvitationDoesNotMakeAPeerWithdrawItsOffer(t *testing.T) {
	t.Parallel()
	for name, largest := range map[string]uint64{"control": 10e9, "up to 1 TB": 1e12} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := servers(t, 60)
			outsiders := w.nearest(ring.Arc{})[voters+7:]
			victim, liar := outsiders[0], outsiders[20]
			w.Run(time.Minute)
			victim.SetCapacity(99e9) // as when another program takes 1% of its disk
			w.Run(time.Second)
			for bytes := uint64(1e9); bytes < largest; bytes += bytes / 200 {
				liar.Process().Send(victim.Addr(), inviteBy(liar, victim.ID(), w.Genesis.Founding.Cohorts[0], bytes))
			}
			w.Run(time.Second)
			victim.SetCapacity(100e9)
			victim.Restart()
			w.Run(3 * time.Hour)
			t.Logf("3 hours and a restart later, it stores %d of 100 GB, and offers %v of the ring", victim.Node.Status().StoredBytes, victim.Node.Status().Reach)
			require.Positive(t, victim.Node.Status().Reach)
		})
	}
}

// The f liars invite every outsider again and again, though the cohort is ideal.
func TestLiarsCannotMakeEveryPeerCopyItsArc(t *testing.T) {
	t.Parallel()
	w := servers(t, 60)
	for i := range 8 {
		require.NoError(t, w.writer.Put(fmt.Sprint("large", i), string(make([]byte, 1<<20))))
	}
	w.Run(time.Minute)
	cohort := w.Genesis.Founding.Cohorts[0]
	outsiders := w.nearest(ring.Arc{})[voters+7:]
	for _, liar := range w.Voters(0)[12:][:faults] {
		repeatEvery(liar, time.Second, func() {
			for _, p := range outsiders {
				liar.Process().Send(p.Addr(), inviteBy(liar, p.ID(), cohort, 0))
			}
		})
	}
	w.Run(time.Minute)
	for _, p := range outsiders {
		require.Empty(t, p.Node.Status().Arcs)
		require.Zero(t, p.Node.Status().HandoffBytesIn)
	}
}
