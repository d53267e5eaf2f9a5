package members

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A member's passes are listed in the roster and in each of its groups. The roster's list changes first, and only then are
// the groups looked up. The owner copies that list into a new grant, and checks that it is unchanged. So no group is missed.

// A member's budget in the roster pays for changes of its list there, and an officer's for its suspensions too.
const rosterBudget, officersBudget = 64 << 10, 1 << 20

var errDenied = &client.Error{Code: client.CodeDenied}

func passesKey(group string, member wire.ShortID) string {
	return client.Record{Kind: txn.RecordPasses, Of: group, Member: member}.Key()
}

// standing is what the roster has for a member beside its entry.
type standing struct {
	// granted is whether it has a grant there. One that version 0.5 enrolled gets that with its next right or reset.
	granted bool
	// written is that grant as this change last wrote it.
	written []byte
	passes  txn.Passes
	version uint64
}

func (a *App) readStanding(ctx context.Context, e *entry) error {
	if e.Address == 0 {
		return nil
	}
	got, err := a.run(ctx, nil, client.Op{Kind: client.OpGet, Key: grantKey(client.Roster, e.Address)}, client.Op{Kind: client.OpGet, Key: passesKey(client.Roster, e.Address)})
	if err == nil {
		e.standing = standing{granted: got[0].Found, version: got[1].Version}
		_ = json.Unmarshal(got[1].Value, &e.standing.passes) // it is then absent
	}
	return err
}

// hasList reports whether the member, or an officer, has changed its passes since the owner issued one.
func (e *entry) hasList() bool { return e.Pass != 0 && e.standing.passes.Issued == e.Pass }

func (e *entry) listUnchanged() client.Check {
	return client.Check{Key: passesKey(client.Roster, e.Address), Version: new(e.standing.version)}
}

// rosterGrant goes with each writing of the entry.
func (e *entry) rosterGrant() client.Op {
	if e.Pass == 0 {
		return revoke(client.Roster, e.Address)
	}
	grant := client.GrantRecord{Right: client.RightRead, Pass: e.Pass, BudgetBytes: rosterBudget}
	for _, g := range e.allGrants() {
		if g.BudgetBytes == 0 {
			continue
		}
		if grant.Groups = append(grant.Groups, g.Group); g.Group == Officers && g.Right == client.RightWrite {
			grant.Right, grant.BudgetBytes = client.RightOfficer, officersBudget
		}
	}
	return put(grantKey(client.Roster, e.Address), grant)
}

// saveGrants is save, for ops that may give the member grants which it lacks.
func (a *App) saveGrants(ctx context.Context, e *entry, checks []client.Check, ops ...client.Op) error {
	e.standing.granted = true
	for _, op := range ops {
		if record, _ := client.ParseRecord(op.Key); record.Kind == txn.RecordGrant && op.Kind == client.OpPut && e.hasList() {
			ops = append(slices.Clip(ops), put(passesKey(record.Of, e.Address), e.standing.passes))
		}
	}
	return a.save(ctx, e, append(checks, e.listUnchanged()), ops...)
}

func dropList(group string, member wire.ShortID) client.Op {
	return client.Op{Kind: client.OpDelete, Key: passesKey(group, member)}
}

// lookUp reads a member's grant in the roster.
func (a *App) lookUp(ctx context.Context, member wire.ShortID) (grant client.GrantRecord, err error) {
	version, err := a.read(ctx, grantKey(client.Roster, member), &grant)
	if err == nil && version == 0 {
		err = client.Errorf(client.CodeNotFound, "no member has that address, or the owner has not changed its rights since version 0.5")
	}
	return grant, err
}

// everywhere changes the roster's list, and then those of the member's groups. An arc that is out holds up no other.
func (a *App) everywhere(ctx context.Context, member wire.ShortID, change func(group string) error) error {
	if err := change(client.Roster); err != nil {
		return err
	}
	grant, err := a.lookUp(ctx, member)
	var all errgroup.Group
	for _, group := range grant.Groups {
		all.Go(func() error { return change(group) })
	}
	if err = cmp.Or(err, all.Wait()); errors.Is(err, errDenied) {
		return err
	}
	return unfinished(err)
}

// relist has this pass change its list in one group. It is given that, and its own place there.
// A list that keeps juniors is written only over the one that was read. One that ends with this pass brings nobody back, and no junior can hold it up.
func (a *App) relist(ctx context.Context, group string, change func(list *txn.Passes, place int) error) error {
	self := a.File.Grant.Acting()
	key := passesKey(group, self.Member)
	return untilFirst(func() error {
		var stored txn.Passes
		version, err := a.read(ctx, key, &stored)
		if err != nil {
			return err
		}
		list := stored.Under(self.Pass)
		before, place := slices.Clone(list.Own), slices.Index(list.Own, self.Own) // voters have found it listed
		if err := change(&list, place); err != nil || slices.Equal(before, list.Own) {
			return err
		}
		var checks []client.Check
		if !slices.Equal(list.Own, before[:place+1]) {
			checks = []client.Check{{Key: key, Version: &version}}
		}
		if _, err = a.run(ctx, checks, put(key, list)); errors.Is(err, errDenied) { // a senior has changed it, and the next read says how
			return client.Errorf(client.CodeCheckFailed, "%v", err)
		}
		return err
	})
}

func (a *App) relistEverywhere(ctx context.Context, change func(list *txn.Passes, place int) error) error {
	self := a.File.Grant.Acting()
	if self == nil {
		return errNoPass()
	}
	return a.everywhere(ctx, self.Member, func(group string) error { return a.relist(ctx, group, change) })
}

// Spare makes another file with the member's rights. It is senior to this one, and junior to earlier spares.
// It begins as the most junior, so that this pass can take it out again if a group refuses.
func (a *App) Spare(ctx context.Context) (*client.App, error) {
	if a.File.Grant.Acting() == nil {
		return nil, errNoPass()
	}
	spare := client.NextPass(a.File, a.Scheme, a.draw())
	own := spare.Grant.Acting().Own
	moveTo := func(where func(place, end int) int) error {
		return a.relistEverywhere(ctx, func(list *txn.Passes, place int) error {
			if slices.Contains(list.Own[:place], own) { // the owner has copied the roster's list in
				return nil
			}
			list.Own = slices.DeleteFunc(list.Own, func(other wire.ID) bool { return other == own })
			if to := where(place, len(list.Own)); to >= 0 {
				list.Own = slices.Insert(list.Own, to, own)
			}
			if len(list.Own) > txn.MaxPasses {
				return client.Errorf(client.CodeInvalid, "a member has at most %d passes: take over with a senior one, or have the owner reset it", txn.MaxPasses)
			}
			return nil
		})
	}
	if err := moveTo(func(_, end int) int { return end }); err != nil {
		_ = moveTo(func(int, int) int { return -1 }) // what stays is no one's, and a take-over ends it
		return nil, err
	}
	if err := moveTo(func(place, _ int) int { return place }); err != nil {
		return nil, err
	}
	return spare, nil
}

func errNoPass() error {
	return client.Errorf(client.CodeInvalid, "only a member's file has spares: the owner resets the member instead")
}

// TakeOver shuts out every pass that is junior to this one.
func (a *App) TakeOver(ctx context.Context) error {
	return a.relistEverywhere(ctx, func(list *txn.Passes, place int) error {
		list.Own, list.Struck = list.Own[:place+1], true
		return nil
	})
}

// Suspend has an officer shut out all of a member's passes, until the owner resets it.
func (a *App) Suspend(ctx context.Context, member string) error {
	if member == "" {
		return client.Errorf(client.CodeInvalid, "say whom to suspend")
	}
	address, err := a.AddressOf(ctx, member)
	if err != nil {
		return err
	}
	if self := a.File.Grant.Acting(); self != nil && self.Member == address {
		return client.Errorf(client.CodeInvalid, "another officer must do that: a suspended pass could not finish it")
	}
	grant, err := a.lookUp(ctx, address)
	if err != nil {
		return err
	}
	asOfficer := []client.Check{{Key: passesKey(client.Roster, 0), Version: new(uint64)}}
	return a.everywhere(ctx, address, func(group string) error {
		_, err := a.run(ctx, asOfficer, put(passesKey(group, address), txn.Passes{Issued: grant.Pass, Struck: true}))
		return err
	})
}

// Claim replaces a pass that an officer may have copied, by one whose key follows from the newcomer's secret. It can be run again with that.
// connect gives a file's client.
func (a *App) Claim(ctx context.Context, secret string, connect func(*client.App) (*App, error)) (*client.App, error) {
	file := client.NextPass(a.File, a.Scheme, sha256.Sum256(append(a.File.Signing[:], secret...)))
	claimed, err := connect(file)
	if err != nil {
		return nil, err
	}
	self := file.Grant.Acting()
	alone := txn.Passes{Issued: self.Pass, Own: []wire.ID{self.Own}}
	err = claimed.everywhere(ctx, self.Member, func(group string) error {
		if _, err := a.run(ctx, nil, put(passesKey(group, self.Member), alone)); !errors.Is(err, errDenied) {
			return err
		}
		return claimed.relist(ctx, group, func(list *txn.Passes, _ int) error { // an earlier try may have claimed it
			if !slices.Equal(list.Own, alone.Own) {
				return errDenied
			}
			return nil
		})
	})
	switch {
	case errors.Is(err, errDenied):
		return nil, errSpent()
	case err != nil:
		return nil, unfinished(err)
	}
	return file, nil
}
