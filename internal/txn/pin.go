package txn

import (
	"slices"
	"time"

	"github.com/lanternfield/ringcohort/internal/kv"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A reader pins a whole app at one instant in two steps. It has every arc hold the app's new writes
// back, and each fixes its state once the app has no writing intent left there. When all have, it
// releases them. A pin is released only if no write has passed it, so between the last fixing and the
// first release every arc had its pinned state, and no transaction was under way. No clock is part of
// that: time only ends the holds and pins of a reader that has gone.
//
// Pins with no hold would need arcs to agree on which side of them each transaction falls, and could
// still have one write and miss another that had ended before it began.

const (
	// MaxHold bounds how long a pin holds writes back, and maxPinLife how long it can be read.
	MaxHold    = 30 * time.Second
	maxPinLife = 90 * time.Minute
	// stillBlocks ends a hold while the arc's time stands still.
	stillBlocks = 64
	// maxPins is for each app in an arc, ended ones included until they are swept.
	maxPins = 4
)

func isPin(t *wire.Txn) bool {
	return len(t.Checks) == 0 && len(t.Ops) == 1 && t.Ops[0].Kind == wire.OpPin
}

// pins is a working copy of an app's wire.Pins.
type pins struct {
	wire.Pins
	app    wire.ID
	stored int
}

func loadPins(state kv.Reader, arc ring.Arc, app wire.ID) *pins {
	all, key := &pins{app: app}, pinsKey(arc, app)
	value := state.Get(key)
	decode(value, &all.Pins)
	all.stored = storedBytes(key, value)
	for i := range all.List {
		if pin := &all.List[i]; pin.Depth != arc.Depth {
			pin.Phase = wire.PinEnded
		}
	}
	return all
}

func (all *pins) find(id uint64) *wire.Pin {
	if i := slices.IndexFunc(all.List, func(pin wire.Pin) bool { return pin.ID == id }); i >= 0 {
		return &all.List[i]
	}
	return nil
}

func ended(pin wire.Pin) bool { return pin.Phase == wire.PinEnded }

// pinsOf reads past the meter, as usageOf does.
func (b *block) pinsOf(app wire.ID) *pins {
	if all := b.pinsByApp.get(app); all != nil {
		return all
	}
	return b.pinsByApp.add(app, loadPins(b.layer.Layer, b.Arc, app))
}

func (b *block) savePins(all *pins) {
	var value []byte
	if len(all.List) > 0 {
		value = b.encode(&all.Pins)
	}
	key := pinsKey(b.Arc, all.app)
	b.set(key, all.stored, value)
	b.chargeOverhead(all.app, int64(storedBytes(key, value)-all.stored))
	all.stored = storedBytes(key, value)
}

func (b *block) endPin(pin *wire.Pin) {
	if !ended(*pin) {
		pin.Phase, b.Tally.Debt = wire.PinEnded, max(b.Tally.Debt, sweepSteps)
	}
}

func (b *block) holds(pin wire.Pin) bool { return holdsAt(pin, b.Time, b.Height, b.timeline.stands) }

// holds foresees what the next block would find.
func (v *View) holds(pin wire.Pin) bool {
	return holdsAt(pin, max(v.At.Time, v.At.Clocks.Slow), v.At.Height, v.At.Time > v.At.Clocks.Fast)
}

func holdsAt(pin wire.Pin, now wire.Time, height uint64, timeStands bool) bool {
	still := timeStands && height > pin.Height+stillBlocks
	return pin.Phase < wire.PinReleased && pin.Began <= now && now < pin.HoldEnds && !still
}

// heldBack reports whether a pin keeps the attempt from a yes for now.
func (p *part) heldBack() bool {
	return Writes(p.txn) && p.pinHolds(p.txn.App)
}

func (b *block) pinHolds(app wire.ID) bool { return slices.ContainsFunc(b.pinsOf(app).List, b.holds) }

// passPins ends the pins that were not released in time, since a write now gets a yes.
func (p *part) passPins() {
	if !Writes(p.txn) {
		return
	}
	all := p.pinsOf(p.txn.App)
	for i := range all.List {
		if pin := &all.List[i]; pin.Phase < wire.PinReleased {
			p.endPin(pin)
			p.savePins(all)
		}
	}
}

// movePin takes a pin as far as it can go towards the phase that is asked for. It is remembered as any
// write is, so nobody can play a hold again.
func (p *part) movePin() {
	op, all := &p.txn.Ops[0], p.pinsOf(p.txn.App)
	pin, want := all.find(op.Item), wire.PinPhase(op.Limit)
	ends := want == wire.PinEnded && pin != nil && !ended(*pin)
	if failed := p.roomFor(roomToPin(op), memoBytes, reliefOverdraft); failed.verdict != 0 && !ends {
		p.refuse(failed)
		return
	}
	if pin == nil && want == wire.PinHeld {
		pin = p.addPin(all, op)
	}
	held := pin != nil && p.holds(*pin)
	switch {
	case pin == nil && want == wire.PinHeld:
		pin = &wire.Pin{Phase: wire.PinDraining}
	case pin == nil:
		pin = &wire.Pin{Phase: wire.PinEnded}
	case ends:
		p.endPin(pin)
	case want == wire.PinHeld && pin.Phase == wire.PinDraining && p.drained(pin):
		pin.Phase, pin.Stamp = wire.PinHeld, p.nextStamp()
	case want == wire.PinReleased && pin.Phase == wire.PinHeld:
		pin.Phase = wire.PinReleased
	}
	if held && !p.holds(*pin) && p.onCredit() {
		p.spendCredit(p.Time - pin.HoldEnds)
	}
	p.savePins(all)
	p.result.Verdict = wire.VerdictCommitted
	p.result.Ops = []wire.OpResult{{Version: pin.Stamp, Number: int64(pin.Phase), Item: uint64(p.Arc.Depth)}}
	p.rememberYes(p.nextStamp(), "", 0)
	p.stamps++
}

// roomToPin is the bytes that a step asks room for. Its refusal has the sender borrow them.
func roomToPin(op *wire.Op) int64 {
	if op.Limit != 0 {
		return 0
	}
	return min(max(op.Amount, 0), maxKept)
}

// addPin ends the oldest pin if there are too many. The new one must then be asked for again, after a sweep.
func (p *part) addPin(all *pins, op *wire.Op) *wire.Pin {
	if len(all.List) >= maxPins {
		if !slices.ContainsFunc(all.List, ended) {
			if p.onCredit() { // a device that may not write ends nobody's snapshot
				return &wire.Pin{Phase: wire.PinEnded}
			}
			p.endPin(&all.List[0])
		}
		p.Tally.Debt = max(p.Tally.Debt, sweepSteps)
		return nil
	}
	hold := wire.Time(min(max(op.Amount, 0), MaxHold.Milliseconds()))
	if p.onCredit() && !p.spendCredit(hold) {
		return &wire.Pin{Phase: wire.PinEnded}
	}
	all.List = append(all.List, wire.Pin{
		ID: op.Item, Phase: wire.PinDraining, Depth: p.Arc.Depth, Began: p.Time, Height: p.Height,
		HoldEnds: p.Time + hold,
		Quota:    p.allowance(),
	})
	return &all.List[len(all.List)-1]
}

// drained reports whether the app is known to have no intent of a write in the arc. It goes on from
// where the last step stopped, since any new one would have ended the pin.
func (p *part) drained(pin *wire.Pin) bool {
	start := p.layer.work
	pin.Cursor = string(Intents(&p.layer, p.Arc, []byte(pin.Cursor), func(_ wire.Hash, request func() wire.Signed) bool {
		t := &request().Txns[0]
		return (t.App != p.txn.App || !Writes(t)) && !p.cutShort(start)
	}))
	return pin.Cursor == ""
}

// eachPins visits the pins of as many apps as one sweep looks at.
func eachPins(state kv.Reader, arc ring.Arc, visit func(app wire.ID)) {
	var apps []wire.ID
	scanSome(state, kv.Prefixed(pinsPrefix(arc)), maxSweepSteps, func(key, _ []byte) bool {
		apps = append(apps, idOf(key, 1))
		return true
	})
	for _, app := range apps {
		visit(app)
	}
}

// sweepPins ends the pins that are too old and deletes what ended ones kept. It reports whether none of that is left.
func (b *block) sweepPins() (done bool) {
	done, end := true, b.layer.work+sweepWork
	swept := func(app wire.ID, pin *wire.Pin) bool {
		if b.Time < pin.Began.Add(-MaxSkew) || b.Time > pin.Began.Add(maxPinLife) {
			b.endPin(pin)
		}
		gone := ended(*pin) && b.dropKept(app, pin, end)
		done = done && gone == ended(*pin)
		return gone
	}
	eachPins(b.layer.Layer, b.Arc, func(app wire.ID) {
		all := b.pinsOf(app)
		var left []wire.Pin
		for _, pin := range all.List {
			if !swept(app, &pin) {
				left = append(left, pin)
			}
		}
		if !slices.Equal(left, all.List) {
			all.List = left
			b.savePins(all)
		}
	})
	return done
}

// HasPins reports whether an arc has pins, which only a block can find too old.
func HasPins(state kv.Reader, arc ring.Arc) bool {
	return scanSome(state, kv.Prefixed(pinsPrefix(arc)), 0, nil) != nil
}

func hasEndedPins(state kv.Reader, arc ring.Arc) (found bool) {
	defer Blame(arc)
	eachPins(state, arc, func(app wire.ID) { found = found || slices.ContainsFunc(loadPins(state, arc, app).List, ended) })
	return found
}
