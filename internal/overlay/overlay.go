// Package overlay knows who else is in the ring: where they listen, what they offer, whether
// they are alive, and how many there are. It only gives hints. A wrong one costs time, since
// authority comes from lineage.
//
// Invariants:
//   - An address or offer is replaced only by its owner's signature with a higher number.
//   - A report of death starts a check, and is never itself a verdict.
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
	// Addr is where others can dial this peer, or empty if it only dials out.
	Addr string
	// Join lists addresses of any peers of the ring.
	Join []string
	// Changed, if set, is told when a watched peer goes down or comes back.
	Changed func(id wire.Key)
}

// Overlay is one peer's view of the others.
type Overlay struct {
	cfg  Config
	host host.Host
	table

	alarm     *host.Alarm
	nextRound time.Duration
	lateness  time.Duration
	callbacks []func()

	watches   []watch
	detector  detector
	upkeep    upkeep
	ration    ration
	surveyor  surveyor
	finder    finder
	districts []district
	regions   []*region
	size      sizer
	gossip    checkpointGossip
	nextNews  time.Duration
	nextSave  time.Duration
	// witnessedLoss is whether this peer has seen a tenth of its neighbours go, and so needs no
	// reports, which lag behind a healing.
	witnessedLoss bool
}

// New loads the tables from disk and starts to keep them.
func New(cfg Config) *Overlay {
	o := &Overlay{cfg: cfg, host: cfg.Host}
	o.table = newTable(cfg.Card.Key, identity.Position(&cfg.Card))
	o.self.since = o.now()
	o.alarm = host.NewAlarm(cfg.Host, o.wake)
	o.gossip.serial, o.gossip.fingerprint = cfg.Trust.Charter().Serial, cfg.Trust.Fingerprint()
	o.surveyor.doors = make([]door, len(cfg.Join))
	o.load()
	o.arrange()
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
		return handle(o, from, m, (*Overlay).onPing)
	case *wire.Survey:
		return handle(o, from, m, (*Overlay).onSurvey)
	case *wire.Surveyed:
		return handle(o, from, m, (*Overlay).onSurveyed)
	case *wire.News:
		return handle(o, from, m, (*Overlay).onNews)
	case *wire.Seek:
		return handle(o, from, m, (*Overlay).onSeek)
	case *wire.Sought:
		return handle(o, from, m, (*Overlay).onSought)
	case *wire.Explore:
		return handle(o, from, m, (*Overlay).onExplore)
	case *wire.Explored:
		return handle(o, from, m, (*Overlay).onExplored)
	case *wire.Scout:
		return handle(o, from, m, (*Overlay).onScout)
	case *wire.Landmarks:
		return handle(o, from, m, (*Overlay).onLandmarks)
	case *wire.Inquiry:
		return handle(o, from, m, (*Overlay).onInquiry)
	case *wire.Finding:
		return handle(o, from, m, (*Overlay).onFinding)
	case *wire.WantCheckpoints:
		return handle(o, from, m, (*Overlay).onWantCheckpoints)
	case *wire.Checkpoints:
		o.onCheckpoints(from, m)
		return true
	}
	return false
}

// handle passes on a message only if another peer in good standing sent it.
func handle[M any](o *Overlay, from host.Sender, m M, on func(*Overlay, host.Sender, M)) bool {
	if from.IsPeer() && from.ID != o.self.id && !o.cfg.Trust.Revoked(from.ID) {
		on(o, from, m)
	}
	return true
}

// Lateness is how late this peer's timers have been ringing, which shows how busy its machine is.
func (o *Overlay) Lateness() time.Duration { return o.lateness }

func (o *Overlay) now() time.Duration { return o.host.Elapsed() }

func (o *Overlay) later(call func()) {
	o.callbacks = append(o.callbacks, call)
	o.alarm.Within(0)
}

func (o *Overlay) wake() {
	now := o.now()
	if late := now - o.nextRound; late >= 0 {
		o.excuseDelay(late)
		o.ration.renew(late)
		o.lateness += (min(late, maxLateness) - o.lateness) / latenessRounds
		o.nextRound = now + roundEvery
		o.round(now)
	}
	o.alarm.Within(min(o.nextRound, o.judge(now)) - now)
	callbacks := o.callbacks
	o.callbacks = nil
	for _, call := range callbacks {
		call()
	}
}

func (o *Overlay) round(now time.Duration) {
	o.noticeCheckpoint()
	if o.stale || now >= o.arranged+arrangeEvery {
		o.arrange()
	}
	o.keepInTouch(now)
	o.announce(now)
	o.knock(now)
	o.survey(now)
	o.find(now)
	o.scout(now)
	o.explore(now)
	o.measure(now)
	o.save(now)
}
