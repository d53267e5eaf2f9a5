package ringcohort

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/callers"
	"github.com/lanternfield/ringcohort/internal/client"
)

// Holders cannot compare sealed names, and an order that they could use would tell them much of the names. So
// the client sorts a group's names, keeps them, and brings them up to date from the group's changes.

const (
	// MaxSortedKeys is the most keys that a group may have for Sorted.
	MaxSortedKeys = 100_000
	// maxResets is how often one call may have to list a group again.
	maxResets = 6
	// maxNamePages is enough for every such listing of the largest group.
	maxNamePages = (maxResets + 1) * 2 * MaxSortedKeys / MaxPageItems
	// catchUpTimeouts is how many of the client's timeouts a page may take to reach one instant, if the caller has no deadline.
	catchUpTimeouts = 4
	// maxRereads is how often a page's changed keys are read again before all the group's changed values are.
	maxRereads = 3
)

// Range picks a page of a group's keys, which are in the order of their bytes.
type Range struct {
	// Prefix is the start of the whole key, as in "{club}member/".
	Prefix string
	// After is a key that the page follows, such as the last page's Next.
	After   string
	Reverse bool
	// Limit is at most 1,000. 0 is the default.
	Limit int
}

// changesOfGroup reads a page of one group's changes.
type changesOfGroup func(cursor string, values bool) (Changes, error)

// Sorted reads a page of a group's keys in order. The first call for a group fetches all its names, and later ones
// what has changed, or what it had no time for. A page is of one instant.
func (c *Client) Sorted(ctx context.Context, group string, r Range) (Page, error) {
	if err := client.CheckPrefix(group, r.Prefix); err != nil {
		return Page{}, err
	}
	if r.Limit < 0 {
		return Page{}, client.Errorf(client.CodeInvalid, "a page's limit cannot be negative")
	}
	return c.sortedBy(ctx, group, r, func(cursor string, values bool) (Changes, error) {
		return c.changes(ctx, group, cursor, MaxPageItems, values)
	})
}

func (c *Client) sortedBy(ctx context.Context, group string, r Range, read changesOfGroup) (Page, error) {
	resets := 0
	var giveUp time.Time
	changes := func(cursor string, values bool) (Changes, error) {
		page, err := read(cursor, values)
		if page.Reset {
			resets++
		}
		if resets > maxResets {
			return Changes{}, client.Errorf(client.CodeUnavailable, "keys of the group %q are deleted faster than its arc, which may be full, can remember; try again", group)
		}
		if page.More && !page.Reset && !giveUp.IsZero() && time.Now().After(giveUp) {
			return Changes{}, errOutrun(group)
		}
		return page, err
	}
	known, err := c.sorted.update(ctx, group, func(known sortedNames) (sortedNames, error) { return c.namesSince(known, group, changes) })
	if err != nil {
		return Page{}, err
	}
	names, more := r.pick(known.names)
	var page Page
	if more {
		page.Next = names[len(names)-1]
	}
	belongs := func(key string) bool {
		return key != "" && strings.HasPrefix(key, r.Prefix) && (r.After == "" || r.compare(key, r.After) > 0) && (!more || r.compare(key, page.Next) <= 0)
	}
	// The group's own key can come and go with no trace in its changes, which also keep no deletions while it is alone.
	own := client.GroupOf(group)
	get := func(keys []string) (together []string, err error) {
		others := slices.ContainsFunc(keys, func(key string) bool { return key != own })
		if others && belongs(own) && !slices.Contains(keys, own) {
			keys = append(slices.Clip(keys), own)
		}
		got, reads, err := c.entriesOf(ctx, keys)
		dropKeys(&page, func(key string) bool { return slices.Contains(keys, key) })
		page.Entries, page.Unreadable = append(page.Entries, got.Entries...), append(page.Unreadable, got.Unreadable...)
		if reads != 1 || !others {
			return nil, err
		}
		return keys, err
	}
	together, err := get(names)
	if err != nil {
		return Page{}, err
	}
	if _, bounded := ctx.Deadline(); !bounded {
		giveUp = time.Now().Add(catchUpTimeouts * c.timeout)
	}
	first := Page{Entries: slices.Clone(page.Entries), Unreadable: slices.Clone(page.Unreadable), Next: page.Next}
	var alone []string
	if !slices.ContainsFunc(known.names, func(key string) bool { return key != own }) {
		alone = []string{own}
	}
	settled, err := reread(changes, known.cursor, together, alone, get, belongs)
	if err == nil && !settled {
		page = first
		dropKeys(&page, func(key string) bool { return key == own && !slices.Contains(names, own) })
		err = catchUp(changes, known.cursor, &page, belongs)
	}
	if err != nil {
		return Page{}, err
	}
	if page = r.cut(page); r.After == "" { // a key with no name has no place in the order
		for _, blinded := range slices.Sorted(maps.Keys(known.nameless))[:min(len(known.nameless), r.limit())] {
			page.Unreadable = append(page.Unreadable, known.nameless[blinded])
		}
	}
	return page, nil
}

func errOutrun(group string) error {
	return client.Errorf(client.CodeUnavailable, "the group %q changes faster than this client can fetch its changes; try again, or with a smaller page", group)
}

func (r Range) limit() int { return min(cmp.Or(r.Limit, client.DefaultPageItems), MaxPageItems) }

func (r Range) compare(a, b string) int {
	if r.Reverse {
		a, b = b, a
	}
	return strings.Compare(a, b)
}

// cut sorts a page, and ends it sooner if new keys have taken it past the limit.
func (r Range) cut(page Page) Page {
	if keys := keysIn(page.Entries, page.Unreadable); len(keys) > r.limit() {
		slices.SortFunc(keys, r.compare)
		page.Next = keys[r.limit()-1]
		dropKeys(&page, func(key string) bool { return r.compare(key, page.Next) > 0 })
	}
	slices.SortFunc(page.Entries, func(a, b Entry) int { return r.compare(a.Key, b.Key) })
	return page
}

func keysIn(entries []Entry, unreadable []Unreadable) (keys []string) {
	for _, entry := range entries {
		keys = append(keys, entry.Key)
	}
	for _, entry := range unreadable {
		keys = append(keys, entry.Key)
	}
	return keys
}

func dropKeys(page *Page, drops func(key string) bool) {
	page.Entries = slices.DeleteFunc(page.Entries, func(e Entry) bool { return drops(e.Key) })
	page.Unreadable = slices.DeleteFunc(page.Unreadable, func(u Unreadable) bool { return drops(u.Key) })
}

// reread tries to bring a page that was read since a cursor to one instant, without the values of other keys, which may be large.
// If only keys that were read together have changed, the page is of that read's instant.
// alone is the group's own key, if it had no other. That could come and go again with other keys, and leave no trace.
func reread(changes changesOfGroup, cursor string, together, alone []string, get func([]string) ([]string, error), belongs func(key string) bool) (bool, error) {
	busy := map[string]bool{}
	for rereads := 0; ; rereads++ {
		settled := true
		for more := true; more; {
			news, err := changes(cursor, false)
			if err != nil {
				return false, err
			}
			for _, key := range append(keysIn(news.Entries, news.Unreadable), news.Deleted...) {
				if belongs(key) {
					busy[key], settled = true, settled && slices.Contains(together, key)
				}
			}
			if news.Reset || !settled && (len(busy) > MaxTxnKeys || rereads == maxRereads) {
				return false, nil
			}
			cursor, more = news.Cursor, news.More
		}
		if settled {
			return true, nil
		}
		again := slices.Sorted(maps.Keys(busy))
		if slices.Equal(again, alone) {
			return false, nil
		}
		var err error
		if together, err = get(again); err != nil {
			return false, err
		}
	}
}

// catchUp brings keys that were read at various times since a cursor to one instant, from all of the group's changed values.
// Unlike reread, it ends however many keys are busy or new, if the line is faster than the writes.
func catchUp(changes changesOfGroup, cursor string, page *Page, belongs func(key string) bool) error {
	for {
		news, err := changes(cursor, true)
		if err != nil {
			return err
		}
		changed := append(keysIn(news.Entries, news.Unreadable), news.Deleted...)
		dropKeys(page, func(key string) bool { return news.Reset || slices.Contains(changed, key) })
		page.Entries, page.Unreadable = append(page.Entries, news.Entries...), append(page.Unreadable, news.Unreadable...)
		dropKeys(page, func(key string) bool { return !belongs(key) })
		if cursor = news.Cursor; !news.More {
			return nil
		}
	}
}

func (r Range) pick(names []string) (page []string, more bool) {
	start, _ := slices.BinarySearch(names, r.Prefix)
	names = names[start:]
	names = names[:sort.Search(len(names), func(i int) bool { return !strings.HasPrefix(names[i], r.Prefix) })]
	limit := r.limit()
	if !r.Reverse {
		start, _ = slices.BinarySearch(names, r.After+"\x00")
		return names[start:min(start+limit, len(names))], start+limit < len(names)
	}
	end := len(names)
	if r.After != "" {
		end, _ = slices.BinarySearch(names, r.After)
	}
	page = slices.Clone(names[max(end-limit, 0):end])
	slices.Reverse(page)
	return page, end > limit
}

// namesSince brings a group's names up to date. With an error, it gives those from which the next call should go on.
func (c *Client) namesSince(before sortedNames, group string, changes changesOfGroup) (sortedNames, error) {
	known := before
	exists, count := map[string]bool{}, len(known.names)
	note := func(name string, now bool) {
		was, noted := exists[name]
		_, listed := slices.BinarySearch(known.names, name)
		if was = was || listed && !noted; now && !was {
			count++
		} else if was && !now {
			count--
		}
		if exists[name] = now; now == listed {
			delete(exists, name)
		}
	}
	for more, pages := true, 0; more; pages++ {
		if pages == maxNamePages {
			return sortedNames{}, errOutrun(group) // a new listing may be shorter than the changes
		}
		page, err := changes(known.cursor, false)
		if err != nil {
			known.names = merged(known.names, exists)
			return known, unfinishedListing(err, pages, count)
		}
		if known.cursor, more = page.Cursor, page.More; page.Reset {
			known.names, count = nil, 0
			clear(exists)
		}
		for _, name := range page.Deleted {
			note(name, false)
		}
		for _, entry := range page.Entries {
			note(entry.Key, true)
		}
		for _, key := range page.Unreadable {
			note(key.Key, key.Key != "")
		}
		known.nameless = c.namelessAfter(known.nameless, page)
		if count > MaxSortedKeys && (!more || count > 2*MaxSortedKeys || known.names == nil) {
			return before, client.Errorf(client.CodeTooLarge, "the group %q has over %d keys, too many to sort: list it, or follow its changes", group, MaxSortedKeys)
		}
	}
	known.names = merged(known.names, exists)
	return known, nil
}

// unfinishedListing keeps a call that only ran out of time from blaming the voters alone.
func unfinishedListing(err error, pages, names int) error {
	failure, ok := errors.AsType[*Error](err)
	if !ok || pages == 0 || !failure.Retryable() {
		return err
	}
	told := *failure // several requests may share one
	told.Message = fmt.Sprintf("%d of the group's names have been fetched, and the next call goes on from there; the last page gave: %s", names, told.Message)
	return &told
}

// namelessAfter applies a page of changes to a copy of the keys that have no name. It keeps at most MaxSortedKeys.
func (c *Client) namelessAfter(before map[string]Unreadable, page Changes) map[string]Unreadable {
	after := map[string]Unreadable{}
	if !page.Reset && len(before) > 0 {
		maps.Copy(after, before)
		c.loop.Call(func() {
			for _, key := range append(keysIn(page.Entries, page.Unreadable), page.Deleted...) {
				delete(after, c.core.Blinded(key))
			}
		})
	}
	for _, key := range page.Unreadable {
		if key.Key == "" && len(after) < MaxSortedKeys {
			after[key.Blinded] = key
		}
	}
	return after
}

// merged gives sorted names with some added and others taken out.
func merged(names []string, exists map[string]bool) []string {
	if len(exists) == 0 {
		return names
	}
	all := make([]string, 0, len(names)+len(exists))
	for _, name := range slices.Sorted(maps.Keys(exists)) {
		at, _ := slices.BinarySearch(names, name)
		if all, names = append(all, names[:at]...), names[at:]; exists[name] {
			all = append(all, name)
		} else {
			names = names[1:]
		}
	}
	return append(all, names...)
}

// entriesOf gets some keys, in no order, and counts its transactions. It halves a batch that is too large, or has a key that cannot be unsealed.
func (c *Client) entriesOf(ctx context.Context, names []string) (page Page, reads int, err error) {
	var mu sync.Mutex
	reading, ctx := errgroup.WithContext(ctx)
	var read func([]Op) error
	read = func(ops []Op) error {
		reply, err := c.Do(ctx, Txn{Ops: ops})
		unreadable := errors.Is(err, ErrUnreadable)
		if len(ops) > 1 && (unreadable || errors.Is(err, ErrTooLarge) && !errors.Is(err, callers.ErrNoMemory)) {
			return cmp.Or(read(ops[:len(ops)/2]), read(ops[len(ops)/2:]))
		}
		mu.Lock()
		defer mu.Unlock()
		if reads++; unreadable {
			page.Unreadable, err = append(page.Unreadable, Unreadable{Key: ops[0].Key, Err: errors.Unwrap(err)}), nil
		}
		for i, got := range reply.Results {
			if got.More = got.Kind.HasItems() && got.Number > 0; got.Found {
				page.Entries = append(page.Entries, Entry{Key: ops[i].Key, Result: got})
			}
		}
		return err
	}
	for some := range slices.Chunk(names, MaxTxnKeys) {
		ops := make([]Op, len(some))
		for i, name := range some {
			ops[i] = Op{Kind: OpGet, Key: name, Item: 1<<64 - 1} // no item comes after that
		}
		reading.Go(func() error { return read(ops) })
	}
	if err = reading.Wait(); err != nil {
		return Page{}, 0, err
	}
	return page, reads, nil
}
