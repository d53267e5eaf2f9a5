package backup

import (
	"context"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// A restore can leave an app a little over its quota. Another may then bring as much, up to one part in
// toleranceShare more than the quota, which is a quarter of the arcs' margins.
const toleranceShare = 64

// footprint is what a file's keys will take, as arcs count it.
type footprint struct {
	// app is nil if the Client is no Go client, and nothing is then counted.
	app    *members.App
	total  int64
	groups map[string]int64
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
		f.total += int64(roster.UsedBytes)
	}
	for name := range saved.Entries {
		if key := (client.Record{Kind: txn.RecordMember, Of: name}).Key(); live.all[key].Found {
			_, replaced := client.Footprint(f.app.File, key, live.all[key])
			f.total -= replaced
		}
	}
	for group := range live.groups { // the file's are among them
		f.add(client.Record{Kind: txn.RecordSecrets, Of: group}.Key(), ringcohort.Result{Kind: ringcohort.KindValue})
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
	if err == nil && quota > 0 && uint64(f.total) > max(quota, min(usage.UsedBytes, quota+quota/toleranceShare)) {
		return txnjson.Errorf("full", "the file's keys take %d bytes, and the app's quota is %d: ask the stewards for more", f.total, quota)
	}
	return err
}
