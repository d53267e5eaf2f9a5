// Package reply lets an arc's other members carry a busy coordinator's receipts and answers.
//
// Most of a small reply is its certificate, which is the same for every client of that block or round. So a coordinator
// whose replies fill its uplink sends each carrier one message for all of that one's clients, and the carrier sends each
// its own. That costs half a round trip. A client still asks only the coordinator, and checks what comes as before, so
// a carrier can ask nothing and change nothing. A client that is kept waiting says how many replies it has had, and
// loses its carrier if that has held one up.
package reply

import (
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// A peer wants no more than one of lineParts of its uplink to go to small replies, over loadTime.
	lineParts = 4
	loadTime  = 250 * time.Millisecond
	// A longer reply is mostly not its certificate.
	smallBytes = 6 << 10
	// lease is the longest that a client's replies take one carrier without a new offer. An offer is repeated after offerGap.
	lease    = 30 * time.Second
	offerGap = time.Second
	// A carrier is offered to fullTurn clients in a row, unless it refuses one. The fewer that serve, the fewer certificates are sent.
	fullTurn = 64
	// maxClients bounds those that a coordinator remembers, and those that a carrier serves.
	maxClients = 8192
)

// Line is this peer's uplink.
type Line interface {
	// Backlog is that of its host.Line, and Pace about how many bytes it carries in a second.
	Backlog() time.Duration
	Pace() float64
}

// Config ties both sides to their peer.
type Config struct {
	host.Host
	Line  Line
	Peers host.Peers
	// Held gives a cohort that this peer holds and its coordinator, or nil.
	Held func(id wire.Hash) (*lineage.Cohort, wire.Key)
	Self wire.Key
}

// load is the bytes a second of the small replies that a peer has lately sent.
type load struct {
	rate float64
	at   time.Duration
}

func (l *load) add(bytes int, now time.Duration) {
	l.rate, l.at = l.rate*math.Exp(-float64(now-l.at)/float64(loadTime))+float64(bytes)/loadTime.Seconds(), now
}

func (l *load) fills(line Line) bool { return l.rate*lineParts > line.Pace() }

// Sender is the host.Host of a peer's replicas, and its part as a carrier.
type Sender struct {
	Config
	load    load
	clients *simplelru.LRU[clientOf, *client]
	byToken map[uint64]*client
	bundles []bundle
	// offered is the member whose turn it is, which has been offered so many times.
	offered wire.Key
	offers  int
	carrier
}

type clientOf struct {
	addr   host.Addr
	cohort wire.Hash
}

// client is one that has been sent a reply while the uplink was full.
type client struct {
	clientOf
	carrier wire.Key
	token   uint64
	// until is when its lease ends, and offerAt when it may next be offered a carrier.
	until, offerAt time.Duration
	// sent counts the results and answers that its carrier has been given, and underWay has the times of the latest.
	sent     uint32
	underWay []time.Duration
	// failed is the carriers that it has left.
	failed []wire.Key
}

// bundle is what one carrier is about to be sent for one block or round.
type bundle struct {
	to wire.Key
	*wire.Replies
}

// New makes one with no clients.
func New(config Config) *Sender {
	s := &Sender{Config: config, byToken: map[uint64]*client{}}
	s.clients, _ = simplelru.NewLRU(maxClients, func(_ clientOf, c *client) { delete(s.byToken, c.token) }) // fails only for a size below 1
	s.listeners, s.tokens = map[uint64]*listener{}, map[clientOf]uint64{}
	return s
}

// Send implements host.Host.
func (s *Sender) Send(to host.Addr, m wire.Message) {
	var cohort wire.Hash
	switch m := m.(type) {
	case *wire.Receipt:
		cohort = m.Cert.Vote.Cohort
	case *wire.Answers:
		cohort = m.Vote.Cohort
	}
	if cohort == (wire.Hash{}) || to.Link == 0 || m.Msgsize() > smallBytes {
		s.Host.Send(to, m)
		return
	}
	key, now := clientOf{to, cohort}, s.Elapsed()
	c, known := s.clients.Get(key)
	if known && now < c.until && !s.Peers.Down(c.carrier) {
		s.bundle(c, m)
		return
	}
	s.Host.Send(to, m)
	switch s.load.add(m.Msgsize(), now); {
	case !s.load.fills(s.Line):
	case !known: // most devices ask once, and would open a session for nothing
		s.clients.Add(key, &client{clientOf: key})
	case now >= c.offerAt:
		s.offer(c)
	}
}

// offer names the member whose turn it is, or another if the client has left that one. Turns are drawn, or liars could sit where they come first.
func (s *Sender) offer(c *client) {
	cohort, coordinator := s.Held(c.cohort)
	if c.offerAt = s.Elapsed() + offerGap; cohort == nil || coordinator != s.Self {
		return
	}
	able := slices.DeleteFunc(cohort.Members(), func(m wire.Member) bool {
		return !m.Public || m.ID == s.Self || s.Peers.Down(m.ID) || slices.Contains(c.failed, m.ID)
	})
	if len(able) == 0 {
		c.failed = nil
		return
	}
	if s.offers++; s.offers > fullTurn || !slices.ContainsFunc(able, func(m wire.Member) bool { return m.ID == s.offered }) {
		s.offered, s.offers = able[s.Rand().IntN(len(able))].ID, 0
	}
	delete(s.byToken, c.token)
	c.carrier, c.token, c.sent, c.underWay = s.offered, s.Rand().Uint64(), 0, nil
	s.byToken[c.token] = c
	s.Host.Send(c.addr, &wire.CarrierOffer{Cohort: c.cohort, Carrier: wire.Hint{ID: c.carrier, Addr: s.Peers.Addr(c.carrier).Dial}, Token: c.token})
}

// onListen takes a carrier's word that a client has come, or either's that it has gone.
func (s *Sender) onListen(from host.Sender, m *wire.Listen) {
	switch c, now := s.byToken[m.Token], s.Elapsed(); {
	case c == nil:
	case from.IsPeer() && from.ID != c.carrier:
	case m.Stop && !from.IsPeer() && uint64(m.Got)+uint64(len(s.underWay(c))) >= uint64(c.sent): // the arc is slow, and would be slower without carriers
	case m.Stop:
		if delete(s.byToken, c.token); c.carrier == s.offered {
			s.offers = fullTurn
		}
		c.until, c.failed = 0, append(c.failed[max(len(c.failed)-7, 0):], c.carrier)
	case from.IsPeer() && now >= c.until:
		c.until = now + lease/2 + time.Duration(s.Rand().Int64N(int64(lease/2))) // so that they do not all come back at once
	}
}

// underWay leaves time for a reply to reach its client, with one packet lost, and for the client's word to come back.
func (s *Sender) underWay(c *client) []time.Duration {
	since := s.Elapsed() - 3*s.Peers.RTT(c.carrier) - shedAt
	first, _ := slices.BinarySearch(c.underWay, since)
	return c.underWay[first:]
}

func (s *Sender) bundle(c *client, m wire.Message) {
	if len(s.bundles) == 0 {
		s.After(0, s.flush)
	}
	receipt, _ := m.(*wire.Receipt)
	answers, _ := m.(*wire.Answers)
	i := slices.IndexFunc(s.bundles, func(b bundle) bool {
		return b.to == c.carrier && len(b.Tokens) < maxBundle && (receipt != nil && b.Receipt != nil && b.Receipt.Cert.Vote == receipt.Cert.Vote ||
			answers != nil && b.Answers != nil && b.Answers.Vote == answers.Vote)
	})
	if i < 0 {
		i, s.bundles = len(s.bundles), append(s.bundles, bundle{c.carrier, &wire.Replies{}})
		if receipt != nil {
			s.bundles[i].Receipt = &wire.Receipt{Cert: receipt.Cert}
		} else {
			s.bundles[i].Answers = &wire.Answers{Vote: answers.Vote, Quorum: answers.Quorum}
		}
	}
	b := s.bundles[i].Replies
	if receipt != nil {
		b.Receipt.Results = append(b.Receipt.Results, receipt.Results...)
	} else {
		b.Answers.Answers = append(b.Answers.Answers, answers.Answers...)
	}
	for len(b.Tokens) < items(b) {
		b.Tokens, c.sent, c.underWay = append(b.Tokens, c.token), c.sent+1, append(s.underWay(c), s.Elapsed())
	}
}

func (s *Sender) flush() {
	for _, b := range s.bundles {
		s.Host.Send(s.Peers.Addr(b.to), b.Replies)
	}
	s.bundles = nil
}
