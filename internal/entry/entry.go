// Package entry lets any public peer be a client's way into any arc.
//
// An entry answers a first lookup as a holder would: with the cohort's proof, its coordinator and a recent certificate.
// It has those at hand, or fetches them in one round trip from a holder that its table names. It passes on the read that
// came with the lookup, and brings back the answer.
//
// The client checks all of that, so a lying entry, holder or post costs only time. An entry dials only addresses that
// peers have given it, and never one of a client's choosing.
package entry

import (
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/overlay"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	maxSights = 4096
	// A sight is fetched again when it is asked for after sightGap, and is not shown at all after sightLife.
	// Within quietGap, that its certificate is old only means that the arc is quiet.
	quietGap  = time.Second
	sightGap  = 8 * time.Second
	sightLife = time.Minute
	// An entry waits for a holder by the pace of its fetches, within these bounds: the next arc may be far, though the last were near.
	leastPatience = 150 * time.Millisecond
	mostPatience  = 300 * time.Millisecond
	// named is how many holders a client is given, if it must ask them itself.
	named = 1 + perCell
	// proofsPerSecond is how many first lookups a coordinator answers, since its uplink is the arc's busiest.
	proofsPerSecond = 32
)

// Peer is the node that an entry is part of.
type Peer interface {
	// Open reports whether others can dial it, and its link is not metered.
	Open() bool
	// Served gives the cohort that it serves at a position, or nil, and that one's coordinator.
	Served(at ring.Position) (*lineage.Cohort, wire.Key)
	EachServed(visit func(cohort *lineage.Cohort, coordinator wire.Key))
	// Answer is its own answer to a lookup, and Hops is where a search should go on.
	Answer(from host.Sender, m *wire.Locate) *wire.Located
	Hops(at ring.Position) []wire.Hint
	Read(from host.Sender, m *wire.Read)
}

// Config is what an entry needs. Line may be nil.
type Config struct {
	Host      host.Host
	Line      host.Line
	Trust     *identity.Trust
	Signer    identity.Signer
	Card      wire.Card
	Directory *lineage.Directory
	Overlay   *overlay.Overlay
	Peer      Peer

	position ring.Position
}

func (c *Config) hintFor(id wire.Key) wire.Hint {
	if id == c.Card.Key && c.Overlay.Public() {
		return wire.Hint{ID: id, Addr: c.Overlay.Reachability().Claimed}
	}
	return c.Overlay.HintFor(id)
}

func addrOf(hint wire.Hint) host.Addr { return host.Addr{ID: hint.ID, Dial: hint.Addr} }

// sight is a holder's last word on a cohort.
type sight struct {
	term uint64
	// holders has the coordinator first.
	holders []wire.Hint
	// cert may be nil. It is checked only once a write would rely on its time instead of a fetch, since most serve only reads.
	cert             *wire.Cert
	checked          bool
	heardAt, askedAt time.Duration
	// from is its holder, if that one brought a later certificate.
	from wire.Key
}

// Entry is one peer's part in first contacts.
type Entry struct {
	Config
	gossip gossip
	sights *simplelru.LRU[wire.Hash, *sight]
	visits []*visit
	budget budget
	proofs host.Bucket
	pace   host.Pace
}

func (e *Entry) patience() time.Duration {
	return min(max(cmp.Or(e.pace.Limit(), mostPatience), leastPatience), mostPatience)
}

// New starts an entry.
func New(config Config) *Entry {
	config.position = identity.Position(&config.Card)
	e := &Entry{Config: config}
	e.sights, _ = simplelru.NewLRU[wire.Hash, *sight](maxSights, nil) // fails only for a size below 1
	e.gossip.start(&e.Config)
	return e
}

// Receive reports whether a message was for the entry alone.
func (e *Entry) Receive(from host.Sender, m wire.Message) (taken bool) {
	if lookup, is := m.(*wire.Locate); is {
		e.Guide(from, lookup, func(answer wire.Message, _ bool) { e.Host.Send(from.Addr, answer) })
		return true
	}
	if !from.IsPeer() {
		return false
	}
	switch m := m.(type) {
	case *wire.SignedRead:
		e.serve(from.Addr, m)
	case *wire.PostsAsk:
		e.gossip.answer(from.Addr, m)
	case *wire.Posts:
		e.gossip.takePage(from.ID, m)
	case *wire.Answers, *wire.Refusal:
		e.bringBack(from.ID, m)
		return false // the peer's own courier may want it too
	default:
		return false
	}
	return true
}

// Guide is that of host.Guide.
func (e *Entry) Guide(from host.Sender, m *wire.Locate, answer func(m wire.Message, last bool)) {
	cohort, coordinator := e.Peer.Served(m.Position)
	first := m.Wants == wire.WantsShort && m.Known == lineage.Brief
	switch {
	case first && (cohort == nil && m.Lot == 0 || coordinator == e.Card.Key && !e.affordsProof(cohort)):
		answer(e.directions(m.Position), true)
	case from.IsPeer() || m.Lot == 0 && (cohort == nil || m.Read == nil):
		answer(e.Peer.Answer(from, m), true)
	case e.admits(from.Grant, visitBytes, m.Spare):
		e.begin(from, m, answer).proceed()
	case m.Lot != 0:
		answer(e.directions(m.Position), true)
	default: // it was named as a holder, so only the read is turned away
		answer(e.Peer.Answer(from, m), false)
		answer(declining(m.Read.Read.Query.Hash()), true)
	}
}

// affordsProof always does if there is no other holder to ask.
func (e *Entry) affordsProof(cohort *lineage.Cohort) bool {
	return e.proofs.Take(e.Host.Elapsed(), time.Second/proofsPerSecond, time.Second) || len(e.holders(cohort.Arc.Start)) < 2
}

// directions names an arc's coordinator, some of its other holders by lot, and then nearer peers in case those have gone.
func (e *Entry) directions(at ring.Position) *wire.Located {
	holders := e.holders(at)
	others := holders[min(len(holders), 1):]
	e.Host.Rand().Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	holders = holders[:min(len(holders), named)]
	return &wire.Located{Position: at, Hints: slices.Concat(holders, e.Peer.Hops(at)), Named: uint8(len(holders))}
}

// holders is the best guess at an arc's coordinator, and then at other voters. A standby's certificate may be old.
func (e *Entry) holders(at ring.Position) (hints []wire.Hint) {
	cohort, coordinator := e.Peer.Served(at)
	if cohort != nil {
		for _, id := range cohort.Coordinators() {
			if hint := e.hintFor(id); hint.Addr != "" {
				hints = append(hints, hint)
			}
		}
		hints = lineage.First(hints, coordinator)
	} else if known, s := e.sightAt(at, max(sightLife, e.gossip.lag())); s != nil { // the table may be as stale
		hints = slices.DeleteFunc(slices.Clone(s.holders), func(h wire.Hint) bool { return !known.MayCoordinate(h.ID) })
	} else if hints = e.gossip.table.holders(at); hints == nil {
		hints = e.Directory.Holders(at)
	}
	relayed := func(h wire.Hint) bool { return host.Relayed(h.Addr) }
	if direct := slices.DeleteFunc(slices.Clone(hints[min(len(hints), 1):]), relayed); len(direct) > 1 { // a relay would add a round trip
		hints = append(hints[:1], direct...)
	}
	return hints
}

// sightAt gives the newest cohort that is known at a position, and a sight of it that is younger than life. Either may be nil.
func (e *Entry) sightAt(at ring.Position, life time.Duration) (*lineage.Proved, *sight) {
	cohort := e.Directory.At(at)
	if cohort != nil {
		if s, ok := e.sights.Get(cohort.ID); ok && e.Host.Elapsed()-s.heardAt < life {
			return cohort, s
		}
	}
	return cohort, nil
}

// dates reports whether a sight has the certificate of a block after a time, which is 0 for a read.
func (e *Entry) dates(cohort *lineage.Proved, s *sight, since wire.Time) bool {
	if s == nil || s.cert == nil || s.cert.Vote.RunTime() <= since {
		return false
	}
	if since != 0 && !s.checked {
		if s.checked = cohort.CheckCert(e.Trust, s.cert) == nil; !s.checked {
			s.cert, s.from = nil, wire.Key{}
		}
	}
	return s.cert != nil
}

// Hear takes an answer to a lookup, whose cohort has been proved.
func (e *Entry) Hear(from wire.Key, cohort *lineage.Proved, m *wire.Located) {
	if newest := e.Directory.At(m.Position); newest == nil || newest.ID != cohort.ID || !m.Holds || !cohort.Has(from) ||
		!slices.ContainsFunc(e.visits, func(v *visit) bool { return slices.Contains(v.asked, from) && v.lookup.Position == m.Position }) {
		return
	}
	s := &sight{term: m.Term, heardAt: e.Host.Elapsed(), askedAt: e.Host.Elapsed()}
	if last, ok := e.sights.Get(cohort.ID); ok {
		s.cert, s.checked = last.cert, last.checked
	}
	later := m.Time != nil && (s.cert == nil || m.Time.Vote.RunTime() > s.cert.Vote.RunTime())
	if later {
		s.from = from
	}
	if m.Time != nil && (later || !s.checked) && m.Time.Msgsize() <= visitBytes {
		s.cert, s.checked = wire.Own(m.Time, m.Msgsize()), false
	}
	if s.checked {
		s.term = max(s.term, s.cert.Vote.Round.Term)
	}
	for _, member := range cohort.Members() {
		if i := slices.IndexFunc(m.Hints, func(h wire.Hint) bool { return h.ID == member.ID && len(h.Addr) <= maxAddrBytes }); i >= 0 {
			s.holders = append(s.holders, m.Hints[i])
		}
	}
	s.holders = lineage.First(s.holders, cohort.Coordinator(s.term))
	e.sights.Add(cohort.ID, s)
	for _, v := range slices.Clone(e.visits) {
		if cohort.Arc.Contains(v.lookup.Position) {
			v.sighted(cohort, s)
		}
	}
}
