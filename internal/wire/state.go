package wire

import "github.com/lanternfield/ringcohort/internal/ring"

//go:generate go tool msgp -io=false -tests=false -unexported
//go:generate gofmt -w -r "msgp.Require(b, z.Msgsize()) -> b" state_gen.go
//msgp:limit arrays:65536
//msgp:replace ring.Position with:uint64
//msgp:tuple Tally Lock Usage Overhead Upkeep Leap Recount ChangeLog
//msgp:ignore Head Memo Timeline
//msgp:vartuple headFields memoFields timelineFields

// These records are an arc's data as it is stored and copied.

// Tally is an arc's own state, which belongs to no key.
type Tally struct {
	Bytes uint64
	// Sweep is where the search for expired records goes on.
	Sweep Blob
	// Debt is how many records that search owes.
	Debt uint32
	// Resting is whether its last step found nothing, in which case new records add no debt.
	Resting bool
	// Upper is the bytes of the keys before Census that lie in the upper half.
	Upper  uint64
	Census Blob
}

// Mode is how a transaction uses a key.
type Mode uint8

// The modes.
const (
	// ModeExists only checks that the key exists.
	ModeExists Mode = iota + 1
	ModeRead
	// ModeAdd only adds, and may check that the key exists.
	ModeAdd
	// ModeAppend only appends, and may check that the key exists.
	ModeAppend
	ModeWrite
	// ModeInsert only inserts into a collection or trims it, and may check that the key exists.
	ModeInsert
)

// Lock is an unresolved yes's hold on a key.
type Lock struct {
	Body Hash
	Born Time
	Mode Mode
	// Delta is the sum of the adds in escrow, whose bounds hold for any balance from Low to High.
	// In ModeInsert, High is the stamp of the vote.
	Delta, Low, High int64
}

// Head is a stored key. An absent key has one only while it is locked.
type Head headFields

type headFields struct {
	Kind    Kind
	Version uint64
	Label   Blob
	Value   Blob
	Number  int64
	// Trimmed is the id up to which a list's stored items are dead; ItemBytes counts the others.
	Trimmed   uint64
	ItemBytes int64
	Locks     []Lock
	// Waiter is when the oldest waiting request was born. Younger ones may place no intent
	// before WaitEnds.
	Waiter, WaitEnds Time
	// Edited is a version of a list since which it has only been appended to or capped.
	Edited uint64
	// Expires is 0 for a key that never does. TTL is the ttl that it was counted with, if any.
	Expires, TTL Time
	// Changed is the height of its entry in its group's change log, or 0.
	Changed uint64
	// Apart is the length of a value that is stored apart, of which Value is then the Stub.
	Apart uint32
}

const headFieldCount = 15

// MarshalMsg leaves out an empty Edited, Expires, TTL, Changed and Apart, which rules before 5 never set.
func (h *Head) MarshalMsg(buf []byte) ([]byte, error) {
	all, err := (*headFields)(h).MarshalMsg(buf)
	return trimOptional(all, len(buf), h.Edited == 0, h.Expires == 0, h.TTL == 0, h.Changed == 0, h.Apart == 0), err
}

// UnmarshalMsg reads a head with or without those.
func (h *Head) UnmarshalMsg(data []byte) ([]byte, error) {
	h.Edited, h.Expires, h.TTL, h.Changed, h.Apart = 0, 0, 0, 0, 0
	if err := checkFields(data, headFieldCount-5, headFieldCount); err != nil {
		return data, err
	}
	return (*headFields)(h).UnmarshalMsg(data)
}

// Msgsize bounds the encoded size.
func (h *Head) Msgsize() int { return (*headFields)(h).Msgsize() }

// Memo is what one position remembers of one request id.
type Memo memoFields

type memoFields struct {
	// Expires comes first, so that a sweep need decode no more.
	Expires Time
	// Floor refuses every attempt, other than Body, whose deadline is no later.
	Floor Time
	// Verdict is a yes to Body, the request's lasting failure, or 0.
	Verdict Verdict
	Detail  string
	Body    Hash
	// Shape is a hash of all that two sealings of one request have in common.
	Shape          ID
	Born, Deadline Time
	// Stamp is the first of the versions and item ids that the yes reserved. A failure has 1, from rules 6 on.
	Stamp uint64
	// Others are the positions that may not have resolved Body yet.
	Others []ring.Position
	Ops    []OpResult
	// Era is the latest that an attempt which Floor refuses has named.
	Era uint32
	// Outline is a hash of what Shape covers, but for the values' fingerprints.
	Outline uint64
	// Noticed is what the voters' clocks read when they found that Ops would be kept for too long.
	Noticed Time
	// Secret names the secret that keyed the request's fingerprints, unless that is the blinding secret.
	Secret uint64
	// Charged is what a pending intent counts for against its member's budget.
	Charged int64
	// Tag names a member's request with no secret of its groups.
	Tag uint64
	// Lasting is not 0 if the id is to be refused for good once its outcome is forgotten.
	Lasting uint8
}

const memoFieldCount = 18

// MarshalMsg leaves out an empty Era, Outline, Noticed, Secret, Charged, Tag and Lasting, which rules before 5 never set.
func (m *Memo) MarshalMsg(buf []byte) ([]byte, error) {
	all, err := (*memoFields)(m).MarshalMsg(buf)
	return trimOptional(all, len(buf), m.Era == 0, m.Outline == 0, m.Noticed == 0, m.Secret == 0, m.Charged == 0, m.Tag == 0, m.Lasting == 0), err
}

// UnmarshalMsg reads a memo with or without those.
func (m *Memo) UnmarshalMsg(data []byte) ([]byte, error) {
	m.Era, m.Outline, m.Noticed, m.Secret, m.Charged, m.Tag, m.Lasting = 0, 0, 0, 0, 0, 0, 0
	return parseFields(data, (*memoFields)(m), memoFieldCount-7, memoFieldCount)
}

// Msgsize bounds the encoded size.
func (m *Memo) Msgsize() int { return (*memoFields)(m).Msgsize() }

// Usage is the bytes that an app stores in an arc of the given depth.
type Usage struct {
	Depth uint8
	Bytes int64
}

// Overhead is what an app stores in an arc of the given depth, beside its keys.
type Overhead struct {
	Depth uint8
	// Bytes counts memos, intents, locks, and list items that await deletion.
	Bytes int64
	// Reserved is the most that its pending intents can add to its keys.
	Reserved int64
	// Overdraft is how much it has grown since the arc became full.
	Overdraft int64
}

// Upkeep is an arc's own state that outlives an epoch, as a Tally does not.
type Upkeep struct {
	// Settled is the time that no later block may go back before. Leapt is a later time that has
	// yet to last, or 0.
	Settled, Leapt Time
	// Spent is how much apps' keys have grown since the arc became full.
	Spent int64
	// Sweep is where the search for the memos of past reads goes on.
	Sweep Blob
}

// Timeline is what an arc knows of the steps that its time has taken.
type Timeline timelineFields

type timelineFields struct {
	// Highest is the latest time of a block since time last went back, and Began that of its epoch's start.
	Highest, Began Time
	// Leaps are the steps ahead that do not count yet: the oldest, and all since.
	Leaps [2]Leap
	// Era rises when time goes back. An attempt of an earlier one is refused if its deadline is up to Void.
	Era  uint32
	Void Time
	// Unsettled is whether time may yet go back far enough for a new era, or to Void.
	Unsettled bool
	// Upgraded is when the arc first ran a block under rules 6 or later.
	Upgraded Time
	// Lapsed is the latest expiry for which it has deleted a key.
	Lapsed Time
	// Ungranted is the latest deadline of an attempt that was told VerdictUngranted.
	Ungranted Time
}

const timelineFieldCount = 9

// MarshalMsg leaves out an empty Upgraded, Lapsed and Ungranted, which rules 5 never set.
func (t *Timeline) MarshalMsg(buf []byte) ([]byte, error) {
	return appendOptional(buf, (*timelineFields)(t), t.Upgraded == 0, t.Lapsed == 0, t.Ungranted == 0)
}

// UnmarshalMsg reads a timeline with or without those.
func (t *Timeline) UnmarshalMsg(data []byte) ([]byte, error) {
	t.Upgraded, t.Lapsed, t.Ungranted = 0, 0, 0
	return parseFields(data, (*timelineFields)(t), timelineFieldCount-3, timelineFieldCount)
}

// Msgsize bounds the size of its encoding.
func (t *Timeline) Msgsize() int { return (*timelineFields)(t).Msgsize() }

// Leap is how far time has stepped ahead, and how much more must go by before that counts.
type Leap struct{ By, Owed Time }

// Recount is how far an arc of the given depth has got with counting what its apps store.
type Recount struct {
	Depth  uint8
	Cursor Blob
}

// ChangeLog sums up one group's log of changes.
type ChangeLog struct {
	// Floor is the least height from which the log has every deletion.
	Floor uint64
	// Bytes is what the tombstones take.
	Entries, Tombstones, Bytes int64
}
