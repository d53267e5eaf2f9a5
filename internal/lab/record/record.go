// Package record is what a run leaves behind: what clients sent and got, what was done to the
// peers, and what the peers said of themselves. It judges nothing.
//
// Times count from the start of the traffic, so the warm-up's are negative. Peers, apps, streams
// and data are named by their index in the plan. Every request is counted in Seconds. Ops has
// every request that touched a Sampled key, and all of the preload and the final read-back.
package record

import (
	"cmp"
	"time"

	"github.com/lanternfield/ringcohort/internal/lab/plan"
	"github.com/lanternfield/ringcohort/internal/lab/scenario"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Record is a whole run, or one host's part of it.
type Record struct {
	// Scenario gives the run's plan again, through plan.New.
	Scenario *scenario.Scenario
	// Runner is "sim" or "run".
	Runner string
	// ClockError bounds how far the recording hosts' clocks were apart. It is 0 on one machine.
	ClockError time.Duration
	// ClientCPU is what real clients, and the recording of them, used during the traffic.
	ClientCPU time.Duration
	// Restarts counts the times that a host was resumed.
	Restarts int
	Loading  Loading
	// Usage stands for the costs of samples that no longer have them. It is in no order.
	Usage []Usage
	// Sent is in order of time, and empty unless the runner can tell messages apart.
	Sent []Sent

	Peers []Peer
	// Keys are all that any request named, in order.
	Keys []KeyInfo
	// Ops are in order of Start, and the three lists after it in order of time.
	Ops     []Op
	Seconds []Second
	// Events are the plan's, with the times at which they were carried out.
	Events  []plan.Event
	Samples []Sample
	// Pauses are in order of From.
	Pauses []Pause
	// Splits are in order of Due, and empty unless the run was traced.
	Splits []Split
	Spent  Spent
	// Lookups are in no order.
	Lookups []Lookup
	// Voters has those of every cohort that a sample names.
	Voters map[wire.Hash][]wire.Key
	// Problems are what went wrong outside the plan, such as a peer that crashed by itself.
	Problems []string
}

// Peer is who a member of the plan turned out to be.
type Peer struct {
	Index    int
	ID       wire.Key
	Position ring.Position
}

// Key names one key of one app.
type Key struct {
	App  int32
	Data uint8
	N    int32
}

// KeyInfo describes a key.
type KeyInfo struct {
	Key
	Name     string
	Kind     scenario.Kind
	Position ring.Position
	// Sampled is whether Ops has all of the key's history.
	Sampled bool
	// Spared is a bulky key that only the preload wrote, and that the read-back is to leave out.
	Spared bool
}

// Token stands for a value or list item. No two writes of a run have the same.
type Token uint64

const (
	// NoValue is the token of a step or result that has none.
	NoValue Token = 0
	// Corrupt is the token of bytes that no client wrote.
	Corrupt = ^Token(0)
)

// Phase is the part of a run that a request belongs to.
type Phase uint8

// The phases.
const (
	Preload Phase = iota + 1
	Traffic
	// Final reads every key, and every page of a list, trying again for a while if refused.
	Final
	// Watched is a state that a watch was told of. It is no request, and has no wait. The watch's end is one that is Abandoned.
	Watched
)

// Class is how a request's wait is reported.
type Class string

// The classes. Write here leaves transfers out.
const (
	Read     Class = "read"
	Write    Class = "write"
	Transfer Class = "transfer"
)

// Outcome is how a request ended: one of these, or another of the client's error codes.
type Outcome string

// The outcomes.
const (
	// OK includes a get that found nothing.
	OK          Outcome = "ok"
	CheckFailed Outcome = "check_failed"
	Unavailable Outcome = "unavailable"
	Unknown     Outcome = "outcome_unknown"
	Full        Outcome = "full"
	// Abandoned was cancelled on purpose, and Hung was still open when the run ended. Either
	// may have been applied.
	Abandoned Outcome = "abandoned"
	Hung      Outcome = "hung"
)

// Answered reports whether the ring gave a verdict.
func (o Outcome) Answered() bool { return o == OK || o == CheckFailed }

// Proof says what became of a reply's receipt when it was checked offline.
type Proof uint8

// The verdicts on a receipt. Proved reads and errors come with none.
const (
	NoReceipt Proof = iota
	ValidReceipt
	InvalidReceipt
	// SkippedReceipt came with the reply and was not checked again: large rings check a sample.
	SkippedReceipt
)

// Op is one call of a client. Resending a request makes another Op with the same App and
// Request, which may overlap the first; together they must take effect at most once.
type Op struct {
	App     int32
	Request uint64
	Resent  bool
	// Cold is set for a new client and for a Device, which is then its number among the clients.
	Cold   bool
	Device int32
	Phase  Phase
	// Stream is an index into the scenario's streams, in the Traffic phase.
	Stream int32
	Class  Class
	// Told is whether a watch had been given a state before, and ToldVersion is that state's, or 0 if the key was absent.
	Told        bool
	ToldVersion uint64

	Due, Start, End time.Duration
	Timeout         time.Duration
	// Stalled is how long the machine did not run the client's process, before the timeout began and after it ended.
	Stalled time.Duration

	Checks []Check
	Steps  []Step

	Outcome Outcome
	// Results has one for each step, if the outcome is OK.
	Results []Result
	Proof   Proof
	// Message, Arc, Answered and Voters are from the error.
	Message, Arc     string
	Answered, Voters int32
}

// Client is who sent the request, as a cut names it.
func (op *Op) Client() int { return int(cmp.Or(op.Device, op.App)) }

// Check is that a key Exists, or if that is false that it has a Version, where 0 means absent.
type Check struct {
	Key     Key
	Exists  bool
	Version uint64
}

// Step is one op of a transaction.
type Step struct {
	// Kind is get, put, delete, add, append, insert, remove, replace or trim.
	Kind  string
	Key   Key
	Value Token
	// Amount is added. With Floor, the result may not be below 0.
	Amount int64
	Floor  bool
	// Item is the id to remove or replace, the last to trim, or the one that a page follows.
	Item  uint64
	Limit int32
	// Last is how many of the newest items a get asks for.
	Last int32
	// TTL is a put's.
	TTL time.Duration
}

// Result is the client's result, with tokens for values.
type Result struct {
	Found   bool
	Version uint64
	Value   Token
	Number  int64
	Items   []Item
	// Item is the id that an append gave.
	Item uint64
	More bool
}

// Item is one element of a list.
type Item struct {
	ID    uint64 `json:"id"`
	Value Token  `json:"value"`
}

// Second counts the traffic that was due in one second, sampled or not. Resends are left out.
type Second struct {
	Slot
	// Outcomes has every request. The abandoned should not count as offered.
	Outcomes map[Outcome]int
	// Waits counts the answered by their time from Due to End, rounded up by at most 1%, or 0.1 ms.
	Waits map[time.Duration]int
}

// Slot says which requests a Second counts.
type Slot struct {
	At     int
	Class  Class
	Stream int32
	Cold   bool
}

// Lookup is a new client's search for the cohort of a random position.
type Lookup struct {
	At, Took time.Duration
	Found    bool
	// Hops counts the peers in a row that it took, from one in the app file to a member.
	Hops int
	// Links and ProofBytes are of the cohort's lineage. ReplyBytes is of every reply on the way.
	Links, ProofBytes, ReplyBytes int
}

// Sample is a peer's status. Peers that are down or frozen give none.
type Sample struct {
	At   time.Duration
	Peer int
	// Run counts the peer's starts. The totals below begin again with each.
	Run                             int
	SizeEstimate, Reach             float64
	StoredBytes                     uint64
	HandoffBytesIn, HandoffBytesOut uint64
	Leaving                         bool
	Arcs                            []Holding
	// Barred are the peers that this one has proof of equivocation against.
	Barred []wire.Key
	// Pauses are for the Recorder, which moves them to the Record's.
	Pauses []Pause
	// Spent is for the runner, which gives it to the Recorder.
	Spent *Spent
	// Kinds is what a real peer has sent since its last sample. It is for the runner's lines of progress.
	Kinds map[string]Tally

	// SentBytes and ReceivedBytes are all of the peer's traffic, with packet headers, if the runner knows.
	SentBytes, ReceivedBytes uint64
	// CPU, MemoryBytes and Links, its open connections, are known only of real processes.
	CPU                time.Duration
	MemoryBytes, Links uint64
}

// Holding is a peer's view of one arc that it holds or is copying.
type Holding struct {
	Arc        ring.Arc
	Cohort     wire.Hash
	Generation uint32
	Epoch      uint64
	Term       uint64
	// Role is as in the peer's status.
	Role                   string
	Height, Bytes          uint64
	Current, Copying       bool
	Voters, Need           uint8
	CopiedBytes, CopyBytes uint64

	Coordinator wire.Key
	// VoterIDs are for the Recorder, which moves them to the Record's Voters.
	VoterIDs []wire.Key
}
