package placement

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lab/sim"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	detection = 3 * time.Second
	copyRate  = 1 << 20
)

// testPeer is a real planner, with an overlay and holdings that read the test ring's true state.
type testPeer struct {
	// unexplored is how many calls of Explore it takes before Around knows anyone.
	unexplored int
	// explored has each position that Explore was called for, if it is not nil.
	explored map[ring.Position]bool
	*Planner
	wire.Member
	ring    *testRing
	machine *sim.Host
	key     identity.Signer
	contact *wire.Contact
	// forgotten means that nobody has its contact, as after the others have restarted without it.
	forgotten bool
	// switched is when the peer last started or stopped.
	switched time.Duration
	// copies says when each arc that it learns will have been copied.
	copies map[ring.Arc]time.Duration
	// blindTo lists live peers that this one wrongly takes for dead.
	blindTo []wire.Key
	// doubtedAll is when a full link last made every peer seem to go and come back.
	doubtedAll time.Duration
	// stalled peers never finish a copy, and idle ones plan nothing when they coordinate.
	stalled, idle bool
	// restarting means that it has yet to learn where its arcs stand.
	restarting bool
	// picks chooses the reports that it proposes.
	picks func(*testArc, []wire.SeatReport) []wire.SeatReport
	// keeps is whether it has a released copy.
	keeps bool
	// barred lists the peers that this one holds evidence against.
	barred []wire.Key
	budget uint64
	offers int
}

func (p *testPeer) Receive(from host.Sender, m wire.Message) { p.Planner.Receive(from, m) }
func (p *testPeer) LinkDown(wire.Key)                        {}

func (p *testPeer) sign(c wire.Contact) *wire.Contact {
	c.Signature = wire.Signature{}
	c.Signature = p.key.Sign(wire.Sum("contact", &c))
	return &c
}

func (p *testPeer) Addr(id wire.Key) host.Addr {
	if id == p.ID {
		return host.Addr{ID: id, Dial: p.contact.Addr}
	}
	to := p.ring.byID[id]
	if to.machine.Addr().Dial != "" {
		return to.machine.Addr()
	}
	var relays []host.Addr
	for _, near := range p.ring.nearest(to.Position) {
		if len(relays) < 8 && near != p && near.Public && !near.seemsDown() {
			relays = append(relays, near.machine.Addr())
		}
	}
	return host.Addr{ID: id, Dial: host.Via(relays, math.MaxInt)}
}

func (p *testPeer) Loss() float64            { return p.ring.loss }
func (p *testPeer) Hint(wire.Key, wire.Hint) {}

func (p *testPeer) Down(id wire.Key) bool {
	return slices.Contains(p.blindTo, id) || p.ring.byID[id].seemsDown()
}

func (*testPeer) Slowness() time.Duration { return 0 }

func (p *testPeer) Upheaval() bool { return p.ring.loss >= defaultDamping.WideLoss }

func (p *testPeer) seemsDown() bool {
	return !p.machine.Up() && p.ring.Elapsed()-p.switched >= detection
}

func (p *testPeer) UpFor(id wire.Key) time.Duration {
	if p.Down(id) {
		return 0
	}
	return max(p.ring.Elapsed()-max(p.ring.byID[id].switched, p.doubtedAll), 1)
}

func (p *testPeer) Probe(id wire.Key, done func(bool)) {
	p.host.After(time.Second, func() { done(p.ring.byID[id].machine.Up() && !slices.Contains(p.blindTo, id)) })
}

func (p *testPeer) Peer(id wire.Key) (overlay.Peer, bool) {
	other := p.ring.byID[id]
	if other == nil {
		return overlay.Peer{}, false
	}
	if other.forgotten {
		return overlay.Peer{Member: other.Member}, true
	}
	c := other.contact
	return overlay.Peer{Member: other.Member, Reach: c.Reach, Leaving: c.Leaving, Rules: c.Rules, Live: !other.seemsDown(), Contact: c}, true
}

func (p *testPeer) Around(at ring.Position) (peers []overlay.Peer) {
	if p.unexplored > 0 {
		return nil
	}
	peers = make([]overlay.Peer, 0, 100)
	for _, other := range p.ring.nearest(at)[:min(len(p.ring.peers), cap(peers))] {
		peer, _ := p.Peer(other.ID)
		peers = append(peers, peer)
	}
	return peers
}

func (p *testPeer) Explore(at ring.Position, _ int) bool {
	if p.explored != nil {
		p.explored[at] = true
	}
	p.unexplored = max(p.unexplored-1, 0)
	return p.unexplored == 0
}

func (p *testPeer) Meet(c *wire.Contact) error {
	if other := p.ring.byID[c.Card.Key]; other == nil || *other.sign(*c) != *c {
		return errors.New("false contact")
	}
	return nil
}

func (p *testPeer) Offer(reach float64, leaving bool) {
	c := *p.contact
	c.Seq, c.Reach, c.Leaving = c.Seq+1, reach, leaving
	p.contact = p.sign(c)
	p.offers++
}

func (p *testPeer) Size() overlay.Estimate {
	confidence := 1.0
	if p.ring.loss > 0 && !p.ring.replaced {
		confidence = 0.25
	}
	return overlay.Estimate{Peers: float64(p.ring.estimate), Confidence: confidence, Known: p.ring.estimate > 0}
}

type testHoldings struct{ *testPeer }

func (h testHoldings) Seats() (seats []Seat) {
	for _, a := range h.ring.arcs {
		if done, learns := h.copies[a.Arc.Arc]; a.Has(h.ID) && !learns || learns && done <= h.ring.Elapsed() && !h.stalled {
			seats = append(seats, testSeat{h.testPeer, a})
		}
	}
	return seats
}

func (h testHoldings) Cohort(id wire.Hash) *lineage.Proved {
	if i := slices.IndexFunc(h.ring.arcs, func(a *testArc) bool { return a.ID == id }); i >= 0 {
		return h.ring.arcs[i].Proved
	}
	return nil
}

func (h testHoldings) Unable() (cohorts []*lineage.Proved) {
	for _, a := range h.ring.arcs {
		if _, _, copying := h.Copying(a.Arc.Arc); copying && a.Seat(h.ID) >= 0 {
			cohorts = append(cohorts, a.Proved)
		}
	}
	return cohorts
}

func (testHoldings) Enquire(wire.Hash, host.Addr) {}
func (h testHoldings) Keeps(ring.Arc) bool        { return h.keeps }

func (h testHoldings) Learn(cohort *lineage.Proved) error {
	arc := cohort.Arc.Arc
	if _, learns := h.copies[arc]; !learns {
		h.copies[arc] = h.ring.Elapsed() + time.Second + time.Duration(h.ring.arcAt(arc.Start).bytes/copyRate)*time.Second
		h.ring.copies++
	}
	return nil
}

func (h testHoldings) Copying(arc ring.Arc) (done, total uint64, ok bool) {
	at, learns := h.copies[arc]
	if !learns || !h.stalled && at <= h.ring.Elapsed() {
		return 0, 0, false
	}
	return uint64(h.ring.Elapsed()), 0, true
}

func (h testHoldings) StoredBytes() (bytes uint64) {
	for _, seat := range h.Seats() {
		bytes += seat.Base().Tally.Bytes
	}
	return bytes
}

func (h testHoldings) Unlearn(arc ring.Arc) { delete(h.copies, arc) }
func (h testHoldings) Shed(uint64)          {}

// testArc stands in for agreement: a proposal takes effect if it follows from its reports.
type testArc struct {
	*lineage.Proved
	term, bytes, lowerBytes uint64
	idBytes                 uint64
	complaints              []wire.Key
	// uncounted holds until the coordinator takes a census.
	uncounted bool
	// changes is when the set of voters changed.
	changes []time.Duration
}

type testSeat struct {
	peer *testPeer
	arc  *testArc
}

func (s testSeat) Cohort() *lineage.Proved { return s.arc.Proved }
func (s testSeat) Coordinator() wire.Key   { return s.arc.Coordinator(s.arc.term) }
func (s testSeat) Recovered() bool         { return !s.peer.restarting }
func (s testSeat) Leading() bool           { return s.Coordinator() == s.peer.ID && !s.peer.idle }
func (s testSeat) CatchUp()                {}

func (s testSeat) Base() wire.Base {
	return wire.Base{Cohort: s.arc.ID, Height: 1000, Time: 1_000_000, Tally: wire.Tally{Bytes: s.arc.bytes}}
}

func (s testSeat) Passing() uint64 { return s.arc.idBytes }

func (s testSeat) Reserved() uint64 { return 0 }

func (s testSeat) Halves() ([2]uint64, bool) {
	return [2]uint64{s.arc.lowerBytes, s.arc.bytes - s.arc.lowerBytes}, !s.arc.uncounted
}

func (s testSeat) TakeCensus() {
	s.arc.uncounted = s.arc.uncounted && !s.Leading()
}

func (testSeat) Supplies(uint64) bool { return true }
func (testSeat) Near(uint64) bool     { return true }
func (testSeat) ExpectEnd(bool)       {}
func (testSeat) Excuse(wire.Key)      {}

func (s testSeat) Propose(next []wire.Cohort, reports []wire.SeatReport) {
	r := s.peer.ring
	if s.peer.picks != nil {
		reports = s.peer.picks(s.arc, slices.Clone(reports))
		next = Decide(standard, s.arc.Cohort, reports)
	}
	if next == nil {
		return
	}
	r.After(200*time.Millisecond, func() { r.decide(s.arc, &wire.Block{Time: wire.TimeOf(r.Now()), Next: next, Reports: reports}) })
}

func (s testSeat) Barred(id wire.Key) bool { return slices.Contains(s.peer.barred, id) }

func (s testSeat) Expose(id, to wire.Key) {
	if other := s.peer.ring.byID[to]; s.Barred(id) {
		s.peer.ring.After(40*time.Millisecond, func() { other.barred = append(other.barred, id) })
	}
}

func (s testSeat) Complain() {
	if !slices.Contains(s.arc.complaints, s.peer.ID) {
		s.arc.complaints = append(s.arc.complaints, s.peer.ID)
	}
	if len(s.arc.complaints) > s.arc.Faults() {
		s.peer.ring.nextTerm(s.arc)
	}
}
