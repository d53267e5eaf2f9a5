package link_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// caucus is a station that answers each round with a ballot, and times the ballots that it gets.
type caucus struct{ *station }

func (c caucus) Receive(from host.Sender, m wire.Message) {
	switch m := m.(type) {
	case *wire.Reminder:
		c.Process().After(5*ms, func() { c.Process().Send(host.Addr{ID: from.ID, Dial: "a:1"}, &wire.Ballot{Round: m.Round}) })
	case *wire.Ballot:
		c.waits[m.Round.Step] = append(c.waits[m.Round.Step], c.Elapsed()-c.asked[m.Round.Step])
	}
}

func (c caucus) ask(voter caucus) {
	step := uint64(len(c.asked))
	c.asked[step] = c.Elapsed()
	c.Process().Send(voter.Addr(), &wire.Reminder{Round: wire.Round{Step: step}})
}

func newCaucus(line sim.Link) (w *sim.World, coordinator, voter caucus) {
	w = sim.New(sim.Config{Seed: 1, Workers: 1})
	coordinator, voter = caucus{peer(w, "a:1", line)}, caucus{peer(w, "b:1", line)}
	for _, c := range []caucus{coordinator, voter} {
		c.Kill()
		c.Start(func(host.Host, kv.Disk) host.Machine { return c })
	}
	repeat(w, 10, time.Second, func() { coordinator.ask(voter) })
	return w, coordinator, voter
}

func TestTheNextRoundAcknowledgesABallot(t *testing.T) {
	for _, gap := range []time.Duration{45 * ms, 70 * ms, 130 * ms, 170 * ms} {
		w, coordinator, voter := newCaucus(sim.Link{RTT: 80 * ms, Jitter: 10 * ms})
		before := coordinator.Traffic().PacketsOut + voter.Traffic().PacketsOut
		repeat(w, 500, gap, func() { coordinator.ask(voter) })
		require.InDelta(t, 1000, coordinator.Traffic().PacketsOut+voter.Traffic().PacketsOut-before, 10, gap)
	}
}

func TestALostBallotComesAsSoonAsALostProposal(t *testing.T) {
	w, coordinator, voter := newCaucus(home(100))
	repeat(w, 3000, time.Second, func() { coordinator.ask(voter) })
	late := slices.DeleteFunc(coordinator.nth(1, 10), func(wait time.Duration) bool { return wait < 150*ms })
	require.Greater(t, len(late), 30)
	require.Less(t, quantile(late, 0.85), 250*ms)
}

func TestAnUnansweredBallotShowsACrash(t *testing.T) {
	w, coordinator, voter := newCaucus(sim.Link{RTT: 80 * ms})
	coordinator.ask(voter)
	w.Run(50 * ms)
	coordinator.Kill()
	w.Run(450 * ms)
	require.Equal(t, []wire.Key{coordinator.ID()}, voter.downs)
}
