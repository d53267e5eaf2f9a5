package members

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// An invitation is a guest's pass. The guest's only grant holds the member's own file, and lets it only get that and
// delete it at once. The guest goes by the id of the pass that it is to take, so the roster need not name it.

const (
	invitationLife = 7 * 24 * time.Hour
	// guestBudget has room for the one request, and its answer.
	guestBudget = 16 << 10
	// groupsAtOnce bounds the groups whose secrets are being changed.
	groupsAtOnce = 4
)

// Invitation lets one device become a member's.
type Invitation struct {
	Link    string `json:"invitation"`
	Address string `json:"address"`
	// RightsLost is set if a lost file had sealed the member's entry. It begins again, with a new address and no rights.
	RightsLost bool `json:"rights_lost,omitzero"`
}

func (a *App) draw() (seed identity.Seed) {
	if _, err := io.ReadFull(a.Random, seed[:]); err != nil {
		panic(fmt.Errorf("cannot draw a member's key: %w", err))
	}
	return seed
}

func (a *App) drawID() wire.ShortID {
	seed := a.draw()
	return wire.ShortIDOf(seed[:]) | 1
}

// InviteOption is a choice about an invitation.
type InviteOption int

// Returning says that the invitation is for the very person who was removed under its name.
const Returning InviteOption = 1

// Invite adds a member, who has no rights yet. One who is Returning gets its address and accounts back.
func (a *App) Invite(ctx context.Context, name string, life time.Duration, options ...InviteOption) (Invitation, error) {
	returning := slices.Contains(options, Returning)
	return a.issue(ctx, name, "", life, func(e *entry) error {
		switch {
		case e.Pass != 0:
			return &client.Error{Code: client.CodeCheckFailed, Message: fmt.Sprintf("%q is a member already: reset it for a new invitation", name), Cause: errFinal}
		case e.Address != 0 && !returning:
			return client.Errorf(client.CodeInvalid, "%q is the name of a removed member, and whoever gets it gets her address, balances, private notes and posts. "+
				"Give a newcomer another name, or invite the same person as returning (--returning)", name)
		case e.Address == 0 && !e.lost && returning:
			return errNoSuchMember(name)
		case len(e.Grants) > 0:
			return a.leave(ctx, e, e.Grants) // its removal was interrupted
		}
		return nil
	})
}

// Reset shuts a member's pass out, changes the secrets that it had, and gives an invitation to a new one with the same rights.
func (a *App) Reset(ctx context.Context, name string, life time.Duration) (Invitation, error) {
	return a.issue(ctx, name, "", life, func(e *entry) error {
		if e.Pass == 0 && !e.lost {
			return errNoSuchMember(name)
		}
		return nil
	})
}

// issue takes a role only for a place that officers are to hand out.
func (a *App) issue(ctx context.Context, name, role string, life time.Duration, ready func(*entry) error) (invitation Invitation, err error) {
	if life = cmp.Or(life, invitationLife); !client.ValidTTL(life) {
		return invitation, client.Errorf(client.CodeInvalid, "an invitation lasts from 1 ms to 10 years")
	}
	err = a.change(ctx, name, func(e *entry) error {
		if err := ready(e); err != nil {
			return err
		}
		if e.Address == 0 {
			e.Address = a.drawID()
		}
		pass, old := client.NewPass(a.File, a.Scheme, a.draw(), e.Address, 0), e.Pass
		e.Pass, e.Role, e.Reserved, e.standing.granted = pass.Grant.Acting().Pass, cmp.Or(role, e.Role), role != "", true
		pass.Unclaimed = e.Reserved
		guest := client.NewGuest(a.File, a.Scheme, a.draw(), e.Pass)
		file, _ := json.Marshal(pass) // it always encodes
		offer := put(grantKey(client.Roster, e.Pass), client.GrantRecord{
			Right: client.RightTake, Pass: guest.Grant.Acting().Pass, BudgetBytes: guestBudget, Invitation: file, Seal: guest.Sealing[0].Secret,
		})
		offer.TTL = life
		if err := a.save(ctx, e, nil, revoke(client.Roster, old), dropList(client.Roster, e.Address), offer); err != nil {
			return err
		}
		client.OnRingOf(guest, a.File).Charters = a.File.Outlined(cmp.Or(a.Scheme, identity.Ed25519))
		invitation = Invitation{client.LinkOf(*guest), e.Address.String(), e.lost}
		if err := a.rotateAfter(ctx, e, e.allGrants(), []client.Check{e.unchanged()}, e.give); err != nil {
			return err
		}
		return a.shareKey(ctx, e)
	})
	if err != nil {
		return Invitation{}, err
	}
	return invitation, nil
}

// Remove takes away a member's right to one group, or with none, all of its rights and its pass. Its accounts stay.
func (a *App) Remove(ctx context.Context, name, group string) (err error) {
	if group != "" {
		if group, err = client.GroupNamed(group); err != nil {
			return err
		}
	}
	return a.change(ctx, name, func(e *entry) error {
		i := slices.IndexFunc(e.Grants, func(g Grant) bool { return g.Group == group })
		switch {
		case e.lost:
			return client.Errorf(client.CodeDenied, "a lost file sealed the entry of %q, so its rights are not known. Have that file's key revoked, which ends its pass. Then reset the member, and remove it", name)
		case e.Address == 0:
			return errNoSuchMember(name)
		case i >= 0:
			e.Grants[i].BudgetBytes = 0 // so that no reset or restore gives the grant again
			if err := a.save(ctx, e, nil); err != nil {
				return err
			}
			return a.leave(ctx, e, e.Grants[i:i+1])
		case group != "":
			return client.Errorf(client.CodeNotFound, "%q has no right to the group %q", name, group)
		}
		return a.removeWhole(ctx, e, nil)
	})
}

func (a *App) removeWhole(ctx context.Context, e *entry, checks []client.Check, ops ...client.Op) error {
	ops = append(ops, revoke(client.Roster, e.Pass), dropList(client.Roster, e.Address))
	e.Pass = 0
	if err := a.save(ctx, e, checks, ops...); err != nil {
		return err
	}
	return a.leave(ctx, e, e.allGrants())
}

// leave has the roster forget some grants only once their groups have new secrets.
func (a *App) leave(ctx context.Context, e *entry, grants []Grant) error {
	if err := a.rotateAfter(ctx, e, grants, nil, func(g Grant) client.Op { return revoke(g.Group, e.Address) }); err != nil {
		return err
	}
	e.Grants = slices.DeleteFunc(slices.Clone(e.Grants), func(g Grant) bool { return slices.Contains(grants, g) })
	return unfinished(a.save(ctx, e, nil))
}

// rotateAfter changes a member's grants, all at once, and then each one's secrets. An arc that is out holds up no other.
func (a *App) rotateAfter(ctx context.Context, e *entry, grants []Grant, checks []client.Check, change func(Grant) client.Op) error {
	var all errgroup.Group
	turns := make(chan struct{}, groupsAtOnce)
	for _, g := range grants {
		all.Go(func() error {
			ops := []client.Op{change(g)}
			if ops[0].Kind == client.OpDelete {
				ops = append(ops, dropList(g.Group, e.Address))
			}
			if _, err := a.run(ctx, checks, ops...); err != nil {
				return err
			}
			turns <- struct{}{}
			defer func() { <-turns }()
			return a.Rotate(ctx, g.Group)
		})
	}
	if err := all.Wait(); err != nil {
		return unfinished(err)
	}
	return a.voidPlaces(ctx, grants)
}

// unfinished is for a step that follows others, so that no error says that nothing has changed.
func unfinished(err error) error {
	if failure, ok := errors.AsType[*client.Error](err); ok && !overtaken(err) {
		return &client.Error{Code: client.CodeOutcomeUnknown, Message: "not every group has confirmed the change, so run this again: " + failure.Message, Cause: failure.Cause}
	}
	return err
}

// Join is for a guest's client. It uses the invitation up, and gives the member's file, without charters or peers.
func (a *App) Join(ctx context.Context) (*client.App, error) {
	key := grantKey(client.Roster, a.File.Grant.Acting().Member)
	take := client.OnRecords(client.Txn{Ops: []client.Op{{Kind: client.OpGet, Key: key}, {Kind: client.OpDelete, Key: key}}})
	reply, err := a.Do(ctx, take)
	// Only this request id can still get a file that has been taken.
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == client.CodeOutcomeUnknown {
		take.RequestID = failure.RequestID
		for try := 0; ok && failure.Retryable() && try < maxTries/4 && ctx.Err() == nil; try++ {
			reply, err = a.Do(ctx, take)
			failure, ok = errors.AsType[*client.Error](err)
		}
	}
	if err != nil {
		return nil, Spent(err)
	}
	if !reply.Results[0].Found { // it was overdue, and this very get let it lapse
		return nil, errSpent()
	}
	var grant client.GrantRecord
	if err := json.Unmarshal(reply.Results[0].Value, &grant); err != nil {
		return nil, err
	}
	return client.ParseApp(grant.Invitation)
}

// OnOwnRing gives one of this app's invitations with this file's charters and peers, so that using it calls no address that its sender chose.
func (a *App) OnOwnRing(invitation string) (string, error) {
	guest, err := client.ParseLink(invitation)
	if err != nil {
		return "", err
	}
	if guest.Grant.Card.Key != a.File.Grant.Card.Key {
		return "", client.Errorf(client.CodeInvalid, "that invitation is to another app")
	}
	return client.LinkOf(*client.OnRingOf(guest, a.File)), nil
}

// Spent says what it means that a guest is denied.
func Spent(err error) error {
	if errors.Is(err, &client.Error{Code: client.CodeDenied}) {
		return errSpent()
	}
	return err
}

func errSpent() error {
	return client.Errorf(client.CodeNotFound, "the invitation has been used, has expired or was withdrawn: ask the app's owner to reset the member, or an officer for another")
}
