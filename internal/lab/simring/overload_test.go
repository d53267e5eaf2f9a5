package simring_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// homeArcs has arcs that share their voters and two standbys. A third of those accept connections.
func homeArcs(arcs uint, voters uint8, mbit float64) simring.Config {
	peers := loadHomePeers(int(voters) + 2)
	for i := range peers {
		peers[i].Link, peers[i].NAT = loadHomeLink(mbit), i%3 != 0
	}
	settings := wire.Settings{Voters: voters, Standbys: 2, ArcPeers: 64}
	return simring.Config{World: sim.Config{Seed: 1}, Peers: peers, Arcs: arcs, Settings: settings}
}

// wait is the time within which a share of the calls had ended.
func (calls loadCalls) wait(share float64) time.Duration {
	var took []time.Duration
	for _, c := range calls {
		took = append(took, c.Took)
	}
	slices.Sort(took)
	return took[int(share*float64(len(took)-1))]
}

// refusedUnsent is the share of the failed calls that are sure to have changed nothing, and did not wait for their timeout.
func (calls loadCalls) refusedUnsent() float64 {
	n := 0
	for _, c := range calls {
		if errors.Is(c.Err, &client.Error{Code: client.CodeUnavailable}) && c.Took < 4*time.Second {
			n++
		}
	}
	return float64(n) / float64(len(calls)-calls.answered())
}

func (l *loadRig) transfersOfOneAccount() loadStream {
	return loadStream{txn: func() client.Txn {
		amount, other := int64(1-2*l.random.IntN(2)), fmt.Sprint("account", l.random.IntN(5000))
		return client.Txn{Ops: []client.Op{{Kind: client.OpAdd, Key: "shop", Amount: amount}, {Kind: client.OpAdd, Key: other, Amount: -amount}}}
	}}
}

func (l *loadRig) getsOfEveryKey() loadStream {
	keys := len(l.offer(20*time.Second, l.puts(10, 4000))[0])
	next := 0
	return loadStream{txn: func() client.Txn {
		next = next%keys + 1
		return client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: fmt.Sprint("k", next)}}}
	}}
}

type overload struct {
	ring          simring.Config
	apps, clients int
	load          func(*loadRig) loadStream
	perSecond     float64
}

func (c overload) check(t *testing.T) {
	f := c.run(t)
	f.checkRate(t)
	f.checkAllButTheRate(t)
}

// flooding is how a ring fared: the heavy app near its capacity, in the flood and after it, and another app before, in and after it.
type flooding struct {
	best, flood, ownAfter, usual, others, after loadCalls
	newTerms                                    uint64
}

func (f flooding) checkRate(t *testing.T) {
	assert.GreaterOrEqual(t, 10*f.flood.answered(), 9*f.best.answered(), "writes answered in the flood")
}

// run offers a load at a little over what the ring carries, then at three times that, and then at almost nothing.
func (c overload) run(t *testing.T) flooding {
	l := newLoadRig(t, c.ring, c.apps, c.clients)
	heavy, light := c.load(l), l.puts(5, 100)
	light.from = []*simring.App{l.NewApp("other")}
	offer := func(d time.Duration, times float64) (own, others loadCalls) {
		heavy.perSecond = times * c.perSecond
		calls := l.offer(d, heavy, light)
		return calls[0], calls[1]
	}
	_, usual := offer(5*time.Second, 0.02)
	offer(5*time.Second, 1)
	best, _ := offer(10*time.Second, 1)
	term := l.Arc(0).Term
	flood, others := offer(10*time.Second, 3)
	offer(10*time.Second, 0.02)
	ownAfter, after := offer(5*time.Second, 0.02)
	l.Run(6 * time.Second)
	t.Logf("%v, and then %v, with %.0f%% of the rest refused early. The other app: %v, half within %v; before %v, and after %v",
		best, flood, 100*flood.refusedUnsent(), others, others.wait(0.5), usual.wait(0.5), after.wait(0.5))
	return flooding{best, flood, ownAfter, usual, others, after, l.Arc(0).Term - term}
}

func (f flooding) checkAllButTheRate(t *testing.T) {
	assert.Less(t, f.flood.share(), 0.4, "it is an overload")
	assert.Greater(t, f.flood.refusedUnsent(), 0.75)
	assert.Equal(t, len(f.others), f.others.answered())
	assert.Zero(t, f.newTerms)
	f.checkAfterwards(t)
}

func (f flooding) checkAfterwards(t *testing.T) {
	assert.Equal(t, len(f.ownAfter)+len(f.after), f.ownAfter.answered()+f.after.answered(), "writes answered after the flood")
	assert.Less(t, f.after.wait(0.5), f.usual.wait(0.5)*5/4, "the wait after the flood")
}

func TestOverloadIsRefusedEarlyAndEndsWithItsCause(t *testing.T) {
	t.Parallel()
	putsOf := func(bytes int) func(*loadRig) loadStream {
		return func(l *loadRig) loadStream { return l.puts(0, bytes) }
	}
	for name, c := range map[string]overload{
		"one app's writes":   {homeArcs(1, 7, 5), 1, 4, putsOf(1250), 140},
		"a ledger":           {homeArcs(2, 7, 5), 1, 4, (*loadRig).transfersOfOneAccount, 450},
		"many apps' writes":  {homeArcs(1, 19, 10), 24, 24, putsOf(1250), 200},
		"large writes":       {homeArcs(1, 7, 10), 4, 24, putsOf(100_000), 5},
		"reads of every key": {homeArcs(1, 7, 5), 1, 50, (*loadRig).getsOfEveryKey, 250},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.check(t)
		})
	}
}

func TestALedgersFloodOnSlowLinesEndsWithItsCause(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R1442", "after the flood") {
		return
	}
	for _, ring := range []simring.Config{homeArcs(2, 7, 2), homeArcs(2, 7, 3)} { // few seeds show it on the faster lines
		for _, seed := range []uint64{1, 4601, 4604, 4605, 4606, 4607, 4608, 4609, 4610, 4611, 4612, 4613} {
			ring.World.Seed = seed
			if (overload{ring, 1, 4, (*loadRig).transfersOfOneAccount, 450}).run(t).checkAfterwards(t); t.Failed() {
				return
			}
		}
	}
}

// No block gets through one voter's downlink during a flood, while small messages do.
func TestOverloadGetsNoHonestVoterBarred(t *testing.T) {
	t.Parallel()
	const flood = 150 * time.Second
	config := homeArcs(1, 7, 30)
	for i := range config.Peers {
		config.Peers[i].NAT = false
	}
	l := newLoadRig(t, config, 1, 2)
	slow, end := l.Voters(0)[6], l.Elapsed()+flood
	l.Filter(func(_, to *sim.Host, m wire.Message) bool {
		_, fetched := m.(*wire.Chain)
		return to != slow.Host || !fetched && m.Msgsize() < 10_000 || to.Elapsed() > end
	})
	l.offer(flood, l.puts(12, 10_000))
	require.Contains(t, l.Arc(0).Voters, slow.ID())
	require.Less(t, slow.Holding(0).Height, l.Arc(0).Height/2, "set-up")
	l.offer(time.Minute, l.puts(1, 100))
	for _, p := range l.Peers {
		require.Empty(t, p.Node.Status().Barred)
	}
}

func TestAFloodOfLargeWritesOnSlowUplinksStopsNoOtherApp(t *testing.T) {
	t.Parallel()
	l := newLoadRig(t, homeArcs(1, 19, 3), 1, 4)
	light := l.puts(2, 100)
	light.from = []*simring.App{l.NewApp("other")}
	term := l.Arc(0).Term
	others := l.offer(30*time.Second, light, l.puts(5, 120_000))[0]
	l.Run(6 * time.Second)
	require.Equal(t, len(others), others.answered())
	require.Equal(t, term, l.Arc(0).Term)
}

// These are the lines that the manual asks of volunteers, under an arc's load at the peak.
func TestTheSlowestLinesAllowedServeThePeak(t *testing.T) {
	t.Parallel()
	servesThePeak(t, 5)
}

func TestThreeMegabitsServeThePeak(t *testing.T) {
	t.Parallel()
	servesThePeak(t, 3)
}

func servesThePeak(t *testing.T, publicMbit float64) {
	config := homeArcs(2, 19, publicMbit)
	for i, peer := range config.Peers {
		if peer.NAT {
			config.Peers[i].Link = loadHomeLink(1)
		}
	}
	l := newLoadRig(t, config, 4, 4)
	gets := loadStream{perSecond: 2 * 30, txn: func() client.Txn {
		return client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: fmt.Sprint("k", l.random.IntN(l.serial+1))}}}
	}}
	calls := loadCalls(slices.Concat(l.offer(20*time.Second, l.puts(2*6, 1250), gets)...))
	l.Run(6 * time.Second)
	require.Equal(t, len(calls), calls.answered(), "writes answered at the peak")
	require.Less(t, calls.wait(0.99), 2*time.Second)
}

func TestOneFullDownlinkDoesNotStopAFloodedArc(t *testing.T) {
	t.Parallel()
	l := newLoadRig(t, homeArcs(1, 7, 10), 1, 2)
	voters, link := l.Voters(0), loadHomeLink(1)
	link.DownBytesPerSecond = 0.5e6 / 8
	voters[slices.IndexFunc(voters, func(p *simring.Peer) bool { return p.Addr().Dial != "" && p != l.Coordinator(0) })].SetLink(link)
	flood := l.puts(100, 5000)
	first, later := l.offer(20*time.Second, flood)[0], l.offer(20*time.Second, flood)[0]
	l.Run(6 * time.Second)
	require.Greater(t, later.answered(), first.answered()*3/4)
}

func TestALongFloodKeepsItsRateThroughout(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R1042", "saved in each 10 s") {
		return
	}
	for config := homeArcs(1, 7, 5); config.World.Seed <= 24; config.World.Seed++ { // not every one shows it
		requireASteadyRate(t, newLoadRig(t, config, 1, 4))
	}
}

func requireASteadyRate(t *testing.T, l *loadRig) {
	var spans []loadCalls
	for range 6 {
		spans = append(spans, l.offer(10*time.Second, l.puts(330, 1250))[0])
	}
	l.Run(6 * time.Second)
	var saved []int
	for _, calls := range spans[1:] {
		saved = append(saved, calls.answered())
	}
	require.GreaterOrEqual(t, 10*slices.Min(saved), 9*slices.Max(saved), "saved in each 10 s: %v", saved)
}

func TestAFloodFromManyClientsStopsNoOtherApp(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "J45", "the other app's writes answered") {
		return
	}
	l := newLoadRig(t, homeArcs(1, 7, 5), 24, 240)
	light := l.puts(5, 100)
	light.from = []*simring.App{l.NewApp("other")}
	others := l.offer(10*time.Second, light, l.puts(500, 1250))[0]
	l.Run(6 * time.Second)
	require.Equal(t, len(others), others.answered(), "the other app's writes answered")
}
