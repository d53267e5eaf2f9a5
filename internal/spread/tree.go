package spread

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/roster"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A proposal goes straight to every voter while the coordinator's uplink has room. Once proposals queue
// there, it hands voters one by one to helpers, which are voters that accept connections and pass the
// proposals on. That costs half a round trip, so the farthest voters go first: a super-majority does not
// wait for them. Ballots always come straight back, and time the helpers.
//
// The coordinator signs what is passed on, so a helper can only hold it up. A voter whose ballot is then
// overdue is sent what it missed, and the helper rests, for longer each time.

// Purpose is that of a coordinator's signature of a whole proposal.
const Purpose = "forward"

// maxBytes bounds a proposal that is passed on. Larger transactions are spread as parcels.
const maxBytes = 512 << 10

// Config is what both a coordinator and a helper need.
type Config struct {
	*roster.Roster
	Signer identity.Signer
	// Backlog is that of this peer's host.Line.
	Backlog func() time.Duration
}

// Tree is who sends a coordinator's proposals to whom, in one term.
type Tree struct {
	Config
	seats []seat
	// passed is the proposals whose ballots are awaited from behind a helper, oldest first.
	passed []*passed
	alarm  *host.Alarm
	// balanced is when the seats were last reviewed, and sent the size of the blocks since.
	balanced time.Duration
	sent     int
	// trip is the round trip to a super-majority, as of then.
	trip time.Duration
	// load is the bytes a second that each voter is sent.
	load float64
}

// seat is a voter, as one that is sent proposals and as one that sends them.
type seat struct {
	parent int
	// misses counts the times that its ballot was overdue behind a helper.
	misses int
	// voted is the latest round that it has answered, at heard. resent is the last that it was sent again.
	voted, resent wire.Round
	heard         time.Duration

	// spare is the bytes a second that it says it has.
	spare float64
	// delay is what it has lately added to its children's ballots. The coordinator's is its backlog.
	delay time.Duration
	// strikes counts the times that it has let the arc wait, and it has no child until restUntil.
	strikes   int
	restUntil time.Duration
}

type passed struct {
	proposal *wire.Proposal
	// left is when the helpers' copies had left the coordinator.
	left    time.Duration
	parents []int
	// awaited has a bit for each child whose ballot is still to come.
	awaited uint64
}

// NewTree begins with no helpers.
func NewTree(config Config) *Tree {
	t := &Tree{Config: config, seats: slices.Repeat([]seat{{parent: config.Seat}}, len(config.Cohort.Voters))}
	t.alarm, t.balanced = host.NewAlarm(t.Host, t.repair), t.Host.Elapsed()
	return t
}

// Close ends it with its term.
func (t *Tree) Close() { t.alarm.Close() }

// Send gets a proposal to the voters that are not absent.
func (t *Tree) Send(p *wire.Proposal, blockBytes int) {
	absent := t.Absent()
	t.balance(absent)
	t.sent += blockBytes
	t.Broadcast(p, absent|t.sendToHelpers(p, absent))
	t.seats[t.Seat].measure(t.Backlog(), 1)
}

// sendToHelpers gives the seats that it has seen to.
func (t *Tree) sendToHelpers(p *wire.Proposal, absent uint64) (served uint64) {
	helped := t.helped() &^ absent
	if helped == 0 || p.Msgsize() > maxBytes {
		return 0
	}
	signature, parents := t.Signer.Sign(t.Trust.Digest(Purpose, p)), make([]int, len(t.seats))
	for i, s := range t.seats {
		parents[i] = s.parent
		if to := t.children(i) & helped; to != 0 {
			t.Roster.Send(t.Cohort.Voters[i].ID, &wire.Forward{Proposal: *p, Signature: signature, To: to})
			served |= to | 1<<i
		}
	}
	t.passed = append(t.passed, &passed{proposal: p, left: t.Host.Elapsed() + t.Backlog(), parents: parents, awaited: helped})
	t.alarm.Within(t.trip)
	return served
}

// children includes the coordinator among its own.
func (t *Tree) children(parent int) (seats uint64) {
	for i, s := range t.seats {
		if s.parent == parent {
			seats |= 1 << i
		}
	}
	return seats
}

func (t *Tree) helped() uint64 { return (1<<len(t.seats) - 1) &^ t.children(t.Seat) }

func (t *Tree) rtt(seat int) time.Duration { return t.Peers.RTT(t.Cohort.Voters[seat].ID) }

// OnSpare takes a voter's word for what its uplink has to spare. None helps before it has given that.
func (t *Tree) OnSpare(voter int, bytesPerSecond uint64) {
	t.seats[voter].spare = float64(bytesPerSecond)
}

// OnBallot times the helper of a voter that has answered.
func (t *Tree) OnBallot(voter int, round wire.Round) {
	if s := &t.seats[voter]; round.After(s.voted) {
		s.voted, s.heard = round, t.Host.Elapsed()
	}
	for _, p := range t.passed {
		if p.proposal.Block.Round == round && p.awaited&(1<<voter) != 0 {
			t.settle(p, voter)
			// A helper that withholds its own ballots makes the arc wait for the children that it holds up.
			if helper := p.parents[voter]; round.After(t.Voter.HighRound()) && t.seats[helper].voted.Step+safety.Window < round.Step {
				t.strike(helper)
			}
		}
	}
}

func (t *Tree) settle(p *passed, voter int) {
	p.awaited &^= 1 << voter
	helper := p.parents[voter]
	t.seats[helper].measure(max(t.Host.Elapsed()-p.left-t.rtt(voter), 0), bits.OnesCount64(t.children(helper)))
}

// measure takes in one of the samples that a proposal gives.
func (s *seat) measure(delay time.Duration, samples int) {
	s.delay += (delay - s.delay) / time.Duration(4*max(samples, 1))
}

// due leaves time for one lost packet on the way, for all of a helper's children, and for one that is slow while the coordinator is too.
func (t *Tree) due(p *passed, voter int) time.Duration {
	usual := min(t.seats[p.parents[voter]].delay, t.cost(t.Seat, 0))
	sending := roster.SendTime(p.proposal.Msgsize())
	passing := sending * time.Duration(bits.OnesCount64(t.children(p.parents[voter])))
	return p.left + 2*(max(t.trip, usual, passing)+t.rtt(voter)+sending)
}

// repair takes back each voter whose ballot is overdue, unless it is only slow and the arc can do without it.
func (t *Tree) repair() {
	now, jammed := t.Host.Elapsed(), t.Backlog() > 2*t.trip
	for _, p := range t.passed {
		if jammed { // small messages may have passed the helpers' copies, and any sent again would wait behind those
			p.left = max(p.left, now-2*t.trip)
		}
		for rest := p.awaited; rest != 0; rest &= rest - 1 {
			voter := bits.TrailingZeros64(rest)
			switch wait := t.due(p, voter) - now; {
			case wait > 0:
				t.alarm.Within(wait)
			case p.proposal.Block.Round.After(t.Voter.HighRound()):
				t.strike(p.parents[voter])
				t.takeBack(voter, p.parents[voter])
			case t.seats[voter].heard < p.left+2*t.rtt(voter):
				t.takeBack(voter, p.parents[voter])
			default:
				t.settle(p, voter)
			}
		}
	}
	t.passed = slices.DeleteFunc(t.passed, func(p *passed) bool { return p.awaited == 0 })
}

// takeBack sends a voter all that it has yet to answer. So the coordinator sends none more than with no helpers.
func (t *Tree) takeBack(voter, blamed int) {
	s := &t.seats[voter]
	for _, p := range t.passed {
		if p.awaited&(1<<voter) == 0 {
			continue
		}
		if p.parents[voter] == blamed {
			t.settle(p, voter)
		}
		p.awaited, s.resent = p.awaited&^(1<<voter), p.proposal.Block.Round
		t.Roster.Send(t.Cohort.Voters[voter].ID, p.proposal)
	}
	s.parent = t.Seat
	s.misses++
}
