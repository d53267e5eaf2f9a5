package backup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txnjson"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An import that stops with `full` half way leaves the app with neither its old keys nor the file's. So it drops
// nothing unless the file fits its quota by the worst case of all that it cannot know, and the holders have promised the room.

// loanBytes is what to allow, in each arc, for the records of the loans that an import may take.
const loanBytes = 6 << 10

// likelyItemBytes is a guess, since a scan gives only a list's length.
const likelyItemBytes = 1 << 10

// measured is the part of the Go client that tells what is stored.
type measured interface {
	snapshot.Client
	Usage(context.Context) (ringcohort.Usage, error)
}

// arcLoad is what an import does to one arc.
type arcLoad struct {
	client.ArcUsage
	// file is what the file's keys take there, and staying what the app's others do that it keeps.
	file, staying wire.Levels
	// freed is what the keys take that it replaces or deletes, and writes is how many requests' records it may leave.
	freed, writes int64
}

// lasting is the most of what the app uses that the import may not free. The sizes of unreadable keys are not known.
func (l *arcLoad) lasting() int64 { return max(int64(l.UsedBytes)-l.freed, 0) }

// fit is what an import has found of the app before it changes anything.
type fit struct {
	mu sync.Mutex
	// loads is nil if the app could not be measured.
	loads []arcLoad
	// atStake is whether the import would drop something.
	atStake bool
	// others has the keys that the file lacks, and grown those that it has smaller, as far as they must be deleted.
	others, grown *stage
	unreadable    []ringcohort.Unreadable
	spoiltLists   int
}

// loadAt gives a spare one if there are none.
func (f *fit) loadAt(at ring.Position) (l *arcLoad, stretch int) {
	if f.loads == nil {
		return new(arcLoad), 0
	}
	l = &f.loads[sort.Search(len(f.loads), func(i int) bool { return f.loads[i].Arc.Last() >= at })]
	return l, wire.StretchOf(l.Arc, at)
}

func (m Import) footprintOf(key string, contents ringcohort.Result) (group string, bytes int64) {
	if m.app == nil {
		return "", 0
	}
	return client.Footprint(m.app.File, key, contents)
}

// weighFile divides the file among the arcs. A group's keys share a position, and so follow each other.
func (m Import) weighFile(ctx context.Context, ring measured, f *fit) error {
	usages, err := snapshot.Usages(ctx, ring)
	if err != nil {
		return err
	}
	for _, usage := range usages {
		f.loads = append(f.loads, arcLoad{ArcUsage: usage})
	}
	var last staged
	var inGroup int64
	err = m.file.each(nil, func(row staged) bool {
		l, stretch := f.loadAt(row.slot.position())
		if row.slot.position() != last.slot.position() {
			inGroup = 0
		}
		l.file[stretch] += row.bytes
		l.writes, inGroup, last = l.writes+1, inGroup+row.bytes, row
		return inGroup <= txn.MaxGroupBytes
	})
	if err != nil || inGroup <= txn.MaxGroupBytes {
		return err
	}
	e, err := m.file.entry(last)
	group, _ := m.footprintOf(e.key, e.want)
	return cmp.Or(err, txnjson.Errorf("too_large", "the file's keys in the group %q take over %d bytes, which is the most that a group holds", group, txn.MaxGroupBytes))
}

// weighApp reads all that the import may replace or delete. It reads lists whole, since a scan opens none of their items.
func (m Import) weighApp(ctx context.Context, f *fit) error {
	reads, readsCtx := newFlight(ctx)
	found, err := m.compare(ctx, func(have *ringcohort.Entry, row staged) error {
		if !have.More || !m.Replace && row.ops == 0 {
			return m.weighKey(f, have.Key, have.Result, row, true)
		}
		reads.start(readsCtx, have.Number*likelyItemBytes, func() error {
			list, err := present{m.Client}.Get(readsCtx, have.Key)
			if errors.Is(err, ringcohort.ErrUnreadable) || client.UnreadableItem(list) != nil {
				return m.weighKey(f, have.Key, have.Result, row, false)
			} else if err != nil || !list.Found {
				return err
			}
			return m.weighKey(f, have.Key, list, row, true)
		})
		return nil
	})
	if err = cmp.Or(reads.Wait(), err, f.others.seal(), f.grown.seal()); err != nil {
		return err
	}
	f.unreadable = found.unreadable
	f.atStake = f.atStake || len(f.unreadable) > 0 || m.Replace && len(m.live.Ledgers) > 0
	hasSecrets := map[string]bool{}
	for key := range m.live.all {
		record, _ := client.ParseRecord(key)
		hasSecrets[record.Of] = hasSecrets[record.Of] || record.Kind != txn.RecordMember
	}
	for group := range m.saved.groups {
		if key := (client.Record{Kind: txn.RecordSecrets, Of: group}).Key(); !hasSecrets[group] {
			_, bytes := m.footprintOf(key, ringcohort.Result{Kind: ringcohort.KindValue})
			l, stretch := f.loadAt(m.file.locate(key))
			l.file[stretch] += bytes
		}
	}
	for member, list := range m.saved.Passes { // a new grant gets a copy
		for _, group := range m.saved.Groups[member] {
			if key := (client.Record{Kind: txn.RecordPasses, Of: group, Member: member}).Key(); !slices.Contains(m.live.Groups[member], group) {
				_, bytes := m.footprintOf(key, ringcohort.Result{Kind: ringcohort.KindValue, Value: list})
				l, stretch := f.loadAt(m.file.locate(key))
				l.file[stretch] += bytes
			}
		}
	}
	return nil
}

func (m Import) weighKey(f *fit, key string, have ringcohort.Result, row staged, readable bool) error {
	listed, differs := row.ops > 0, true
	if listed && readable {
		e, err := m.file.entry(row)
		if err != nil {
			return err
		}
		differs = m.stepsDone(stepsOf(key, e.want), have, e.want) == 0 // a list that an import has begun is nothing to lose
	}
	_, bytes := m.footprintOf(key, have)
	record, isRecord := client.ParseRecord(key)
	isRecord = isRecord && m.hasMembers
	at := m.file.locate(key)
	f.mu.Lock()
	defer f.mu.Unlock()
	l, stretch := f.loadAt(at)
	if !listed && (!m.Replace || isRecord && (record.Kind == txn.RecordMember || record.Kind == txn.RecordPasses)) {
		l.staying[stretch] += bytes
		return nil
	}
	if f.atStake = f.atStake || differs; readable {
		l.freed += bytes
	} else {
		f.spoiltLists++
	}
	switch {
	case !m.Replace || m.isManaged(key):
	case !listed:
		l.writes++
		return f.others.doom(key, have.Version)
	case m.owner != nil && differs && bytes > row.bytes && (!isRecord || record.Kind == txn.RecordHistory):
		return f.grown.doom(key, have.Version) // members' records are written before any other key can shrink
	}
	return nil
}

func (f *fit) checkReadable() error {
	if count := len(f.unreadable) + f.spoiltLists; count > 0 {
		return txnjson.Errorf("check_failed", "the app has %d keys that this app file cannot read, so its secrets may be wrong or incomplete. "+
			"Compare it with another copy. If those keys are junk, or their secret is lost, add --unreadable", count)
	}
	return nil
}

// checkQuota refuses a file that may not fit. No client can tell loans' records from kept ids, so an import
// that is resumed counts its first run's loans as lasting, and does not allow for them again.
func (m Import) checkQuota(ctx context.Context, ring measured, f *fit, resumed bool) error {
	usage, err := ring.Usage(ctx)
	if err != nil {
		return err
	}
	quota := int64(min(cmp.Or(usage.QuotaBytes, math.MaxInt64), math.MaxInt64))
	var file, largest, lasting, spare int64
	for i := range f.loads {
		l := &f.loads[i]
		file, largest, lasting = file+l.file.Sum(), max(largest, l.file.Sum()), lasting+l.lasting()
		spare += max(txn.KeptFromRestores(quota>>l.Arc.Depth)-l.file.Sum(), 0)
	}
	switch card, loans := &m.app.File.Grant.Card, min(int64(len(f.loads))*loanBytes, loanBytes+2*file); {
	case card.QuotaBytes > 0 && !card.WholeRing: // the quota is for each arc
		file, spare = largest, 0
	case len(f.loads) == 1 || quota == math.MaxInt64:
		spare = 0
	case resumed:
		spare, lasting = spare+loans, max(lasting-loans, 0)
	default:
		spare += loans
	}
	switch {
	case file > quota && (f.atStake || m.Replace):
		return txnjson.Errorf("full", "the file's keys take %d bytes, and the app's quota is %d: ask the stewards for more", file, quota)
	case file+spare+lasting > quota && f.atStake:
		return txnjson.Errorf("full", "the file may not fit the quota of %d bytes. Its keys take %d, loans between arcs may waste %d, and %d may stay in use: "+
			"kept request ids, loans' records, and keys that are unreadable or not replaced. Ask the stewards for more, or delete any unreadable keys", quota, file, spare, lasting)
	}
	return nil
}
