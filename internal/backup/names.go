package backup

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/whole"
)

var errHasKeys = errors.New("the app has keys")

// appIsEmpty costs one page of each arc at most. An import into such an app need not read all that it wrote to find the others.
func (m Import) appIsEmpty(ctx context.Context) bool {
	found, err := scan(ctx, present{m.Client}, noGaps, nil, func(entries []ringcohort.Entry) error {
		if len(entries) > 0 {
			return errHasKeys
		}
		return nil
	})
	return err == nil && len(found.unreadable) == 0
}

// findOthers scans the app for what the file lacks. A key of the file that is not listed may have its name under a lost
// secret, which only a write replaces. So it gets one that changes nothing else.
func (m Import) findOthers(ctx context.Context, report *Imported) error {
	look := func(listed *stage) (missing int, err error) {
		var mu sync.Mutex
		report.Others, report.MoreOthers, missing = nil, 0, m.file.count
		found, err := m.compare(ctx, func(have *ringcohort.Entry, row staged) error {
			mu.Lock()
			defer mu.Unlock()
			if row.ops > 0 {
				missing--
			} else if !m.isUnlisted(have.Key) {
				report.MoreOthers += (*fewKeys)(&report.Others).add(have.Key, reportedKeys)
			}
			if listed == nil {
				return nil
			}
			return listed.add(have.Key, nil, staged{})
		})
		report.Unreadable = found.unreadable
		return missing, err
	}
	if missing, err := look(nil); err != nil || missing == 0 || len(report.Unreadable) == 0 {
		return err
	}
	listed, err := newStage(m.file.locate)
	if err != nil {
		return err
	}
	defer listed.close()
	if _, err := look(listed); err != nil {
		return err
	}
	touches := &batcher{stage: m.file, alone: func(ctx context.Context, row staged) error {
		c := listed.cursor()
		if found, err := c.seek(row.slot) != nil, c.close(); found || err != nil {
			return err
		}
		e, err := m.file.entry(row)
		if err != nil || m.saved.all[e.key].Found {
			return err
		}
		return untilStill(e.key, func() error { return m.touch(ctx, e.key) })
	}}
	failed := touches.run(ctx)
	_, err = look(nil)
	return cmp.Or(failed, err)
}

func (m Import) touch(ctx context.Context, key string) error {
	have, err := whole.One(ctx, m.Client, ringcohort.Op{Kind: ringcohort.OpGet, Key: key, Limit: 1})
	if errors.Is(err, ringcohort.ErrUnreadable) {
		return nil
	} else if err != nil || !have.Found {
		return err
	}
	op := ringcohort.Op{Kind: ringcohort.OpAdd, Key: key}
	switch have.Kind {
	case ringcohort.KindValue:
		op.Kind, op.Value, op.KeepTTL = ringcohort.OpPut, have.Value, true
	case ringcohort.KindList, ringcohort.KindCollection:
		op.Kind, op.Item = ringcohort.OpTrim, 1 // below every item's id
	}
	_, err = m.Client.Do(ctx, ringcohort.Txn{Checks: []ringcohort.Check{client.AtVersion(op, have.Version)}, Ops: []ringcohort.Op{op}})
	return err
}
