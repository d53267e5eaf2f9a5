package handoff

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/declared"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/link"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// lines is seven holders of four idle arcs, and one receiver, on the simulator's links. They run nothing but copiers.
type lines struct {
	*sim.World
	cohorts  []*lineage.Cohort
	receiver *Copier
	lateness time.Duration
}

type idleArc struct {
	cohort *lineage.Cohort
	bytes  uint64
}

func (a idleArc) Cohort() *lineage.Cohort { return a.cohort }
func (a idleArc) Base() wire.Base {
	return wire.Base{Cohort: a.cohort.ID, Tally: wire.Tally{Bytes: a.bytes}}
}
func (idleArc) DriveTo(uint64)       {}
func (idleArc) Admits(wire.Key) bool { return true }

// newLines has so many of the holders say that a seat in the first arc waits for the receiver.
func newLines(t testing.TB, arcBytes uint64, downMbit float64, awaiting int) *lines {
	return seededLines(t, 1, arcBytes, downMbit, awaiting)
}

func seededLines(t testing.TB, seed, arcBytes uint64, downMbit float64, awaiting int) *lines {
	keys := newWorld(t, 1, 7, 7)
	keys.addPeer(true)
	l, sources := &lines{World: sim.New(sim.Config{Seed: seed})}, map[wire.Hash]Source{}
	for _, arc := range ring.Divide(2) {
		cohort, err := lineage.NewCohort(wire.Cohort{Arc: wire.Arc{Arc: arc}, Voters: keys.cohort.Voters})
		require.NoError(t, err)
		l.cohorts, sources[cohort.ID] = append(l.cohorts, cohort), idleArc{cohort, arcBytes}
	}
	line := sim.Link{RTT: roundTrip, Jitter: roundTrip / 8, Loss: 0.01, UpBytesPerSecond: downMbit * 1e6 / 16, DownBytesPerSecond: downMbit * 1e6 / 8}
	for i, p := range keys.peers {
		grant := &wire.Grant{Card: wire.Card{Role: wire.RolePeer, Key: p.signer.Key()}}
		l.Add(sim.HostConfig{Grant: grant, Addr: fmt.Sprint("peer", i), Link: line}).Start(func(h host.Host, disk kv.Disk) host.Machine {
			config, hashes := p.copier.config, NewHashes(disk)
			config.Host, config.Disk, config.Hashes, config.WindowBytes = h, hashes, hashes, 12<<20
			config.Peers, config.Lateness = l, func() time.Duration { return l.lateness }
			config.Declared = declared.Account{Disk: disk, RingBytes: 4 * arcBytes}
			config.Source = func(cohort wire.Hash) Source { return sources[cohort] }
			config.Awaits = func(arc ring.Arc, _ wire.Key) bool { return i < awaiting && arc.Start == 0 }
			l.receiver = New(config) // the last stays
			return copierAlone{l.receiver}
		})
	}
	l.Run(time.Second)
	return l
}

func (l *lines) Down(wire.Key) bool { return false }

func (l *lines) Addr(id wire.Key) host.Addr {
	return l.Hosts()[slices.IndexFunc(l.Hosts(), func(h *sim.Host) bool { return h.ID() == id })].Addr()
}

type copierAlone struct{ *Copier }

func (c copierAlone) Receive(from host.Sender, m wire.Message) { c.Copier.Receive(from, m) }
func (copierAlone) LinkDown(wire.Key)                          {}

// copy takes the first few arcs at once, and gives each one's time and the most fetches that were open.
func (l *lines) copy(t testing.TB, arcs int) (took []time.Duration, mostFetches int) {
	took = make([]time.Duration, arcs)
	clock, left := l.receiver.config.Host, arcs
	clock.After(0, func() {
		began := clock.Elapsed()
		for i := range arcs {
			l.receiver.Start(l.cohorts[i], func(wire.Base) { took[i], left = clock.Elapsed()-began, left-1 })
		}
	})
	require.True(t, l.RunUntil(time.Hour, func() bool {
		fetches := 0
		for _, k := range l.receiver.copies {
			fetches += len(k.fetches)
		}
		mostFetches = max(mostFetches, fetches)
		return left == 0
	}))
	return took, mostFetches
}

func TestTheWindowStaysSmallOnASlowLine(t *testing.T) {
	for seed := range uint64(8) {
		_, most := seededLines(t, 1+seed, 10e6, 5, 0).copy(t, 1)
		require.LessOrEqual(t, most, 12)
	}
}

func TestTheWindowFollowsTheLineWithinItsMemory(t *testing.T) {
	_, most := newLines(t, 30e6, 500, 0).copy(t, 1)
	require.Equal(t, 12<<20/bucketBytes, most, "a fast line")
	_, most = newLines(t, 15e6, 500, 0).copy(t, 4)
	require.LessOrEqual(t, most, 12<<20/bucketBytes+4, "four copies share the memory")
}

// The line needs 4.8 s for one arc.
func TestACopyThatASeatWaitsForGetsTheDownlink(t *testing.T) {
	took, _ := newLines(t, 30e6, 50, 5).copy(t, 3)
	require.Less(t, took[0], 9*time.Second)
	require.Less(t, max(took[1], took[2]), 18*time.Second, "the line is kept busy")

	took, _ = newLines(t, 30e6, 50, 2).copy(t, 3)
	require.Greater(t, took[0], 12*time.Second, "two liars of seven make no copy urgent")
}

// BenchmarkSeatAmongArcs reports simulated seconds, for a peer that copies four arcs while a seat waits in one.
func BenchmarkSeatAmongArcs(b *testing.B) {
	for b.Loop() {
		took, _ := newLines(b, 300e6, 50, 7).copy(b, 4)
		b.ReportMetric(300*8/50, "link-s")
		b.ReportMetric(took[0].Seconds(), "first-s")
		b.ReportMetric(max(took[1], took[2], took[3]).Seconds(), "last-s")
	}
}

func TestOnlyACopyThatCanWaitYieldsToMachinesThatAreShortOfTime(t *testing.T) {
	took := func(lateness time.Duration, awaiting int) time.Duration {
		l := newLines(t, 70e6, 50, awaiting)
		l.lateness = lateness
		times, _ := l.copy(t, 1)
		return times[0]
	}
	require.Less(t, took(time.Millisecond, 0), 20*time.Second)
	require.Less(t, took(time.Second, 7), 20*time.Second)
	const eighthOfSevenTrickles = 7 * link.LeastTrickle / maxStrain
	require.InEpsilon(t, 70e6/eighthOfSevenTrickles, took(time.Second, 0).Seconds(), 0.3)
}
