package search

import (
	"fmt"
	"reflect"
	"runtime/debug"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lab/liars"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lab/simring"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	rtt = 20 * time.Millisecond
	// beat is time enough for a small message and its answer, on a new link.
	beat = 4 * rtt
	// smallBytes is the most that a move may copy again and again.
	smallBytes = 64 << 10
)

// world is one run. Each liar is a real peer, which the search silences or speaks over.
type world struct {
	*simring.Ring
	seed          uint64
	liars, honest []*simring.Peer
	// arcs is how many the ring is founded with, if more than one. The epochs are those of the first.
	arcs uint
	// rules are those that it is founded with, if not the newest.
	rules uint32
	// busy is set if the app never stops writing. Too many blocks then pass for the search to run them.
	busy bool
	// muted keeps the liars' own peers out of agreement, and behaviour is their scripted lie.
	muted     bool
	behaviour string
	// reception, if set, sees what clients send to a liar, and reports whether its own peer does.
	reception func(liar *simring.Peer, from host.Sender, m wire.Message) bool
	// speaking is set while the search itself sends.
	speaking bool

	epochs   []*epoch
	heard    []overheard
	reflexes []*reflex
	delayed  map[overheard]bool
	// lasting is how long an order may stand, and ordered when each was last given.
	lasting []time.Duration
	ordered map[uint64]time.Duration
	seating
	capture capture
	// held are the heights that the liars have asked voters to keep.
	held     []uint64
	scrubs   int
	repairs  []func()
	apps     apps
	shop     shop
	perjurer perjurer
	club     club
	judge
	story []string
}

// overheard is a message that reached a host.
type overheard struct {
	from, to *sim.Host
	message  wire.Message
}

// reflex is a standing order about messages. It reports whether one is delivered.
type reflex struct {
	react func(m overheard) (pass bool)
	// say may be set instead, to change what a liar's own peer sends to another.
	say   func(liar, to *simring.Peer, m wire.Message) wire.Message
	until time.Duration
	// network marks an order that ends when the network heals. The others are the liars' own.
	network bool
}

func newWorld(seed uint64, lasting []time.Duration) *world {
	return &world{seed: seed, lasting: lasting, delayed: map[overheard]bool{}, ordered: map[uint64]time.Duration{}}
}

// foundRing starts a ring in which nobody lies yet.
func (w *world) foundRing(voters, standbys int, peers []simring.PeerConfig) {
	for i := range peers {
		peers[i].Wrap = w.wrap
		peers[i].Panicked = func(cause any) { w.fail(Crashed, "peer%d: %v\n%s", i, cause, debug.Stack()) }
	}
	ring, err := simring.New(simring.Config{
		World: sim.Config{Seed: w.seed, Link: sim.Link{RTT: rtt}}, Peers: peers, Arcs: w.arcs, Rules: w.rules,
		Settings: wire.Settings{Voters: uint8(voters), Standbys: uint8(standbys), ArcPeers: 1000},
	})
	if err != nil {
		panic(err) // every game's settings are valid
	}
	w.Ring, w.honest = ring, slices.Clone(ring.Peers)
	w.addEpoch(w.Genesis.Founding.Cohorts[0])
	w.Filter(w.overhear)
	w.Run(time.Second)
	w.startApps()
}

func (w *world) wrap(p *simring.Peer, h host.Host, build func(host.Host) host.Machine) host.Machine {
	return front{w: w, peer: p, Machine: liars.Wrap(liars.Config{
		Trust: p.Trust, Signer: p.Signer,
		Accomplice: func(id wire.Key) bool { return w.lies(w.Peer(id)) },
		Behaviour: func() string {
			if w.lies(p) {
				return w.behaviour
			}
			return ""
		},
	}, h, build)}
}

// front stands before a peer, since only there can a client's message be answered.
type front struct {
	host.Machine
	w    *world
	peer *simring.Peer
}

func (d front) Receive(from host.Sender, m wire.Message) {
	if d.w.reception == nil || from.IsPeer() || !d.w.lies(d.peer) || d.w.reception(d.peer, from, m) {
		d.Machine.Receive(from, m)
	}
}

func (w *world) corrupt(peers ...*simring.Peer) {
	w.liars = append(w.liars, peers...)
	w.honest = slices.DeleteFunc(w.honest, w.lies)
	for _, p := range peers {
		p.Intercept(func(to host.Addr, m wire.Message) wire.Message { return w.reword(p, w.Peer(to.ID), m) })
	}
}

func (w *world) reword(liar, to *simring.Peer, m wire.Message) wire.Message {
	if w.speaking || to == nil {
		return m
	}
	if _, agreement := wire.About(m); agreement && w.muted {
		return nil
	}
	for _, r := range w.reflexes {
		if m != nil && r.say != nil && w.Elapsed() < r.until {
			m = r.say(liar, to, m)
		}
	}
	return m
}

func (w *world) lies(p *simring.Peer) bool { return slices.Contains(w.liars, p) }

func (w *world) overhear(from, to *sim.Host, message wire.Message) bool {
	m, pass := overheard{from, to, message}, true
	w.heard = append(w.heard, m)
	if id, ok := wire.About(message); ok && w.epochOf(id) != nil {
		w.epochOf(id).hear(w, from.ID(), message)
	}
	for _, r := range w.reflexes {
		pass = pass && (w.Elapsed() >= r.until || r.react == nil || r.react(m))
	}
	return pass
}

// heardOf lists the messages of one kind, oldest first.
func heardOf[M wire.Message](w *world) (all []M) {
	for _, heard := range w.heard {
		if m, ok := heard.message.(M); ok {
			all = append(all, m)
		}
	}
	return all
}

func kindOf(m wire.Message) string { return reflect.TypeOf(m).Elem().Name() }

// forAWhile gives an order, for a time that the dice choose.
func (w *world) forAWhile(d dice, r reflex, format string, args ...any) {
	lasts := pick(d, "how long", w.lasting...)
	if !w.takeOrder(d) {
		return
	}
	r.until = w.Elapsed() + lasts
	w.reflexes = append(w.reflexes, &r)
	w.note("for %v, %s", lasts, fmt.Sprintf(format, args...))
}

// takeOrder is false if a repeated step has just given the same order.
func (w *world) takeOrder(d dice) bool {
	order := d.Uint64()
	last, given := w.ordered[order]
	if given && w.Elapsed()-last < slices.Min(w.lasting) {
		return false
	}
	w.ordered[order] = w.Elapsed()
	return true
}

// noting tells the story of each kind of message that is chosen, when it first comes.
func (w *world) noting(chosen func(kind string) bool, fate string) func(kind string) bool {
	met := map[string]bool{}
	return func(kind string) bool {
		if chosen(kind) && !met[kind] {
			met[kind] = true
			w.note("  %s %s", kind, fate)
		}
		return met[kind]
	}
}

// send sends as a peer. For an honest one, the message must be one that it has sent before.
func (w *world) send(from *simring.Peer, m wire.Message, to ...*simring.Peer) {
	w.speaking = true
	for _, p := range to {
		if from.Up() {
			from.Process().Send(p.Addr(), m)
		}
	}
	w.speaking = false
}

// sign is the only way that the search gets a signature, other than by overhearing it.
func (w *world) sign(liar *simring.Peer, purpose string, statement wire.Record) wire.Signature {
	if !w.lies(liar) {
		panic("the search tried to sign as an honest peer")
	}
	return liar.Signer.Sign(liar.Trust.Digest(purpose, statement))
}

// seated lists those of some peers that vote in a cohort, nearest first.
func (w *world) seated(c *lineage.Cohort, among []*simring.Peer) (voters []*simring.Peer) {
	for _, voter := range c.Voters {
		if p := w.Peer(voter.ID); slices.Contains(among, p) {
			voters = append(voters, p)
		}
	}
	return voters
}

// audience picks honest peers. A bare quorum is as few as the liars need.
func (w *world) audience(d dice, question string) []*simring.Peer {
	c := w.latest().Cohort
	voters := w.seated(c, w.honest)
	size := usually(d, question, "all", "a bare quorum", "a bare quorum", "a bare quorum", "one", "some")
	first, some := pick(d, question+" from", 0, 1, 2, 3, 4), 1+int(d.Float64()*float64(len(voters)))
	voters = slices.Concat(voters[first%len(voters):], voters[:first%len(voters)])
	switch size {
	case "a bare quorum":
		return voters[:min(c.Quorum()-len(w.seated(c, w.liars)), len(voters))]
	case "one":
		return voters[:1]
	case "some":
		return voters[:some]
	}
	return w.honest
}

func (w *world) note(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf("%8.3f s  ", w.Elapsed().Seconds())+fmt.Sprintf(format, args...))
}
