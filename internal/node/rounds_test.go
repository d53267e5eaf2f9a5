package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// offer sends so many writes and reads a second at random times, and gives the waits of each in order.
func (w *world) offer(writes, reads int, lasting time.Duration) (waits map[client.OpKind][]time.Duration) {
	calls := map[client.OpKind][]*simring.Call{}
	for end := w.Elapsed() + lasting; w.Elapsed() < end; {
		op := client.Op{Kind: client.OpGet, Key: fmt.Sprint("key", w.Rand().IntN(100))}
		if w.Rand().IntN(writes+reads) < writes {
			op.Kind, op.Value = client.OpPut, []byte("value")
		}
		calls[op.Kind] = append(calls[op.Kind], w.app.Go(client.Txn{Ops: []client.Op{op}}))
		w.Run(time.Duration(w.Rand().ExpFloat64() * float64(time.Second) / float64(writes+reads)))
	}
	waits = map[client.OpKind][]time.Duration{}
	for _, kind := range []client.OpKind{client.OpPut, client.OpGet} {
		for _, call := range calls[kind] {
			_, err := call.Wait()
			require.NoError(w.t, err)
			waits[kind] = append(waits[kind], call.Took)
		}
		slices.Sort(waits[kind])
	}
	return waits
}

func percentile(waits []time.Duration, percent int) time.Duration {
	return waits[len(waits)*percent/100]
}

func TestReadsAndWritesShareTheRoundsThatCommit(t *testing.T) {
	t.Parallel()
	w := servers(t, 7)
	w.put("warm", "v")
	alone, voter, rounds := w.put("warm", "v"), w.voters("warm")[5], 0
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		switch m.(type) {
		case *wire.Proposal, *wire.ReadRound:
			if to == voter.Host {
				rounds++
			}
		}
		return true
	}
	waits := w.offer(8, 30, time.Minute)
	require.Less(t, rounds, (len(waits[client.OpPut])+len(waits[client.OpGet]))*2/3)
	require.Less(t, percentile(waits[client.OpPut], 50), alone+10*time.Millisecond)
	require.Less(t, percentile(waits[client.OpPut], 99), alone+alone/4)
	require.Less(t, percentile(waits[client.OpGet], 50), alone*2/3+alone/12, "half a gap")
}

// nearAndFar is a cohort in which three voters are farther away than the others.
func nearAndFar(t *testing.T) (w *world, near, far []*sim.Host) {
	w = servers(t, 19)
	others := simring.Hosts(slices.DeleteFunc(w.voters("warm"), func(p *simring.Peer) bool { return p == w.coordinator("warm") })...)
	near, far = others[3:], others[:3]
	for _, h := range far {
		h.SetLink(sim.Link{RTT: 110 * time.Millisecond})
	}
	w.Run(2 * time.Minute)
	w.put("warm", "v")
	return w, near, far
}

func TestReadsLeaveTheFarthestVotersAlone(t *testing.T) {
	t.Parallel()
	w, near, far := nearAndFar(t)
	asked := map[*sim.Host]int{}
	w.pass = func(_, to *sim.Host, m wire.Message) bool {
		if _, ok := m.(*wire.ReadRound); ok {
			asked[to]++
		}
		return true
	}
	w.offer(0, 30, 10*time.Second)
	require.Greater(t, asked[near[0]], 100)
	for _, h := range far {
		require.Zero(t, asked[h])
	}
}

func TestNearVotersThatIgnoreReadsDelayUnderOneInAHundred(t *testing.T) {
	t.Parallel()
	w, near, _ := nearAndFar(t)
	w.pass = func(from, _ *sim.Host, m wire.Message) bool {
		_, ballot := m.(*wire.ReadBallot)
		return !ballot || !slices.Contains(near[:6], from)
	}
	waits := w.offer(0, 10, 5*time.Minute)[client.OpGet]
	require.Less(t, percentile(waits, 99), 250*time.Millisecond)
	require.Less(t, slices.Max(waits), time.Second)
}
