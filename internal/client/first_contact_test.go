package client_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const roundTrip = 80 * time.Millisecond

// grownRing is too old for its founding to date a write.
func grownRing(t *testing.T, peers int, arcs uint) *simring.Ring {
	r := settledRing(t, sim.Config{Seed: 1}, simring.Servers(peers), arcs)
	r.Run(40 * time.Second)
	return r
}

// medianTrips times new clients' first requests, each for a key that has just been written.
func medianTrips(t *testing.T, r *simring.Ring, machine sim.HostConfig, op func(key string) client.Op) float64 {
	office := r.NewApp("shop")
	var trips []float64
	for i := range 9 {
		key := fmt.Sprint("k", i)
		_, err := office.Do(addOp(key, 1))
		require.NoError(t, err)
		call := r.Connect(office.File, machine).Go(client.Txn{Ops: []client.Op{op(key)}})
		_, err = call.Wait()
		require.NoError(t, err)
		trips = append(trips, float64(call.Took)/float64(roundTrip))
	}
	slices.Sort(trips)
	t.Logf("%.1f", trips)
	return trips[len(trips)/2]
}

func addOne(key string) client.Op { return addOp(key, 1) }

// countProbes counts those that a client sends from now on.
func countProbes(app *simring.App) *int {
	probes := new(int)
	app.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Step == wire.StepProbe {
			*probes++
		}
		return m
	})
	return probes
}

func TestOnlyANewIDIsDatedByTheTimeThatComesWithTheProof(t *testing.T) {
	t.Parallel()
	r := grownRing(t, 19, 1)
	office := r.NewApp("shop")
	dated := client.DrawID(wire.ID{1}, office.Process().Now()).String()
	for _, test := range []struct {
		name            string
		txn             client.Txn
		offset, timeout time.Duration
		probes          bool
	}{
		{name: "drawn"},
		{name: "said to be new", txn: client.Txn{RequestID: "invoice 1", FirstSending: true}},
		{name: "named", txn: client.Txn{RequestID: "invoice 2"}, probes: true},
		{name: "dated", txn: client.Txn{RequestID: dated}, probes: true},
		{name: "a clock whose attempt still ends within the minute", offset: 40 * time.Second},
		{name: "a fast clock", offset: 46 * time.Second, probes: true},
		{name: "a less fast clock, with a long timeout", offset: 25 * time.Second, timeout: time.Minute, probes: true},
		{name: "a slow clock", offset: -time.Hour, probes: true},
	} {
		require.NoError(t, office.Put("other", "the arc is in use"))
		phone := r.Connect(office.File, sim.HostConfig{ClockOffset: test.offset})
		probes := countProbes(phone)
		phone.Timeout = max(phone.Timeout, test.timeout)
		test.txn.Ops = []client.Op{addOne("account")}
		_, err := phone.Go(test.txn).Wait()
		require.NoError(t, err, test.name)
		require.Equal(t, test.probes, *probes > 0, test.name)
	}
}

func TestATimeThatNoCohortCertifiedDatesNoWrite(t *testing.T) {
	t.Parallel()
	const fast = 3 * time.Hour
	r := grownRing(t, 19, 1)
	office, forged := r.NewApp("shop"), new(atomic.Int32)
	require.NoError(t, office.Put("other", "the arc is in use"))
	for _, p := range r.Peers {
		p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			if located, ok := m.(*wire.Located); ok && located.Time != nil {
				lie, cert, commit := *located, *located.Time, *located.Time.Vote.Commit
				commit.Time = commit.Time.Add(fast)
				lie.Time, cert.Vote.Commit = &cert, &commit
				forged.Add(1)
				return &lie
			}
			return m
		})
	}
	phone := r.Connect(office.File, sim.HostConfig{ClockOffset: fast})
	phone.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok {
			require.Less(t, submit.Entries[0].Signed.Txns[0].Deadline, wire.TimeOf(office.Process().Now().Add(time.Minute)))
		}
		return m
	})
	require.NoError(t, phone.Put("k", "v"))
	require.NotZero(t, forged.Load())
}

func TestANewClientWhoseClockIsFarBehindWritesUnderADatedOrANewID(t *testing.T) {
	t.Parallel()
	r := grownRing(t, 40, 2)
	office := r.NewApp("shop")
	ops := []client.Op{addOne(keyInHalf(office, 0, "account")), addOne(keyInHalf(office, 1, "account"))}
	drawn := func(random byte) string { return client.DrawID(wire.ID{random}, office.Process().Now()).String() }
	for _, txn := range []client.Txn{{RequestID: drawn(1)}, {RequestID: drawn(2), FirstSending: true}, {RequestID: "invoice 17", FirstSending: true}, {RequestID: "invoice 18"}} {
		txn.Ops = ops
		reply, err := r.Connect(office.File, sim.HostConfig{ClockOffset: -30 * 24 * time.Hour}).Go(txn).Wait()
		require.NoError(t, err, txn.RequestID)
		require.Equal(t, txn.RequestID, reply.RequestID)
	}
}

func TestAFirstContactWithoutUDPWaitsForNoSilence(t *testing.T) {
	t.Parallel()
	r := grownRing(t, 19, 1)
	// A seed's connection and its answer, the coordinator's connection, and the read.
	require.Less(t, medianTrips(t, r, sim.HostConfig{BlocksUDP: true}, getOp), 2+1+2+2+0.75)

	phone := r.NewApp("shop")
	require.NoError(t, phone.Put("k", "v"))
	require.Zero(t, phone.Traffic().Handshakes, "with UDP, no connection opens")
}

func TestFalseDirectionsCostOnlyTime(t *testing.T) {
	t.Parallel()
	r := grownRing(t, 80, 8)
	office, lies := r.NewApp("shop"), new(atomic.Int32)
	require.NoError(t, office.Put("k", "v"))
	far := r.Coordinator(office.Position("k") + 1<<63)
	for _, named := range [][]wire.Hint{nil, {{ID: wire.Key{1}, Addr: "gone:1"}}, {{ID: far.ID(), Addr: far.Addr().Dial}}} {
		for _, p := range r.Peers {
			p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
				if located, ok := m.(*wire.Located); ok && p.Holding(located.Position) == nil && p.ID() != office.File.Peers[0].ID {
					lies.Add(1)
					return &wire.Located{Position: located.Position, Named: 200, Hints: named}
				}
				return m
			})
		}
		found, err := r.NewApp("shop").Get("k")
		require.NoError(t, err)
		require.Equal(t, "v", string(found.Value))
	}
	require.NotZero(t, lies.Load())
}
