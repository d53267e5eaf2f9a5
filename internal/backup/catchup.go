package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// pass is one scan, and the reads that bring the spool up to it.
type pass struct {
	*exporter
	// cut is the keys that it leaves as they are.
	cut map[string]bool
	// unread are the changed keys that a page does not bring whole: lists.
	unread            []unreadKey
	changed, counters fewKeys
	// reading lets one page at a time wait for the unread.
	reading sync.Mutex
}

// unreadError hides a failed get from the scan, which would blame its page's arc.
type unreadError struct{ error }

type unreadKey struct {
	key          string
	bytes, items int64
}

// fewKeys keeps the first keys, by name.
type fewKeys []string

// add gives how many keys it has had to leave out.
func (f *fewKeys) add(key string, most int) (left int) {
	at, found := slices.BinarySearch(*f, key)
	if !found && len(*f) == most {
		left = 1
	}
	if !found && at < most {
		*f = slices.Insert((*f)[:len(*f)-left], at, key)
	}
	return left
}

// unreadAtOnce bounds the keys that wait to be read whole.
const unreadAtOnce = 4096

// catchUp scans, and takes anew every key outside cut whose version is not the one in the spool.
func (x *exporter) catchUp(ctx context.Context, from snapshot.Reader, cut []string) (p *pass, err error) {
	p = &pass{exporter: x, cut: map[string]bool{}}
	x.Phases.begin([]string{"read", "read again"}[min(x.spool.held.pass, 1)])
	x.spool.held.pass++
	c := x.spool.held.cursor()
	for _, key := range cut {
		p.cut[key] = true
		x.spool.held.see(c, key)
	}
	if err := c.close(); err != nil {
		return nil, err
	}
	take := func(entries []ringcohort.Entry) error { return p.takePage(ctx, from, entries) }
	if x.last, err = scan(ctx, from, x.passOver, x.Progress, take); err != nil {
		if unread, ok := errors.AsType[unreadError](err); ok {
			err = unread.error
		}
		return nil, err
	}
	if len(x.last.erasures) == 0 {
		return nil, txnjson.Errorf("unavailable", "nothing was exported, since no arc could be read")
	}
	if err := p.dropUnseen(); err != nil {
		return nil, err
	}
	return p, p.readRest(ctx, from, 0)
}

func (p *pass) takePage(ctx context.Context, from snapshot.Reader, entries []ringcohort.Entry) error {
	if err := p.readRest(ctx, from, unreadAtOnce); err != nil {
		return unreadError{err}
	}
	p.mu.Lock()
	c := p.spool.held.cursor()
	entries = slices.DeleteFunc(entries, func(entry ringcohort.Entry) bool { return !p.note(c, &entry) })
	p.mu.Unlock()
	rows, err := p.spool.rowsOf(entries)
	if err = cmp.Or(c.close(), err); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.spool.put(rows)
}

// note reports whether an entry belongs in the spool as it is.
func (p *pass) note(c cursor, entry *ringcohort.Entry) bool {
	if entry.Kind == ringcohort.KindCounter {
		p.counters.add(entry.Key, ringcohort.MaxTxnKeys)
	}
	changed := p.spool.held.see(c, entry.Key) != entry.Version && !p.cut[entry.Key] && p.skipped[entry.Key] == nil
	if changed {
		p.changed.add(entry.Key, ringcohort.MaxTxnKeys)
		delete(p.spoilt, entry.Key)
	}
	if !changed || !entry.More {
		return changed
	}
	unread := unreadKey{key: entry.Key, bytes: int64(len(entry.Value))}
	if entry.Kind.HasItems() {
		unread.items = entry.Number
	}
	p.unread = append(p.unread, unread)
	return false
}

// dropUnseen looks the names up in the spool.
func (p *pass) dropUnseen() error {
	held := &p.spool.held
	if dropped, err := held.dropUnseen(); !dropped || err != nil {
		return err
	}
	c := held.cursor()
	_, err := p.spool.eachRead(func(r row, _ int64) error {
		if key := string(r.key); held.look(c, key) == (indexed{seen: held.pass}) {
			p.changed.add(key, ringcohort.MaxTxnKeys)
			delete(p.spoilt, key)
		}
		return nil
	})
	return cmp.Or(c.close(), err)
}

// readRest reads the unread keys, if there are at least so many. They stay unread if that fails.
func (p *pass) readRest(ctx context.Context, from snapshot.Reader, least int) error {
	p.reading.Lock()
	defer p.reading.Unlock()
	p.mu.Lock()
	var all []unreadKey
	if len(p.unread) >= least {
		all = slices.Clone(p.unread)
	}
	p.mu.Unlock()
	slices.SortFunc(all, func(a, b unreadKey) int { return strings.Compare(a.key, b.key) }) // like names have like sizes
	group, ctx := newFlight(ctx)
	for i := 0; i < len(all) && ctx.Err() == nil; i++ {
		group.start(ctx, p.likelyBytes(all[i]), func() error {
			r, err := from.Get(ctx, all[i].key)
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.keep(all[i].key, r, err)
		})
	}
	stopped := interrupted(ctx)
	if err := cmp.Or(group.Wait(), stopped); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unread = slices.Delete(p.unread, 0, len(all))
	return nil
}

// likelyBytes guesses for a list, since a scan gives only its length.
func (x *exporter) likelyBytes(unread unreadKey) int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return unread.bytes + unread.items*cmp.Or(x.itemBytes, flightBytes)
}

// keep takes the outcome of a key's read.
func (x *exporter) keep(key string, r ringcohort.Result, err error) error {
	if errors.Is(err, ringcohort.ErrUnreadable) {
		x.skipped[key], r.Found = errors.Unwrap(err), false
	} else if err != nil {
		return err
	}
	version := r.Version
	if delete(x.spoilt, key); client.UnreadableItem(r) != nil {
		x.spoilt[key] = client.UnreadableItem(r)
		// A payment whose note is unreadable still has a value.
		r.Items = slices.DeleteFunc(r.Items, func(item ringcohort.Item) bool { return item.Unreadable != nil && item.Value == nil })
		r.Version = 0 // only this run knows what the row lacks, so a later one must read the key again
	}
	if !r.Found {
		x.spool.held.drop(key)
		return nil
	}
	if len(r.Items) > 0 {
		x.itemBytes = max(x.itemBytes/2, 1+bytesOf(r)/int64(len(r.Items)))
	}
	rows, err := x.spool.rowsOf([]ringcohort.Entry{{Key: key, Result: r}})
	if err != nil {
		return err
	}
	err = x.spool.put(rows)
	x.spool.held.set(key, version)
	return err
}
