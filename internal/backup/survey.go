package backup

import (
	"context"
	"slices"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole"
)

// Client is the part of the Go client that backups use.
type Client interface {
	whole.Doer
	Scan(ctx context.Context, cursor string, limit int) (ringcohort.Page, error)
}

// survey is what one scan of a whole app found.
type survey struct {
	versions   map[string]uint64
	unreadable []ringcohort.Unreadable
	// erasures has an element for each page.
	erasures []ringcohort.Erasures
}

func scan(ctx context.Context, client Client) (survey, error) {
	found := survey{versions: map[string]uint64{}}
	for cursor := ""; ; {
		page, err := client.Scan(ctx, cursor, 0)
		if err != nil {
			return survey{}, err
		}
		for _, entry := range page.Entries {
			found.versions[entry.Key] = entry.Version
		}
		found.unreadable, found.erasures = append(found.unreadable, page.Unreadable...), append(found.erasures, page.Erasures)
		if cursor = page.Next; cursor == "" {
			return found, nil
		}
	}
}

func (s survey) counted() bool {
	return !slices.ContainsFunc(s.erasures, func(e ringcohort.Erasures) bool { return !e.Counted })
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
	return after.counted() && slices.Equal(counts(before), counts(after))
}
