package liars_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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

// requestsIn is what a refusal of a client's message would name.
func requestsIn(m wire.Message) (requests []wire.Hash) {
	switch m := m.(type) {
	case *wire.RequestToSend:
		return []wire.Hash{m.Request}
	case *wire.Submit:
		return txn.Bodies(m.Entries)
	case *wire.Read:
		for i := range m.Queries {
			requests = append(requests, m.Queries[i].Hash())
		}
	}
	return requests
}

func sayOverloaded(liar *simring.Peer, to *simring.App, requests []wire.Hash) {
	to.Process().After(50*time.Millisecond, func() {
		to.Client.Receive(host.Sender{Addr: liar.Addr(), Grant: &wire.Grant{Card: liar.Card}}, &wire.Refusal{Requests: requests, Reason: wire.ReasonOverloaded})
	})
}

// failuresOf makes so many calls, a gap apart, and counts those that fail.
func failuresOf(w *world, count int, gap time.Duration, call func(key string) *simring.Call) (failed int) {
	var calls []*simring.Call
	for i := range count {
		calls = append(calls, call(fmt.Sprint("k", i)))
		w.Run(gap)
	}
	for _, c := range calls {
		if _, err := c.Wait(); err != nil {
			failed++
		}
	}
	return failed
}

func eachKindOfCall(t *testing.T, test func(t *testing.T, w *world, call func(key string) *simring.Call)) {
	for _, op := range []client.Op{{Kind: client.OpGet}, {Kind: client.OpPut, Value: []byte("v")}} {
		t.Run(string(op.Kind), func(t *testing.T) {
			t.Parallel()
			w := quietWorld(t, 1)
			w.writer.Timeout = 5 * time.Second
			test(t, w, func(key string) *simring.Call {
				op.Key = key
				return w.writer.Go(client.Txn{Ops: []client.Op{op}})
			})
		})
	}
}

// Every voter sees each request in a block or a round of reads, and so can name it.
func TestAVoterThatWasNotAskedCannotThrottleAClient(t *testing.T) {
	t.Parallel()
	eachKindOfCall(t, func(t *testing.T, w *world, call func(string) *simring.Call) {
		liar := w.Voters(0)[voters-1]
		w.writer.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			sayOverloaded(liar, w.writer, requestsIn(m))
			return m
		})
		w.writer.Timeout = time.Second
		require.Zero(t, failuresOf(w, 600, 2*time.Millisecond, call))
	})
}

func TestACoordinatorThatFeignsOverloadCannotStarveABusyClient(t *testing.T) {
	t.Parallel()
	for _, spares := range []int{0, 4} {
		t.Run(fmt.Sprint("sparing one in ", spares), func(t *testing.T) {
			t.Parallel()
			eachKindOfCall(t, func(t *testing.T, w *world, call func(string) *simring.Call) {
				liar, seen := w.Coordinator(0), 0
				w.writer.Intercept(func(to host.Addr, m wire.Message) wire.Message {
					if to.ID != liar.ID() || requestsIn(m) == nil {
						return m
					}
					if seen++; spares > 0 && seen%spares == 0 {
						return m
					}
					sayOverloaded(liar, w.writer, requestsIn(m))
					return nil
				})
				t.Log("at first", failuresOf(w, 400, 50*time.Millisecond, call))
				require.Zero(t, failuresOf(w, 400, 50*time.Millisecond, call), "kept its role: %v", liar == w.Coordinator(0))
			})
		})
	}
}

// Any answer may be a false refusal. Whatever a liar was sent, it passes on once the client has been told the outcome.
func TestAWriteThatIsUnavailableIsNeverApplied(t *testing.T) {
	t.Parallel()
	w := newWorld(t, simring.Config{World: sim.Config{Seed: 1}, Peers: simring.Servers(28), Arcs: 2})
	w.round()
	random, refused := rand.New(rand.NewPCG(1, 2)), 0.0
	var kept []func()
	w.writer.Intercept(func(to host.Addr, m wire.Message) wire.Message {
		if requestsIn(m) == nil || random.Float64() >= refused {
			return m
		}
		kept = append(kept, func() { w.reader.Process().Send(to, m) })
		sayOverloaded(w.Peer(to.ID), w.writer, requestsIn(m))
		return nil
	})
	outcomes := map[string]int{}
	for i := range 60 {
		refused, w.writer.Timeout = []float64{0.5, 0.8, 0.95}[random.IntN(3)], time.Duration(300+random.IntN(3000))*time.Millisecond
		keys := []string{fmt.Sprint("a", i), fmt.Sprint("b", i)}[:1+random.IntN(2)]
		_, err := w.writer.Go(putAll("", strings.Repeat("x", []int{10, 20_000, 70_000}[random.IntN(3)]), keys...)).Wait()
		for _, send := range kept {
			send()
		}
		kept = nil
		w.Run(3 * time.Second)
		got, failure := w.reader.Get(keys[0])
		require.NoError(t, failure)
		code := client.Code("saved")
		if e, ok := errors.AsType[*client.Error](err); ok {
			code = e.Code
		}
		if outcomes[fmt.Sprint(code, " ", got.Found)]++; code != client.CodeOutcomeUnknown {
			require.Equal(t, err == nil, got.Found, "write %d was told: %v", i, err)
		}
	}
	t.Log(outcomes)
	require.Positive(t, outcomes["unavailable false"])
	require.Positive(t, outcomes["outcome_unknown true"])
}

// Asking costs a packet, and the asker picks its own size and deadline.
func TestClientsThatAskForRoomAndDoNotUseItStopNoLargeWrites(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		apps        int
		sendsLittle bool
	}{
		"another app": {apps: 1}, "two other apps": {apps: 2}, "a device of its own": {}, "one that sends a few bytes": {sendsLittle: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := quietWorld(t, 1)
			for i := range c.apps {
				keepAskingForRoom(w, w.NewApp(fmt.Sprint("hog", i)), false)
			}
			if c.apps == 0 {
				file, err := w.writer.File.Device(sim.Scheme, nil, false, time.Time{})
				require.NoError(t, err)
				keepAskingForRoom(w, w.Connect(&file, sim.HostConfig{}), c.sendsLittle)
			}
			w.Run(8 * time.Second)
			w.writer.Timeout = 3 * time.Second
			require.Zero(t, failuresOf(w, 30, 200*time.Millisecond, func(key string) *simring.Call {
				return w.writer.Go(putAll("", strings.Repeat("x", 70_000), key))
			}))
		})
	}
}

func TestAppsThatAskForRoomWithEverNewDevicesStopNoLargeWrites(t *testing.T) {
	t.Parallel()
	w := quietWorld(t, 1)
	for i := range 2 {
		hog, asks := w.NewApp(fmt.Sprint("hog", i)), 0
		repeatFor(w, 500*time.Millisecond, 20*time.Second, func() {
			file, err := hog.File.Device(sim.Scheme, nil, false, time.Time{})
			require.NoError(t, err)
			device := w.Connect(&file, sim.HostConfig{})
			asks++
			for _, voter := range w.Voters(0) {
				device.Process().Send(voter.Addr(), &wire.RequestToSend{
					Cohort: w.Arc(0).Cohort, Request: wire.Hash{byte(asks)}, Deadline: wire.TimeOf(w.Now().Add(time.Minute)), Bytes: 130_000,
				})
			}
		})
	}
	w.Run(8 * time.Second)
	w.writer.Timeout = 3 * time.Second
	require.Zero(t, failuresOf(w, 30, 200*time.Millisecond, func(key string) *simring.Call {
		return w.writer.Go(putAll("", strings.Repeat("x", 70_000), key))
	}))
}

func keepAskingForRoom(w *world, hog *simring.App, sendsLittle bool) {
	require.NoError(w.t, hog.Put("k", "v"))
	ask := func(request wire.Hash, bytes uint32) {
		m := &wire.RequestToSend{Cohort: w.Arc(0).Cohort, Request: request, Deadline: wire.TimeOf(w.Now().Add(time.Minute)), Bytes: bytes}
		for _, voter := range w.Voters(0) {
			hog.Process().Send(voter.Addr(), m)
		}
	}
	held := map[wire.Message]bool{}
	hog.Intercept(func(to host.Addr, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Submit); !ok || held[m] {
			return m
		}
		held[m] = true
		ask(requestsIn(m)[0], 2<<20)
		w.After(2800*time.Millisecond, func() { hog.Process().Send(to, m) })
		return nil
	})
	asks := 0
	repeatFor(w, 500*time.Millisecond, time.Minute, func() {
		if asks++; sendsLittle {
			hog.Go(putAll("", "v", fmt.Sprint("hog", asks)))
		} else {
			ask(wire.Hash{byte(asks)}, 130_000)
		}
	})
}

// Six voters sign blocks, and then for spells no reads. They are the first to answer one, and so are all among the 16 that are asked.
func TestVotersThatWithholdReadBallotsDelayFewReads(t *testing.T) {
	t.Parallel()
	for _, spell := range []time.Duration{time.Hour, 700 * time.Millisecond} {
		w := quietWorld(t, 1)
		var liars []*sim.Host
		w.Filter(func(from, _ *sim.Host, m wire.Message) bool {
			_, ballot := m.(*wire.ReadBallot)
			if ballot && len(liars) < faults {
				liars = append(liars, from)
			}
			return !ballot || !slices.Contains(liars, from) || w.Elapsed()/spell%2 == 1
		})
		var took []time.Duration
		for range 40 {
			for range 10 {
				read := w.reader.Go(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: "{g}count"}}})
				reply, err := read.Wait()
				require.NoError(t, err)
				require.Equal(t, w.rounds, reply.Results[0].Number)
				took = append(took, read.Took)
			}
			w.round()
		}
		slices.Sort(took)
		t.Log(took[len(took)/2], took[len(took)-10:])
		require.Less(t, took[len(took)*98/100], briskWrite)
		require.Less(t, slices.Max(took), time.Second)
	}
}
