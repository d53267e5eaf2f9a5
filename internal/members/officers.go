package members

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/nacl/secretbox"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Only the owner's key gives rights. So she enrols members in advance, and leaves their invitations for officers to hand out.
// Her devices and exports can read any group, so the invitations are locked too, and each officer has the key under its own secret.

const (
	// Officers is the group that has those. Whoever may write there is an officer.
	Officers = "ringcohort:officers"

	placesPrefix   = "{" + Officers + "}places/"
	admittedPrefix = "{" + Officers + "}admitted/"
	keysPrefix     = "{" + Officers + "}keys/"
	// admissions lists whom officers have admitted.
	admissions = "{" + Officers + "}admissions"

	reserveLife = 365 * 24 * time.Hour
	maxReserved = 1000
)

// Role is what newcomers of one kind begin with.
type Role struct {
	Name     string    `json:"name"`
	Grants   []Grant   `json:"grants"`
	Accounts []Account `json:"accounts"`
}

type admission struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

func (r Role) check(count int) error {
	err := checkText("a role's name", r.Name)
	if count < 1 || count > maxReserved {
		err = client.Errorf(client.CodeInvalid, "reserve from 1 to %d places at once", maxReserved)
	}
	for _, g := range r.Grants {
		if err = cmp.Or(err, g.normalize()); err == nil && g.Group == Officers {
			err = client.Errorf(client.CodeInvalid, "only the owner appoints officers, so no role has %q", Officers)
		}
	}
	for _, terms := range r.Accounts {
		err = cmp.Or(err, terms.check())
	}
	return err
}

// Reserve enrols some members in a role, for officers to admit. It gives the names that it drew for them, even with an error.
func (a *App) Reserve(ctx context.Context, role Role, count int, life time.Duration) (names []string, err error) {
	if err := cmp.Or(client.MayManage(a.File), role.check(count)); err != nil {
		return nil, err
	}
	roster, err := a.roster(ctx)
	if err == nil {
		err = a.Prepare(ctx, Officers)
	}
	for i := 0; err == nil && i < len(roster); i++ { // a restore may have brought back the keys of earlier passes
		if slices.ContainsFunc(roster[i].Grants, appoints) {
			err = a.change(ctx, roster[i].Name, func(e *entry) error { return a.shareKey(ctx, e) })
		}
	}
	if err != nil {
		return nil, err
	}
	for life = cmp.Or(life, reserveLife); len(names) < count; {
		seed := a.draw()
		name := fmt.Sprintf("%s-%x", role.Name, seed[:5])
		if err := a.reserve(ctx, name, role, life); err != nil {
			return names, err
		}
		names = append(names, name)
	}
	return names, nil
}

func (a *App) reserve(ctx context.Context, name string, role Role, life time.Duration) error {
	invitation, err := a.issue(ctx, name, role.Name, life, func(e *entry) error {
		if e.Address != 0 {
			return client.Errorf(client.CodeUnavailable, "the name %q is taken: run this again", name)
		}
		return nil
	})
	for i := 0; err == nil && i < len(role.Grants); i++ {
		err = a.Grant(ctx, name, role.Grants[i])
	}
	for i := 0; err == nil && i < len(role.Accounts); i++ {
		err = a.OpenAccount(ctx, name, role.Accounts[i])
	}
	if err == nil {
		_, err = a.run(ctx, nil, client.Op{Kind: client.OpAppend, Key: placesPrefix + role.Name, Value: a.lock(client.Privately(a.File, 0), put("", invitation).Value)})
	}
	return err
}

const nonceBytes = 24

func (a *App) lock(key [32]byte, plain []byte) []byte {
	nonce := a.draw()
	return secretbox.Seal(slices.Clone(nonce[:nonceBytes]), plain, (*[nonceBytes]byte)(nonce[:]), &key)
}

// unlock gives nil if the key is wrong.
func unlock(key [32]byte, locked []byte) (plain []byte) {
	if len(locked) > nonceBytes {
		plain, _ = secretbox.Open(nil, locked[nonceBytes:], (*[nonceBytes]byte)(locked), &key)
	}
	return plain
}

// shareKey does nothing unless the member is an officer.
func (a *App) shareKey(ctx context.Context, e *entry) error {
	if e.Pass == 0 || !slices.ContainsFunc(e.Grants, appoints) {
		return nil
	}
	key := client.Privately(a.File, 0)
	_, err := a.run(ctx, []client.Check{e.unchanged()}, client.Op{Kind: client.OpPut, Key: keysPrefix + e.Address.String(), Value: a.lock(client.Privately(a.File, e.Pass), key[:])})
	return unfinished(err)
}

// Admit has an officer take one of a role's invitations for a newcomer. For a week, the same name gives the same one.
func (a *App) Admit(ctx context.Context, role, name string) (invitation Invitation, err error) {
	self := a.File.Grant.Acting()
	if err := cmp.Or(checkText("a role's name", role), checkName(name)); err != nil {
		return invitation, err
	} else if self == nil {
		return invitation, client.Errorf(client.CodeInvalid, "only an officer admits: the owner invites")
	}
	for found := false; !found && err == nil; {
		err = untilFirst(func() (err error) {
			invitation, found, err = a.takePlace(ctx, keysPrefix+self.Member.String(), placesPrefix+role, name)
			return err
		})
	}
	if err != nil {
		return Invitation{}, err
	}
	return invitation, nil
}

// takePlace drops one that has expired or been used, as those that a restore brings back may have, and has then found none.
func (a *App) takePlace(ctx context.Context, ownKey, places, name string) (invitation Invitation, found bool, err error) {
	kept := client.Op{Kind: client.OpPut, Key: admittedPrefix + name, TTL: invitationLife}
	got, err := a.run(ctx, nil, client.Op{Kind: client.OpGet, Key: ownKey}, client.Op{Kind: client.OpGet, Key: kept.Key}, client.Op{Kind: client.OpGet, Key: places, Limit: 1})
	if err != nil {
		return invitation, false, err
	}
	key := unlock(a.File.Private, got[0].Value)
	switch {
	case len(key) != len(a.File.Private):
		return invitation, false, client.Errorf(client.CodeDenied, "this pass cannot open the invitations: ask the owner to reset this officer")
	case json.Unmarshal(unlock([32]byte(key), got[1].Value), &invitation) == nil:
		return invitation, true, nil
	case len(got[2].Items) == 0:
		return invitation, false, client.Errorf(client.CodeNotFound, "that role has no place left: ask the owner to reserve more")
	}
	next := got[2].Items[0]
	ops := []client.Op{{Kind: client.OpRemove, Key: places, Item: next.ID}}
	if next.Author == "" && json.Unmarshal(unlock([32]byte(key), next.Value), &invitation) == nil {
		if found, err = a.isUnused(ctx, invitation); err != nil {
			return invitation, false, err
		}
	}
	if kept.Value = next.Value; found {
		ops = append(ops, kept, client.Op{Kind: client.OpAppend, Key: admissions, Value: put("", admission{name, invitation.Address}).Value})
	}
	_, err = a.run(ctx, []client.Check{{Key: kept.Key, Version: &got[1].Version}}, ops...)
	return invitation, found, err
}

func (a *App) isUnused(ctx context.Context, invitation Invitation) (bool, error) {
	guest, err := client.ParseLink(invitation.Link)
	if err != nil {
		return false, err
	}
	reply, err := a.Do(ctx, client.OnRecords(client.VersionOf(grantKey(client.Roster, guest.Grant.Acting().Member))))
	return err == nil && reply.Results[0].Found, err
}

func appoints(g Grant) bool { return g.Group == Officers }

func (e *entry) awaitsNewcomer() bool { return e.Reserved && !e.hasList() }

// voidPlaces follows the end of an officer's pass, which may have read any invitation. It removes those who have not joined.
func (a *App) voidPlaces(ctx context.Context, ended []Grant) error {
	if !slices.ContainsFunc(ended, appoints) {
		return nil
	}
	roster, err := a.roster(ctx)
	if err != nil {
		return unfinished(err)
	}
	var all errgroup.Group
	all.SetLimit(recordsAtOnce) // they share their groups' rotations
	for _, m := range roster {
		if !m.Waiting || m.Removed && len(m.Grants)+len(m.Accounts) == 0 || slices.ContainsFunc(m.Grants, appoints) { // an officer has joined, and may be the one who is leaving
			continue
		}
		all.Go(func() error {
			return a.change(ctx, m.Name, func(e *entry) error {
				if !e.awaitsNewcomer() {
					return nil
				}
				return a.removeWhole(ctx, e, []client.Check{e.listUnchanged()}, client.Op{Kind: client.OpDelete, Key: placesPrefix + e.Role})
			})
		})
	}
	return unfinished(all.Wait())
}

// describe adds what members and officers have done since the owner enrolled them.
func (a *App) describe(ctx context.Context, all []Member) error {
	byAddress, reserved := map[string]*Member{}, false
	for i := range all {
		byAddress[all[i].Address], all[i].Waiting = &all[i], all[i].Waiting && !all[i].Removed
		reserved = reserved || all[i].Role != ""
	}
	err := a.eachPage(ctx, client.Roster, txn.RecordPasses, func(page []client.Entry, _ []wire.ShortID) error {
		for _, listed := range page {
			var list txn.Passes
			record, _ := client.ParseRecord(listed.Key)
			if m := byAddress[record.Member.String()]; m != nil && json.Unmarshal(listed.Value, &list) == nil {
				m.Waiting, m.Struck, m.Suspended = false, list.Struck, len(list.Own) == 0
			}
		}
		return nil
	})
	for page := (client.Op{Kind: client.OpGet, Key: admissions, Limit: client.MaxPageItems}); reserved && err == nil; {
		var got []client.Result
		if got, err = a.run(ctx, nil, page); err != nil {
			break
		}
		for _, item := range got[0].Items {
			var told admission
			_ = json.Unmarshal(item.Value, &told) // it then names nobody
			if m := byAddress[told.Address]; m != nil && m.Role != "" && m.KnownAs == "" && checkName(told.Name) == nil {
				m.KnownAs, m.AdmittedBy = told.Name, item.Author
			}
			page.Item = item.ID
		}
		reserved = got[0].More
	}
	return err
}
