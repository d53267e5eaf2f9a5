package txn

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An import must not delete an app's keys and then find the holders full. So it first reserves a level in each arc.
// The app may grow to that level even in a full arc, and holders count it as stored whether the app has reached it or not.
// Whatever the app deletes below it therefore stays its own, and no write needs to say what it draws.
//
// Holders have little to spare when they say that they are full. So more than one write's worth is only asked for at
// first, which counts as stored too. It is granted if the arc is still not full once they have had time to look.
//
// A reservation names the run that has it, and that run's writes check this. A later run takes it over, which stops the earlier.
// See models/reserve.pml and journal/holding-room.md.

const (
	// Ripening outlasts an idle holder's sleep, and the way of its word to the coordinator.
	Ripening = 30 * time.Second
	// ReservationLife is how long one lasts after its last step, and askLife how long an ask does.
	ReservationLife = 24 * time.Hour
	askLife         = 4 * Ripening
	// A full arc raises a level by spareBytes at most, for the records of an import's loans.
	spareBytes = 256 << 10
	// maxReservations is for each arc, and maxLevel for each stretch.
	maxReservations = 256
	maxLevel        = 1 << 50
)

// TakenOver is the text of a failed wire.CheckReserved.
const TakenOver = "another import of the app has taken over from this one"

var tooManyReservations = failure{wire.VerdictFull, "too many apps' imports have reserved room in the arc: try again later"}

// Reserve is the op of one step. It needs a transaction of its own. levels, if there are any, are for an arc of that depth.
func Reserve(in wire.Name, step wire.ReserveStep, run uint64, depth uint8, levels *wire.Levels) wire.Op {
	op := wire.Op{Kind: wire.OpReserve, Name: in, Limit: uint32(step), Item: run, Amount: int64(depth)}
	if levels != nil {
		op.Label = wire.Append(nil, levels)
	}
	return op
}

func isReserve(t *wire.Txn) bool {
	if len(t.Checks) > 0 || len(t.Ops) != 1 || t.Ops[0].Kind != wire.OpReserve {
		return false
	}
	_, valid := levelsOf(&t.Ops[0])
	return valid
}

func levelsOf(op *wire.Op) (levels wire.Levels, valid bool) {
	if len(op.Label) > 0 && wire.Parse(op.Label, &levels) != nil {
		return wire.Levels{}, false
	}
	return levels, !slices.ContainsFunc(levels[:], func(bytes int64) bool { return bytes < 0 || bytes > maxLevel })
}

// reservations is a working copy of an arc's. Each half has the whole record, so that a split leaves it to both.
type reservations struct {
	wire.Reservations
	dirty bool
}

func reservationsKey(half ring.Arc) []byte { return spaceUpkeep.key(half.Start, wire.ID{'r'}) }

// loadReservations leaves out what has lapsed. Of a parent's levels it takes the arc's own stretches, and halves each.
func loadReservations(state kv.Reader, arc ring.Arc, now wire.Time) (all reservations) {
	value := state.Get(reservationsKey(arc))
	if value == nil {
		return all
	}
	decode(value, &all.Reservations)
	count, inherited := len(all.List), all.Depth != arc.Depth
	all.List = slices.DeleteFunc(all.List, func(r wire.Reservation) bool { return now > r.Renewed.Add(ReservationLife) })
	all.dirty = inherited || len(all.List) < count
	for i := range all.List {
		r := &all.List[i]
		if inherited {
			parent, first := r.Levels, wire.StretchOf(ring.ArcAt(arc.Start, all.Depth), arc.Start)
			for j := range r.Levels {
				r.Levels[j] = (parent[first+j/2] + 1) / 2
			}
		}
		if r.Renewed > now.Add(MaxSkew) { // time has gone back
			r.Renewed, r.Since, all.dirty = now, now, true
		}
		if inherited || now > r.Since.Add(askLife) {
			all.dropAsk(r)
		}
	}
	return all
}

func (all *reservations) dropAsk(r *wire.Reservation) {
	if r.Asked.Sum() > 0 {
		r.Asked, all.dirty = wire.Levels{}, true
	}
}

func (all *reservations) of(app wire.ID) *wire.Reservation {
	if i := slices.IndexFunc(all.List, func(r wire.Reservation) bool { return r.App == app }); i >= 0 {
		return &all.List[i]
	}
	return nil
}

// level is what an app has been granted, and claim what counts against holders and loans.
func (all *reservations) level(app wire.ID) int64 {
	if r := all.of(app); r != nil {
		return r.Levels.Sum()
	}
	return 0
}

func (all *reservations) claim(app wire.ID) int64 {
	if r := all.of(app); r != nil {
		return max(r.Levels.Sum(), r.Asked.Sum())
	}
	return 0
}

func (b *block) openReservations() {
	b.reserved = loadReservations(b.layer.Layer, b.Arc, b.Time)
	for i := 0; b.Full && i < len(b.reserved.List); i++ {
		b.reserved.dropAsk(&b.reserved.List[i])
	}
}

func (b *block) saveReservations() {
	if !b.reserved.dirty {
		return
	}
	var value []byte
	if b.reserved.Depth = b.Arc.Depth; len(b.reserved.List) > 0 {
		value = b.encode(&b.reserved.Reservations)
	}
	for _, half := range b.Arc.Halves() {
		key := reservationsKey(half)
		b.set(key, storedBytes(key, b.layer.Layer.Get(key)), value)
	}
}

// halvesKeepReservations is false until the first block after a split.
func halvesKeepReservations(state kv.Reader, arc ring.Arc) bool {
	return state.Get(reservationsKey(arc)) == nil || state.Get(reservationsKey(arc.Halves()[1])) != nil
}

// Reserved is the room that an arc's apps have reserved or asked for, beyond what they store.
func Reserved(state kv.Reader, arc ring.Arc, now wire.Time) (bytes uint64) {
	defer Blame(arc)
	b := &block{Context: Context{Arc: arc}, layer: meter{Layer: kv.NewLayer(state)}, reserved: loadReservations(state, arc, now)}
	if len(b.reserved.List) > 0 {
		b.recount, _ = loadRecount(state, arc)
	}
	for _, r := range b.reserved.List {
		bytes += uint64(max(b.reserved.claim(r.App)-b.usageOf(r.App).used(), 0))
	}
	return bytes
}

// reserve takes one step. It is remembered as any write is, so nobody can play it again.
func (p *part) reserve() {
	op, u := &p.txn.Ops[0], p.usageOf(p.txn.App)
	step, r := wire.ReserveStep(op.Limit), p.reserved.of(p.txn.App)
	var found uint64
	if r != nil {
		found = r.Run
	}
	ends, makes := step == wire.ReserveEnd && r != nil && found == op.Item, r == nil && (step == wire.ReserveJoin || step == wire.ReserveTake)
	failed := p.roomFor(0, memoBytes, reliefOverdraft)
	switch {
	case ends:
		p.setLevel(u, 0)
		p.reserved.List, failed = slices.DeleteFunc(p.reserved.List, func(r wire.Reservation) bool { return r.App == p.txn.App }), failure{}
	case failed.verdict != 0:
	case makes && len(p.reserved.List) >= maxReservations:
		failed = tooManyReservations
	case makes:
		p.reserved.List = append(p.reserved.List, wire.Reservation{App: p.txn.App, Run: op.Item, Renewed: p.Time})
	case r != nil && step == wire.ReserveTake:
		r.Run, r.Renewed = op.Item, p.Time
	case r != nil && step == wire.ReserveKeep:
		if failed = p.raise(r, u, op); failed.verdict == 0 {
			r.Renewed = p.Time
		}
	}
	if failed.verdict != 0 {
		p.refuse(failed)
		return
	}
	p.reserved.dirty = true
	p.result.Verdict = wire.VerdictCommitted
	p.result.Ops = []wire.OpResult{{Version: found, Number: u.level, Item: uint64(p.Arc.Depth), More: p.reserved.claim(p.txn.App) > u.level}}
	p.rememberYes(p.nextStamp(), "", 0)
	p.stamps++
}

// raise grants or notes the levels that an op asks for, and grants an ask that is ripe. It never lowers them.
func (p *part) raise(r *wire.Reservation, u *usage, op *wire.Op) failure {
	want, _ := levelsOf(op)
	ripe := r.Asked.Sum() > 0 && p.Time >= r.Since.Add(Ripening)
	if ripe && len(op.Label) == 0 {
		want = r.Asked
	}
	more := want.Sum() - max(u.level, u.used())
	switch {
	case want.Sum() <= u.level || op.Amount != int64(p.Arc.Depth):
		return failure{}
	case more <= 0, ripe && want == r.Asked:
	case p.Full && u.overhead.Overdraft+more > spareBytes && !p.mayUseReserve(u, more):
		return arcFull
	case p.allowance() > 0 && want.Sum() > p.mostReserved(p.allowance()):
		p.needs = want.Sum() - p.mostReserved(u.keyBytes())
		return quotaUsed
	case !p.Full && want.Sum()-u.used() > writeOverdraft:
		r.Asked, r.Since = want, p.Time
		return failure{}
	}
	r.Levels, r.Asked = want, wire.Levels{}
	p.setLevel(u, want.Sum())
	return failure{}
}

// mostReserved bounds a level by the app's room in the arc, so that its levels add up to about twice its quota at most.
// They may pass that room, since the loans that a file needs can wait for what its import deletes elsewhere.
func (p *part) mostReserved(allowance int64) int64 {
	return allowance + min(p.ownShare(), 1<<61) + writeOverdraft
}

// setLevel counts the change as a full arc does a write.
func (b *block) setLevel(u *usage, level int64) {
	growth := max(u.used(), level) - max(u.used(), u.level)
	u.level, u.record.dirty = level, true
	u.overhead.Overdraft += growth
	b.upkeep.Spent += growth
}

func (u *usage) used() int64 { return u.keyBytes() + u.overhead.Bytes }

// pastLevel is the part of a growth from some bytes that no reservation covers.
func (u *usage) pastLevel(from, growth int64) int64 {
	if u.level == 0 {
		return growth
	}
	return max(from+growth, u.level) - max(from, u.level)
}

func (p *part) isReservedBy(run uint64) bool {
	r := p.reserved.of(p.txn.App)
	return r != nil && r.Run == run
}
