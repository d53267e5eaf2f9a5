package local

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
)

// Query picks a page of a copy's keys, which are in the order of their bytes.
type Query struct {
	// Prefix is the start of the whole key, and After a key that the page follows.
	Prefix, After string
	Reverse       bool
	// Limit is at most 1,000. 0 is the default.
	Limit int
	// Where has what a key's value must all match.
	Where []Match
}

// Found is a page of a copy.
type Found struct {
	Entries []Entry
	// Next is the After of the next page, or empty if there is none.
	Next string
	// AsOf is as in a Status.
	AsOf time.Time
}

// Get gives an entry that is not Found if the copy lacks the key.
func (c *Copy) Get(key string) (e Entry, asOf time.Time, err error) {
	if err := c.checkKey(key); err != nil {
		return e, asOf, err
	}
	err = c.read(func() error {
		o, err := c.overlaid()
		if err != nil {
			return err
		}
		r, err := c.rowIn(o, key)
		e, asOf = r.entry(), c.log.asOf
		return err
	})
	return e, asOf, err
}

// Find reads a page.
func (c *Copy) Find(q Query) (found Found, err error) {
	if q.Limit < 0 {
		return found, client.Errorf(client.CodeInvalid, "a page's limit cannot be negative")
	}
	q.Limit = min(cmp.Or(q.Limit, client.DefaultPageItems), client.MaxPageItems)
	tests, err := compile(q.Where)
	if err = cmp.Or(client.CheckPrefix(c.place.Group, q.Prefix), err); err != nil {
		return found, err
	}
	err = c.read(func() error {
		o, err := c.overlaid()
		if err != nil {
			return err
		}
		rows, err := c.stored(&q, tests, o)
		rows = append(rows, queued(&q, tests, o)...)
		slices.SortFunc(rows, func(a, b overlaid) int { return q.compare(a.key, b.key) })
		if len(rows) > q.Limit {
			rows, found.Next = rows[:q.Limit], rows[q.Limit-1].key
		}
		for i := range rows {
			found.Entries = append(found.Entries, rows[i].entry())
		}
		found.AsOf = c.log.asOf
		c.noteSearch(tests)
		return err
	})
	if err != nil {
		return Found{}, err
	}
	return found, nil
}

func (q *Query) compare(a, b string) int {
	if q.Reverse {
		a, b = b, a
	}
	return strings.Compare(a, b)
}

// side is -1 for a key below the query's range, 1 for one above it, and else 0.
func (q *Query) side(key string) int {
	switch {
	case key < q.Prefix, q.After != "" && !q.Reverse && key <= q.After:
		return -1
	case !strings.HasPrefix(key, q.Prefix), q.After != "" && q.Reverse && key >= q.After:
		return 1
	}
	return 0
}

// within gives the places of the sorted keys that are in the query's range.
func (q *Query) within(n int, key func(int) string) (start, end int) {
	return sort.Search(n, func(i int) bool { return q.side(key(i)) >= 0 }), sort.Search(n, func(i int) bool { return q.side(key(i)) > 0 })
}

// each visits places in the query's order, for as long as visit wants more.
func (q *Query) each(start, end int, visit func(int) bool) {
	for i := start; i < end; i++ {
		at := i
		if q.Reverse {
			at = end - 1 - (i - start)
		}
		if !visit(at) {
			return
		}
	}
}

// stored gives up to one more than a page of the table's rows that no queued write has changed.
func (c *Copy) stored(q *Query, tests []test, o *overlay) (found []overlaid, err error) {
	t := c.log.table
	start, end := q.within(len(t)-1, func(i int) string { return t[i+1].first })
	q.each(start, end+1, func(i int) bool {
		var rows []row
		if rows, err = t[i].open(c.log.sealer); err != nil {
			return false
		}
		passes := t[i].columns.judge(rows, tests)
		start, end := q.within(len(rows), func(j int) string { return rows[j].key })
		q.each(start, end, func(j int) bool {
			if passes(j) {
				if _, changed := o.rows[rows[j].key]; !changed {
					found = append(found, overlaid{row: rows[j]})
				}
			}
			return len(found) <= q.Limit
		})
		return len(found) <= q.Limit
	})
	return found, err
}

// queued is stored, for the other rows.
func queued(q *Query, tests []test, o *overlay) (found []overlaid) {
	keys := o.keys()
	start, end := q.within(len(keys), func(i int) string { return keys[i] })
	q.each(start, end, func(i int) bool {
		if r := o.rows[keys[i]]; r.kind != "" && new(columns).judge([]row{r.row}, tests)(0) {
			found = append(found, r)
		}
		return len(found) <= q.Limit
	})
	return found
}
