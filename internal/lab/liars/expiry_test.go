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
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const lease = 15 * time.Second

// overstay writes a key with a ttl, and gives how long the write took and how long the key outlived its ttl.
func (w *world) overstay(key string) (took, over time.Duration) {
	w.t.Helper()
	began := w.Elapsed()
	_, err := w.writer.Do(client.Op{Kind: client.OpPut, Key: key, TTL: lease})
	require.NoError(w.t, err)
	for took = w.Elapsed() - began; ; w.Run(max(over/10, 250*time.Millisecond)) {
		reply, err := w.reader.Do(client.Op{Kind: client.OpGet, Key: key})
		require.NoError(w.t, err)
		if over = w.Elapsed() - began - lease; !reply.Results[0].Found {
			return took, over
		}
		require.Less(w.t, over, 2*txn.MaxSkew)
	}
}

func TestLiarsCannotHastenAnExpiry(t *testing.T) {
	t.Parallel()
	for phase := range 3 {
		w := servers(t, voters)
		w.Run(time.Duration(phase) * 7 * time.Second)
		w.corrupt("hasten", w.nextCoordinators())
		for i := range 2 {
			_, over := w.overstay(fmt.Sprint("lock", i))
			require.GreaterOrEqual(t, over, -txn.MaxEarly)
		}
		require.Positive(t, w.liesTold())
	}
}

func TestVotersWhoseClocksDisagreeServeTTLsAndAreNeverEarly(t *testing.T) {
	t.Parallel()
	const second = time.Second
	for name, c := range map[string]struct {
		// clocks has the errors of the first voters' clocks, the coordinator's first. The last few voters never vote.
		clocks     []time.Duration
		silent     int
		took, late time.Duration
	}{
		"true clocks":                     {took: briskWrite, late: second},
		"f are far off":                   {clocks: []time.Duration{0, 4 * time.Minute, -25 * second, time.Hour, 9 * second, -9 * second, time.Minute}, took: briskWrite, late: second},
		"most are off":                    {clocks: []time.Duration{0, 9 * second, -9 * second, 8 * second, -8 * second, 7 * second, -7 * second, 6 * second, -6 * second, 20 * second}, took: briskWrite, late: 14 * second},
		"a fast coordinator":              {clocks: []time.Duration{25 * second}, took: briskWrite, late: 28 * second},
		"a slow coordinator":              {clocks: []time.Duration{-20 * second}, took: briskWrite, late: 23 * second},
		"f are silent, and two are apart": {clocks: []time.Duration{0, 0, 0, 0, 0, 40 * second, -20 * second}, silent: faults, took: 8 * second, late: 70 * second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := servers(t, voters)
			for seat, by := range c.clocks {
				w.Voters(0)[seat].StepClock(by)
			}
			w.corrupt("silent", w.Voters(0)[voters-c.silent:])
			w.serve(2 * second)
			took, over := w.overstay("lock")
			t.Logf("the write took %v, and the key was %v late", took, over)
			require.LessOrEqual(t, took, c.took)
			require.GreaterOrEqual(t, over, time.Duration(0))
			require.LessOrEqual(t, over, c.late)
		})
	}
}

func TestKeysWithNoExpiryNeedNoClocksOrHints(t *testing.T) {
	t.Parallel()
	w := servers(t, voters)
	_, err := w.writer.Do(client.Op{Kind: client.OpPut, Key: "session", TTL: time.Hour})
	require.NoError(t, err)
	w.Filter(func(_, _ *sim.Host, m wire.Message) bool {
		require.IsNotType(t, &wire.ClockHint{}, m)
		if p, ok := m.(*wire.Proposal); ok {
			require.Zero(t, p.Block.Clocks())
		}
		return true
	})
	w.serve(3 * time.Second)
}

func TestFalseHintsCannotPutAnHonestClockOutOfBounds(t *testing.T) {
	t.Parallel()
	w := servers(t, voters)
	w.Voters(0)[5].StepClock(90 * time.Second)
	for _, liar := range w.Voters(0)[voters-faults:] {
		liar.StepClock(-5 * time.Minute)
		liar.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			if _, votes := m.(*wire.Ballot); votes {
				return nil
			}
			return m
		})
	}
	terms := map[uint64]bool{}
	for range 200 {
		_, err := w.writer.Do(client.Op{Kind: client.OpPut, Key: "session", TTL: time.Hour})
		require.NoError(t, err)
		terms[w.Arc(0).Term] = true
	}
	require.LessOrEqual(t, len(terms), 3, "the nearest voter takes its role back once")
}

func TestALargeWriteThatMeetsAnExpiryEndsNoTermOnSlowUplinks(t *testing.T) {
	t.Parallel()
	slow := simring.PeerConfig{Link: sim.Link{RTT: 80 * time.Millisecond, UpBytesPerSecond: 300e3}}
	for _, firstBytes := range []int{60_000, 1} {
		w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: slices.Repeat([]simring.PeerConfig{slow}, voters)})
		term := w.Arc(0).Term
		_, err := w.writer.Do(client.Op{Kind: client.OpPut, Key: "page", Value: make([]byte, firstBytes), TTL: time.Hour})
		require.NoError(t, err)
		require.NoError(t, w.writer.Put("page", string(make([]byte, 60_000))))
		require.Equal(t, term, w.Arc(0).Term)
	}
}
