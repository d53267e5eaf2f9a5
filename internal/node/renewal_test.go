package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

func twoCoordinators(t *testing.T) (w *world, present, other *simring.Peer) {
	t.Helper()
	w = oneCohort(t, []simring.PeerConfig{{}, {}, {NAT: true}, {NAT: true}})
	if present, other = w.Peers[0], w.Peers[1]; w.coordinator("k") == other {
		present, other = other, present
	}
	return w, present, other
}

func dropProposalsOf(p *simring.Peer) func(from, to *sim.Host, m wire.Message) bool {
	return func(from, _ *sim.Host, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Proposal:
			return from != p.Host
		case *wire.Chain:
			return from != p.Host || len(m.Blocks) == 0
		}
		return true
	}
}

// The entry stays overdue in a renewed term, so the voters have cause to complain as it begins.
func TestARenewedTermLastsLongEnoughToCommit(t *testing.T) {
	t.Parallel()
	w, present, other := twoCoordinators(t)
	term, drop := w.arc("k").Term, dropProposalsOf(present)
	w.pass = func(from, to *sim.Host, m wire.Message) bool {
		if _, shared := m.(*wire.Submit); shared && from == other.Host && to != present.Host {
			w.After(100*time.Millisecond, other.Kill) // the voters behind NAT have the entry by then
		}
		return drop(from, to, m)
	}
	w.app.Timeout = 30 * time.Second
	call := w.app.Go(putOf("k", "late"))
	w.Run(10 * time.Second) // longer than the most patience
	require.Greater(t, w.arc("k").Term, term)
	require.LessOrEqual(t, w.termsIn(5*time.Second), 1)
	require.Same(t, present, w.coordinator("k"))
	require.True(t, call.Done)
	require.NoError(t, call.Err)
}

func TestAFailingCoordinatorGivesWayToOneThatIsShunned(t *testing.T) {
	t.Parallel()
	w, shunned, failing := twoCoordinators(t)
	height := w.arc("k").Height
	w.pass = func(_, _ *sim.Host, m wire.Message) bool {
		chain, ok := m.(*wire.Chain)
		return !ok || chain.High.Vote.Height <= height+1
	}
	w.put("k", "withheld")
	require.True(t, w.RunUntil(time.Minute, func() bool { return w.coordinator("k") == failing }))
	w.pass = nil
	w.Run(10 * time.Second)
	w.pass = dropProposalsOf(failing)
	w.put("k", "new")
	require.Same(t, shunned, w.coordinator("k"))
}
