package spread

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/safety"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// keptRounds is how many proposals are being rebuilt at once, at most.
	keptRounds = 4 * safety.Window
	// maxEarlyBytes bounds what each voter can have kept for manifests that have yet to come.
	maxEarlyBytes = 256 << 10
	// maxAsks is how often a voter asks for a proposal's shards. After that it fetches the block.
	maxAsks = 3
	never   = math.MaxUint16
)

// Assembler is a voter's side of Carriers: it carries the shards that it is given, and rebuilds proposals.
type Assembler struct {
	Config
	// open is oldest first.
	open []*assembly
	// early is, by seat, the latest shards that came before their manifest.
	early [][]*wire.Shard
	alarm *host.Alarm
}

// assembly is one proposal's shards.
type assembly struct {
	*wire.Manifest
	// shards is nil once the proposal has been rebuilt.
	shards [][]byte
	has    uint64
	// came is when the manifest did. millis is as in a wire.Timing, and nil once it has been reported.
	came   time.Duration
	millis []uint16
	askAt  time.Duration
	asks   int
}

func (a *Assembler) init(config Config) {
	a.Config, a.early = config, make([][]*wire.Shard, len(config.Cohort.Voters))
	a.alarm = host.NewAlarm(a.Host, a.askForOverdue)
}

// Close ends it with its epoch.
func (a *Assembler) Close() { a.alarm.Close() }

// askAfter is how long a voter waits for shards that are due after some time. It allows for carriers half as fast as was guessed.
func askAfter(due, trip time.Duration) time.Duration { return due + max(trip/2, due-trip) }

func (a *Assembler) find(round wire.Round) *assembly {
	if i := slices.IndexFunc(a.open, func(s *assembly) bool { return s.Round == round }); i >= 0 {
		return a.open[i]
	}
	return nil
}

// OnManifest takes one from its round's coordinator, and gives the proposal if enough shards came before it.
func (a *Assembler) OnManifest(m *wire.Manifest) (rebuilt *wire.Proposal) {
	if !wellFormed(m) || int(slices.Max(m.Carriers)) >= len(a.early) || a.find(m.Round) != nil {
		return nil
	}
	held := int(m.Bytes)
	for i, s := range slices.Backward(a.open) {
		if held += int(s.Bytes); held > 2*maxCarriedBytes || len(a.open)-i >= keptRounds {
			a.open = slices.Delete(a.open, 0, i+1)
			break
		}
	}
	now, due := a.Host.Elapsed(), time.Duration(m.DueMillis)*time.Millisecond
	s := &assembly{Manifest: m, shards: make([][]byte, len(m.Sums)), came: now, askAt: now + askAfter(due, a.trip())}
	s.millis = make([]uint16, len(a.early))
	for _, seat := range m.Carriers {
		s.millis[seat] = never
	}
	a.open = append(a.open, s)
	a.alarm.Within(s.askAt - now)
	for seat := range a.early {
		a.early[seat] = slices.DeleteFunc(a.early[seat], func(shard *wire.Shard) bool {
			if shard.Round == m.Round && a.add(s, seat, shard) {
				rebuilt = a.rebuild(s)
			}
			return shard.Round == m.Round
		})
	}
	return rebuilt
}

// OnShard takes one from any voter, and gives the proposal if that completes it.
func (a *Assembler) OnShard(seat int, shard *wire.Shard) *wire.Proposal {
	if s := a.find(shard.Round); s == nil {
		a.keepEarly(seat, shard)
	} else if a.add(s, seat, shard) {
		return a.rebuild(s)
	}
	return nil
}

// Carry sends the coordinator's shard to the other voters. A lying one must not fill this uplink, which other arcs need too.
func (a *Assembler) Carry(coordinator int, shard *wire.Shard) {
	if len(shard.Data) <= maxCarriedBytes/maxNeed && a.Line.Queue() < safety.Window*a.trip() {
		a.Broadcast(&wire.Shard{Cohort: shard.Cohort, Round: shard.Round, Index: shard.Index, Data: shard.Data}, a.Absent()|1<<coordinator)
	}
}

func (a *Assembler) keepEarly(seat int, shard *wire.Shard) {
	kept, held := append(a.early[seat], shard), 0
	for i, other := range slices.Backward(kept) {
		if held += max(len(other.Data), maxEarlyBytes/maxShards/2); held > maxEarlyBytes {
			kept = slices.Delete(kept, 0, i+1)
			break
		}
	}
	a.early[seat] = kept
}

// add reports whether a shard is the last that was needed.
func (a *Assembler) add(s *assembly, seat int, shard *wire.Shard) bool {
	need, all := shape(int(s.Bytes))
	i := int(shard.Index)
	if i >= all || s.has&(1<<i) != 0 || len(shard.Data) != ceilDiv(int(s.Bytes), need) || shard.Sum() != s.Sums[i] {
		return false
	}
	s.has |= 1 << i
	if share := sharedTo(s.Manifest, seat); s.millis != nil && share&(1<<i) != 0 && bits.OnesCount64(share&s.has) >= most(bits.OnesCount64(share)) {
		s.millis[seat] = min(s.millis[seat], uint16(min((a.Host.Elapsed()-s.came).Milliseconds(), never)))
	}
	if s.shards == nil {
		return false
	}
	s.shards[i] = shard.Data
	return bits.OnesCount64(s.has) == need
}

// rebuild gives nil only if the coordinator has lied, which its voters' deadlines deal with.
func (a *Assembler) rebuild(s *assembly) *wire.Proposal {
	p, _ := join(s.Manifest, s.shards)
	s.shards = nil
	if !slices.ContainsFunc(a.open, (*assembly).awaited) {
		a.alarm.Clear()
	}
	return p
}

func (s *assembly) awaited() bool { return s.shards != nil && s.asks < maxAsks }

// Awaits reports whether a round's shards may yet come, so that the whole proposal would only be in their way.
func (a *Assembler) Awaits(round wire.Round) bool {
	s := a.find(round)
	return s != nil && s.awaited()
}

func (a *Assembler) askForOverdue() {
	now := a.Host.Elapsed()
	for _, s := range a.open {
		if !s.Round.After(a.Voter.HighRound()) { // it has been fetched
			s.asks = maxAsks
		}
		if s.awaited() && now >= s.askAt {
			s.asks++
			s.askAt = now + a.trip()<<s.asks
			a.Send(a.Cohort.Coordinator(s.Round.Term), &wire.ShardsWanted{Cohort: s.Cohort, Round: s.Round, Has: s.has})
		}
		if s.awaited() {
			a.alarm.Within(s.askAt - now)
		}
	}
}

// TakeTimings gives, once, those of the proposals whose carriers have all been heard from, or are overdue.
func (a *Assembler) TakeTimings() (timings []wire.Timing) {
	for _, s := range a.open {
		if s.millis == nil {
			continue
		}
		overdue := s.came + askAfter(time.Duration(s.DueMillis)*time.Millisecond, a.trip())
		if !slices.Contains(s.millis, never) || a.Host.Elapsed() >= overdue {
			timings, s.millis = append(timings, wire.Timing{Round: s.Round, Millis: s.millis}), nil
		}
	}
	return timings
}

// most is how many of a carrier's shards time it. The rest may have lost a packet.
func most(shards int) int { return shards - shards/3 }

// sharedTo has the shards that a seat carries.
func sharedTo(m *wire.Manifest, carrier int) (shards uint64) {
	for i, seat := range m.Carriers {
		if int(seat) == carrier {
			shards |= 1 << i
		}
	}
	return shards
}
