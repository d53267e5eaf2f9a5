package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// writer is one pass of an import over its file.
type writer struct {
	Import
	batcher
	// settled are the records of members that are not written as other keys are.
	settled map[string]fate
	// makeRoom takes only keys that exist, and passes over any that does not fit: what the later lines shrink may be what an earlier one needs.
	makeRoom bool

	mu      sync.Mutex
	report  *Imported
	done    int
	refusal error
}

// writeAll restores the file's keys. If one finds no room, those that the app has are replaced first, since that may make some.
func (m Import) writeAll(ctx context.Context, settled map[string]fate, report *Imported) (err error) {
	pass := func(makeRoom bool) error {
		w := &writer{Import: m, settled: settled, makeRoom: makeRoom, report: report}
		w.batcher = batcher{stage: m.file, arcs: m.arcs, together: w.writeBatch, alone: w.writeOne}
		report.Unchanged, report.Kept, report.MoreKept = -report.Written, nil, 0 // it meets again what earlier passes wrote
		err := w.run(ctx)
		report.Unchanged = max(report.Unchanged, 0)
		return cmp.Or(err, w.refusal)
	}
	if err = pass(false); lacksRoom(err) && (m.Overwrite || m.Replace) {
		if err = pass(true); err == nil {
			err = pass(false)
		}
	}
	return err
}

// lacksRoom includes a group that is too large.
func lacksRoom(err error) bool {
	return errors.Is(err, ringcohort.ErrFull) || errors.Is(err, ringcohort.ErrTooLarge)
}

// load leaves out the settled.
func (w *writer) load(rows ...staged) (entries []*entry, err error) {
	for _, row := range rows {
		e, err := w.file.entry(row)
		if err != nil {
			return nil, err
		}
		if _, settled := w.settled[e.key]; !settled {
			entries = append(entries, e)
		}
	}
	return entries, nil
}

func (w *writer) writeOne(ctx context.Context, row staged) error {
	entries, err := w.load(row)
	if len(entries) == 0 {
		return err
	}
	var outcome fate
	err = untilStill(entries[0].key, func() (err error) {
		outcome, err = w.restore(ctx, entries[0].key, entries[0].want, w.makeRoom)
		return err
	})
	return w.settle(entries, []fate{outcome}, err)
}

// writeBatch reads nothing while the arc's keys have all been absent. Its checks hold only if these are too.
func (w *writer) writeBatch(ctx context.Context, in *lane, rows []staged) (bool, error) {
	batch, err := w.load(rows...)
	if len(batch) == 0 {
		return true, err
	}
	if absence := in.absence.Load(); absence != nil && !w.makeRoom {
		if settled, err := w.writeOver(ctx, batch, slices.Repeat([]ringcohort.Result{*absence}, len(batch))); settled {
			return true, err
		}
	}
	var read ringcohort.Txn
	for _, e := range batch {
		// A list that is longer than the file's differs from it.
		read.Ops = append(read.Ops, ringcohort.Op{Kind: ringcohort.OpGet, Key: e.key, Limit: len(e.want.Items) + 1, Mark: true})
	}
	in.absence.Store(nil)
	reply, err := w.impatient.Do(ctx, read)
	if err != nil {
		return false, nil //nolint:nilerr // a key that is unreadable, denied or too large must not stop the others
	}
	if first := reply.Results[0]; txn.DepthOfMark(first.Mark) == in.depth && !slices.ContainsFunc(reply.Results, func(r ringcohort.Result) bool { return r.Found }) {
		in.absence.Store(&first)
	}
	return w.writeOver(ctx, batch, reply.Results)
}

func (w *writer) writeOver(ctx context.Context, batch []*entry, found []ringcohort.Result) (bool, error) {
	var write ringcohort.Txn
	fates := make([]fate, len(batch))
	for i, e := range batch {
		have := found[i]
		if have.More && len(have.Items) <= len(e.want.Items) || client.UnreadableItem(have) != nil {
			return false, nil
		}
		var steps [][]ringcohort.Op
		if fates[i], steps = w.plan(e.key, e.want, have, w.makeRoom); fates[i] == written {
			write.Checks, write.Ops = append(write.Checks, asRead(e.key, have)), append(write.Ops, steps[0]...)
		}
	}
	applied, err := w.tryBatch(ctx, write)
	if !applied && err == nil {
		return false, nil
	}
	return true, w.settle(batch, fates, err)
}

func (w *writer) settle(entries []*entry, fates []fate, err error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		err = fmt.Errorf("stopped at line %d; run the same import again to carry on: %w", entries[0].line, err)
		if !lacksRoom(err) {
			return err
		}
		if !w.makeRoom {
			w.refusal = cmp.Or(w.refusal, err)
			w.stopped.Store(true)
		}
		return nil
	}
	for i, fate := range fates {
		w.report.count(entries[i].key, fate)
	}
	w.done += len(fates)
	w.Progress(w.done, w.file.count)
	return nil
}
