package placement

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// How often a peer looks at its arcs: while it has a change in hand, while it coordinates a
// settled arc, and otherwise.
const (
	busyTick    = time.Second
	leadingTick = 4 * time.Second
	idleTick    = 20 * time.Second
)

// healing is how long restraint outlasts a wide loss, since the last peers are found a little later.
const healing = time.Minute

// Overlay is what placement needs of *overlay.Overlay.
type Overlay interface {
	Addr(id wire.Key) host.Addr
	Learn(hints []wire.Hint)
	Down(id wire.Key) bool
	DownFor(id wire.Key) time.Duration
	UpFor(id wire.Key) time.Duration
	Probe(id wire.Key, done func(alive bool))
	RTT(id wire.Key) time.Duration
	Around(p ring.Position) []overlay.Peer
	Explore(p ring.Position, peers int) (known bool)
	Peer(id wire.Key) (overlay.Peer, bool)
	Meet(contact *wire.Contact) error
	Offer(reach float64, leaving bool)
	Size() overlay.Estimate
	Loss() float64
}

// Config is what a Planner needs.
type Config struct {
	Host     host.Host
	Disk     kv.Disk
	Trust    *identity.Trust
	Signer   identity.Signer
	Card     wire.Card
	Overlay  Overlay
	Holdings Holdings
	// Capacity is the most that the peer may store. 0 means DefaultCapacity.
	Capacity uint64
	// Metered makes the peer offer nothing.
	Metered bool
	// Damping is nil except in experiments.
	Damping *Damping
}

// Planner is one peer's part in placement: it plans changes for the arcs that it coordinates,
// judges them where it votes, answers invitations, and sets its own reach.
type Planner struct {
	host     host.Host
	disk     kv.Disk
	trust    *identity.Trust
	signer   identity.Signer
	overlay  Overlay
	holdings Holdings
	damping  *Damping
	self     wire.Key
	position ring.Position
	alarm    *host.Alarm

	tenures []*tenure
	visits  []*visit
	offer   offer
	// wideLoss times how long much of the ring has been out of reach.
	wideLoss        spell
	restrained      bool
	restrainedUntil time.Duration
}

// New starts a planner. It does not call Holdings until a later event.
func New(c Config) *Planner {
	p := &Planner{
		host: c.Host, disk: c.Disk, trust: c.Trust, signer: c.Signer, overlay: c.Overlay, holdings: c.Holdings,
		damping: c.Damping, self: c.Card.Key, position: identity.Position(&c.Card),
	}
	if p.damping == nil {
		p.damping = &defaultDamping
	}
	p.alarm = host.NewAlarm(p.host, p.tick)
	p.offer.metered = c.Metered
	p.startOffer(c.Capacity)
	p.alarm.Within(0)
	return p
}

// Changed says that a seat came, went or changed its epoch or coordinator, or that a watched peer
// went down or came back.
func (p *Planner) Changed() { p.alarm.Within(50 * time.Millisecond) }

// Wrote says that a held arc has grown, so that a full disk is noticed soon. It is cheap.
func (p *Planner) Wrote() { p.alarm.Within(2 * busyTick) }

// Receive handles a message, and reports whether it was one of placement's.
func (p *Planner) Receive(from host.Sender, m wire.Message) bool {
	var handle func()
	switch m := m.(type) {
	case *wire.Invite:
		handle = func() { p.onInvite(from, m) }
	case *wire.Unready:
		handle = func() { p.onUnready(from.ID, m) }
	case *wire.Ready:
		handle = func() { p.onReady(from.ID, m) }
	case *wire.Knock:
		handle = func() { p.onKnock(from.ID, m) }
	case *wire.Absences:
		handle = func() { p.onAbsences(from.ID, m) }
	case *wire.Plan:
		handle = func() { p.onPlan(from.ID, m) }
	case *wire.PlanVerdict:
		handle = func() { p.onVerdict(from.ID, m) }
	case *wire.Shortage:
		handle = func() { p.onShortage(from.ID, m) }
	default:
		return false
	}
	if from.IsPeer() {
		handle()
	}
	return true
}

func (p *Planner) tick() {
	seats := p.holdings.Seats()
	lost := p.overlay.Loss() >= p.damping.WideLoss
	if !p.wideLoss.note(lost, p.host.Elapsed(), p.damping.Restraint) && lost {
		p.restrainedUntil = p.host.Elapsed() + healing
	}
	p.restrained = p.host.Elapsed() < p.restrainedUntil
	p.followSeats(seats)
	p.endVisits(seats)
	next := p.reviewOffer(seats)
	for _, t := range slices.Clone(p.tenures) {
		p.reportRoom(t)
		next = min(next, p.tend(t))
	}
	p.alarm.Within(next)
}

func (p *Planner) settings() wire.Settings { return p.trust.Charter().Settings }

func (p *Planner) send(to wire.Key, m wire.Message) {
	if to == p.self {
		self := host.Sender{Addr: host.Addr{ID: to}, Grant: &wire.Grant{Card: wire.Card{Role: wire.RolePeer}}}
		p.host.After(0, func() { p.Receive(self, m) })
		return
	}
	p.host.Send(p.overlay.Addr(to), m)
}

func (p *Planner) tellVoters(t *tenure, m wire.Message) {
	for _, voter := range t.cohort.Voters {
		p.send(voter.ID, m)
	}
}

// contactOf is a peer's newest known contact, or nil.
func (p *Planner) contactOf(id wire.Key) *wire.Contact {
	peer, _ := p.overlay.Peer(id)
	return peer.Contact
}
