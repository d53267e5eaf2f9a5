package client

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/lanternfield/ringcohort/internal/commit"
	"github.com/lanternfield/ringcohort/internal/courier"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// ErrPinLost, as an Error's Cause, means that an arc has given up a pinned state.
var ErrPinLost = errors.New("the pinned state is gone")

// Pin is what a reader knows of its wire.Pin in one arc.
type Pin struct {
	Arc       ring.Arc
	ID, Stamp uint64
	Phase     wire.PinPhase
	// Name is a key in the arc, by which steps find it.
	Name wire.Name
}

// Pins has one for each arc that is read, in the ring's order.
type Pins []Pin

// At is the pin of the arc that holds a position. If none does, it is another, which that arc will call lost.
func (pins Pins) At(p ring.Position) *Pin {
	return &pins[sort.Search(len(pins)-1, func(i int) bool { return pins[i].Arc.Last() >= p })]
}

func (pins Pins) label(p ring.Position) []byte {
	if pins == nil {
		return nil
	}
	pin := pins.At(p)
	return txn.PinLabel(pin.ID, pin.Stamp)
}

func pinLost(op *wire.Op, d courier.Delivery) bool {
	return op.Label != nil && len(d.Answer.Ops) != 1
}

func errPinLost(arc ring.Arc) *Error {
	err := Errorf(CodeUnavailable, "arc %v gave up the pinned state: more changed than the app's quota there has room to keep, "+
		"the arc split, or the reading took over 90 minutes", arc)
	err.Cause = ErrPinLost
	return err
}

// ArcToPin finds the arc that holds a group now, or with none, a position. It fails if this client's card allows no pins.
func (c *Client) ArcToPin(group string, at ring.Position, timeout time.Duration, done func(ring.Arc, error)) (cancel func()) {
	if err := c.permit("a snapshot of the whole app", wire.ID{}, false); err != nil {
		return later(c, done, err)
	}
	if device := c.grant.Device; device != nil && device.ReadOnly && !device.Snapshots {
		return later(c, done, Errorf(CodeDenied, "this device may only read: make one for exports with `ringcohort device --backup`"))
	}
	if group != "" {
		at = c.Position(group)
	}
	return c.ArcAt(at, timeout, done)
}

// App is the id of the client's app. It may be called from any goroutine.
func (c *Client) App() wire.ID { return c.grant.Card.App }

// NewRand seeds a generator for another goroutine from the host's, so that a simulated run can be played again.
func (c *Client) NewRand(done func(*rand.Rand, error)) (cancel func()) {
	random := rand.New(rand.NewPCG(c.host.Rand().Uint64(), c.host.Rand().Uint64()))
	return c.host.After(0, func() { done(random, nil) }).Stop
}

// MovePin asks an arc to take a pin towards a phase, and gives the pin as it then is. It has ended
// if the arc has split, or has fixed another state than before. amount is the wire.OpPin's.
func (c *Client) MovePin(pin Pin, want wire.PinPhase, amount int64, timeout time.Duration, done func(Pin, error)) (cancel func()) {
	op := wire.Op{Kind: wire.OpPin, Name: pin.Name, Item: pin.ID, Limit: uint32(want), Amount: amount}
	failed := func(_ Pin, err error) { done(pin, err) }
	return afterEarlierWrites(c, op, timeout, failed, func(left time.Duration) func() { return c.movePin(pin, op, left, done) })
}

func (c *Client) movePin(pin Pin, op wire.Op, timeout time.Duration, done func(Pin, error)) (cancel func()) {
	call := commit.CallNow(c.host)
	call.NewID = true
	return c.driver.RunSince(call, host.NewID(c.host), nil, []wire.Op{op}, timeout, func(outcome commit.Outcome) {
		if outcome.Code != commit.Committed {
			done(pin, c.keylessFailure(outcome))
			return
		}
		got := &outcome.Results[0]
		if pin.Phase = wire.PinPhase(got.Number); got.Item != uint64(pin.Arc.Depth) || pin.Stamp != 0 && got.Version != pin.Stamp {
			pin.Phase = wire.PinEnded
		}
		pin.Stamp = got.Version
		done(pin, nil)
	})
}

// GetPinned reads a key as some pins keep it, or the page of its list that follows an item.
func (c *Client) GetPinned(pins Pins, key string, after uint64, timeout time.Duration, done func(Result, error)) (cancel func()) {
	return c.ReadPinned(pins, []Op{{Kind: OpGet, Key: key, Item: after, Limit: txn.MaxPage}}, timeout, func(results []Result, err error) {
		done(append(results, Result{})[0], err)
	})
}

// ReadPinned runs some gets of one group on the state that some pins keep.
func (c *Client) ReadPinned(pins Pins, gets []Op, timeout time.Duration, done func([]Result, error)) (cancel func()) {
	r := &request{client: c}
	for i := range gets {
		r.ops = append(r.ops, c.sealOp(&gets[i]))
		if err := cmp.Or(checkKey(gets[i].Key), c.permit(gets[i].Key, r.ops[i].Name.Group, false)); err != nil {
			return later(c, done, err)
		}
	}
	at := r.ops[0].Name.Position(c.keys.app)
	r.ops[0].Label = pins.label(at)
	return within(c, timeout,
		func(answered func(courier.Delivery)) *courier.Errand {
			return c.courier.Read(at, wire.Query{App: c.keys.app, Ops: r.ops}, answered)
		},
		func(d courier.Delivery) (results []Result, _ error) {
			if len(d.Answer.Ops) != len(r.ops) {
				return nil, errPinLost(d.Cohort.Arc.Arc)
			}
			for i := range r.ops {
				result, err := r.open(i, &d.Answer.Ops[i])
				if err != nil {
					return nil, err
				}
				results = append(results, result)
			}
			return results, nil
		}, done)
}
