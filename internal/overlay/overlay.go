// Package overlay knows who else is in the ring: where they listen, what they offer, whether
// they are alive, and how many there are. It only gives hints. A wrong one costs time, since
// authority comes from lineage.
//
// Invariants:
//   - An address or offer is replaced only by its owner's signature with a higher number.
//   - A report of death or of life starts a check, and is never itself a verdict. Only peers that this one chose to ask give those.
//   - Failure never empties the table, so a peer that was cut off always has someone to call.
//   - All work runs from one timer, a bounded amount in each round.
//   - Callers' functions run as later events, never inside a call to the Overlay.
package overlay

import (
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	roundEvery = 500 * time.Millisecond
	// Lateness is a mean over about latenessRounds. maxLateness keeps one pause from passing for a load.
	latenessRounds = 16
	maxLateness    = 100 * time.Millisecond
)

// Config is what an Overlay needs.
type Config struct {
	Host   host.Host
	Disk   kv.Disk
	Trust  *identity.Trust
	Signer identity.Signer
	Card   wire.Card
	// Addr is where this peer claims that others can dial it, or empty if it only dials out.
	Addr string
	// DialBacks checks that claim. With nil it is believed.
	DialBacks host.DialBacks
	// Join lists addresses of any peers of the ring.
	Join []string
	// Changed, if set, is told when a watched peer goes down or comes back.
	Changed func(id wire.Key)
}

// Overlay is one peer's view of the others. It wires the parts, each of which uses only those
// listed before it.
type Overlay struct {
	*loop
	table     *table
	detector  *detector
	upkeep    *upkeep
	contacts  *contacts
	prover    *prover
	news      *news
	gossip    *checkpointGossip
	finder    *finder
	searcher  *searcher
	fingers   *fingers
	landmarks *landmarks
	size      *sizer
	store     *store

	nextRound time.Duration
	lateness  time.Duration
}

// loop is the surroundings and the one timer that all the parts share.
type loop struct {
	cfg       Config
	host      host.Host
	alarm     *host.Alarm
	callbacks []func()
}

func (l *loop) now() time.Duration { return l.host.Elapsed() }

func (l *loop) later(call func()) {
	l.callbacks = append(l.callbacks, call)
	l.alarm.Within(0)
}

// New loads the tables from disk and starts to keep them.
func New(cfg Config) *Overlay {
	l := &loop{cfg: cfg, host: cfg.Host}
	t := newTable(l)
	o := &Overlay{loop: l, table: t}
	l.alarm = host.NewAlarm(cfg.Host, o.wake)
	o.detector = &detector{loop: l, table: t, newPing: o.newPing}
	o.upkeep = &upkeep{loop: l, table: t, detector: o.detector}
	o.detector.changed = o.upkeep.changed
	o.contacts = &contacts{loop: l, table: t, detector: o.detector, upkeep: o.upkeep}
	o.prover = &prover{loop: l, table: t, contacts: o.contacts}
	o.news = &news{loop: l, table: t, contacts: o.contacts, upkeep: o.upkeep}
	o.gossip = &checkpointGossip{
		loop: l, table: t, detector: o.detector, upkeep: o.upkeep,
		serial: cfg.Trust.Charter().Serial, fingerprint: cfg.Trust.Fingerprint(),
	}
	o.finder = &finder{loop: l, table: t}
	o.searcher = &searcher{
		loop: l, table: t, finder: o.finder, contacts: o.contacts, upkeep: o.upkeep,
		neighbours: search{centre: t.self.position, count: 2 * neighboursPerSide}, doors: make([]door, len(cfg.Join)),
	}
	o.fingers = &fingers{loop: l, table: t, searcher: o.searcher, upkeep: o.upkeep}
	o.landmarks = &landmarks{loop: l, table: t, finder: o.finder}
	o.size = &sizer{loop: l, table: t, searcher: o.searcher, upkeep: o.upkeep}
	o.store = &store{loop: l, table: t, searcher: o.searcher, upkeep: o.upkeep, size: o.size}

	o.prover.load()
	o.contacts.publish(read[wire.SavedOffer](cfg.Disk, offerKey))
	o.store.load()
	o.arrange()
	// A full table stands for the joining addresses' answers. Many peers have the same few, and a whole ring may restart at once.
	for i := range o.searcher.doors {
		o.searcher.doors[i].answered = !t.span.whole()
	}
	o.prover.check(o.now())
	// Peers that start together should not stay in step.
	first := time.Duration(o.host.Rand().Int64N(int64(roundEvery)))
	o.nextRound = o.now() + first
	o.alarm.Within(first)
	return o
}

// Receive handles a message, and reports whether it was the overlay's.
func (o *Overlay) Receive(from host.Sender, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Ping:
		return handle(o, from, m, o.onPing)
	case *wire.Find:
		return handle(o, from, m, o.finder.onFind)
	case *wire.Found:
		return handle(o, from, m, o.finder.onFound)
	case *wire.News:
		return handle(o, from, m, o.news.onNews)
	case *wire.Inquiry:
		return handle(o, from, m, o.detector.onInquiry)
	case *wire.Finding:
		return handle(o, from, m, o.detector.onFinding)
	case *wire.WantCheckpoints:
		return handle(o, from, m, o.gossip.onWantCheckpoints)
	case *wire.Checkpoints:
		_ = o.cfg.Trust.AdoptAll(m.Chain) // one that the stewards did not sign changes nothing
		return true
	}
	return false
}

// handle passes on a message only if another peer in good standing sent it.
func handle[M any](o *Overlay, from host.Sender, m M, on func(host.Sender, M)) bool {
	if from.IsPeer() && from.ID != o.table.self.id && !o.cfg.Trust.Revoked(from.ID) {
		on(from, m)
	}
	return true
}

func (o *Overlay) newPing(held uint64) *wire.Ping {
	self := o.table.self
	return &wire.Ping{
		Seq: self.seq(), Held: held, Serial: o.gossip.serial, Fingerprint: o.gossip.fingerprint,
		Peers: self.sample, LostPercent: self.lostPercent,
	}
}

// onPing hands each part its share of a ping.
func (o *Overlay) onPing(from host.Sender, m *wire.Ping) {
	if m.Contact != nil {
		o.contacts.welcome(from, m.Contact)
	}
	e, informed := o.table.byID[from.ID], m.Held == o.table.self.seq()
	if !m.Reply {
		reply := o.newPing(0)
		reply.Reply, reply.Stamp = true, m.Stamp
		if e != nil {
			reply.Held = e.seq()
		}
		if !informed {
			reply.Contact = o.table.self.contact
		}
		o.host.Send(from.Addr, reply)
	}
	if e == nil {
		return
	}
	o.detector.lastPinger = e
	if m.Reply {
		o.detector.timeReply(e, time.Duration(m.Stamp))
	} else {
		e.took = 0 // the asker times this ping itself, and a reading kept for later would be stale
		if m.Took > 0 {
			o.detector.observe(e, m.Took)
		}
	}
	// A reply that shows the other end to have forgotten this peer gets one more ping.
	if m.Reply && e.informed && !informed || !m.Reply && m.Seq > e.seq() {
		o.upkeep.greet(e)
	}
	e.informed, e.sample, e.lostPercent = informed, m.Peers, m.LostPercent
	if m.Seq < e.seq() {
		o.host.Send(from.Addr, &wire.News{Contacts: []*wire.Contact{e.contact}})
	}
	o.gossip.compareCheckpoints(e, m)
}

func (o *Overlay) wake() {
	now := o.now()
	if late := now - o.nextRound; late >= 0 {
		o.detector.excuseDelay(late)
		o.lateness += (min(late, maxLateness) - o.lateness) / latenessRounds
		o.detector.slow.noteRound(late)
		o.nextRound = now + roundEvery + o.Slowness()
		o.round(now)
	}
	o.alarm.Within(min(o.nextRound, o.detector.judge(now)) - now)
	callbacks := o.callbacks
	o.callbacks = nil
	for _, call := range callbacks {
		call()
	}
}

func (o *Overlay) round(now time.Duration) {
	o.gossip.noticeCheckpoint()
	if o.table.stale || now >= o.table.arranged+arrangeEvery {
		o.arrange()
	}
	if o.upkeep.sweep(now) || o.upkeep.rumoured {
		o.upkeep.rumoured = false
		o.searcher.hasten(now)
	}
	o.upkeep.keepInTouch(now)
	o.prover.check(now)
	o.news.announce(now)
	o.fingers.find(now)
	o.searcher.step(now)
	o.landmarks.scout(now)
	o.size.measure(now)
	o.store.save(now)
}

// arrange has each part tie the peers that it needs, and forgets the rest.
func (o *Overlay) arrange() {
	o.table.retie()
	o.fingers.tieFingers()
	o.searcher.tieNearby()
	o.landmarks.chooseScouts()
	o.table.settle()
	o.upkeep.greetTied()
}
