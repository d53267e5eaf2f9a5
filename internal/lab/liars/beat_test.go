package liars_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const beatTrip = 80 * time.Millisecond

func beatWorld(t *testing.T, trip time.Duration) *world {
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1, Link: sim.Link{RTT: trip}}, Peers: simring.Servers(voters)})
	w.round()
	w.Run(time.Second)
	return w
}

// beats offers 140 reads and 35 writes a second, and gives the gaps between the rounds that the coordinator sends, in order of length.
func (w *world) beats(d time.Duration) (gaps []time.Duration) {
	var last time.Duration
	coordinator := w.Coordinator(0)
	coordinator.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		_, reads := m.(*wire.ReadRound)
		if now := coordinator.Process().Elapsed(); (reads || wire.ProposalIn(m) != nil) && now > last {
			gaps, last = append(gaps, now-last), now
		}
		return m
	})
	var calls []*simring.Call
	for i, end := 0, w.Elapsed()+d; w.Elapsed() < end; i++ {
		calls = append(calls, w.reader.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: fmt.Sprint("read", i)}}}))
		if i%4 == 0 {
			calls = append(calls, w.writer.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint(i), Value: []byte("v")}}}))
		}
		w.Run(7 * time.Millisecond)
	}
	gaps = slices.Sorted(slices.Values(gaps[1:]))
	coordinator.Intercept(nil)
	for _, call := range calls {
		_, err := call.Wait()
		require.NoError(w.t, err)
	}
	return gaps
}

func TestABusyArcHasTwoRoundsInFlightAndAnIdleOneWaitsForNothing(t *testing.T) {
	t.Parallel()
	w := beatWorld(t, beatTrip)
	const d = 4 * time.Second
	require.InDelta(t, 2, float64(len(w.beats(d)))/float64(d/beatTrip), 0.2, "rounds in a round trip")
	w.Run(time.Second)
	for ops, trips := range map[client.OpKind]time.Duration{client.OpGet: 2, client.OpDelete: 3} {
		call := w.writer.Go(client.Txn{Ops: []client.Op{{Kind: ops, Key: "lone"}}})
		_, err := call.Wait()
		require.NoError(t, err)
		require.Less(t, call.Took, trips*beatTrip+beatTrip/8)
	}
}

// One honest voter is far away. While f others lag behind it, every round takes as long as it does.
func TestLaggingVotersCannotStretchTheBeat(t *testing.T) {
	t.Parallel()
	w := beatWorld(t, beatTrip)
	term, others := w.Arc(0).Term, w.Voters(0)[1:]
	require.NotContains(t, others, w.Coordinator(0))
	others[faults].SetLink(sim.Link{RTT: 3 * beatTrip})
	var lagged int
	for _, liar := range others[:faults] {
		late := map[wire.Message]bool{}
		liar.Intercept(func(to host.Addr, m wire.Message) wire.Message {
			switch m.(type) {
			case *wire.Ballot, *wire.ReadBallot:
				if !late[m] {
					late[m] = true
					lagged++
					liar.Process().After(2*beatTrip, func() { liar.Process().Send(to, m) })
					return nil
				}
			}
			return m
		})
	}
	w.beats(3 * time.Second)
	gaps := w.beats(3 * time.Second)
	require.NotZero(t, lagged)
	require.Greater(t, w.round(), 4*beatTrip, "the rounds themselves are slow")
	require.LessOrEqual(t, gaps[len(gaps)/2], beatTrip*6/10)
	require.LessOrEqual(t, gaps[len(gaps)-1], beatTrip*11/10)
	require.Equal(t, term, w.Arc(0).Term)
}

func TestACoordinatorThatKeepsTheLongestGapStays(t *testing.T) {
	t.Parallel()
	w := beatWorld(t, 400*time.Millisecond)
	w.Run(time.Minute) // the role moves while links open
	term := w.Arc(0).Term
	w.beats(10 * time.Second)
	require.Equal(t, term, w.Arc(0).Term)
}
