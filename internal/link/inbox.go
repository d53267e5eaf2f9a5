package link

import (
	"maps"
	"time"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// leastShardBytes keeps a false count from taking much memory.
	leastShardBytes = 128
	// These are what the inbox spends on each message that it knows of, and on each place for a shard.
	entryCost = 64
	slotCost  = 25
)

// Delivery is a message that has arrived whole.
type Delivery struct {
	Note   any
	layout layout
	only   []byte
	shards [][]byte
}

// Bytes gives the encoded message, which the caller may keep.
func (d *Delivery) Bytes() []byte {
	if d.only != nil {
		return d.only
	}
	return d.layout.join(d.shards)
}

// inbox is the messages that a session has partly received.
type inbox struct {
	// messages has those from floor up that it has seen, and nil for one that has been delivered.
	messages   map[uint64]*assembly
	floor      uint64
	assembling int
	bytes      int
}

type assembly struct {
	layout
	shards [][]byte
	// have counts each group's shards, and whole the groups that have enough.
	have        []uint8
	whole, cost int
}

func (e *Endpoint) takeShards(s *session, shards []Shard, now time.Duration) (whole []Delivery) {
	before := s.inbox.bytes
	for i := range shards {
		s.used = now
		if d, ok := s.inbox.add(&shards[i]); ok {
			whole = append(whole, d)
		}
	}
	e.accounts.charge(s, s.inbox.bytes-before)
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
	a, known := in.messages[shard.Message]
	if shard.Message < in.floor || known && (a == nil || a.layout != l) {
		return d, false
	}
	if !known {
		a = in.begin(shard.Message, l)
	}
	if a == nil {
		return Delivery{Note: shard.Note, only: shard.Data}, true
	}
	if a.shards[shard.Index] != nil {
		return d, false
	}
	group := l.groupOf(shard.Index)
	a.shards[shard.Index] = shard.Data
	a.have[group]++
	a.cost, in.bytes = a.cost+MaxBytes, in.bytes+MaxBytes // a shard keeps its whole packet
	if from, to := l.members(group); int(a.have[group]) == to-from {
		a.whole++
	}
	if a.whole < l.groups() {
		return d, false
	}
	in.release(a)
	in.messages[shard.Message] = nil
	return Delivery{Note: shard.Note, layout: l, shards: a.shards}, true
}

// begin gives nil for a message of one shard, which needs no assembly.
func (in *inbox) begin(id uint64, l layout) (a *assembly) {
	if in.messages == nil {
		in.messages = map[uint64]*assembly{}
	}
	if l.count > 1 {
		a = &assembly{layout: l, shards: make([][]byte, l.shards()), have: make([]uint8, l.groups()), cost: l.shards() * slotCost}
		in.bytes += a.cost
		in.assembling++
	}
	in.messages[id] = a
	in.bytes += entryCost
	return a
}

func (in *inbox) release(a *assembly) {
	if a != nil {
		in.bytes -= a.cost
		in.assembling--
	}
}

// raiseFloor forgets the messages that the sender has finished with.
func (in *inbox) raiseFloor(floor uint64) {
	if floor <= in.floor {
		return
	}
	forget := func(id uint64, a *assembly) bool {
		if id < floor {
			in.release(a)
			in.bytes -= entryCost
		}
		return id < floor
	}
	if floor-in.floor > uint64(len(in.messages)) {
		maps.DeleteFunc(in.messages, forget)
	} else {
		for id := in.floor; id < floor; id++ {
			if a, known := in.messages[id]; known && forget(id, a) {
				delete(in.messages, id)
			}
		}
	}
	in.floor = floor
}
