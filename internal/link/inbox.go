package link

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// leastShardBytes bounds the shards of a message.
	leastShardBytes = 128
	// These are what the inbox spends on a delivered message, on one in assembly, and on a shard, which keeps its whole packet.
	deliveredCost = 32
	assemblyCost  = 512
	shardCost     = MaxBytes + 128
	// maxDelivered bounds the messages that are remembered. An older one may be delivered again.
	maxDelivered = 1 << 14
)

// Delivery is a message that has arrived whole.
type Delivery struct {
	Note   any
	layout layout
	only   []byte
	shards map[int][]byte
}

// Bytes gives the encoded message, which the caller may keep.
func (d *Delivery) Bytes() []byte {
	if d.only != nil {
		return d.only
	}
	return d.layout.join(d.shards)
}

// inbox is the messages that a session has partly received. It keeps only what has come, whatever
// a shard claims, and in trees, which give memory back and find their lowest at once.
type inbox struct {
	// The sender has finished with all messages below floor.
	floor      uint64
	delivered  btree.Set[uint64]
	assembling btree.Map[uint64, *assembly]
	bytes      int
}

type assembly struct {
	layout
	shards map[int][]byte
	// whole counts the groups that have enough shards.
	whole int
}

func (a *assembly) cost() int { return assemblyCost + len(a.shards)*shardCost }

// lacks is how many more shards a group needs. It is negative if the group has one to spare.
func (a *assembly) lacks(group int) (shards int) {
	for member, end := a.members(group); member < end; member++ {
		if a.shards[member] == nil {
			shards++
		}
	}
	if a.shards[a.count+group] != nil {
		shards--
	}
	return shards
}

func (e *Endpoint) takeShards(s *session, shards []Shard, now time.Duration) (whole []Delivery) {
	before := s.inbox.bytes
	for i := range shards {
		s.used = now
		if d, ok := s.inbox.add(&shards[i]); ok {
			whole = append(whole, d)
		}
	}
	e.accounts.held += s.inbox.bytes - before
	return whole
}

func (s *Shard) layout() (l layout, ok bool) {
	l = layout{bytes: s.Bytes, count: s.Count, parity: s.Parity}
	return l, s.Bytes > 0 && s.Bytes <= wire.MaxMessageBytes && s.Count > 0 && s.Count <= s.Bytes/leastShardBytes+1 &&
		s.Index >= 0 && s.Index < l.shards() && s.Behind <= s.Message
}

func (in *inbox) add(shard *Shard) (d Delivery, whole bool) {
	l, ok := shard.layout()
	if !ok || len(shard.Data) != l.sizeOf(shard.Index) || len(shard.Data) == 0 {
		return d, false
	}
	in.raiseFloor(shard.Message - shard.Behind)
	if shard.Message < in.floor || in.delivered.Contains(shard.Message) {
		return d, false
	}
	a, known := in.assembling.Get(shard.Message)
	switch {
	case known && (a.layout != l || a.shards[shard.Index] != nil):
		return d, false
	case l.count == 1:
		in.remember(shard.Message)
		return Delivery{Note: shard.Note, only: shard.Data}, true
	case !known:
		a = &assembly{layout: l, shards: map[int][]byte{}}
		in.assembling.Set(shard.Message, a)
		in.bytes += assemblyCost
	}
	a.shards[shard.Index] = shard.Data
	in.bytes += shardCost
	if a.lacks(l.groupOf(shard.Index)) == 0 {
		a.whole++
	}
	if a.whole < l.groups() {
		return d, false
	}
	in.assembling.Delete(shard.Message)
	in.bytes -= a.cost()
	in.remember(shard.Message)
	return Delivery{Note: shard.Note, layout: l, shards: a.shards}, true
}

func (in *inbox) remember(id uint64) {
	in.delivered.Insert(id)
	if in.delivered.Len() > maxDelivered {
		in.delivered.PopMin()
	} else {
		in.bytes += deliveredCost
	}
}

// raiseFloor forgets the messages that the sender has finished with, and looks at no others.
func (in *inbox) raiseFloor(floor uint64) {
	in.floor = max(in.floor, floor)
	for id, ok := in.delivered.Min(); ok && id < floor; id, ok = in.delivered.Min() {
		in.delivered.PopMin()
		in.bytes -= deliveredCost
	}
	for id, a, ok := in.assembling.Min(); ok && id < floor; id, a, ok = in.assembling.Min() {
		in.assembling.PopMin()
		in.bytes -= a.cost()
	}
}
