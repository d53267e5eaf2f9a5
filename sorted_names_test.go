package ringcohort

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listing is a group with so many pages of one name each. Each takes a second.
type listing struct {
	pages, nameBytes int
	fetched          int
}

func (l *listing) names(ctx context.Context, c *Client, group string) ([]string, error) {
	read := func(cursor string, _ bool) (Changes, error) {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return Changes{}, &Error{Code: "unavailable", Message: "no answer"}
		}
		at, _ := strconv.Atoi(cursor)
		if at == l.pages {
			return Changes{Cursor: cursor}, nil
		}
		l.fetched++
		return Changes{Entries: []Entry{{Key: fmt.Sprint(at, strings.Repeat("x", l.nameBytes))}}, Cursor: strconv.Itoa(at + 1), More: at+1 < l.pages}, nil
	}
	known, err := c.sorted.update(ctx, group, func(known sortedNames) (sortedNames, error) { return c.namesSince(known, group, read) })
	return known.names, err
}

func TestCallersThatComeTogetherShareOneListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, group, began := new(Client), listing{pages: 10}, time.Now()
		var callers sync.WaitGroup
		for range 40 {
			callers.Go(func() {
				names, err := group.names(t.Context(), c, "g")
				assert.NoError(t, err)
				assert.Len(t, names, group.pages)
			})
		}
		callers.Wait()
		require.Equal(t, group.pages, group.fetched)
		require.LessOrEqual(t, time.Since(began), 12*time.Second)

		group.pages++
		names, err := group.names(t.Context(), c, "g")
		require.NoError(t, err)
		require.Len(t, names, group.pages, "a later call sees later names")
	})
}

func TestAListingThatTimesOutKeepsWhatItFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, group := new(Client), listing{pages: 8}
		try := func() ([]string, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 3500*time.Millisecond)
			defer cancel()
			return group.names(ctx, c, "g")
		}
		for _, kept := range []string{"3 of", "6 of"} {
			_, err := try()
			require.ErrorIs(t, err, ErrUnavailable)
			require.ErrorContains(t, err, kept)
		}
		names, err := try()
		require.NoError(t, err)
		require.Equal(t, strings.Fields("0 1 2 3 4 5 6 7"), names)
	})
}

func TestNamesAreKeptByTheirSizeAndNotByTheirGroups(t *testing.T) {
	for nameBytes, kept := range map[int]bool{1: true, keptNamesBytes / 16: false} {
		synctest.Test(t, func(t *testing.T) {
			const groups = 20
			c, group := new(Client), listing{pages: 1, nameBytes: nameBytes}
			for i := range 2 * groups {
				_, err := group.names(t.Context(), c, strconv.Itoa(i%groups))
				require.NoError(t, err)
			}
			require.Equal(t, kept, group.fetched == groups)
			require.LessOrEqual(t, c.sorted.bytes, keptNamesBytes)
		})
	}
}
