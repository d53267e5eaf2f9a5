package txn

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// marker stands for an intent whose request is stored at another position.
var marker = []byte{0}

func isMarker(value []byte) bool { return len(value) == len(marker) }

// lockBytes is what a lock adds to a key, even an absent one.
const lockBytes = 160

// placeIntent locks the keys, and stores the signed request so that anyone can finish it. Each
// half of the arc that has keys gets a copy, so that the arc can split meanwhile. It gives the memos' Charged.
//
// One that cannot commit may have ops that were never judged. So it holds no amounts in escrow, and no room for writes.
func (p *part) placeIntent(mayCommit bool) (charged int64) {
	for i := range p.cells {
		if want := &p.cells[i].want; !mayCommit {
			want.Delta, want.Low, want.High = 0, math.MinInt64, math.MaxInt64
		}
		p.cells[i].lock(p.nextStamp())
	}
	p.saveCells()
	signed := p.entry.Signed
	signed.Txns, signed.Words = []wire.Txn{*p.txn}, nil // a block pools its entries' words
	request := p.encode(&signed)
	var copied [2]bool
	stored := 0
	for i := range p.memos {
		at, value := p.memos[i].at, marker
		if half := halfOf(p.Arc, at); !copied[half] {
			copied[half], value = true, request
		}
		key := intentKey(at, p.txn.Deadline, p.body)
		p.layer.Create(key, value) // an attempt gets only one yes
		p.count(key, storedBytes(key, value))
		stored += storedBytes(key, value)
	}
	charged = p.chargeIntent(stored, +1)
	p.chargeSender(charged, 0)
	if mayCommit {
		p.reserveRoom(+1)
	}
	if !p.txn.Acting.ByMember() {
		return 0
	}
	return charged
}

// intentBytes is about what placeIntent would store.
func (p *part) intentBytes() int {
	var copies [2]int
	for i := range p.memos {
		copies[halfOf(p.Arc, p.memos[i].at)] = headerBytes(p.entry) + p.txn.Msgsize()
	}
	return copies[0] + copies[1] + len(p.cells)*lockBytes
}

// chargeIntent counts an intent against its app.
func (p *part) chargeIntent(stored int, sign int64) (bytes int64) {
	bytes = sign * int64(stored+len(p.cells)*lockBytes)
	p.chargeOverhead(p.txn.App, bytes)
	p.countBorrowing(sign)
	return bytes
}

// reserveRoom keeps room for the most that an intent can write.
func (p *part) reserveRoom(sign int64) {
	for j, i := range p.opCells {
		if op := &p.txn.Ops[j]; i >= 0 && op.Kind != wire.OpGet {
			p.usageOf(p.txn.App).overhead.Reserved += sign * (int64(keyOverhead+len(op.Label)+1) + sizeOfItem(op.Value))
		}
	}
}

func (p *part) liftIntent() {
	for i := range p.cells {
		p.cells[i].unlock()
	}
	stored := 0
	for i := range p.memos {
		key := intentKey(p.memos[i].at, p.txn.Deadline, p.body)
		bytes := storedBytes(key, p.layer.Get(key))
		p.set(key, bytes, nil)
		stored += bytes
	}
	p.chargeSender(cmp.Or(-p.memos[0].Charged, p.chargeIntent(stored, -1)), 0) // a split may have left less of it here
	if voted, _ := p.memos[0].vote(); voted.Yes() {
		p.reserveRoom(-1)
	}
}

func halfOf(arc ring.Arc, p ring.Position) int {
	if p >= arc.Centre() {
		return 1
	}
	return 0
}

func bodyOfIntent(key []byte) wire.Hash { return wire.Hash(key[prefixBytes+8:]) }

// holdsRequests reports whether an arc has a copy of the request of each of its intents.
func holdsRequests(state kv.Reader, arc ring.Arc) bool {
	all, copied := map[wire.Hash]bool{}, map[wire.Hash]bool{}
	state.Scan(spaceIntent.in(arc), func(key, value []byte) bool {
		all[bodyOfIntent(key)] = true
		if !isMarker(value) {
			copied[bodyOfIntent(key)] = true
		}
		return true
	})
	return len(all) == len(copied)
}

// Intents visits an arc's unresolved requests from cursor on, some more than once, until visit
// returns false. It returns where that happened, or nil at the end.
func Intents(state kv.Reader, arc ring.Arc, cursor []byte, visit func(body wire.Hash, request func() wire.Signed) bool) (next []byte) {
	defer Blame(arc)
	state.Scan(spaceIntent.from(arc, cursor), func(key, value []byte) bool {
		request := func() (signed wire.Signed) {
			decode(value, &signed)
			if len(signed.Txns) != 1 || countKeys(&signed.Txns[0]) > MaxKeys {
				panic(badRecord{errors.New("an intent's request is malformed")})
			}
			return signed
		}
		if !isMarker(value) && !visit(bodyOfIntent(key), request) {
			next = key
		}
		return next == nil
	})
	return next
}

// findHorizon is the latest deadline up to which no attempt has, or can ever place, an intent here.
// It is 0 while the intents are too large to go through.
func (b *block) findHorizon() wire.Time {
	if b.horizon != nil {
		return *b.horizon
	}
	horizon, start := b.upkeep.Settled-1, b.layer.work
	b.layer.Scan(spaceIntent.in(b.Arc), func(key, _ []byte) bool {
		horizon = min(horizon, wire.Time(binary.BigEndian.Uint64(key[prefixBytes:]))-1)
		if b.cutShort(start) {
			horizon = 0
			return false
		}
		return true
	})
	b.horizon = &horizon
	return horizon
}
