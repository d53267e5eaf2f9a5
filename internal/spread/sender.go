// Package spread is how a block travels from its coordinator to the voters. When one goes, and whether it gets a
// vote, is for package replica. Nothing here bears on safety: a voter signs the hash of the block that it has rebuilt.
//
// A proposal leaves out what its receiver has already: cards, lineages and the certificate that an earlier one
// carried, and large transactions that came as parcels. What is left goes straight to every voter if the
// coordinator's uplink can do that in half a round trip. Otherwise it is cut into the shards of an erasure code, and
// every voter that accepts connections carries some to all the others. So an arc has all their uplinks, whoever coordinates.
//
// The coordinator sends each voter the shards' hashes itself, so a carrier can only hold its own up. Spare shards cover
// one that does. If more do, voters ask the coordinator, which then sends no more than it would have with no carriers.
package spread

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/blocklog"
	"github.com/lanternfield/ringcohort/internal/parcel"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Line is this peer's uplink.
type Line interface {
	// Backlog is that of its host.Line, and Queue includes its modem's. Pace is about how many bytes it carries in a second.
	Backlog() time.Duration
	Queue() time.Duration
	Pace() float64
}

// Config is what both a coordinator and a voter need.
type Config struct {
	*roster.Roster
	Line Line
	// Lateness is how late this peer's timers have been ringing.
	Lateness func() time.Duration
}

// leastTrip keeps a local network, where carriers would only add work, from seeming to need them.
const leastTrip = 40 * time.Millisecond

func (c Config) trip() time.Duration { return max(c.QuorumRTT(), leastTrip) }

// ladenRate, in bytes a second, is about what the certificates of a full window take. The load is that of loadTime.
const (
	ladenRate = 40e3
	loadTime  = 640 * time.Millisecond
)

// usualShrinking is how many times a block's Msgsize exceeds what is sent, in ordinary traffic. Entries with no values
// shrink over tenfold. If those set the size of the next blocks, values would fill an uplink for many seconds.
const usualShrinking = 2

// Sender sends one term's proposals.
type Sender struct {
	carriers
	// carried is the last proposals that went as shards, oldest first.
	carried []*carried
	// load is the bytes a second of its blocks, as of loadAt.
	load   float64
	loadAt time.Duration

	cards blocklog.Namer
	// lineages is when each of those was sent, and cert is the last proposal's certificate.
	lineages map[wire.Hash]time.Duration
	cert     *wire.Cert
}

// NewSender takes the voters to have nothing.
func NewSender(config Config) *Sender {
	return &Sender{carriers: carriers{config, make([]seat, len(config.Cohort.Voters))}, cards: blocklog.NewNamer(), lineages: map[wire.Hash]time.Duration{}}
}

// LastCert is the certificate that the next proposal can name without carrying it, or nil.
func (s *Sender) LastCert() *wire.Cert { return s.cert }

// Proofs is the lineages that the voters need for some entries. They are taken to be sent.
func (s *Sender) Proofs(entries []wire.Entry) []wire.Lineage { return s.Lineages(entries, s.lineages) }

// Propose sends the term's next block, with any round of reads that riders gives. It returns the size of the longest
// form that it sent, and the size of block that an uplink has shown it can carry by carrying that.
func (s *Sender) Propose(whole *wire.Proposal, blockBytes int, riders func() *wire.ReadRound) (size, shown int) {
	p := *whole
	p.Block.Entries = s.cards.NameCards(whole.Block.Entries)
	p.Lineages, p.Reads = s.Proofs(whole.Block.Entries), riders()
	if p.Certified != nil && p.Certified == s.cert {
		p.Certified = p.Certified.Name()
	}
	s.cert = whole.Certified
	if size = p.Block.Msgsize(); size >= parcel.MinBytes && slices.ContainsFunc(p.Block.Entries, parcel.HasLarge) {
		size -= s.sendAbridged(&p)
		return size, size
	}
	now := s.Host.Elapsed()
	s.load, s.loadAt = s.load*math.Exp(-float64(now-s.loadAt)/float64(loadTime))+float64(blockBytes)/loadTime.Seconds(), now
	return size, min(size, usualShrinking*s.dispatch(&p))
}

// Laden reports whether the arc's entries outweigh its certificates. If not, fewer blocks relieve an uplink.
func (s *Sender) Laden() bool { return s.load >= ladenRate }

// sendAbridged returns the least that it saved. If a super-majority has the block's parcels, the other
// voters are left to fetch it, since it would hold up all that follows.
func (s *Sender) sendAbridged(p *wire.Proposal) (saved int) {
	forms := make([]wire.Message, len(s.Cohort.Voters))
	var savings []int
	whole := p.Msgsize()
	for seat, voter := range s.Cohort.Voters {
		if seat != s.Seat {
			forms[seat] = s.Parcels.Abridge(s.Cohort.ID, voter.ID, p)
			savings = append(savings, whole-forms[seat].Msgsize())
		}
	}
	slices.Sort(savings)
	if needed := s.Cohort.Quorum() - 1; needed > 0 {
		saved = savings[len(savings)-needed]
	}
	for seat, form := range forms {
		if form != nil && whole-form.Msgsize() >= saved {
			s.Send(s.Cohort.Voters[seat].ID, form)
		}
	}
	return saved
}

// Repeat sends a proposal to a voter that could not rebuild it, and leaves out only the parcels that it has.
func (s *Sender) Repeat(to wire.Key, whole *wire.Proposal) {
	s.Send(to, s.Parcels.Abridge(s.Cohort.ID, to, whole))
}
