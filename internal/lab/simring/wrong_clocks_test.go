package simring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// fourVoters is an arc that has taken a write. The peers beyond four stand by.
func fourVoters(t *testing.T, peers int) *honestRing {
	w := newHonestRing(t, simring.Config{Peers: simring.Servers(peers), Settings: wire.Settings{Voters: 4, Standbys: 2, ArcPeers: 1000}})
	require.NoError(t, w.app.Put("k", "first"))
	return w
}

// pass lets some time go by, with a write every five seconds or with none.
func (w *honestRing) pass(span time.Duration, busy bool) {
	for end := w.Elapsed() + span; w.Elapsed() < end; w.Run(5 * time.Second) {
		if busy {
			require.NoError(w.t, w.app.Put("k", "again"))
		}
	}
}

func (w *honestRing) followers() []*simring.Peer {
	return slices.DeleteFunc(w.Voters(0), func(p *simring.Peer) bool { return p == w.Coordinator(0) })
}

func eachWrongClock(t *testing.T, test func(t *testing.T, by time.Duration, busy bool)) {
	for _, by := range []time.Duration{time.Hour, 10 * time.Minute, -2 * time.Minute, -time.Hour} {
		for _, busy := range []bool{true, false} {
			t.Run(fmt.Sprintf("%v,busy=%v", by, busy), func(t *testing.T) {
				t.Parallel()
				test(t, by, busy)
			})
		}
	}
}

func TestAVoterWithAWrongClockIsRelieved(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "PC24") {
		return
	}
	eachWrongClock(t, func(t *testing.T, by time.Duration, busy bool) {
		w := fourVoters(t, 6)
		wrong, victim := w.followers()[0], w.followers()[1]
		wrong.StepClock(by)
		w.pass(time.Minute, busy)
		require.NotContains(t, indices(w.Voters(0)), wrong.Index())
		require.Contains(t, fmt.Sprint(wrong.Node.Status().Warnings), "clock")
		victim.Kill()
		w.pass(time.Minute, true)
	})
}

func TestNewcomersWithWrongClocksGetNoSeats(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "PC26") {
		return
	}
	eachWrongClock(t, func(t *testing.T, by time.Duration, busy bool) {
		w := fourVoters(t, 4)
		founders := indices(w.Voters(0))
		var newcomers []*simring.Peer
		for range 2 {
			p := w.admitNear(ring.Arc{}, simring.PeerConfig{ClockOffset: by})
			p.Restart()
			newcomers = append(newcomers, p)
		}
		w.pass(3*time.Minute, busy)
		require.Equal(t, founders, indices(w.Voters(0)))
		require.Zero(t, w.Arc(0).Epoch, "they have had no place meanwhile")
		for _, p := range newcomers {
			require.Contains(t, fmt.Sprint(p.Node.Status().Warnings), "clock")
			p.StepClock(-by)
		}
		w.pass(10*time.Minute, true)
		for _, p := range newcomers {
			require.Empty(t, p.Node.Status().Warnings)
			require.NotNil(t, p.Holding(0), "with a right clock it is welcome")
		}
	})
}
