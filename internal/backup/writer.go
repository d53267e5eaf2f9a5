package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/lanternfield/ringcohort"
)

// writer is one pass of an import over its file.
type writer struct {
	Import
	flight   flight
	total    int
	makeRoom bool
	// window has the small entries that wait to be sorted into batches.
	window []*entry
	weight int64

	mu    sync.Mutex
	fates map[string]fate
	// unsettled are the entries of batches that failed.
	unsettled []*entry
	// full cancels no other write, which could then land during the next pass.
	full error
}

// writeAll restores the keys that have no fate yet. To make room, it takes only those that exist, and passes
// over any that does not fit: what the later lines shrink may be what an earlier one needs.
func (m Import) writeAll(ctx context.Context, file io.ReadSeeker, total int, fates map[string]fate, makeRoom bool) error {
	w := &writer{Import: m, total: total, makeRoom: makeRoom, fates: fates}
	w.flight, ctx = newFlight(ctx)
	_, err := eachRecord(ctx, file, func(line int, key string, want ringcohort.Result) error {
		w.take(ctx, &entry{line, key, want})
		return w.stopped(ctx)
	})
	if err == nil {
		w.startWindow(ctx)
		w.flight.drain(ctx)
		w.startUnsettled(ctx)
		err = w.stopped(ctx)
	}
	failed := w.flight.Wait()
	return cmp.Or(failed, w.full, err)
}

func (w *writer) stopped(ctx context.Context) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return cmp.Or(w.full, interrupted(ctx))
}

func (w *writer) take(ctx context.Context, e *entry) {
	w.mu.Lock()
	_, done := w.fates[e.key]
	w.mu.Unlock()
	switch {
	case done:
	case w.arcs == nil || w.makeRoom || !e.small():
		w.startAlone(ctx, e)
	default:
		if w.window, w.weight = append(w.window, e), w.weight+e.weight(); w.weight >= windowWeight {
			w.startWindow(ctx)
		}
	}
}

func (w *writer) startWindow(ctx context.Context) {
	for _, batch := range w.batches(ctx, w.window) {
		if w.startUnsettled(ctx); w.stopped(ctx) != nil {
			break
		}
		if len(batch) == 1 {
			w.startAlone(ctx, batch[0])
			continue
		}
		w.throttle.start(ctx, w.flight, batch, func(batch []*entry) error {
			fates, err := w.restoreBatch(ctx, batch)
			w.mu.Lock()
			defer w.mu.Unlock()
			if err == nil && fates == nil {
				w.unsettled = append(w.unsettled, batch...)
			}
			return w.settle(batch, fates, err)
		})
	}
	w.window, w.weight = nil, 0
}

func (w *writer) startUnsettled(ctx context.Context) {
	w.mu.Lock()
	entries := w.unsettled
	w.unsettled = nil
	w.mu.Unlock()
	for _, e := range entries {
		if w.stopped(ctx) == nil {
			w.startAlone(ctx, e)
		}
	}
}

func (w *writer) startAlone(ctx context.Context, e *entry) {
	w.flight.start(ctx, bytesOf(e.want), func() error {
		var outcome fate
		err := untilStill(e.key, func() (err error) {
			outcome, err = w.restore(ctx, e.key, e.want, w.makeRoom)
			return err
		})
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.settle([]*entry{e}, []fate{outcome}, err)
	})
}

// settle needs the lock.
func (w *writer) settle(entries []*entry, fates []fate, err error) error {
	if err != nil {
		err = fmt.Errorf("stopped at line %d; run the same import again to carry on: %w", entries[0].line, err)
		if !errors.Is(err, ringcohort.ErrFull) {
			return err
		}
		if !w.makeRoom {
			w.full = err
		}
		return nil
	}
	for i, fate := range fates {
		if fate != absent {
			w.fates[entries[i].key] = fate
		}
	}
	w.Progress(len(w.fates), w.total)
	return nil
}
