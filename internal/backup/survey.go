package backup

import (
	"context"
	"math"
	"slices"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txn"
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

// survey is what one scan of a whole app found.
type survey struct {
	versions map[string]uint64
	// sizes has each value's bytes, and lengths each list's items.
	sizes, lengths map[string]int64
	unreadable     []ringcohort.Unreadable
	// erasures has an element for each page.
	erasures []ringcohort.Erasures
}

// scan asks for as many keys at once as would fit a flight, if they were like the last page's.
func scan(ctx context.Context, from snapshot.Reader) (survey, error) {
	found := survey{versions: map[string]uint64{}, sizes: map[string]int64{}, lengths: map[string]int64{}}
	for cursor, limit := "", 1; ; {
		page, err := from.Scan(ctx, cursor, limit)
		if err != nil {
			return survey{}, err
		}
		largest := 1
		for _, entry := range page.Entries {
			found.versions[entry.Key], largest = entry.Version, max(largest, len(entry.Value))
			switch entry.Kind {
			case ringcohort.KindValue:
				found.sizes[entry.Key] = int64(len(entry.Value))
			case ringcohort.KindList:
				found.lengths[entry.Key] = entry.Number
			}
		}
		limit = max(min(4*limit, flightBytes/largest, txn.DefaultPage), 1)
		found.unreadable, found.erasures = append(found.unreadable, page.Unreadable...), append(found.erasures, page.Erasures)
		if cursor = page.Next; cursor == "" {
			return found, nil
		}
	}
}

// erasedNothing reports whether no key was deleted from the start of one scan to the end of a
// later one, and with items, that lists were only appended to.
func erasedNothing(before, after survey, items bool) bool {
	counts := func(s survey) []ringcohort.Erasures {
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
