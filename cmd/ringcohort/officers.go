package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

type memberReserveCommand struct {
	Role    verbatim          `arg:"" help:"The name by which officers ask for such a place."`
	Count   positive          `required:"" placeholder:"N" help:"How many places to add."`
	Grant   map[string]string `placeholder:"GROUP=RIGHT" help:"A right that each has. Repeat it for more."`
	Account map[string]int64  `placeholder:"CURRENCY=LIMIT" help:"An account that each has, and its credit limit."`
	Expires lifetime          `placeholder:"365d" help:"How long the invitations last. By default, a year."`
	appFlags
}

func (c *memberReserveCommand) Run(ctx context.Context) error {
	role := ringcohort.Role{Name: string(c.Role)}
	for _, group := range slices.Sorted(maps.Keys(c.Grant)) {
		role.Grants = append(role.Grants, ringcohort.Grant{Group: group, Right: ringcohort.Right(c.Grant[group])})
	}
	for _, currency := range slices.Sorted(maps.Keys(c.Account)) {
		role.Accounts = append(role.Accounts, ringcohort.Account{Currency: currency, CreditLimit: c.Account[currency]})
	}
	return c.withClient(func(db *ringcohort.Client) error {
		names, err := db.Reserve(ctx, role, c.Count.count(), time.Duration(c.Expires))
		if err == nil {
			c.showDone(txnjson.Reserved{Names: names}, strings.Join(names, "\n"))
		} else if len(names) > 0 {
			fmt.Fprintf(os.Stderr, "%d places were reserved before this:\n", len(names))
		}
		return err
	})
}

type memberAdmitCommand struct {
	memberFlags
	Role verbatim `required:"" help:"The role that the owner reserved places for."`
}

func (c *memberAdmitCommand) Run(ctx context.Context) error {
	return invitationFlags{memberFlags: c.memberFlags}.invite(ctx, func(db *ringcohort.Client, ctx context.Context, name string, _ time.Duration) (ringcohort.Invitation, error) {
		return db.Admit(ctx, string(c.Role), name)
	})
}

type memberSuspendCommand struct {
	Address verbatim `arg:"" help:"The member's address."`
	appFlags
}

func (c *memberSuspendCommand) Run(ctx context.Context) error {
	return memberFlags{c.Address, c.appFlags}.change(func(db *ringcohort.Client, address string) error { return db.Suspend(ctx, address) })
}

type takeOverCommand struct{ appFlags }

func (c *takeOverCommand) Run(ctx context.Context) error {
	return memberFlags{appFlags: c.appFlags}.change(func(db *ringcohort.Client, _ string) error { return db.TakeOver(ctx) })
}

type spareCommand struct {
	Out string `required:"" placeholder:"FILE" help:"The file to make. Whoever has it can shut this one out, so keep it safe."`
	appFlags
}

func (c *spareCommand) Run(ctx context.Context) error {
	if _, err := os.Lstat(c.Out); err == nil {
		return txnjson.Invalid("%s exists already: choose another place", c.Out)
	}
	draft, err := safefile.Begin(c.Out, safefile.Secret)
	if err != nil {
		return err
	}
	defer draft.Discard()
	return memberFlags{appFlags: c.appFlags}.change(func(db *ringcohort.Client, _ string) error {
		spare, err := db.Spare(ctx)
		if err == nil {
			err = json.NewEncoder(draft).Encode(spare)
		}
		if err == nil {
			err = draft.Commit()
		}
		return err
	})
}

// remarksOn says what a member or an officer has done since the owner enrolled it.
func remarksOn(m ringcohort.Member) (text string) {
	if m.KnownAs != "" {
		text = fmt.Sprintf(" (known as %q)", m.KnownAs)
	}
	switch {
	case m.Waiting:
		text += " (nobody has joined)"
	case m.Suspended:
		text += " (suspended: reset it)"
	case m.Struck:
		text += " (has lost a pass: reset it to change its secrets)"
	}
	return text
}
