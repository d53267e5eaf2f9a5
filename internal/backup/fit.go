package backup

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// An import that stops with `full` half way leaves the app with neither its old keys nor the file's. So it drops
// nothing unless the file fits by the worst case of all that it cannot know, and it deletes last where there is room for that.

// loanBytes is what to allow, in each arc, for the records of the loans that an import may take.
const loanBytes = 6 << 10

// footprint is what a file's keys will take, as arcs count it.
type footprint struct {
	// app is nil if the Client is no Go client, and nothing is then counted.
	app    *members.App
	total  int64
	groups map[string]int64
	// roster is what the app's members and invitations take now.
	roster int64
	keys   map[string]keyPrint
	// padding begins the names of the padding and notes that are kept for this file.
	padding string
	// keepsOthers is whether keys that the file lacks stay.
	keepsOthers bool
	// atStake is whether lastingBytes found something that the import would drop.
	atStake bool
	// refused is whether an earlier try found no room, so that it must be made though the quota has enough.
	refused bool
	// passed is whether check has let the import begin.
	passed bool
	// cleared is whether this try or an earlier one has deleted keys first, and holds no room.
	cleared bool
	// fellShort is whether holders stopped a try that had held its room. Another import may have traded a part of that,
	// and the next try finds it as padding.
	fellShort bool

	// The rest is what check found, if it could measure the app. free is what the quota has left.
	ring  measured
	loads []snapshot.Load
	free  int64
	// live has the app's readable keys, but for its roster and those that stay.
	live map[string]livePrint
	// note is the name of a key to keep while the import is unfinished, or empty.
	note string
}

type keyPrint struct {
	// written is what the key's steps add up to, each taken by itself.
	bytes, written    int64
	digest            uint64
	group             string
	inSteps, authored bool
	// unfinished has what each of its steps but the last leaves.
	unfinished []stepPrint
}

type stepPrint struct {
	digest uint64
	items  int
	// written is what this step and those before it add up to.
	written int64
}

// resumedAfter is what the steps add up to that an import of this file has written of a list, and will not write again.
// Such a list is nothing to lose.
func (k keyPrint) resumedAfter(list ringcohort.Result, digest uint64) int64 {
	for _, step := range k.unfinished {
		if step.digest == digest && endsWithStep(list, step.items) {
			return step.written
		}
	}
	return 0
}

type livePrint struct {
	holding
	digest uint64
	// resumed is from resumedAfter.
	resumed int64
}

var digestSeed = maphash.MakeSeed()

func digestOfContents(r ringcohort.Result) uint64 { return digestByItems(r, func(int, uint64) {}) }

// digestByItems also gives the digest that a list would have if it ended after each count of items.
func digestByItems(r ringcohort.Result, upTo func(items int, digest uint64)) uint64 {
	var digest maphash.Hash
	digest.SetSeed(digestSeed)
	if r.Kind == ringcohort.KindCounter {
		maphash.WriteComparable(&digest, r.Number)
	}
	maphash.WriteComparable(&digest, r.ExpiresAt.UnixMilli())
	maphash.WriteComparable(&digest, r.Author)
	maphash.WriteComparable(&digest, r.Kind)
	maphash.WriteComparable(&digest, maphash.Bytes(digestSeed, r.Value))
	for i, item := range r.Items {
		maphash.WriteComparable(&digest, maphash.Bytes(digestSeed, item.Value))
		maphash.WriteComparable(&digest, item.Author)
		upTo(i+1, digest.Sum64())
	}
	return digest.Sum64()
}

func (f *footprint) add(key string, want ringcohort.Result) {
	if f.app != nil {
		group, bytes := client.Footprint(f.app.File, key, want)
		f.total += bytes
		f.groups[group] += bytes
		if f.keys == nil {
			f.keys = map[string]keyPrint{}
		}
		saved := keyPrint{bytes: bytes, written: bytes, digest: digestOfContents(want), group: group, authored: want.Author != ""}
		if want.Kind.HasItems() {
			steps := stepsOf(key, want)
			saved.written, saved.inSteps = 0, len(steps) > 1
			for i, ops := range steps {
				if saved.written += f.written(ops)[key]; i < len(steps)-1 {
					saved.unfinished = append(saved.unfinished, stepPrint{items: len(ops) - unfinishedMark, written: saved.written})
				}
			}
			left, before := saved.unfinished, 0
			digestByItems(want, func(items int, digest uint64) {
				if len(left) > 0 && items == before+left[0].items {
					left[0].digest = digest
					left, before = left[1:], items
				}
			})
			saved.authored = slices.ContainsFunc(want.Items, func(item ringcohort.Item) bool { return item.Author != "" })
		}
		f.keys[key] = saved
	}
}

// measured is the part of the Go client that tells what is stored.
type measured interface {
	snapshot.Client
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

// check refuses a file that may not fit. crowded is whether it fits only once the keys that it lacks are deleted.
func (f *footprint) check(ctx context.Context, c Client, saved, live *records) (crowded bool, err error) {
	ring, ok := c.(measured)
	if !ok || len(f.keys) == 0 {
		return true, nil
	}
	for group, bytes := range f.groups {
		if bytes > txn.MaxGroupBytes {
			return false, txnjson.Errorf("too_large", "the file's keys in the group %q take %d bytes, and a group holds at most %d", group, bytes, txn.MaxGroupBytes)
		}
	}
	usage, err := ring.Usage(ctx)
	if err != nil {
		return false, err
	}
	if err := f.addUnlisted(ctx, ring, saved, live); err != nil {
		return false, err
	}
	loads, err := snapshot.Loads(ctx, ring, slices.Collect(maps.Keys(f.keys)), func(key string) int64 { return f.keys[key].bytes })
	if err != nil {
		return false, err
	}
	var used int64
	for _, arc := range loads {
		used += int64(arc.UsedBytes)
	}
	quota := int64(min(cmp.Or(usage.QuotaBytes, math.MaxInt64), math.MaxInt64))
	file, spare, loans := f.demand(loads, quota)
	lasting, err := f.lastingBytes(ctx, c, used)
	if err != nil {
		return false, err
	}
	lasting = f.resume(lasting, loans, quota-file-spare)
	atStake := f.atStake || !f.keepsOthers && len(live.Ledgers) > 0
	if atStake {
		f.ring, f.loads, f.free = ring, loads, quota-spare-used
	}
	switch {
	case file+spare+used <= quota && !f.refused:
		return false, nil
	case file > quota && (atStake || !f.keepsOthers):
		return false, txnjson.Errorf("full", "the file's keys take %d bytes, and the app's quota is %d: ask the stewards for more", file, quota)
	case file+spare+lasting > quota && atStake:
		return false, txnjson.Errorf("full", "the file may not fit the quota of %d bytes. Its keys take %d, loans between arcs may waste %d, and %d may stay in use: "+
			"kept request ids, loans' records, and keys that are unreadable or not replaced. Ask the stewards for more, or delete any unreadable keys", quota, file, spare, lasting)
	}
	return true, nil
}

// mayMakeRoom reports whether to try again, and delete first, after so many refusals. That is for a group that cannot hold
// both, or for holders that have not yet noticed the deletions.
func (f *footprint) mayMakeRoom(ctx context.Context, refusal error, refusals int) bool {
	const most = 20
	switch {
	case f.keepsOthers || !f.passed:
		return false
	case errors.Is(refusal, ringcohort.ErrTooLarge):
		return refusals == 1
	case !holdersRefused(refusal) || !f.cleared || refusals > most:
		return false
	}
	return pause(ctx, retryPause)
}

const retryPause = 3 * time.Second

// pause reports whether ctx outlasted it.
func pause(ctx context.Context, length time.Duration) bool {
	select {
	case <-time.After(length):
		return true
	case <-ctx.Done():
		return false
	}
}

// demand is what the file takes of the quota, and what loans may waste beside that. Their records are a part of the waste.
func (f *footprint) demand(loads []snapshot.Load, quota int64) (file, spare, records int64) {
	if card := &f.app.File.Grant.Card; card.QuotaBytes > 0 && !card.WholeRing { // the quota is for each arc
		return f.roster + slices.MaxFunc(loads, func(a, b snapshot.Load) int { return cmp.Compare(a.KeyBytes, b.KeyBytes) }).KeyBytes, 0, 0
	}
	if len(loads) == 1 || quota == math.MaxInt64 {
		return f.total, 0, 0
	}
	for _, arc := range loads {
		spare += max(txn.KeptFromRestores(quota>>arc.Arc.Depth)-arc.KeyBytes, 0)
	}
	records = min(int64(len(loads))*loanBytes, loanBytes+2*f.total)
	return f.total, spare + records, records
}

// lastingBytes is the most of what the app uses that the import may not free. The sizes of unreadable keys are not known.
func (f *footprint) lastingBytes(ctx context.Context, c Client, used int64) (int64, error) {
	var keys atomic.Int64
	var atStake atomic.Bool
	var withSecrets sync.Map
	var mu sync.Mutex
	f.live = map[string]livePrint{}
	stays := func(key string) bool {
		_, listed := f.keys[key]
		return f.keepsOthers && !listed && !f.isLeftover(key)
	}
	count := func(key string, contents ringcohort.Result) {
		if group, bytes := client.Footprint(f.app.File, key, contents); !f.app.File.Members || group != client.Roster {
			keys.Add(bytes)
			saved, digest := f.keys[key], digestOfContents(contents)
			have := livePrint{holding{key, bytes, contents.Version, contents.Kind.HasItems()}, digest, saved.resumedAfter(contents, digest)}
			if saved.digest != digest && have.resumed == 0 {
				atStake.Store(true)
			}
			mu.Lock()
			defer mu.Unlock()
			f.live[key] = have
		}
	}
	reads, readsCtx := newFlight(ctx)
	found, err := scan(ctx, present{c}, noGaps, func(entries []ringcohort.Entry) error {
		for _, entry := range entries {
			if stays(entry.Key) {
				continue
			}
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
					atStake.Store(true)
					return nil
				} else if err == nil {
					count(entry.Key, list)
				}
				return err
			})
		}
		return nil
	})
	err = cmp.Or(reads.Wait(), err)
	f.atStake = atStake.Load() || len(found.unreadable) > 0
	return max(used-keys.Load()-f.roster, 0), err
}

// grown has the versions of the keys that are larger than the file's. Of records, it has only histories.
func (f *footprint) grown() map[string]uint64 {
	versions := map[string]uint64{}
	for key, have := range f.live {
		record, isRecord := client.ParseRecord(key)
		if saved, listed := f.keys[key]; listed && have.bytes > saved.bytes && (!isRecord || record.Kind == txn.RecordHistory) {
			versions[key] = have.version
		}
	}
	return versions
}

func secretsOf(group string) (key string, contents ringcohort.Result) {
	return client.Record{Kind: txn.RecordSecrets, Of: group}.Key(), ringcohort.Result{Kind: ringcohort.KindValue}
}
