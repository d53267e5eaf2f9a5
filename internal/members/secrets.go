package members

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// batchesAtOnce is about 160 kB of grants. Several groups may share one coordinator's uplink.
const batchesAtOnce = 4

// secrets is a group's record, as it was read.
type secrets struct {
	client.SecretsRecord
	key     string
	version uint64
}

// changeSecrets reads a group's record afresh for each try, and writes it if the try has changed it.
func (a *App) changeSecrets(ctx context.Context, group string, try func(*secrets) error) error {
	return untilFirst(func() (err error) {
		s := secrets{key: key(txn.RecordSecrets, group)}
		if s.version, err = a.read(ctx, s.key, &s.SecretsRecord); err != nil {
			return err
		}
		if s.Next>>32 > client.GenerationAfter(0, a.File, a.Now())>>32 {
			return client.Errorf(client.CodeDenied, "the secrets of %q come from a newer file of this app: use that", group)
		}
		before := s
		if err := try(&s); err != nil || s == before {
			return err
		}
		_, err = a.run(ctx, []client.Check{{Key: s.key, Version: &s.version}}, put(s.key, s.SecretsRecord))
		return err
	})
}

// CheckSecrets refuses a file that is too old to write in a group.
func (a *App) CheckSecrets(ctx context.Context, group string) error {
	return a.changeSecrets(ctx, group, func(*secrets) error { return nil })
}

// Begin gives a group its first generation, unless it has one. That must come before any grant.
func (a *App) Begin(ctx context.Context, group string) error {
	_, err := a.begin(ctx, group)
	return err
}

func (a *App) begin(ctx context.Context, group string) (stale bool, err error) {
	err = a.changeSecrets(ctx, group, func(s *secrets) error {
		first := client.GenerationAfter(0, a.File, a.Now())
		if s.version == 0 {
			s.Present, s.Next = first, first
		}
		stale = s.Present>>32 < first>>32
		return nil
	})
	return stale, err
}

// Prepare is Begin, but also rotates a group whose secret is an earlier file's. That shuts out the passes of that file.
func (a *App) Prepare(ctx context.Context, group string) error {
	if stale, err := a.begin(ctx, group); err != nil || !stale {
		return err
	}
	return a.Rotate(ctx, group)
}

// Renewing runs a transaction. If the owner's is denied for groups whose secrets are from before a rekey, it renews those and sends it again.
func (a *App) Renewing(ctx context.Context, t client.Txn, do func(context.Context, client.Txn) (client.Reply, error)) (client.Reply, error) {
	reply, err := do(ctx, t)
	denial, ok := errors.AsType[*client.Error](err)
	if !ok || client.StaleGroups(err) == nil || client.MayManage(a.File) != nil {
		return reply, err
	}
	for _, group := range client.StaleGroups(err) {
		if failed := a.Prepare(ctx, group); failed != nil {
			denial.Message += "; renewing it failed: " + failed.Error()
			return reply, err
		}
	}
	t.RequestID, t.FirstSending = denial.RequestID, false
	return do(ctx, t)
}

// RenewAll prepares each group whose record of secrets a scan shows.
func (a *App) RenewAll(ctx context.Context, scan func(cursor string) (client.Page, error)) (err error) {
	var all errgroup.Group
	all.SetLimit(groupsAtOnce)
	for page, more := (client.Page{}), true; more; more = page.Next != "" {
		page, err = scan(page.Next)
		for _, listed := range page.Entries {
			if record, ok := client.ParseRecord(listed.Key); ok && record.Kind == txn.RecordSecrets {
				all.Go(func() error { return a.Prepare(ctx, record.Of) })
			}
		}
	}
	return cmp.Or(all.Wait(), err)
}

// NewestSealing is the latest of the app's sealing generations that any group has. The scan must show records of secrets.
func (a *App) NewestSealing(ctx context.Context, scan func(cursor string) (client.Page, error)) (newest uint8, err error) {
	for page, more := (client.Page{}), true; more; more = page.Next != "" {
		if page, err = scan(page.Next); err != nil {
			return 0, err
		}
		var gets []client.Op
		for _, listed := range page.Entries {
			if record, ok := client.ParseRecord(listed.Key); ok && record.Kind == txn.RecordSecrets {
				gets = append(gets, client.Op{Kind: client.OpGet, Key: listed.Key})
			}
		}
		for _, u := range page.Unreadable { // a lost file sealed its name
			if kind, _ := client.BlindedRecord(u.Blinded); kind == txn.RecordSecrets {
				gets = append(gets, client.Op{Kind: client.OpGet, Blinded: u.Blinded})
			}
		}
		for batch := range slices.Chunk(gets, recordsAtOnce) {
			results, err := a.run(ctx, nil, batch...)
			if err != nil {
				return 0, err
			}
			for i := range results {
				var s client.SecretsRecord
				_ = json.Unmarshal(results[i].Value, &s) // it has been deleted since
				newest = max(newest, uint8(s.Next>>32))
			}
		}
	}
	return newest, nil
}

// prepareFor also finishes the rotation of a removal that was cut short. Every write names its group's generation,
// so nothing that was denied meanwhile can apply under the new grant.
func (a *App) prepareFor(ctx context.Context, group string, member wire.ShortID, listed bool) error {
	if !listed {
		return a.Prepare(ctx, group)
	}
	if version, err := a.read(ctx, grantKey(group, member), new(client.GrantRecord)); err != nil {
		return err
	} else if version != 0 {
		return a.Prepare(ctx, group)
	}
	return a.Rotate(ctx, group)
}

// Rotate makes a group seal with a secret that no grant had when it was called. It names that first, so that voters take no
// more grants without it. It then seals it into the others, and only then has it used. Several may run at once, and share that work.
func (a *App) Rotate(ctx context.Context, group string) error {
	var fresh txn.Generation
	err := a.changeSecrets(ctx, group, func(s *secrets) error {
		fresh = client.GenerationAfter(s.Next, a.File, a.Now())
		s.Present, s.Next = cmp.Or(s.Present, fresh), fresh
		return nil
	})
	if err != nil {
		return err
	}
	return a.changeSecrets(ctx, group, func(s *secrets) error {
		if s.Present >= fresh || s.version == 0 { // another has finished, or closed the account
			return nil
		}
		s.Present = s.Next
		return a.reseal(ctx, group, s.Next)
	})
}

// reseal writes again each of a group's grants that does not open a generation.
func (a *App) reseal(ctx context.Context, group string, upTo txn.Generation) error {
	var batches errgroup.Group
	batches.SetLimit(batchesAtOnce)
	err := a.eachPage(ctx, group, txn.RecordGrant, func(page []client.Entry, lost []wire.ShortID) error {
		for _, member := range lost { // a lost file gave it, perhaps a thief's, and a reset gives it again if the roster bears it out
			if err := a.revokeLost(ctx, group, member, upTo); err != nil {
				return err
			}
		}
		stale := slices.DeleteFunc(page, func(grant client.Entry) bool { return txn.Generation(grant.Number) >= upTo })
		for batch := range slices.Chunk(stale, client.MaxTxnKeys) {
			batches.Go(func() error {
				var checks []client.Check
				var ops []client.Op
				for _, grant := range batch {
					checks = append(checks, client.Check{Key: grant.Key, Version: &grant.Version})
					ops = append(ops, client.Op{Kind: client.OpPut, Key: grant.Key, Value: grant.Value, KeepTTL: true})
				}
				_, err := a.run(ctx, checks, ops...)
				return err
			})
		}
		return nil
	})
	return cmp.Or(batches.Wait(), err)
}

func (a *App) revokeLost(ctx context.Context, group string, member wire.ShortID, upTo txn.Generation) error {
	op := revoke(group, member)
	have, err := a.run(ctx, nil, client.Op{Kind: client.OpGet, Key: op.Key})
	if err == nil && have[0].Found && txn.Generation(have[0].Number) < upTo {
		_, err = a.run(ctx, []client.Check{client.AtVersion(op, have[0].Version)}, op)
	}
	return err
}
