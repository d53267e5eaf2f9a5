// Package snapshot reads a whole app at one instant, for exports. See docs/design/snapshots.md.
package snapshot

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/host"
	"github.com/lanternfield/ringcohort/internal/nap"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	pinTries = 4
	// A first try may hold writes back for leastHold, beyond holdTrips times what it took to reach every arc.
	leastHold = 2 * time.Second
	holdTrips = 4
	// An arc that has lost a pin borrows firstRoom for the next, and then roomGrowth times as much each time.
	firstRoom  = 8 << 20
	roomGrowth = 6
	// arcsAtOnce keeps well within the Go client's links.
	arcsAtOnce = 512
	// An arc that waits for the app's intents is asked again after quickPoll at first, and slowPoll at most.
	quickPoll    = 50 * time.Millisecond
	slowPoll     = 500 * time.Millisecond
	unpinTimeout = host.RequestTimeout
)

// Reader is a whole app as it was at one instant.
type Reader interface {
	// Scan is the Go client's Scan of that instant.
	Scan(ctx context.Context, cursor string, limit int) (client.Page, error)
	// Get reads all that a key held. An absent key is no error.
	Get(ctx context.Context, key string) (client.Result, error)
}

// View calls read with the app's state at one instant, and returns its error. It first holds the
// app's writes back for a few round trips, so it needs a card that may write to the whole app.
// read is called again, with a later instant, if an arc gave the state up.
func View(ctx context.Context, c Client, read func(Reader) error) error {
	return Part{}.View(ctx, c, read)
}

// Gets runs some gets of one group.
type Gets = func(context.Context, ...client.Op) ([]client.Result, error)

// ViewByGets is View, for a reader that knows its keys.
func ViewByGets(ctx context.Context, c Client, read func(Gets) error) error {
	return View(ctx, c, func(r Reader) error {
		s, _ := r.(*snapshot)
		return read(func(ctx context.Context, gets ...client.Op) ([]client.Result, error) {
			return call(ctx, s.Source, func(timeout time.Duration, done func([]client.Result, error)) func() {
				return s.core.ReadPinned(s.pins, gets, timeout, done)
			})
		})
	})
}

// View holds only the part's arcs. Its Reader's Scan lists the Group, if there is one.
func (p Part) View(ctx context.Context, c Client, read func(Reader) error) (err error) {
	room := int64(firstRoom)
	for try := range pinTries {
		s := &snapshot{Source: c.source(), part: p}
		if err := s.findArcs(ctx); err != nil {
			return err
		}
		// This changes nothing, and shows that no hold will wait for an arc that is out.
		began := time.Now()
		if err := s.move(ctx, wire.PinEnded, 0); err != nil {
			return err
		}
		hold := min((leastHold+holdTrips*time.Since(began))<<try, txn.MaxHold)
		began = time.Now()
		err = s.pin(ctx, hold)
		held, again := time.Since(began), errors.Is(err, &client.Error{Code: client.CodeUnavailable})
		var lost client.Pins
		if err == nil {
			err = read(s)
			if again = errors.Is(err, client.ErrPinLost); again {
				lost = s.lost(ctx)
			}
		}
		s.unpin(ctx)
		if !again || try == pinTries-1 {
			break
		}
		for _, pin := range lost {
			_, _ = s.step(ctx, pin, 0, room) // whatever it has borrowed may be enough
		}
		if lost != nil {
			room *= roomGrowth
		}
		nap.Pause(ctx, held) // the writers' turn
	}
	return err
}

type snapshot struct {
	Source
	part Part
	pins client.Pins
}

func (s *snapshot) findArcs(ctx context.Context) error {
	random, err := call(ctx, s.Source, func(_ time.Duration, done func(*rand.Rand, error)) func() { return s.core.NewRand(done) })
	if err != nil {
		return err
	}
	arcs, err := s.arcs(ctx)
	if err != nil {
		return err
	}
	s.pins, err = namePins(ctx, arcs, s.core.App(), random)
	return err
}

// maxPinDepth is that of the narrowest arc whose name is found in seconds.
const maxPinDepth = 24

func namePins(ctx context.Context, arcs []ring.Arc, app wire.ID, random *rand.Rand) (pins client.Pins, err error) {
	for _, arc := range arcs {
		if arc.Depth > maxPinDepth {
			return nil, client.Errorf(client.CodeUnavailable, "arc %s has split too often for a snapshot, and may be captured: tell the stewards", arc)
		}
		pins = append(pins, client.Pin{Arc: arc, ID: random.Uint64()})
	}
	// Only a name leads to an arc. A ring of n even arcs takes about n ln n draws.
	for nameless := len(pins); nameless > 0 && ctx.Err() == nil; {
		var name wire.Name
		for i := range name.Group {
			name.Group[i] = byte(random.Uint32())
		}
		at := name.Position(app)
		if pin := pins.At(at); pin.Arc.Contains(at) && pin.Name == (wire.Name{}) {
			pin.Name, nameless = name, nameless-1
		}
	}
	return pins, nil
}

// pin releases no arc until all are held, which is what makes their states those of one instant.
func (s *snapshot) pin(ctx context.Context, hold time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, hold)
	defer cancel()
	if err := s.move(ctx, wire.PinHeld, hold); err != nil {
		return err
	}
	return s.move(ctx, wire.PinReleased, 0)
}

// unpin is tried even after an interrupt. An arc that misses it ends its pin in time.
func (s *snapshot) unpin(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unpinTimeout)
	defer cancel()
	_ = s.move(ctx, wire.PinEnded, 0)
}

// lost lists the pins that arcs have ended.
func (s *snapshot) lost(ctx context.Context) client.Pins {
	_ = s.move(ctx, wire.PinReleased, 0) // it fails for just those, and notes their phase
	return slices.DeleteFunc(slices.Clone(s.pins), func(pin client.Pin) bool { return pin.Phase != wire.PinEnded })
}

func (s *snapshot) step(ctx context.Context, pin client.Pin, want wire.PinPhase, amount int64) (client.Pin, error) {
	return call(ctx, s.Source, func(timeout time.Duration, done func(client.Pin, error)) func() {
		return s.core.MovePin(pin, want, amount, timeout, done)
	})
}

// move takes every arc's pin to a phase.
func (s *snapshot) move(ctx context.Context, want wire.PinPhase, hold time.Duration) error {
	var group errgroup.Group
	group.SetLimit(arcsAtOnce)
	for i := range s.pins {
		group.Go(func() error { return s.moveOne(ctx, &s.pins[i], want, hold) })
	}
	return group.Wait()
}

func (s *snapshot) moveOne(ctx context.Context, pin *client.Pin, want wire.PinPhase, hold time.Duration) error {
	for wait := quickPoll; ; wait = min(2*wait, slowPoll) {
		after, err := s.step(ctx, *pin, want, hold.Milliseconds())
		if err != nil || want == wire.PinEnded {
			return err
		}
		if *pin = after; pin.Phase == want {
			return nil
		}
		if nap.Pause(ctx, wait); pin.Phase != wire.PinDraining || ctx.Err() != nil {
			return client.Errorf(client.CodeUnavailable, "found no instant: arc %v split, the app's transactions there did not end in time, or backup devices have lately held its writes for too long; retry", pin.Arc)
		}
	}
}

func (s *snapshot) Scan(ctx context.Context, cursor string, limit int) (client.Page, error) {
	return call(ctx, s.Source, func(timeout time.Duration, done func(client.Page, error)) func() {
		if s.part.Group != "" {
			return s.core.ListPinned(s.pins, s.part.Group, cursor, limit, timeout, done)
		}
		return s.core.ScanPinned(s.pins, cursor, limit, timeout, done)
	})
}

func (s *snapshot) Get(ctx context.Context, key string) (client.Result, error) {
	page := func(after uint64) (client.Result, error) {
		return call(ctx, s.Source, func(timeout time.Duration, done func(client.Result, error)) func() {
			return s.core.GetPinned(s.pins, key, after, timeout, done)
		})
	}
	got, err := page(0)
	if err == nil {
		_, err = client.ReadOn(&got, got.Number, page)
	}
	return got, err
}
