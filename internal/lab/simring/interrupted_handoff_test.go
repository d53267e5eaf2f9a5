package simring_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/probe"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var (
	firstHandoffSeed = flag.Uint64("handoff.first", 1, "where TestAnArcOutlivesOutagesAtEachStepOfAHandoff begins")
	handoffSeeds     = flag.Uint64("handoff.seeds", 24, "how many seeds it tries")
)

// Each seed picks a ring, a reason for it to hand over or split, and up to three outages. Each of those begins at
// a step of the change, takes any share of the peers, and lasts from a second to three hours.
func TestAnArcOutlivesOutagesAtEachStepOfAHandoff(t *testing.T) {
	t.Parallel()
	for i := range *handoffSeeds {
		seed := *firstHandoffSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newInterruption(t, seed).run()
		})
	}
}

func is[M wire.Message](m wire.Message) bool {
	_, ok := m.(M)
	return ok
}

func ends(cert *wire.Cert) bool {
	return cert != nil && cert.Vote.Commit != nil && len(cert.Vote.Commit.Next) > 0
}

// handoffSteps are in order. Those of a copy may never come, and a later step then stands for them.
var handoffSteps = []struct {
	name  string
	shown func(m wire.Message, endings int) bool
}{
	{"invited", func(m wire.Message, _ int) bool { return is[*wire.Invite](m) }},
	{"copying", func(m wire.Message, _ int) bool { return is[*wire.CopyPiece](m) }},
	{"reported", func(m wire.Message, _ int) bool { return is[*wire.SeatReport](m) }},
	{"proposed", func(m wire.Message, _ int) bool { p, ok := m.(*wire.Proposal); return ok && len(p.Block.Next) > 0 }},
	{"signed", func(m wire.Message, endings int) bool { return endings > 0 && is[*wire.Ballot](m) }},
	{"certified", func(m wire.Message, endings int) bool {
		p, ok := m.(*wire.Proposal)
		return ok && endings > 0 && len(p.Block.Next) == 0
	}},
	{"committed", func(m wire.Message, _ int) bool { c, ok := m.(*wire.Chain); return ok && ends(c.Commit) }},
	{"begun", func(m wire.Message, endings int) bool {
		p, ok := m.(*wire.Proposal)
		return ok && endings > 0 && p.Certified == nil
	}},
}

type interruption struct {
	*honestRing
	random *rand.Rand
	voters int
	// writers add to a counter in each half. The second goes with those who are cut off.
	writers  [2]*simring.App
	counters [2]string
	adds     [2][]*simring.Call
	// gone are the peers that died or were told to leave.
	gone []*simring.Peer
	out  map[*simring.Peer]bool
	// toCome and lasting count the outages.
	toCome, lasting int
}

func newInterruption(t *testing.T, seed uint64) *interruption {
	random := rand.New(rand.NewPCG(seed+sim.Shift, 39))
	voters := []int{4, 4, 4, 7, 7, 10}[random.IntN(6)]
	standbys := random.IntN(3)
	peers := simring.Servers(voters + standbys + random.IntN(3))
	for i := range random.IntN(voters/2 + 1) {
		peers[i].NAT = i > 0
	}
	settings := wire.Settings{Voters: uint8(voters), Standbys: uint8(standbys), ArcPeers: 1000}
	if random.IntN(2) == 0 {
		settings.ArcPeers = uint16(len(peers))
	}
	w := newHonestRing(t, simring.Config{World: sim.Config{Seed: seed}, Peers: peers, Arcs: 1, Settings: settings})
	t.Logf("%d peers, %+v", len(peers), settings)
	x := &interruption{honestRing: w, random: random, voters: voters, out: map[*simring.Peer]bool{}, toCome: 1 + random.IntN(3)}
	x.openCounters()
	return x
}

func (x *interruption) openCounters() {
	for i, half := range (ring.Arc{}).Halves() {
		x.writers[i], x.counters[i] = x.NewApp("shop"), x.keyIn(half)
	}
}

func (x *interruption) logf(format string, args ...any) {
	x.t.Logf("%.3f %s", x.Elapsed().Seconds(), fmt.Sprintf(format, args...))
}

// write adds to the counters for a while.
func (x *interruption) write(count int) {
	for i := range count {
		x.After(time.Duration(i)*300*time.Millisecond, func() {
			half := x.random.IntN(2)
			add := client.Op{Kind: client.OpAdd, Key: x.counters[half], Amount: 1}
			x.adds[half] = append(x.adds[half], x.writers[x.random.IntN(2)].Go(client.Txn{Ops: []client.Op{add}}))
		})
	}
}

// change gives the arc a reason to hand over. With enough newcomers, a ring whose arcs are small splits.
func (x *interruption) change() {
	voters := x.Voters(0)
	x.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	switch x.random.IntN(3) {
	case 0:
		x.gone = voters[:1]
		x.gone[0].PowerOff()
		x.logf("%v dies", x.gone)
	case 1:
		x.gone = voters[:1+x.random.IntN(x.voters/2)]
		for _, p := range x.gone {
			p.Leave()
		}
		x.logf("%v leave", x.gone)
	}
	for range len(x.gone) + 1 + x.random.IntN(x.voters) {
		config := simring.PeerConfig{NAT: x.random.IntN(4) == 0}
		if x.random.IntN(2) == 0 {
			x.admitNear(ring.Arc{}, config).Restart()
		} else {
			x.Join(config)
		}
	}
}

// arm begins the next outage at a step.
func (x *interruption) arm() {
	step, skip, endings := x.random.IntN(len(handoffSteps)), x.random.IntN(x.voters)*x.random.IntN(2), 0
	x.Filter(func(from, to *sim.Host, m wire.Message) bool {
		if handoffSteps[3].shown(m, 0) {
			endings++
		}
		if step >= 0 && (handoffSteps[step].shown(m, endings) || step < 3 && endings > 0) {
			if skip--; skip < 0 {
				x.logf("at step %q", handoffSteps[step].name)
				step = -1
				x.After(time.Duration(x.random.IntN(2)*x.random.IntN(100))*time.Millisecond, func() { x.strike(from, to) })
			}
		}
		return true
	})
}

func (x *interruption) victims(from, to *sim.Host) []*simring.Peer {
	share, founders := x.random.Float64(), len(x.Genesis.Founding.Founders)
	chosen := []func(*simring.Peer) bool{
		func(p *simring.Peer) bool { return p.Host == from },
		func(p *simring.Peer) bool { return p.Host == from || p.Host == to },
		func(p *simring.Peer) bool { return p.Host != from },
		func(p *simring.Peer) bool { return slices.Index(x.Peers, p) >= founders },
		func(p *simring.Peer) bool { return slices.Index(x.Peers, p) < founders },
		func(*simring.Peer) bool { return true },
		func(*simring.Peer) bool { return x.random.Float64() < share },
		func(*simring.Peer) bool { return x.random.IntN(2) == 0 },
	}[x.random.IntN(8)]
	return slices.DeleteFunc(slices.Clone(x.Peers), func(p *simring.Peer) bool { return !p.Up() || x.out[p] || !chosen(p) })
}

func (x *interruption) strike(from, to *sim.Host) {
	victims := x.victims(from, to)
	length := time.Duration(math.Pow(3*3600, x.random.Float64()) * float64(time.Second))
	kind := []string{"lose power", "lose power", "are cut off together", "are cut off singly", "sleep"}[x.random.IntN(5)]
	x.logf("%v %s for %v", victims, kind, length.Round(time.Second))
	var heal func()
	if kind == "are cut off together" {
		heal = x.Partition(append(simring.Hosts(victims...), x.writers[1].Host)...)
	}
	spread := time.Duration(x.random.IntN(2)) * length / 4
	for _, p := range victims {
		back := heal
		switch kind {
		case "lose power":
			p.PowerOff()
			back = func() {
				p.Restart()
				if slices.Contains(x.gone, p) {
					p.Leave()
				}
			}
		case "are cut off singly":
			back = x.Partition(p.Host)
		case "sleep":
			p.Freeze()
			back = p.Thaw
		}
		x.out[p] = true
		x.lasting++
		x.After(length+time.Duration(x.random.Float64()*float64(spread)), func() {
			back()
			delete(x.out, p)
			if x.lasting--; x.lasting == 0 {
				x.write(10)
			}
		})
	}
	x.write(20)
	if x.toCome--; x.toCome > 0 {
		x.arm()
	}
}

func (x *interruption) run() {
	x.write(10)
	x.Run(time.Duration(3+x.random.IntN(30)) * time.Second)
	x.arm()
	x.change()
	x.write(60)
	for calm := 0; calm < 12; calm++ {
		if x.Run(10 * time.Second); x.lasting > 0 {
			calm = 0
		}
	}
	x.Filter(nil)
	x.Run(time.Second)
	require.True(x.t, x.Await(4*time.Hour, func() bool { return x.lasting == 0 }))
	x.logf("all are back")
	x.requireWhole()
}

// requireWhole checks that each half serves with every saved write, and that every holder catches up.
func (x *interruption) requireWhole() {

	x.app = x.NewApp("shop")
	for half, counter := range x.counters {
		var got client.Result
		err := simring.ErrHung
		for end := x.Elapsed() + 3*time.Minute; err != nil && x.Elapsed() < end; x.Run(time.Second) {
			if _, err = x.app.Do(client.Op{Kind: client.OpAdd, Key: counter}); err == nil {
				got, err = x.app.Get(counter)
			}
		}
		require.NoError(x.t, err, "the arc does not serve:\n%s", x)
		x.requireCounted(x.adds[half], got.Number)
	}
	for end := x.Elapsed() + 10*time.Minute; x.unsettled() != "" && x.Elapsed() < end; {
		x.Run(10 * time.Second)
	}
	require.Empty(x.t, x.unsettled(), "%s", x)
}

func (x *interruption) requireCounted(adds []*simring.Call, count int64) {
	var saved, doubtful int64
	for _, call := range adds {
		failure, _ := errors.AsType[*client.Error](call.Err)
		switch {
		case call.Done && call.Err == nil:
			saved++
		case !call.Done || failure.Code == client.CodeOutcomeUnknown:
			doubtful++
		}
	}
	require.GreaterOrEqual(x.t, count, saved, "a saved write is lost")
	require.LessOrEqual(x.t, count, saved+doubtful, "a write applied twice, or after it was refused")
}

// unsettled names a peer that is stuck in the past, or a member that has not caught up.
func (x *interruption) unsettled() string {
	for _, p := range x.Peers {
		if !p.Up() {
			continue
		}
		for _, held := range p.Node.Status().Arcs {
			if newest := x.Arc(probe.Arc(&held).Start); held.Cohort != newest.Cohort || !held.Current {
				return fmt.Sprintf("%v is behind in arc %s", p, held.Arc)
			}
		}
		for _, half := range (ring.Arc{}).Halves() {
			if slices.Contains(x.Voters(half.Start), p) && p.Holding(half.Start) == nil {
				return fmt.Sprintf("%v does not hold arc %v, in which it votes", p, half)
			}
		}
	}
	return ""
}

func (x *interruption) String() (s string) {
	for _, p := range x.Peers {
		if !p.Up() {
			continue
		}
		status := p.Node.Status()
		s += fmt.Sprintf("%v at %q, leaving %v:", p, p.Addr().Dial, status.Leaving)
		for _, a := range status.Arcs {
			s += fmt.Sprintf(" [%s epoch %d term %d height %d %s, current %v, copying %v, reaches %d of %d]",
				a.Arc, a.Epoch, a.Term, a.Height, a.Role, a.Current, a.Copying, a.Reachable, len(a.Voters))
		}
		s += fmt.Sprintf(" %.60q\n", status.Warnings)
	}
	return s
}
