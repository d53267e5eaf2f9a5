package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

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
	done              int
}

type unreadKey struct {
	key          string
	bytes, items int64
}

// fewKeys keeps the first keys, by name, that one transaction can read.
type fewKeys []string

func (f *fewKeys) add(key string) {
	if at, found := slices.BinarySearch(*f, key); !found && at < ringcohort.MaxTxnKeys {
		*f = slices.Insert((*f)[:min(len(*f), ringcohort.MaxTxnKeys-1)], at, key)
	}
}

// catchUp scans, and takes anew every key outside cut whose version is not the one in the spool.
func (x *exporter) catchUp(ctx context.Context, from snapshot.Reader, cut []string) (p *pass, err error) {
	p = &pass{exporter: x, cut: map[string]bool{}}
	x.spool.held.pass++
	for _, key := range cut {
		p.cut[key] = true
		x.spool.held.see(key)
	}
	if x.last, err = scan(ctx, from, x.passOver, p.takePage); err != nil {
		return nil, err
	}
	if len(x.last.erasures) == 0 {
		return nil, txnjson.Errorf("unavailable", "nothing was exported, since no arc could be read")
	}
	if err := p.dropUnseen(); err != nil {
		return nil, err
	}
	return p, p.readRest(ctx, from)
}

func (p *pass) takePage(entries []ringcohort.Entry) error {
	p.mu.Lock()
	entries = slices.DeleteFunc(entries, func(entry ringcohort.Entry) bool { return !p.note(&entry) })
	p.Progress(p.done, 0)
	p.mu.Unlock()
	rows, err := p.spool.rowsOf(entries)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.spool.put(rows)
}

// note reports whether an entry belongs in the spool as it is.
func (p *pass) note(entry *ringcohort.Entry) bool {
	if entry.Kind == ringcohort.KindCounter {
		p.counters.add(entry.Key)
	}
	changed := p.spool.held.see(entry.Key) != entry.Version && !p.cut[entry.Key] && p.skipped[entry.Key] == nil
	if changed {
		p.changed.add(entry.Key)
		delete(p.spoilt, entry.Key)
	}
	if !changed || !entry.More {
		p.done++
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
func (p *pass) dropUnseen() (err error) {
	if dropped := p.spool.held.dropUnseen(); len(dropped) > 0 {
		_, err = p.spool.eachRead(func(r row, _ int64) error {
			if key := string(r.key); dropped[idOf(key)] {
				p.changed.add(key)
				delete(p.spoilt, key)
			}
			return nil
		})
	}
	return err
}

func (p *pass) readRest(ctx context.Context, from snapshot.Reader) error {
	slices.SortFunc(p.unread, func(a, b unreadKey) int { return strings.Compare(a.key, b.key) }) // like names have like sizes
	total := p.done + len(p.unread)
	group, ctx := newFlight(ctx)
	for _, unread := range p.unread {
		if ctx.Err() != nil {
			break
		}
		group.start(ctx, p.likelyBytes(unread), func() error {
			r, err := from.Get(ctx, unread.key)
			p.mu.Lock()
			defer p.mu.Unlock()
			if err := p.keep(unread.key, r, err); err != nil {
				return err
			}
			p.done++
			p.Progress(p.done, total)
			return nil
		})
	}
	stopped := interrupted(ctx)
	return cmp.Or(group.Wait(), stopped)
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
