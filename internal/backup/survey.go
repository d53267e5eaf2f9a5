package backup

import (
	"context"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/whole"
)

// Client is the part of the Go client that backups use.
type Client interface {
	whole.Doer
	Scan(ctx context.Context, cursor string, limit int) (ringcohort.Page, error)
}

var _ snapshot.Client = (*ringcohort.Client)(nil)

// present reads an app as a snapshot is read, but each page at an instant of its own.
type present struct{ Client }

func (p present) Get(ctx context.Context, key string) (ringcohort.Result, error) {
	r, _, err := p.get(ctx, key)
	return r, err
}

func (p present) get(ctx context.Context, key string) (r ringcohort.Result, steady bool, err error) {
	if r, err = whole.One(ctx, p, whole.Page(key, 0)); err == nil {
		steady, err = whole.Extend(ctx, p, key, &r, math.MaxInt64)
	}
	return r, steady, err
}

// listTries bounds how often a live export starts over on a list that is edited between its pages.
const listTries = 5

// keyByKey is a present that reads each key at one instant, for an export that has no later round to notice otherwise.
type keyByKey struct{ present }

func (k keyByKey) Get(ctx context.Context, key string) (ringcohort.Result, error) {
	for range listTries {
		if r, steady, err := k.get(ctx, key); steady || err != nil {
			return r, err
		}
	}
	return ringcohort.Result{}, txnjson.Errorf("unavailable", "the list %q kept being edited between its pages: pause its writers, or export without --live", key)
}

// compare scans the app, and visits each key with the file's row for it, from several goroutines.
func (m Import) compare(ctx context.Context, visit func(have *ringcohort.Entry, row staged) error) (scanned, error) {
	return scan(ctx, present{m.Client}, noGaps, m.Progress, func(entries []ringcohort.Entry) error {
		rows, err := m.file.find(entries)
		for i := 0; i < len(rows) && err == nil; i++ {
			err = visit(&entries[i], rows[i])
		}
		return err
	})
}

// erasedNothing reports whether no key was deleted from the start of one scan to the end of a
// later one, and with items, that lists were only appended to.
func erasedNothing(before, after scanned, items bool) bool {
	counts := func(s scanned) []ringcohort.Erasures {
		pages := slices.Clone(s.erasures)
		for i := range pages {
			if !items {
				pages[i].Items = 0
			}
		}
		return slices.Compact(pages)
	}
	return slices.Equal(counts(before), counts(after))
}
