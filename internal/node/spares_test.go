package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/handoff"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const spareBytes = 40 * 100 << 10

// withSpare has a former voter that nearer newcomers have displaced. They are returned too.
func withSpare(t *testing.T) (w *world, former *simring.Peer, newcomers []*simring.Peer) {
	w = newWorld(t, simring.Config{World: sim.Config{Seed: 2}, Peers: simring.Servers(7), Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
	for i := range 40 {
		w.put(fmt.Sprint("large", i), strings.Repeat("v", spareBytes/40))
	}
	founders := slices.Clone(w.Peers)
	for former == nil {
		newcomers = append(newcomers, w.Join(simring.PeerConfig{}))
		w.Run(10 * time.Minute)
		if i := slices.IndexFunc(founders, func(p *simring.Peer) bool { return p.Holding(0) == nil }); i >= 0 {
			former = founders[i]
		}
	}
	require.Equal(t, []string{"*"}, former.Node.Status().Spares)
	return w, former, newcomers
}

// laterBy moves the wall clocks on, and lets the chores that fall due run.
func (w *world) laterBy(d, running time.Duration) {
	for _, h := range w.Hosts() {
		h.StepClock(d)
	}
	w.Run(running)
}

func TestASpareCatchesUpAndARecallFetchesOnlyTheDifference(t *testing.T) {
	t.Parallel()
	w, former, newcomers := withSpare(t)
	received := former.Node.Status().HandoffBytesIn
	for day := range 3 {
		before := headsOf(former)
		_, err := w.app.Do(client.Op{Kind: client.OpDelete, Key: fmt.Sprint("large", day)})
		require.NoError(t, err)
		w.put("small", fmt.Sprint(day))
		w.Run(time.Minute)
		require.True(t, slices.EqualFunc(before, headsOf(former), sameRecord), "a spare is fed no blocks")
		w.laterBy(12*time.Hour, 3*time.Minute)
		require.True(t, slices.EqualFunc(headsOf(w.coordinator("k")), headsOf(former), sameRecord))
	}
	w.put("small", "last")
	killAll(newcomers)
	require.True(t, w.Await(30*time.Minute, func() bool { return slices.Contains(w.voters("k"), former) }))
	require.Less(t, former.Node.Status().HandoffBytesIn-received, uint64(spareBytes/20))
	require.Empty(t, former.Node.Status().Spares)
}

func TestASpareThatCannotCatchUpIsErasedDespiteRestarts(t *testing.T) {
	t.Parallel()
	w, former, _ := withSpare(t)
	w.pass = func(from, _ *sim.Host, m wire.Message) bool {
		_, asks := m.(*wire.CopyAsk)
		return !asks || from != former.Host
	}
	w.laterBy(12*time.Hour, 20*time.Minute)
	require.NotEmpty(t, headsOf(former))
	former.Restart()
	w.Run(15 * time.Minute)
	require.Zero(t, len(headsOf(former)))
	require.Empty(t, former.Node.Status().Spares)
}

func TestASpareGoesWhenItsRoomIsNeeded(t *testing.T) {
	t.Parallel()
	w, former, _ := withSpare(t)
	former.SetCapacity(spareBytes / 2)
	w.Run(time.Minute)
	require.Zero(t, len(headsOf(former)))
}

func TestAPeerThatNeverHeldAnArcCannotCopyIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(60), Settings: wire.Settings{Voters: 7, ArcPeers: 1000}})
	w.put("k", "v")
	centre := ring.Arc{}.Centre()
	stranger := slices.MaxFunc(w.Peers, func(a, b *simring.Peer) int {
		return centre.Compare(identity.Position(&a.Card), identity.Position(&b.Card))
	})
	voter, answers := w.voters("k")[3], map[*sim.Host]int{}
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		if _, ok := m.(*wire.CopyReport); ok {
			answers[to]++
		}
		return true
	}
	for _, asker := range []*simring.Peer{stranger, w.voters("k")[4]} {
		q := wire.CopyQuestion{Cohort: w.Arc(0).Cohort, Receiver: asker.ID(), Voter: voter.ID(), Hold: true, Height: w.Arc(0).Height}
		asker.Process().Send(voter.Addr(), handoff.SignAsk(asker.Trust, asker.Signer, q))
	}
	w.Run(time.Second)
	require.Len(t, answers, 1)
	require.Zero(t, answers[stranger.Host])
}

func sameRecord(a, b kv.Change) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
}
