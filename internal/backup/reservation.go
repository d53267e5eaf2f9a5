package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/nap"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Before an import replaces or deletes anything, each arc promises it room for what the app will have there: see txn/reservation.go.
// Replace takes the app's reservation over, which stops any earlier run. Overwrite only adds to it, so that several can run at once.

const (
	// slackBytes is for the records of loans, and for writes across arcs that have yet to be applied.
	slackBytes = 64 << 10
	// writeBytes is what an arc may take to remember the write of one key.
	writeBytes = 256
	// ripePolls bounds the asking after a ripening, for an arc whose time runs slow.
	ripePolls = 60
)

var (
	errTakenOver = errors.New(txn.TakenOver)
	errArcSplit  = errors.New("arcs keep splitting")
)

// reservation is one run's hold on the app's room.
type reservation struct {
	ring snapshot.Client
	// run begins with the file's checksum, so that a rerun knows its own.
	run      uint64
	replaces bool
	ripening func()
	// begun is whether any step was sent. inherited is whether another run had one first, and resumed whether that was of this file.
	begun, inherited, resumed atomic.Bool
	// held is set once writes must name the run.
	held atomic.Bool
}

func newReservation(ring snapshot.Client, file checksum, replaces bool) *reservation {
	r := &reservation{ring: ring, run: uint64(file)<<32 | 1, replaces: replaces}
	if replaces {
		r.run += 1 + uint64(rand.Uint32()>>1)
	}
	return r
}

func (r *reservation) step(ctx context.Context, span ring.Arc, step wire.ReserveStep, levels *wire.Levels) (client.Reservation, error) {
	got, err := snapshot.Reserve(ctx, r.ring, span, step, r.run, levels)
	if (step == wire.ReserveTake || step == wire.ReserveJoin) && got.Found != 0 && (got.Found != r.run || !r.replaces) {
		r.inherited.Store(true)
		r.resumed.CompareAndSwap(false, got.Found>>32 == r.run>>32)
	}
	if err == nil && step == wire.ReserveKeep && r.replaces && got.Found != r.run {
		err = errTakenOver
	}
	return got, err
}

func (r *reservation) everywhere(ctx context.Context, step wire.ReserveStep) error {
	return snapshot.EachArc(ctx, func(ctx context.Context, span ring.Arc) (uint8, error) {
		got, err := r.step(ctx, span, step, nil)
		return got.Depth, err
	})
}

// take comes before the app is measured, so that no earlier run changes it afterwards. A run takes only once, or it could
// wake from a pause and undo a later one. One that only empties the app goes on even if there is no room for this.
func (r *reservation) take(ctx context.Context, empties bool) error {
	r.begun.Store(true)
	err := r.everywhere(ctx, wire.ReserveTake)
	if r.held.Store(err == nil); empties && errors.Is(err, ringcohort.ErrFull) {
		return nil
	}
	return err
}

// confirm comes before the first change, since a later run may have come and gone while this one was still taking other arcs.
func (r *reservation) confirm(ctx context.Context) error {
	if !r.held.Load() {
		return nil
	}
	return r.everywhere(ctx, wire.ReserveKeep)
}

// raise gets every arc's promise. The arcs that need time to give one take it together.
func (r *reservation) raise(ctx context.Context, loads []arcLoad) error {
	r.begun.Store(true)
	all, ctx := errgroup.WithContext(ctx)
	slots := make(chan struct{}, workers)
	for i := range loads {
		all.Go(func() error {
			return r.raiseIn(ctx, &loads[i], func(step wire.ReserveStep, levels *wire.Levels) (client.Reservation, error) {
				slots <- struct{}{}
				defer func() { <-slots }()
				got, err := r.step(ctx, loads[i].Arc, step, levels)
				if err == nil && got.Depth != loads[i].Arc.Depth {
					err = errArcSplit
				}
				return got, err
			})
		})
	}
	return all.Wait()
}

// raiseIn asks first for room to remember the import's writes too, then for all that the app has now, and then for no more than
// its keys need. With less than the first, an import in a full arc may have to wait until earlier writes are forgotten.
func (r *reservation) raiseIn(ctx context.Context, l *arcLoad, step func(wire.ReserveStep, *wire.Levels) (client.Reservation, error)) (err error) {
	need, used := l.file.Sum()+l.lasting(), int64(l.UsedBytes+l.OverheadBytes)
	if !r.replaces {
		joined, err := step(wire.ReserveJoin, nil)
		if err != nil {
			return err
		}
		if joined.Found>>32 != r.run>>32 { // the other run keeps what it has yet to draw
			need += max(joined.Level-used, 0)
		}
	}
	if l.file.Sum() == 0 {
		return nil
	}
	least := need + slackBytes
	ample := least + int64(l.OverheadBytes) + l.writes*writeBytes
	asks := []int64{ample, max(min(ample, used), least), least}
	if r.resumed.Load() { // its first run has had the slack
		asks = append(asks, need)
	}
	for i, bytes := range asks {
		if i > 0 && bytes == asks[i-1] {
			continue
		}
		var got client.Reservation
		got, err = step(wire.ReserveKeep, l.levels(bytes))
		if got.Asking && r.ripening != nil {
			r.ripening()
		}
		for polls := 0; err == nil && got.Level < bytes && got.Asking && polls < ripePolls; polls++ {
			if !nap.Pause(ctx, max(txn.Ripening*time.Duration(1-polls), time.Second)) {
				return interrupted(ctx)
			}
			got, err = step(wire.ReserveKeep, nil)
		}
		if err == nil && got.Level >= bytes || err != nil && !errors.Is(err, ringcohort.ErrFull) {
			return err
		}
	}
	if err != nil && !txn.FullHolders(err.Error()) {
		return fmt.Errorf("could not reserve %d bytes in arc %v: %w", need, l.Arc, err)
	}
	return txnjson.Errorf("full", "the holders of arc %v have no room for all that the file needs: "+
		"add capacity, or first delete keys that the app can do without", l.Arc)
}

// levels add up to some bytes. What is not known to lie in one stretch is spread over them all.
func (l *arcLoad) levels(bytes int64) *wire.Levels {
	levels := l.file
	for i := range levels {
		levels[i] += min(l.staying[i], bytes-levels.Sum())
	}
	for i := range levels {
		levels[i] += (bytes - levels.Sum()) / int64(len(levels)-i)
	}
	return &levels
}

// keep renews it until ctx ends. An arc that misses one turn has many more.
func (r *reservation) keep(ctx context.Context) {
	for nap.Pause(ctx, txn.ReservationLife/24) {
		if r.begun.Load() {
			_ = r.everywhere(ctx, wire.ReserveKeep)
		}
	}
}

// end gives the room back, unless the app is left part way. An arc that misses that lets it lapse.
func (r *reservation) end(ctx context.Context, finished, changed bool) {
	if r.begun.Load() && (finished || !changed && !r.inherited.Load()) {
		_ = r.everywhere(context.WithoutCancel(ctx), wire.ReserveEnd)
	}
}

// fenced is a Client whose writes fail once another run has taken the reservation over.
type fenced struct {
	Client
	*reservation
}

func (c fenced) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	if c.held.Load() {
		t = client.AsRun(t, c.run)
	}
	reply, err := c.Client.Do(ctx, t)
	if errors.Is(err, ringcohort.ErrCheckFailed) && strings.Contains(err.Error(), txn.TakenOver) {
		err = errTakenOver
	}
	return reply, err
}
