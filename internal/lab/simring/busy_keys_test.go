package simring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// stream is the calls that every makes.
type stream struct{ calls []*simring.Call }

// every sends requests at random times, so far apart on average, for as long as the ring runs.
func (s *shop) every(gap time.Duration, app *simring.App, ops ...client.Op) *stream {
	sent := &stream{}
	var send func()
	send = func() {
		sent.calls = append(sent.calls, app.Go(client.Txn{Ops: ops}))
		s.After(time.Duration(s.Rand().ExpFloat64()*float64(gap)), send)
	}
	send()
	return sent
}

// percentile waits for the calls so far, and leaves out the first tenth, while nobody knew what was busy.
func (s *shop) percentile(of *stream, percent int) time.Duration {
	var waits []time.Duration
	for _, call := range of.calls[len(of.calls)/10:] {
		_, err := call.Wait()
		require.NoError(s.t, err)
		waits = append(waits, call.Took)
	}
	slices.Sort(waits)
	return waits[len(waits)*percent/100]
}

func getOf(key string) client.Op { return client.Op{Kind: client.OpGet, Key: key} }

func addTo(key string) client.Op { return client.Op{Kind: client.OpAdd, Key: key, Amount: 1} }

// shopTrip is a round trip at its longest.
const shopTrip = 90 * time.Millisecond

func TestReadsOfAHotKeyAreSignedThoughProposalsOvertakeThem(t *testing.T) {
	s := newShop(t, 1, simring.Servers(voters))
	s.every(20*time.Millisecond, s.app, client.Op{Kind: client.OpPut, Key: "hot", Value: make([]byte, 1500)})
	reads := s.every(10*time.Millisecond, s.NewApp("shop"), getOf("hot"))
	s.Run(30 * time.Second)
	require.Less(t, s.percentile(reads, 99), 4*shopTrip)
}

// If the busy account went last, they would wait over six round trips.
func TestAPaymentFromABusyAccountDoesNotKeepAWarmOnesReadersWaiting(t *testing.T) {
	require.Less(t, readBesideABusyAccount(t), 5*shopTrip)
}

func TestAWarmAccountsReadersWaitOnlyAsLongAsItsArcsNeed(t *testing.T) {
	if openbug.Fails(t, "LO1", "they wait for the payer's word") {
		return
	}
	require.Less(t, readBesideABusyAccount(t), 7*shopTrip/2, "they wait for the payer's word")
}

// readBesideABusyAccount gives the wait that 95% of a warm account's reads keep within.
func readBesideABusyAccount(t *testing.T) time.Duration {
	s := newShop(t, 4, simring.Servers(24))
	arcs := ring.Divide(2)
	busy, warm, quiet := s.keyIn(arcs[0]), s.keyIn(arcs[1]), s.keyIn(arcs[2])
	s.every(25*time.Millisecond, s.app, addTo(busy))
	toQuiet := s.every(time.Second, s.app, addTo(busy), addTo(quiet))
	toWarm := s.every(time.Second, s.app, addTo(busy), addTo(warm))
	reads := s.every(125*time.Millisecond, s.NewApp("shop"), getOf(warm))
	s.Run(40 * time.Second)
	require.Less(t, s.percentile(toWarm, 50), 4*shopTrip)
	require.Greater(t, s.percentile(toQuiet, 0), 5*shopTrip, "the busy account takes no intent that nobody needs it to")
	return s.percentile(reads, 95)
}

func TestPaymentsWaitBehindAuditsWithoutTryingAgain(t *testing.T) {
	s := newShop(t, 4, simring.Servers(24))
	var gets []client.Op
	var streams []*stream
	for i, arc := range ring.Divide(2) {
		gets = append(gets, getOf(s.keyIn(arc)))
		streams = append(streams, s.every(200*time.Millisecond, s.app, addTo(gets[i].Key), addTo(fmt.Sprint("quiet", i))))
	}
	retried := map[wire.ID]bool{}
	s.app.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
		if submit, ok := m.(*wire.Submit); ok && submit.Entries[0].Signed.Txns[0].Attempt > 1 {
			retried[submit.Entries[0].Signed.Txns[0].ID] = true
		}
		return m
	})
	audits := s.every(2*time.Second, s.NewApp("shop"), gets...)
	s.Run(40 * time.Second)
	s.percentile(audits, 50)
	payments := 0
	for _, sent := range streams {
		s.percentile(sent, 99)
		payments += len(sent.calls)
	}
	require.Less(t, len(retried), payments/50)
}
