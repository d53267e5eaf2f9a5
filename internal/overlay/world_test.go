package overlay_test

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

var seedOffset = flag.Uint64("seed", 0, "runs the tests in other worlds")

var homeLink = sim.Link{RTT: 80 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.01}

// world is a simulated ring whose peers run nothing but the overlay.
type world struct {
	*sim.World
	t       testing.TB
	arc     ring.Arc // where the peers lie
	steward identity.Signer
	trust   *identity.Trust
	peers   []*peer // in order of position
	byID    map[wire.Key]*peer
}

type peer struct {
	*sim.Host
	*overlay.Overlay
	position ring.Position
	card     wire.Card
	signer   identity.Signer
	trust    *identity.Trust
	join     []string
	// lag holds back what the peer receives, as a long queue would.
	lag time.Duration
	// condemned counts the times that a watched peer was reported down.
	condemned int
	// checked counts signature checks, and wakeUps the overlay's timers.
	checked, wakeUps int
	// held are the cohorts that it answers lookups for, and accomplice is where it sends them all
	// if it lies.
	held       []*wire.Cohort
	accomplice *peer
}

func (p *peer) addr() string { return p.Host.Addr().Dial }

func (p *peer) public() bool { return p.addr() != "" }

func (p *peer) Receive(from host.Sender, m wire.Message) {
	o := p.Overlay
	deliver := func() {
		if from.IsPeer() {
			o.Heard(from)
		}
		if locate, ok := m.(*wire.Locate); ok {
			p.Process().Send(from.Addr, p.locate(from.ID, locate.Position))
		} else {
			o.Receive(from, m)
		}
	}
	if p.lag > 0 {
		p.Process().After(p.lag, deliver)
	} else {
		deliver()
	}
}

type countingScheme struct {
	identity.Scheme
	checked *int
}

func (s countingScheme) Verify(claims ...identity.Claim) bool {
	*s.checked += len(claims)
	return s.Scheme.Verify(claims...)
}

type countingHost struct {
	host.Host
	wakeUps *int
}

func (h countingHost) After(wait time.Duration, fire func()) host.Timer {
	return h.Host.After(wait, func() {
		*h.wakeUps++
		fire()
	})
}

func (p *peer) start() {
	p.Start(func(h host.Host, disk kv.Disk) host.Machine {
		p.Overlay = overlay.New(overlay.Config{
			Host: countingHost{h, &p.wakeUps}, Disk: disk,
			Trust: p.trust, Signer: p.signer, Card: p.card, Addr: p.addr(), DialBacks: p.Process(), Join: p.join,
			Changed: func(id wire.Key) {
				if p.Down(id) {
					p.condemned++
				}
			},
		})
		return p
	})
}

// found starts a ring of n founders, 45% of whom only dial out, and lets them greet each other.
func found(t testing.TB, n int) *world { return foundWith(t, n, *seedOffset) }

func foundWith(t testing.TB, n int, seed uint64) *world {
	w := newWorld(t, sim.Config{Seed: uint64(n) + seed*1000, Link: homeLink, Chaos: sim.Chaos{Recode: n <= 40}}, n)
	w.Run(15 * time.Second)
	return w
}

func newWorld(t testing.TB, config sim.Config, founders int) *world {
	return newWorldIn(t, config, founders, ring.Arc{})
}

func newWorldIn(t testing.TB, config sim.Config, founders int, arc ring.Arc) *world {
	w := &world{World: sim.New(config), t: t, arc: arc, byID: map[wire.Key]*peer{}}
	w.steward = sim.Scheme.Signer(w.NewSeed())
	var err error
	w.trust, err = identity.NewTrust(sim.Scheme, w.charter(0))
	require.NoError(t, err)
	for i := range founders {
		w.newPeer(i%2 == 0 || i%20 == 1)
	}
	w.sort()
	founding := &wire.Founding{}
	for _, p := range w.peers {
		founding.Founders = append(founding.Founders, wire.Founder{Card: p.card, Addr: p.addr()})
	}
	for _, p := range w.peers {
		overlay.Seed(p.Disk(), p.ID(), founding)
		p.start()
	}
	return w
}

func (w *world) charter(serial uint64, revoked ...wire.Key) wire.SignedCharter {
	council := wire.Council{Threshold: 1, Stewards: []wire.Steward{{Root: w.steward.Key(), Admission: w.steward.Key()}}}
	charter := wire.Charter{
		Ring: identity.RingID(&council), Serial: serial, Council: council, Revoked: revoked,
		Settings: wire.Settings{Voters: 19, Standbys: 7, ArcPeers: 16}, Anchors: []wire.Anchor{{}},
	}
	return wire.SignedCharter{Charter: charter, Endorsements: []wire.Endorsement{identity.Endorse(w.steward, &charter)}}
}

func (w *world) newPeer(public bool) *peer {
	p := &peer{trust: w.trust.Fork()}
	p.trust.Scheme = countingScheme{sim.Scheme, &p.checked}
	for p.signer == nil || !w.arc.Contains(p.position) {
		p.signer = sim.Scheme.Signer(w.NewSeed())
		p.card = identity.Admit(w.trust.Ring, w.steward, wire.Card{Role: wire.RolePeer, Key: p.signer.Key()})
		p.position = identity.Position(&p.card)
	}
	config := sim.HostConfig{Grant: &wire.Grant{Card: p.card}}
	if public {
		config.Addr = fmt.Sprintf("peer%d.test:7400", len(w.peers))
	}
	p.Host = w.Add(config)
	w.peers, w.byID[p.ID()] = append(w.peers, p), p
	return p
}

func (w *world) sort() {
	slices.SortFunc(w.peers, func(a, b *peer) int { return cmp.Compare(a.position, b.position) })
}

func (w *world) join(public bool, through ...string) *peer {
	p := w.newPeer(public)
	p.join = through
	p.start()
	w.sort()
	return p
}

func (w *world) running() []*peer {
	return slices.DeleteFunc(slices.Clone(w.peers), func(p *peer) bool { return !p.Up() })
}

// any draws a running peer of the given kind.
func (w *world) any(public bool) *peer {
	for range 1000 {
		if p := w.peers[w.Rand().IntN(len(w.peers))]; p.Up() && p.public() == public {
			return p
		}
	}
	w.t.Fatal("the ring has no running peer of that kind")
	return nil
}

// draw picks a share of the running peers.
func (w *world) draw(share float64) []*peer {
	peers := w.running()
	w.Rand().Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:int(share*float64(len(peers)))]
}

func (w *world) partition(side ...*peer) (heal func()) {
	var hosts []*sim.Host
	for _, p := range side {
		hosts = append(hosts, p.Host)
	}
	return w.Partition(hosts...)
}

// nearest is the naive answer to Around: the n of the sorted peers that are nearest p.
func nearest(sorted []*peer, p ring.Position, n int) []*peer {
	near := slices.Clone(sorted[:min(len(sorted), 2*n)])
	if len(sorted) > 2*n {
		at, _ := slices.BinarySearchFunc(sorted, p, func(a *peer, p ring.Position) int { return cmp.Compare(a.position, p) })
		for i := range near {
			near[i] = sorted[(at-n+i+len(sorted))%len(sorted)]
		}
	}
	slices.SortFunc(near, func(a, b *peer) int { return p.Compare(a.position, b.position) })
	return near[:min(n, len(near))]
}

// watchArcs has the 26 peers nearest each arc's centre watch it, and returns the coordinators.
func (w *world) watchArcs(depth uint8) (coordinators []*peer) {
	running := w.running()
	for _, arc := range ring.Divide(depth) {
		holders := nearest(running, arc.Centre(), 26)
		var members []wire.Member
		for _, p := range holders {
			members = append(members, wire.Member{ID: p.ID(), Position: p.position, Public: p.public()})
		}
		coordinator := holders[slices.IndexFunc(holders, (*peer).public)]
		for _, p := range holders {
			p.Watch(arc, members, coordinator.ID())
		}
		coordinators = append(coordinators, coordinator)
	}
	return coordinators
}

// disagreement finds a running peer whose live peers nearest itself are not the true 64.
func (w *world) disagreement() error {
	running := w.running()
	for _, p := range running {
		believed := slices.DeleteFunc(p.Around(p.position), func(known overlay.Peer) bool { return !known.Live })
		truth := nearest(running, p.position, 64)
		for i, want := range truth {
			if i >= len(believed) || believed[i].ID != want.ID() {
				return fmt.Errorf("%v is wrong about its neighbour number %d, %v", p, i, want)
			}
			if c := believed[i].Contact; c == nil || c.Addr != want.addr() {
				return fmt.Errorf("%v lacks the contact of %v", p, want)
			}
		}
		if len(truth) < 64 && len(believed) > len(truth) {
			return fmt.Errorf("%v believes in %v", p, w.byID[believed[len(truth)].ID])
		}
	}
	return nil
}

// within runs until a condition gives no error, and returns how long that took.
func (w *world) within(limit time.Duration, condition func() error) time.Duration {
	w.t.Helper()
	began := w.Elapsed()
	for condition() != nil && w.Elapsed() < began+limit {
		w.Run(min(250*time.Millisecond, limit/50))
	}
	require.NoError(w.t, condition(), "after %v", limit)
	return w.Elapsed() - began
}

func (w *world) agreeWithin(limit time.Duration) {
	w.t.Helper()
	w.t.Logf("all agree after %v", w.within(limit, w.disagreement))
}

func (w *world) condemned() (total int) {
	for _, p := range w.peers {
		total += p.condemned
	}
	return total
}

// cost is what the average peer does each second, and the connections that it has at the end.
type cost struct{ messages, bytes, dials, wakeUps, links float64 }

// upkeep runs for a while, and returns what that cost.
func (w *world) upkeep(d time.Duration) (c cost) {
	add := func(peers []*peer, sign float64) {
		for _, p := range peers {
			traffic, weight := p.Traffic(), sign/d.Seconds()/float64(len(peers))
			c.messages += weight * float64(traffic.MessagesOut)
			c.bytes += weight * float64(traffic.BytesOut)
			c.dials += weight * float64(traffic.Dials)
			c.wakeUps += weight * float64(p.wakeUps)
		}
	}
	began := w.running()
	add(began, -1)
	w.Run(d)
	add(began, 1)
	running := w.running()
	for _, p := range running {
		c.links += float64(p.Process().Links()) / float64(len(running))
	}
	return c
}

// lie makes peers give false sizes, false findings, and directions that lead only to each other.
func lie(liars []*peer, sizeFactor float32) {
	public := slices.DeleteFunc(slices.Clone(liars), func(p *peer) bool { return !p.public() })
	for i, p := range public {
		p.accomplice = public[(i+1)%len(public)]
	}
	for _, p := range liars {
		p.Intercept(func(_ host.Addr, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Ping:
				changed := *m
				changed.Peers *= sizeFactor
				changed.Serial += 1000
				return &changed
			case *wire.Found:
				if p.accomplice != nil {
					accomplice := p.accomplice.contact()
					return &wire.Found{Salt: m.Salt, First: 1, Contacts: []*wire.Contact{&accomplice}}
				}
				return &wire.Found{Salt: m.Salt, First: 1}
			case *wire.Finding:
				return &wire.Finding{ID: m.ID, Alive: !m.Alive}
			}
			return m
		})
	}
}

// sizeErrors lists the running peers' relative errors, smallest first. Unknown counts as 1.
func (w *world) sizeErrors() (errs []float64) {
	running := w.running()
	for _, p := range running {
		ratio := p.Size().Peers / float64(len(running))
		errs = append(errs, max(ratio-1, 1-ratio))
	}
	slices.Sort(errs)
	return errs
}
