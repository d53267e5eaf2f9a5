package backup

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// footprint is what a file's keys will take, as arcs count it.
type footprint struct {
	// app is nil if the Client is no Go client, and nothing is then counted.
	app    *members.App
	total  int64
	groups map[string]int64
	// roster is what the app's members and invitations take now.
	roster int64
}

func (f *footprint) add(key string, want ringcohort.Result) {
	if f.app != nil {
		group, bytes := client.Footprint(f.app.File, key, want)
		f.total += bytes
		f.groups[group] += bytes
	}
}

// measured is the part of the Go client that tells what is stored.
type measured interface {
	Usage(context.Context) (ringcohort.Usage, error)
	GroupUsage(context.Context, string) (ringcohort.Usage, error)
}

// addUnlisted counts what a restore leaves or makes, though the file has no line for it: groups' secrets, invitations and other members.
func (f *footprint) addUnlisted(ctx context.Context, ring measured, saved, live *records) error {
	if len(live.Entries) > 0 {
		roster, err := ring.GroupUsage(ctx, client.Roster)
		if err != nil {
			return err
		}
		f.roster = int64(roster.UsedBytes)
		f.total += f.roster
	}
	for name := range saved.Entries {
		if key := (client.Record{Kind: txn.RecordMember, Of: name}).Key(); live.all[key].Found {
			_, replaced := client.Footprint(f.app.File, key, live.all[key])
			f.total -= replaced
		}
	}
	for group := range live.groups { // the file's are among them
		f.add(secretsOf(group))
	}
	return nil
}

// check refuses a file that would not fit even an empty app.
func (f *footprint) check(ctx context.Context, c Client, saved, live *records) error {
	ring, ok := c.(measured)
	if !ok || f.app == nil {
		return nil
	}
	for group, bytes := range f.groups {
		if bytes > txn.MaxGroupBytes {
			return txnjson.Errorf("too_large", "the file's keys in the group %q take %d bytes, and a group holds at most %d", group, bytes, txn.MaxGroupBytes)
		}
	}
	if card := &f.app.File.Grant.Card; card.QuotaBytes > 0 && !card.WholeRing { // that is for each arc
		return nil
	}
	if err := f.addUnlisted(ctx, ring, saved, live); err != nil {
		return err
	}
	usage, err := ring.Usage(ctx)
	quota := usage.QuotaBytes
	if err != nil || quota == 0 || uint64(f.total)+usage.UsedBytes <= quota {
		return err
	}
	lasting, err := f.lastingBytes(ctx, c, int64(usage.UsedBytes))
	if err == nil && uint64(f.total+lasting) > quota {
		return txnjson.Errorf("full", "the file's keys take %d bytes, the app's kept request ids and loans %d, and its quota is %d: ask the stewards for more", f.total, lasting, quota)
	}
	return err
}

// lastingBytes is the part of what the app uses that no key accounts for, and so no deletion frees.
// It is 0 if the app has no key to lose, or has unreadable ones, whose sizes are not known.
func (f *footprint) lastingBytes(ctx context.Context, c Client, used int64) (int64, error) {
	var keys atomic.Int64
	var unreadable atomic.Bool
	var withSecrets sync.Map
	count := func(key string, contents ringcohort.Result) {
		if group, bytes := client.Footprint(f.app.File, key, contents); !f.app.File.Members || group != client.Roster {
			keys.Add(bytes)
		}
	}
	reads, readsCtx := newFlight(ctx)
	found, err := scan(ctx, present{c}, noGaps, func(entries []ringcohort.Entry) error {
		for _, entry := range entries {
			if record, ok := client.ParseRecord(entry.Key); ok && f.app.File.Members && record.Kind != txn.RecordMember {
				if _, counted := withSecrets.LoadOrStore(record.Of, true); !counted {
					count(secretsOf(record.Of))
				}
			}
			if !entry.More {
				count(entry.Key, entry.Result)
				continue
			}
			reads.start(readsCtx, entry.Number*likelyItemBytes, func() error {
				list, err := present{c}.Get(readsCtx, entry.Key)
				if errors.Is(err, ringcohort.ErrUnreadable) || client.UnreadableItem(list) != nil {
					unreadable.Store(true)
					return nil
				} else if err == nil {
					count(entry.Key, list)
				}
				return err
			})
		}
		return nil
	})
	if err = cmp.Or(reads.Wait(), err); err != nil || keys.Load() == 0 || unreadable.Load() || len(found.unreadable) > 0 {
		return 0, err
	}
	return max(used-keys.Load()-f.roster, 0), nil
}

func secretsOf(group string) (key string, contents ringcohort.Result) {
	return client.Record{Kind: txn.RecordSecrets, Of: group}.Key(), ringcohort.Result{Kind: ringcohort.KindValue}
}
