package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// No block is certified, so whatever a peer takes in stays with it. Each arc's part is far under that arc's own bound.
func TestAllOfAPeersArcsShareOneBudgetForWaitingWrites(t *testing.T) {
	t.Parallel()
	const budget, valueBytes = 400_000, 10_000
	peers := slices.Repeat([]simring.PeerConfig{{PendingBytes: budget}}, 4)
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: 4, Settings: wire.Settings{Voters: 4, ArcPeers: 1}})
	voter, saved, refused := w.Peers[0], map[*sim.Host]*wire.Submit{}, map[*sim.Host]bool{}
	w.pass = func(from, _ *sim.Host, m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		if ok {
			saved[from] = submit
		}
		return !ok
	}
	var clients []*simring.App
	for i, name := range append(slices.Repeat([]string{"greedy"}, 40), "modest") {
		clients = append(clients, w.NewApp(name))
		clients[i].Go(putOf(fmt.Sprint("k", i), string(make([]byte, valueBytes))))
	}
	require.True(t, w.Await(2*time.Second, func() bool { return len(saved) == len(clients) }))

	w.pass = func(from, to *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Submit:
			return m == saved[from] && to == voter.Host
		case *wire.Refusal:
			if from == voter.Host && m.Reason == wire.ReasonOverloaded {
				refused[to] = true
			}
		case *wire.Ballot:
			return false
		}
		return true
	}
	for _, c := range clients {
		c.Process().Send(voter.Addr(), saved[c.Host])
		w.Run(10 * time.Millisecond)
	}
	w.Run(300 * time.Millisecond)
	require.InDelta(t, 40-budget/2/valueBytes, len(refused), 4, "an app may have half")
	require.False(t, refused[clients[40].Host], "another app still has room")
}

func TestOnlyACoordinatorsMessagesAndBallotsAreAwaited(t *testing.T) {
	t.Parallel()
	w := servers(t, 4)
	w.put("k", "v")
	cohort, lead := w.arc("k").Cohort, w.coordinator("k")
	others := slices.DeleteFunc(w.voters("k"), func(p *simring.Peer) bool { return p == lead })
	awaits, voter, stranger := others[0].Node.Awaits, others[1].ID(), wire.Key{1}
	require.True(t, awaits(lead.ID(), &wire.Proposal{Cohort: cohort}))
	require.True(t, awaits(voter, &wire.Ballot{Cohort: cohort}))
	require.False(t, awaits(voter, &wire.Proposal{Cohort: cohort}))
	require.False(t, awaits(stranger, &wire.Ballot{Cohort: cohort}))
	require.False(t, awaits(lead.ID(), &wire.Proposal{}))
	require.False(t, awaits(lead.ID(), &wire.Which{Cohort: cohort}))
}
