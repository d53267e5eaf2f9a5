package simring_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var (
	firstUpheavalSeed = flag.Uint64("upheaval.first", 1, "where TestNoHandoffStrandsAnArc begins")
	upheavalSeeds     = flag.Uint64("upheaval.seeds", 24, "how many seeds it tries")
)

// Each seed has most of an arc's seats change hands at once, by joins or leaves, and perhaps through a split. The newcomers
// are on slow lines, the app writes in bursts, the holders prune, and some or all peers restart at up to three steps of the change.
// One seed in six has 19 seats, and the others 4.
func TestNoHandoffStrandsAnArc(t *testing.T) {
	t.Parallel()
	for i := range *upheavalSeeds {
		seed := *firstUpheavalSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newUpheaval(t, seed).run()
		})
	}
}

type upheaval struct {
	*interruption
	// bursts are still to come, each when a handoff is near. prunes means that the holders then drop their blocks.
	bursts int
	prunes bool
}

func newUpheaval(t *testing.T, seed uint64) *upheaval {
	random, seats := rand.New(rand.NewPCG(seed+sim.Shift, 40)), 4
	if seed%6 == 0 {
		seats = 19
	}
	founders := []int{1, 4, seats, seats}[random.IntN(4)]
	settings := wire.Settings{Voters: uint8(seats), Standbys: uint8(random.IntN(2) * (seats + 2) / 3), ArcPeers: 1000}
	if random.IntN(3) == 0 {
		settings.ArcPeers = uint16(seats)
	}
	w := newHonestRing(t, simring.Config{World: sim.Config{Seed: seed}, Peers: simring.Servers(founders), Arcs: 1, Settings: settings})
	x := &upheaval{
		interruption: &interruption{honestRing: w, random: random, voters: seats, toCome: random.IntN(4)},
		bursts:       2, prunes: random.IntN(3) > 0,
	}
	t.Logf("%d founders, %+v, pruning %v", founders, settings, x.prunes)
	x.openCounters()
	return x
}

func (x *upheaval) change() {
	founders := slices.Clone(x.Peers)
	for i := range x.voters - x.random.IntN(2) {
		x.admitNear(ring.Arc{}, simring.PeerConfig{NAT: i > 1 && x.random.IntN(4) == 0, Link: homeLink(float64(2 + x.random.IntN(8)))}).Restart()
	}
	x.Run(time.Duration(1+x.random.IntN(12)) * time.Second)
	x.gone = founders[:[]int{0, len(founders), len(founders) * 3 / 4}[x.random.IntN(3)]]
	x.logf("%v leave", x.gone)
	leaveAll(x.gone)
}

func (x *upheaval) burst() {
	x.logf("a burst")
	for i := range 10 {
		x.app.Go(client.Txn{Ops: []client.Op{{Kind: client.OpPut, Key: fmt.Sprint("photo", i%4), Value: make([]byte, 200_000)}}})
	}
}

// arm sets off the bursts, the prunings and the next restart.
func (x *upheaval) arm() {
	step, endings, nextBurst := x.random.IntN(len(handoffSteps)), 0, time.Duration(0)
	x.Filter(func(from, to *sim.Host, m wire.Message) bool {
		if handoffSteps[3].shown(m, 0) {
			endings++
		}
		if (is[*wire.SeatReport](m) || is[*wire.CopyPiece](m)) && x.bursts > 0 && x.Elapsed() >= nextBurst {
			x.bursts, nextBurst = x.bursts-1, x.Elapsed()+8*time.Second
			x.After(0, x.burst)
		}
		if is[*wire.SeatReport](m) && x.prunes {
			x.After(0, func() { prune([]*simring.Peer{x.Peer(from.ID()), x.Peer(to.ID())}) })
		}
		if step >= 0 && x.toCome > 0 && (handoffSteps[step].shown(m, endings) || step < 3 && endings > 0) {
			x.logf("at step %q", handoffSteps[step].name)
			step = -1
			x.After(time.Duration(x.random.IntN(2)*x.random.IntN(500))*time.Millisecond, func() { x.restart(x.victims(from, to)) })
		}
		return true
	})
}

func (x *upheaval) restart(victims []*simring.Peer) {
	x.logf("%v restart", victims)
	stop := []func(*sim.Host){(*sim.Host).Kill, (*sim.Host).PowerOff}[x.random.IntN(2)]
	for _, p := range victims {
		stop(p.Host)
		if p.Restart(); slices.Contains(x.gone, p) {
			p.Leave()
		}
	}
	x.toCome--
	x.arm()
}

func (x *upheaval) run() {
	x.write(100)
	x.arm()
	x.change()
	x.Run(2 * time.Minute)
	x.Filter(nil)
	x.toCome = 0
	x.Join(simring.PeerConfig{Metered: true}) // so new clients get live addresses, though every founder has left
	x.Run(time.Second)
	x.requireWhole()
}
