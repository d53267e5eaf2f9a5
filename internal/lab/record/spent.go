package record

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/spent"
)

// About so many of a run's writes and reads are traced, at most.
const tracedWrites, tracedReads = 1 << 17, 1 << 16

// Spent is where a run's time went, by the product's own figures. Totals are kept for each period, which lasts from one
// of the windows' edges to the next.
type Spent struct {
	Peers []PeerSpent
	Hosts []HostSpent
	// Calls are a sample of the answered traffic, and Votes are what coordinators said of the same attempts.
	Calls []Call
	Votes []Vote
	// Changes and Failures have everything, with like ones counted together.
	Changes  []Change
	Failures []Failure
}

// Costs are a process's totals. The simulator knows only what was sent.
type Costs struct {
	// CoreWait is the time for which its threads were ready to run, and had no core.
	CPU, CoreWait time.Duration
	// LineBytes is what it sent, with every header.
	Packets, LineBytes, CopyBytes, WrittenBytes uint64
}

// Add adds others in.
func (c *Costs) Add(more Costs) {
	*c = Costs{c.CPU + more.CPU, c.CoreWait + more.CoreWait, c.Packets + more.Packets, c.LineBytes + more.LineBytes, c.CopyBytes + more.CopyBytes, c.WrittenBytes + more.WrittenBytes}
}

// Since is the growth from earlier totals.
func (c *Costs) Since(was Costs) Costs {
	return Costs{c.CPU - was.CPU, max(c.CoreWait-was.CoreWait, 0), c.Packets - was.Packets, c.LineBytes - was.LineBytes, c.CopyBytes - was.CopyBytes, c.WrittenBytes - was.WrittenBytes}
}

// PeerSpent is one peer in one period. A simulated peer is its own host.
type PeerSpent struct {
	From       time.Duration
	Peer, Host int
	spent.Figures
	Costs
	// Seats are the arcs in which it had a vote.
	Seats []ring.Arc
}

// Merge adds other figures in.
func (p *PeerSpent) Merge(other *PeerSpent) {
	p.Figures.Merge(&other.Figures)
	p.Add(other.Costs)
	for _, arc := range other.Seats {
		if !slices.Contains(p.Seats, arc) {
			p.Seats = append(p.Seats, arc)
		}
	}
}

// HostSpent is one real machine in one period.
type HostSpent struct {
	From, Span time.Duration
	Host       int
	// Busy and Stolen are its mean core's. ClientCPU includes the recording.
	Busy, Stolen, ClientCPU time.Duration
}

// Caller is a kind of client.
type Caller uint8

// The callers. A Newcomer is a new client or a device, unless it is a Page.
const (
	Running Caller = iota
	Newcomer
	Page
)

// Call is one answered request. Its Wait is longer than its parts by the time until the client took it.
type Call struct {
	Due, Wait time.Duration
	Stream    int32
	Class     Class
	Caller    Caller
	spent.Call
}

// Vote is a coordinator's timing of one attempt.
type Vote struct {
	Tag           spent.Tag
	Arc           ring.Arc
	Queue, Rounds time.Duration
}

// Change is the beginning of a term or an epoch, for which so many Voters gave one reason, the first of them At a time.
type Change struct {
	At time.Duration
	spent.Change
	Voters int
}

// Failure counts the requests that fell due in one second, and ended with the same error. Arc is the one that the error
// names, or else that of the first key at the founding.
type Failure struct {
	Arc     ring.Arc
	Due     time.Duration
	Class   Class
	Outcome Outcome
	Message string
	Count   int
}

// Tracing picks the requests that are traced, by their tags, so that clients and coordinators pick the same.
type Tracing struct{ WriteBits, ReadBits int }

// TracingOf gives the same on every host.
func TracingOf(s *scenario.Scenario) Tracing {
	var writes, reads float64
	for i := range s.Streams {
		if stream := &s.Streams[i]; stream.Op.Reads() {
			reads += s.Requests(stream)
		} else {
			writes += s.Requests(stream)
		}
	}
	return Tracing{bits.Len(uint(writes / tracedWrites)), bits.Len(uint(reads / tracedReads))}
}

// Thinner picks one in 2^level of the same.
func (t Tracing) Thinner(level int) Tracing { return Tracing{t.WriteBits + level, t.ReadBits + level} }

// Picks reports whether a request is traced.
func (t Tracing) Picks(class Class, tag spent.Tag) bool {
	zeros := t.WriteBits
	if class == Read {
		zeros = t.ReadBits
	}
	return tag != 0 && bits.TrailingZeros32(uint32(tag)) >= zeros
}

// Periods are the edges of a scenario's windows and of its traffic, in order.
type Periods []time.Duration

// PeriodsOf gives them.
func PeriodsOf(s *scenario.Scenario) Periods {
	edges := Periods{0, s.Duration.Duration}
	for _, w := range s.Windows {
		edges = append(edges, w.From.Duration, w.To.Duration)
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// At gives the start of a time's period, or -1 outside the traffic.
func (p Periods) At(at time.Duration) time.Duration {
	if i, _ := slices.BinarySearch(p, at+1); i > 0 && i < len(p) {
		return p[i-1]
	}
	return -1
}

// Spent notes some more. It keeps what the lists' elements point to.
func (r *Recorder) Spent(more *Spent) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.record.Spent
	if s.add(more); s.summable() > 2*r.summed+chunk {
		s.sum()
		r.summed = s.summable()
	}
}

// On names the host of one peer's figures.
func (s *Spent) On(host int) *Spent {
	for i := range s.Peers {
		s.Peers[i].Host = host
	}
	return s
}

// Traces reports whether a request is one of the sample.
func (r *Recorder) Traces(class Class, tag spent.Tag) bool { return r.tracing().Picks(class, tag) }

func (s *Spent) add(more *Spent) {
	s.Peers, s.Hosts = append(s.Peers, more.Peers...), append(s.Hosts, more.Hosts...)
	s.Calls, s.Votes = append(s.Calls, more.Calls...), append(s.Votes, more.Votes...)
	s.Changes, s.Failures = append(s.Changes, more.Changes...), append(s.Failures, more.Failures...)
}

func (s *Spent) summable() int { return len(s.Peers) + len(s.Changes) + len(s.Failures) }

// CompareArcs orders arcs by their starts, and a parent before its halves.
func CompareArcs(a, b ring.Arc) int {
	return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Depth, b.Depth))
}

// Order sorts every list, and counts like entries together.
func (s *Spent) Order() {
	s.sum()
	slices.SortFunc(s.Hosts, func(a, b HostSpent) int { return cmp.Or(cmp.Compare(a.From, b.From), a.Host-b.Host) })
	slices.SortFunc(s.Calls, func(a, b Call) int {
		return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.Wait, b.Wait))
	})
	slices.SortFunc(s.Votes, func(a, b Vote) int {
		return cmp.Or(CompareArcs(a.Arc, b.Arc), cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.Queue, b.Queue), cmp.Compare(a.Rounds, b.Rounds))
	})
}

func (s *Spent) sum() {
	s.Peers = sumAlike(s.Peers, func(a, b PeerSpent) int { return cmp.Or(cmp.Compare(a.From, b.From), a.Peer-b.Peer) }, (*PeerSpent).Merge)
	s.Changes = sumAlike(s.Changes, func(a, b Change) int {
		return cmp.Or(CompareArcs(a.Arc, b.Arc), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Why, b.Why))
	}, func(sum, more *Change) { sum.At, sum.Voters = min(sum.At, more.At), sum.Voters+more.Voters })
	s.Failures = sumAlike(s.Failures, func(a, b Failure) int {
		return cmp.Or(CompareArcs(a.Arc, b.Arc), cmp.Compare(a.Due, b.Due), cmp.Compare(a.Class, b.Class), cmp.Compare(a.Outcome, b.Outcome), cmp.Compare(a.Message, b.Message))
	}, func(sum, more *Failure) { sum.Count += more.Count })
}

func sumAlike[T any](list []T, compare func(a, b T) int, merge func(sum, more *T)) []T {
	slices.SortStableFunc(list, compare)
	sums := list[:0]
	for i := range list {
		if last := len(sums) - 1; last >= 0 && compare(sums[last], list[i]) == 0 {
			merge(&sums[last], &list[i])
		} else {
			sums = append(sums, list[i])
		}
	}
	clear(list[len(sums):])
	return sums
}
