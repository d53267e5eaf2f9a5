package members

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A restore gives back nothing that has been taken away. The roster alone says what a member may have: no grant is written
// unless its entry bears it out, and that entry is written with it. So a removal that is under way sees the change, and begins again.

// recordsAtOnce bounds the groups, and so the arcs, of one of a restore's transactions.
const recordsAtOnce = 32

// inBatches writes records in order, and fewer at once if it is told `full`: each arc of a transaction needs room for the whole request.
func inBatches[T any](left []T, write func([]T) error) error {
	for size := recordsAtOnce; len(left) > 0; {
		batch := left[:min(size, len(left))]
		switch err := write(batch); {
		case err == nil:
			left = left[len(batch):]
		case errors.Is(err, &client.Error{Code: client.CodeFull}) && len(batch) > 1:
			size = len(batch) / 2
		default:
			return err
		}
	}
	return nil
}

// ErrOverlapped means that another restore, or the owner, has changed accounts under a restore. It must begin again.
var ErrOverlapped = errors.New("something else keeps restoring or opening the app's accounts")

// Backup is what a file has of an app's members.
type Backup struct {
	// Entries are the roster's, by name.
	Entries map[string][]byte
	// Groups are those in which each address has a grant.
	Groups map[wire.ShortID][]string
	// Passes has the roster's list of each address that has one.
	Passes map[wire.ShortID][]byte
	// Ledgers are by currency.
	Ledgers map[string]Ledger
}

// CheckEntry refuses an entry that Restore could not write.
func CheckEntry(name string, value []byte) error {
	if err := checkName(name); err != nil {
		return err
	}
	return CheckRecord[entry](value)
}

// CheckRecord refuses a value that is no such record, or has a field that writing it would drop.
func CheckRecord[R any](value []byte) error {
	if !json.Valid(value) {
		return errors.New("its value is not JSON")
	}
	strict := json.NewDecoder(bytes.NewReader(value))
	strict.DisallowUnknownFields()
	return strict.Decode(new(R))
}

// SameRecord compares two values of a record, but for what an entry remembers of earlier restores.
func SameRecord(key string, a, b []byte) bool {
	var x, y entry
	if record, _ := client.ParseRecord(key); record.Kind == txn.RecordMember && json.Unmarshal(a, &x) == nil && json.Unmarshal(b, &y) == nil {
		x.Shelved, y.Shelved = nil, nil
		a, b = put(key, x).Value, put(key, y).Value
	}
	return bytes.Equal(a, b)
}

// Restored is what became of one member.
type Restored struct {
	Address wire.ShortID
	// Values has its entry and grants as they now are, by key, with nil for a grant that it lacks. Written are those that changed.
	Values  map[string][]byte
	Written map[string]bool
	// Moved is whether its pass is for another address than the one that it now has.
	Moved bool
	// Accounts are to be funded on these terms.
	Accounts []Account
}

// Restore writes a member's entry and grants. Their groups must have been prepared. Without replace, it only adds what is missing.
// With it, a member that the app knows keeps its present pass, or stays removed, and has only what it has both now and in the
// backup. One that the backup lacks stays on the roster, or the restore of a later backup would not know of its removal.
func (a *App) Restore(ctx context.Context, name string, b *Backup, replace bool) (done Restored, err error) {
	done.Written = map[string]bool{}
	err = a.change(ctx, name, func(now *entry) error {
		e, err := b.entryFor(name, now, replace)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(e.Grants, appoints) { // first, since no second run would know that she was an officer
			if err := a.voidPlaces(ctx, now.Grants); err != nil {
				return err
			}
		}
		wanted := b.grantsFor(e, now)
		done.Moved = done.Moved || now.Pass != 0 && now.Address != e.Address
		done.Address, done.Accounts, done.Values = e.Address, e.Accounts, map[string][]byte{e.key: put(e.key, e).Value}
		if err := a.restoreList(ctx, e, now, b.Passes[e.Address], &done); err != nil {
			return err
		}
		var ops []client.Op
		for batch := range slices.Chunk(wanted, recordsAtOnce) {
			var gets []client.Op
			for _, op := range batch {
				gets = append(gets, client.Op{Kind: client.OpGet, Key: op.Key})
			}
			have, err := a.run(ctx, nil, gets...)
			if err != nil {
				return err
			}
			for i, op := range batch {
				if done.Values[op.Key] = have[i].Value; !bytes.Equal(have[i].Value, op.Value) && (replace || !have[i].Found) {
					ops, done.Values[op.Key], done.Written[op.Key] = append(ops, op), op.Value, true
				}
			}
		}
		if now.version == 0 || !bytes.Equal(done.Values[e.key], put(e.key, now).Value) {
			if done.Written[e.key] = true; len(ops) == 0 || now.version == 0 {
				if err := a.save(ctx, e, nil); err != nil {
					return err
				}
			}
		}
		return inBatches(ops, func(batch []client.Op) error { return a.saveGrants(ctx, e, nil, batch...) })
	})
	return done, err
}

// restoreList writes the backup's list of passes only if the roster has none for the member's pass. It comes before any grant.
func (a *App) restoreList(ctx context.Context, e, now *entry, saved []byte, done *Restored) error {
	if e.standing = now.standing; e.Address != now.Address {
		if now.standing.granted {
			if _, err := a.run(ctx, []client.Check{e.unchanged()}, revoke(client.Roster, now.Address), dropList(client.Roster, now.Address)); err != nil {
				return err
			}
		}
		if err := a.readStanding(ctx, e); err != nil {
			return err
		}
		e.standing.granted = true
	}
	key := passesKey(client.Roster, e.Address)
	var list txn.Passes
	if !e.hasList() && e.Pass != 0 && json.Unmarshal(saved, &list) == nil && list.Issued == e.Pass {
		for _, g := range now.allGrants() { // a recovery may have kept the grant, and lost its list
			if err := a.giveList(ctx, passesKey(g.Group, e.Address), list); err != nil {
				return err
			}
		}
		results, err := a.run(ctx, []client.Check{e.listUnchanged(), e.unchanged()}, put(key, list))
		if err != nil {
			return err
		}
		e.standing.passes, e.standing.version, done.Written[key] = list, results[0].Version, true
	}
	if done.Values[key] = nil; e.hasList() {
		done.Values[key] = put(key, e.standing.passes).Value
	}
	return nil
}

// giveList leaves a group's own list for the same pass, which may be newer.
func (a *App) giveList(ctx context.Context, key string, list txn.Passes) error {
	var have txn.Passes
	version, err := a.read(ctx, key, &have)
	if err == nil && have.Issued != list.Issued {
		_, err = a.run(ctx, []client.Check{{Key: key, Version: &version}}, put(key, list))
	}
	return err
}

func (b *Backup) entryFor(name string, now *entry, replace bool) (*entry, error) {
	e, saved := &entry{Address: now.Address, key: now.key, version: now.version}, b.Entries[name]
	if now.version != 0 && !replace {
		saved = put(now.key, now).Value
	}
	if saved != nil {
		if err := json.Unmarshal(saved, e); err != nil {
			return nil, err
		}
	}
	if now.version != 0 && replace {
		e.limitTo(now)
	}
	// A closed account's money must be somewhere. It comes back with no credit, and no right to use it.
	for _, currency := range slices.Sorted(maps.Keys(b.Ledgers)) {
		if _, open := e.account(currency); !open && b.Ledgers[currency][e.Address].Balance() != 0 {
			e.Accounts = append(e.Accounts, Account{Currency: currency})
		}
	}
	return e, nil
}

// grantsFor puts the deletions first, since the entry lists those no more.
func (b *Backup) grantsFor(e, now *entry) (ops []client.Op) {
	wanted := map[string]client.Op{}
	want := func(op client.Op) { wanted[op.Key] = op }
	for _, g := range now.allGrants() {
		want(revoke(g.Group, now.Address))
	}
	for _, group := range b.Groups[e.Address] {
		want(revoke(group, e.Address))
	}
	for _, g := range e.allGrants() {
		if slices.Contains(b.Groups[e.Address], g.Group) {
			want(e.give(g))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(wanted)) {
		ops = append(ops, wanted[key])
	}
	slices.SortStableFunc(ops, func(x, y client.Op) int { return len(x.Value) - len(y.Value) })
	return ops
}

// groupRights each allow all that the one before does. No group has both post and buy.
var groupRights = []client.Right{client.RightRead, client.RightPost, client.RightBuy, client.RightWrite}

func (e *entry) limitTo(now *entry) {
	grants, accounts := e.Grants[:0], e.Accounts[:0]
	for _, g := range e.Grants {
		if i := slices.IndexFunc(now.Grants, func(held Grant) bool { return held.Group == g.Group }); i >= 0 && now.Pass != 0 {
			held := now.Grants[i]
			if slices.Index(groupRights, held.Right) < slices.Index(groupRights, g.Right) {
				g.Right = held.Right
			}
			grants = append(grants, Grant{g.Group, g.Right, min(g.BudgetBytes, held.BudgetBytes)})
		}
	}
	e.Shelved = slices.Concat(now.Accounts, now.Shelved)
	for _, saved := range e.Accounts {
		if i := slices.IndexFunc(e.Shelved, func(held Account) bool { return held.Currency == saved.Currency }); i >= 0 {
			held := e.Shelved[i]
			e.Shelved = slices.Delete(e.Shelved, i, i+1)
			if e.Pass == 0 && now.Pass != 0 { // the backup has no grant for it, and the entry must say so
				held.BudgetBytes = 0
			}
			accounts = append(accounts, Account{saved.Currency, min(saved.CreditLimit, held.CreditLimit), min(saved.BudgetBytes, held.BudgetBytes)})
		}
	}
	e.Till = e.Till || now.Till && now.Address == e.Address
	e.Pass, e.Role, e.Reserved, e.Grants, e.Accounts = now.Pass, now.Role, now.Reserved, grants, accounts
}
