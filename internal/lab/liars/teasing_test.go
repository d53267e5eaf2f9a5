package liars_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// busyRing has one arc, which gets 25 writes a second.
func busyRing(t *testing.T, peers int) *world {
	w := servers(t, peers)
	w.writer.Timeout = 5 * time.Second
	var write func()
	write = func() {
		w.writer.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: "k", Value: []byte("v")}}})
		w.After(40*time.Millisecond, write)
	}
	write()
	return w
}

func noBlocks(m wire.Message) wire.Message {
	if chain, ok := m.(*wire.Chain); ok && len(chain.Blocks) > 0 {
		return nil
	}
	return m
}

// tease has a peer ask the coordinator for its newest certificates, which anyone is given, and pass
// them on to the peers that do not vote, but for its friends. It never sends a block, and forges nothing.
func tease(w *world, liar *simring.Peer, friends ...*simring.Peer) {
	arc := w.Arc(0)
	var review func()
	review = func() {
		arc = w.Arc(0)
		w.After(time.Second, review)
	}
	review()
	var passed *wire.Chain
	liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message { return noBlocks(m) })
	w.Filter(func(from, to *sim.Host, m wire.Message) bool {
		chain, ok := m.(*wire.Chain)
		if !ok || to != liar.Host || from.ID() != arc.Coordinator || chain.High == nil || passed != nil && passed.High.Vote == chain.High.Vote {
			return true
		}
		passed = &wire.Chain{Cohort: chain.Cohort, Commit: chain.Commit, High: chain.High}
		for _, p := range w.Peers {
			if p != liar && p.Up() && !slices.Contains(arc.Voters, p.ID()) && !slices.Contains(friends, p) {
				liar.Process().Send(p.Addr(), passed)
			}
		}
		return true
	})
	repeatEvery(liar, 20*time.Millisecond, func() {
		liar.Process().Send(w.Peer(arc.Coordinator).Addr(), &wire.Fetch{Cohort: arc.Cohort, Height: math.MaxUint64})
	})
	w.Run(5 * time.Second)
}

// Every member of the cohort is honest. Ten voters die, 70 s apart.
func TestOneStrangerCannotStopAnArc(t *testing.T) {
	t.Parallel()
	for name, lies := range map[string]bool{"control, no liar": false, "the ring's farthest peer lies": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := busyRing(t, 36)
			if lies {
				tease(w, w.nearest(ring.Arc{})[35])
			}
			dead := w.Voters(0)[voters-10:]
			for _, p := range dead {
				p.Kill()
				w.Run(70 * time.Second)
			}
			err := w.reader.Put("k", "v")
			t.Logf("%d handoffs, and %d of 10 dead voters are still seated; write: %v", w.Arc(0).Epoch, w.seated(dead), err)
			require.NoError(t, err)
			require.Zero(t, w.seated(dead))
		})
	}
}

// The farthest of seven standbys does the same to the other six.
func TestTheFarthestStandbyCannotTakeTheNextSeat(t *testing.T) {
	t.Parallel()
	w := busyRing(t, 36)
	liar, dead := w.Standbys(0)[6], w.Voters(0)[voters-1:]
	tease(w, liar)
	editAnswers(liar, func(m *wire.Readiness) { m.Stance, m.Height = wire.StanceReady, math.MaxUint32 }, noBlocks)
	dead[0].Kill()
	w.Run(3 * time.Minute)
	require.Zero(t, w.seated(dead))
	require.Zero(t, w.seated([]*simring.Peer{liar}), "six honest standbys are nearer")
}

// The ring's seven farthest peers collude, and none has a place at first. A voter dies every two minutes.
func TestStrangersCannotCaptureAnArc(t *testing.T) {
	t.Parallel()
	w := busyRing(t, 44)
	gang := w.nearest(ring.Arc{})[44-faults-1:]
	tease(w, gang[0], gang...)
	for _, liar := range gang {
		editAnswers(liar, func(m *wire.Readiness) { m.Stance, m.Height = wire.StanceReady, math.MaxUint32 }, noBlocks)
	}
	for _, p := range w.Voters(0)[voters-8:] {
		p.Kill()
		w.Run(2 * time.Minute)
	}
	t.Logf("they have %d of 19 seats", w.seated(gang))
	require.Zero(t, w.seated(gang), "18 honest peers that have no vote are nearer")
}
