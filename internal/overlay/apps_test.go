package overlay_test

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// hopCounts counts lookups by the peers asked in turn, from the first to a holder, both included.
// The last place has all longer ones, and those that never ended.
type hopCounts [8]int

func (c *hopCounts) add(hops int) { c[min(hops, len(c)-1)]++ }

func (c hopCounts) within(limit int) float64 {
	var short, all int
	for hops, count := range c {
		if all += count; hops <= limit {
			short += count
		}
	}
	return float64(short) / float64(all)
}

func (w *world) walks(depth uint8, n int) (counts hopCounts) {
	running := w.running()
	for range n {
		key := ring.Position(w.Rand().Uint64())
		counts.add(w.walk(w.any(true), key, nearest(running, ring.ArcAt(key, depth).Centre(), 26)))
	}
	return counts
}

// walk follows a single path of hints, and counts the peers asked. A stopped one is a hop too.
func (w *world) walk(at *peer, key ring.Position, holders []*peer) (hops int) {
	var known []*peer
	asked := map[*peer]bool{at: true}
	for hops = 1; !slices.Contains(holders, at) && hops < len(hopCounts{}); hops++ {
		if at.Up() {
			var hinted []*peer
			for _, hint := range at.Nearer(key, 4) {
				hinted = append(hinted, w.byID[hint.ID])
			}
			known = append(hinted, known...)
		}
		if known = slices.DeleteFunc(known, func(p *peer) bool { return asked[p] }); len(known) > 0 {
			at = known[0]
			asked[at] = true
		}
	}
	return hops
}

// victim begins the keys of the clients that liars mislead.
const victim = 1

// locate answers a lookup as a node does that knows no cohorts but those that it holds.
func (p *peer) locate(asker wire.Key, at ring.Position) *wire.Located {
	if p.accomplice != nil && asker[0] == victim {
		return &wire.Located{Position: at, Hints: []wire.Hint{p.accomplice.hint()}}
	}
	for _, cohort := range p.held {
		if cohort.Arc.Contains(at) {
			return &wire.Located{Position: at, Lineage: &wire.Lineage{Cohort: *cohort}, Holds: true}
		}
	}
	return &wire.Located{Position: at, Hints: p.Nearer(at, 4)}
}

func (p *peer) hint() wire.Hint { return wire.Hint{ID: p.ID(), Addr: p.addr()} }

// apps runs the clients' own lookup against the world.
type apps struct {
	*world
	trust *identity.Trust
}

// newApps gives each arc a cohort of the 26 peers nearest its centre, and a checkpoint to name it.
func (w *world) newApps(depth uint8) *apps {
	a, checkpoint := &apps{world: w, trust: w.trust.Fork()}, w.charter(1).Charter
	checkpoint.Anchors = nil
	running := w.running()
	for _, arc := range ring.Divide(depth) {
		cohort := &wire.Cohort{Arc: wire.Arc{Arc: arc}}
		for _, p := range nearest(running, arc.Centre(), 26) {
			cohort.Voters = append(cohort.Voters, wire.Member{ID: p.ID(), Position: p.position, Public: p.public()})
			p.held = append(p.held, cohort)
		}
		checkpoint.Anchors = append(checkpoint.Anchors, wire.Anchor{Arc: cohort.Arc, Cohort: cohort.Hash()})
	}
	endorsed := []wire.Endorsement{identity.Endorse(w.steward, &checkpoint)}
	require.NoError(w.t, a.trust.Adopt(&wire.SignedCharter{Charter: checkpoint, Endorsements: endorsed}))
	return a
}

// coldClient counts hops. A question that an answer prompted is one hop further than that answer.
// One that a timeout or a refused connection prompted is one further than any so far.
type coldClient struct {
	host.Host
	*courier.Courier
	hopOf       map[wire.Key]int
	answering   int
	asked, hops int
}

func (c *coldClient) Send(to host.Addr, m wire.Message) {
	c.note(to)
	c.Host.Send(to, m)
}

func (c *coldClient) SendBulk(to host.Addr, m wire.Message) {
	c.note(to)
	c.Host.SendBulk(to, m)
}

func (c *coldClient) note(to host.Addr) { c.hopOf[to.ID], c.asked = c.answering+1, c.asked+1 }

func (c *coldClient) Receive(from host.Sender, m wire.Message) {
	c.answering = c.hopOf[from.ID]
	c.Courier.Receive(from, m)
	c.rest()
}

func (c *coldClient) LinkDown(id wire.Key) {
	c.Courier.LinkDown(id)
	c.rest()
}

func (c *coldClient) After(wait time.Duration, fire func()) host.Timer {
	return c.Host.After(wait, func() {
		fire()
		c.rest()
	})
}

func (c *coldClient) rest() {
	for _, hop := range c.hopOf {
		c.answering = max(c.answering, hop)
	}
}

type coldClients []*coldClient

// lookUp starts new clients, which each look for a random key until a holder answers. The peers
// that they start from may have stopped, but not all of them.
func (a *apps) lookUp(n, seeds int, misled bool) (clients coldClients) {
	for range n {
		card := wire.Card{Role: wire.RoleApp, Key: wire.Key(a.NewSeed())}
		if card.Key[0] = 0; misled {
			card.Key[0] = victim
		}
		hints := []wire.Hint{a.honest().hint()}
		for len(hints) < seeds {
			if p := a.peers[a.Rand().IntN(len(a.peers))]; p.public() {
				hints = append(hints, p.hint())
			}
		}
		slices.Reverse(hints)
		key := ring.Position(a.Rand().Uint64())
		a.Add(sim.HostConfig{Grant: &wire.Grant{Card: card}}).Spawn(func(h host.Host) host.Machine {
			c := &coldClient{Host: h, hopOf: map[wire.Key]int{}, hops: len(hopCounts{})}
			c.Courier = courier.New(courier.Config{
				Host: c, Trust: a.trust, Directory: lineage.NewDirectory(a.trust, 4),
				Seeds: func(ring.Position) []wire.Hint { return hints },
			})
			c.Locate(key, true, func(courier.Delivery) { c.hops = c.answering })
			clients = append(clients, c)
			return c
		})
	}
	return clients
}

func (w *world) honest() *peer {
	for {
		if p := w.any(true); p.accomplice == nil {
			return p
		}
	}
}

func (clients coldClients) hops() (counts hopCounts) {
	for _, c := range clients {
		counts.add(c.hops)
	}
	return counts
}

// asked is how many peers the average client asked, on all its paths together.
func (clients coldClients) asked() (mean float64) {
	for _, c := range clients {
		mean += float64(c.asked) / float64(len(clients))
	}
	return mean
}
