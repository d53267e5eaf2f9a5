package local

import (
	"slices"
	"sort"
	"strings"

	"github.com/lanternfield/ringcohort/internal/client"
)

// chunkBytes is about how much is unsealed to read one key.
const chunkBytes = 32 << 10

// row is a key's state. One with no kind is absent.
type row struct {
	key, value, author string
	kind               client.Kind
	version            uint64
	number, expires    int64
}

// unreadable is the kind of a key whose value the app file cannot unseal.
const unreadable client.Kind = "?"

func (r *row) code(c *codec) {
	c.text(&r.key)
	c.text(&r.value)
	c.text(&r.author)
	c.text((*string)(&r.kind))
	c.uint(&r.version)
	integer(c, &r.number)
	integer(c, &r.expires)
}

func rowOf(e *client.Entry) row {
	return row{e.Key, string(e.Value), e.Author, e.Kind, e.Version, e.Number, millis(e.ExpiresAt)}
}

func (r *row) bytes() int { return len(r.key) + len(r.value) + len(r.author) + 20 }

func place(rows []row, key string) int {
	return sort.Search(len(rows), func(i int) bool { return rows[i].key >= key })
}

// table is a group's rows in the order of their keys. It is cut into chunks that are sealed apart, so a page can be
// shown without unsealing the rest, and a snapshot seals only the chunks that have changed. It has at least one.
type table []chunk

// chunk has the keys from first up to the next chunk's.
type chunk struct {
	first string
	// sealed is nil once the rows differ from it, and rows until it has been unsealed.
	sealed []byte
	rows   []row
	// changes are yet to be merged into the rows, oldest first.
	changes []row
	columns columns
}

func (t table) chunkOf(key string) int {
	return sort.Search(len(t)-1, func(i int) bool { return t[i+1].first > key })
}

func (t table) set(r row) {
	c := &t[t.chunkOf(r.key)]
	c.changes = append(c.changes, r)
}

func (t table) get(s sealer, key string) (row, error) {
	rows, err := t[t.chunkOf(key)].open(s)
	if i := place(rows, key); i < len(rows) && rows[i].key == key {
		return rows[i], nil
	}
	return row{key: key}, err
}

// open gives the chunk's present rows.
func (c *chunk) open(s sealer) ([]row, error) {
	if c.rows == nil && c.sealed != nil {
		plain, err := s.open(0, c.sealed)
		if err != nil {
			return nil, storeFailure(err)
		}
		list(reading(plain), &c.rows, (*row).code)
	}
	if len(c.changes) > 0 {
		c.rows, c.sealed, c.changes, c.columns = merged(c.rows, c.changes), nil, nil, nil
	}
	return c.rows, nil
}

func merged(rows, changes []row) []row {
	order := make([]int, len(changes)) // rows are too large to move about
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int {
		if by := strings.Compare(changes[a].key, changes[b].key); by != 0 {
			return by
		}
		return b - a
	})
	all := make([]row, 0, len(rows)+len(changes))
	for n, i := range order {
		change := &changes[i]
		if n > 0 && changes[order[n-1]].key == change.key {
			continue
		}
		at := place(rows, change.key)
		if all, rows = append(all, rows[:at]...), rows[at:]; len(rows) > 0 && rows[0].key == change.key {
			rows = rows[1:]
		}
		if change.kind != "" {
			all = append(all, *change)
		}
	}
	return append(all, rows...)
}

// sealAll gives the table with each chunk sealed as it now is. Each run of changed chunks is cut anew.
func (t table) sealAll(s sealer) (table, error) {
	var out table
	var run []row
	var scratch codec
	cut := func() {
		for len(run) > 0 {
			n := 0
			for bytes := 0; n < len(run) && bytes < chunkBytes; n++ {
				bytes += run[n].bytes()
			}
			rows := run[:n]
			scratch.out, run = scratch.out[:0], run[n:]
			list(&scratch, &rows, (*row).code)
			out = append(out, chunk{first: strings.Clone(rows[0].key), sealed: s.seal(nil, 0, scratch.out)}) // rows would keep whole pages in memory
		}
	}
	for i := range t {
		if c := &t[i]; c.sealed != nil && len(c.changes) == 0 {
			cut()
			out = append(out, *c)
		} else if rows, err := c.open(s); err != nil {
			return nil, err
		} else {
			run = append(run, rows...)
		}
	}
	if cut(); len(out) == 0 {
		return table{{}}, nil
	}
	return out, nil
}
