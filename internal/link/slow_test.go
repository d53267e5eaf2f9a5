package link_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
)

// talker keeps sending to forty peers that have all answered it.
func talker(seconds int) (w *sim.World, a *station, others []*station) {
	w = sim.New(sim.Config{Seed: 1})
	a = peer(w, "a", home(100))
	for i := range 40 {
		others = append(others, peer(w, fmt.Sprint("other", i), home(100)))
	}
	repeat(w, seconds, time.Second, func() { a.propose(others, 100) })
	return w, a, others
}

func TestPeersThatKeepStallingAreSeldomDialled(t *testing.T) {
	t.Parallel()
	w, a, others := talker(3)
	for range 12 {
		for _, other := range others {
			other.Freeze()
		}
		repeat(w, 5, time.Second, func() { a.propose(others, 100) })
		for _, other := range others {
			other.Thaw()
		}
		w.Run(200 * ms)
	}
	require.LessOrEqual(t, a.Traffic().Handshakes, uint64(20))
}

func TestACutOfAMinuteEndsAtOnceAndWithNoHandshake(t *testing.T) {
	t.Parallel()
	w, a, others := talker(3)
	heal := w.Partition(a.Host)
	repeat(w, 60, time.Second, func() { a.propose(others, 100) })
	sessions, before := a.Process().Sessions(), others[0].Traffic().MessagesIn
	heal()
	repeat(w, 2, time.Second, func() { a.propose(others, 100) })
	require.Greater(t, others[0].Traffic().MessagesIn, before)
	w.Run(10 * time.Second)
	require.LessOrEqual(t, a.Traffic().Handshakes, uint64(4))
	for _, other := range others {
		require.Equal(t, 1, other.Process().Sessions())
	}
	require.Equal(t, sessions, a.Process().Sessions())
}

func TestMessagesSoonTakeConnectionsOnceEitherEndLosesUDP(t *testing.T) {
	t.Parallel()
	for _, ownEnd := range []bool{true, false} {
		w, a, others := talker(3)
		affected := others[:3]
		if ownEnd {
			affected = others
			a.BlockUDP()
		}
		for _, other := range others[:3] {
			other.BlockUDP()
		}
		repeat(w, 4, time.Second, func() { a.propose(others, 100) })
		for i, other := range affected {
			before := other.Traffic().MessagesIn
			a.propose([]*station{other}, 100)
			w.Run(500 * ms)
			require.Greater(t, other.Traffic().MessagesIn, before, "peer %d, own end %v", i, ownEnd)
		}
	}
}

func TestAClientDoesNotDialAPeerThatStallsWhileAnotherAnswers(t *testing.T) {
	t.Parallel()
	w := sim.New(sim.Config{Seed: 1})
	client, stalling, well := app(w, clean), peer(w, "stalling", clean), peer(w, "well", clean)
	ask := func() {
		client.read(stalling, 10, 10)
		client.read(well, 10, 10)
	}
	repeat(w, 3, time.Second, ask)
	before := client.Traffic().Dials
	stalling.Freeze()
	repeat(w, 60, 500*ms, ask)
	require.Equal(t, before, client.Traffic().Dials)
}
