package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/safefile"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

// memberCommands are for an app that was made with --members.
type memberCommands struct {
	Member struct {
		Invite  memberInviteCommand  `cmd:"" help:"Add a member, and print a link that works once."`
		Grant   memberGrantCommand   `cmd:"" help:"Give a member a right to a group."`
		Remove  memberRemoveCommand  `cmd:"" help:"Take a member's rights away, and change the secrets that it had."`
		Reset   memberResetCommand   `cmd:"" help:"Shut a lost phone out, and print a new invitation."`
		Reserve memberReserveCommand `cmd:"" help:"Enrol members in advance, for officers to admit."`
		Admit   memberAdmitCommand   `cmd:"" help:"As an officer, print a reserved invitation for a newcomer."`
		Suspend memberSuspendCommand `cmd:"" help:"As an officer, shut out all of a member's passes."`
		List    memberListCommand    `cmd:"" help:"List the members, their rights and their accounts."`
	} `cmd:"" group:"Members" help:"Manage an app's members, with its own file or an officer's."`
	Join     joinCommand     `cmd:"" group:"Members" help:"Turn an invitation into a member's file."`
	Spare    spareCommand    `cmd:"" group:"Members" help:"Make a member a second file, which can take over from this one."`
	TakeOver takeOverCommand `cmd:"" group:"Members" help:"With a spare, shut out the passes that are junior to it."`
	Account  struct {
		Open  accountOpenCommand  `cmd:"" help:"Open a member's account at 0, or change its terms."`
		Till  accountTillCommand  `cmd:"" help:"Enrol a till, or change its price, and print its group."`
		Close accountCloseCommand `cmd:"" help:"Delete an account that is at 0, and its history."`
		Trim  accountTrimCommand  `cmd:"" help:"Drop an account's oldest payments, which frees its budget."`
	} `cmd:"" group:"Members" help:"Manage members' accounts, with the app's own file."`
	Pay       payCommand       `cmd:"" group:"Members" help:"Pay another member."`
	Balance   balanceCommand   `cmd:"" group:"Members" help:"Print an account's balance."`
	History   historyCommand   `cmd:"" group:"Members" help:"Print an account's newest payments."`
	Statement statementCommand `cmd:"" group:"Members" help:"Print an account's payments in a period, and its balances at both ends."`
	Report    reportCommand    `cmd:"" group:"Members" help:"Print all of a currency's balances at one time."`
}

type membersFlag struct {
	// Members lets an app have members who do not trust each other. It is off because each client then reads a group's generation
	// before its first write there, and it cannot be changed later. Turn it on if members will hold files. See journal/members.md.
	Members bool `help:"Let the app have members, each with its own rights and accounts. This cannot be changed later."`
}

type memberFlags struct {
	Name verbatim `arg:"" help:"The member's name."`
	appFlags
}

func (f memberFlags) change(run func(*ringcohort.Client, string) error) error {
	return f.withClient(func(db *ringcohort.Client) error {
		err := run(db, string(f.Name))
		if err == nil {
			f.showDone(struct{}{}, "ok")
		}
		return err
	})
}

type invitationFlags struct {
	memberFlags
	Expires lifetime `placeholder:"7d" help:"How long the invitation lasts. By default, 7 days."`
}

func (f invitationFlags) invite(ctx context.Context, issue func(*ringcohort.Client, context.Context, string, time.Duration) (ringcohort.Invitation, error)) error {
	return f.withClient(func(db *ringcohort.Client) error {
		invitation, err := issue(db, ctx, string(f.Name), time.Duration(f.Expires))
		if invitation.RightsLost {
			fmt.Fprintf(os.Stderr, "warning: a lost file had sealed the entry of %s, who now has a new address and no rights. Grant those again. "+
				"`ringcohort pay --member OLD_ADDRESS` moves any money. The old pass works until the lost file's key is revoked\n", f.Name)
		}
		if err == nil {
			fmt.Fprintf(os.Stderr, "%s has the address %s. Whoever first runs `ringcohort join` with this link becomes that member.\n", f.Name, invitation.Address)
			f.showDone(invitation, invitation.Link)
		}
		return err
	})
}

type memberInviteCommand struct {
	invitationFlags
	Returning bool `help:"This is the very person who was removed under that name. She gets her address, balances, notes and posts back."`
}

func (c *memberInviteCommand) Run(ctx context.Context) error {
	return c.invite(ctx, func(db *ringcohort.Client, ctx context.Context, name string, life time.Duration) (ringcohort.Invitation, error) {
		if c.Returning {
			return db.Invite(ctx, name, life, ringcohort.Returning())
		}
		return db.Invite(ctx, name, life)
	})
}

type memberResetCommand struct{ invitationFlags }

func (c *memberResetCommand) Run(ctx context.Context) error {
	return c.invite(ctx, (*ringcohort.Client).ResetMember)
}

type budgetFlag struct {
	Budget *size `placeholder:"10MB" help:"What the member may store there. By default what it has, or 10MB."`
}

func (f budgetFlag) bytes() int64 {
	switch {
	case f.Budget == nil:
		return 0
	case *f.Budget == 0:
		return -1 // it is refused, and not taken for the default
	}
	return int64(*f.Budget)
}

type memberGrantCommand struct {
	memberFlags
	Group verbatim `required:"" placeholder:"G" help:"The keys with this {group} tag, and the key of that name."`
	Right string   `required:"" enum:"read,post,buy,write" help:"read; post, which also adds, and changes its own; buy, in a till; or write."`
	budgetFlag
}

func (c *memberGrantCommand) Run(ctx context.Context) error {
	return c.change(func(db *ringcohort.Client, name string) error {
		return db.Grant(ctx, name, ringcohort.Grant{Group: string(c.Group), Right: ringcohort.Right(c.Right), BudgetBytes: c.bytes()})
	})
}

type memberRemoveCommand struct {
	memberFlags
	Group *string `placeholder:"G" help:"Take away only its right to this group."`
}

func (c *memberRemoveCommand) Run(ctx context.Context) error {
	return c.change(func(db *ringcohort.Client, name string) error {
		switch {
		case c.Group == nil:
			return db.RemoveMember(ctx, name, "")
		case *c.Group == "":
			return txnjson.Invalid("a group's name cannot be empty")
		}
		return db.RemoveMember(ctx, name, *c.Group)
	})
}

type memberListCommand struct{ appFlags }

func (c *memberListCommand) Run(ctx context.Context) error {
	return c.withClient(func(db *ringcohort.Client) error {
		all, err := db.Members(ctx)
		if err != nil {
			return err
		}
		var text strings.Builder
		for _, m := range all {
			if m.Unreadable {
				text.WriteString("(unreadable: a lost file wrote this entry, so have its key revoked, and reset the member)\n")
				continue
			}
			if fmt.Fprintf(&text, "%s  %s", m.Address, m.Name); m.Removed {
				text.WriteString(" (removed)")
			}
			text.WriteString(remarksOn(m))
			for _, g := range m.Grants {
				fmt.Fprintf(&text, "\n  %s %q, up to %d bytes", g.Right, g.Group, g.BudgetBytes)
			}
			for _, a := range m.Accounts {
				fmt.Fprintf(&text, "\n  account in %q, with a credit limit of %d", a.Currency, a.CreditLimit)
			}
			text.WriteByte('\n')
		}
		return c.show(txnjson.Members{Members: all}, "%s", &text)
	})
}

type joinCommand struct {
	Invitation verbatim      `arg:"" help:"The link, or - to read it from standard input."`
	Out        string        `required:"" placeholder:"FILE" help:"The member's file to make."`
	Via        []string      `placeholder:"ADDR" help:"Enter the ring through these peers, not those in the link."`
	Timeout    time.Duration `default:"5s" help:"How long each request may take."`
}

// Run makes sure of the file's place first, since the invitation works only once.
func (c *joinCommand) Run(ctx context.Context) error {
	link, err := interruptible(ctx, c.Invitation.orStdin)
	if err != nil {
		return err
	}
	if _, err := os.Lstat(c.Out); err == nil {
		return txnjson.Invalid("%s exists already, so the invitation was not used: choose another place", c.Out)
	}
	draft, err := safefile.Begin(c.Out, safefile.Secret)
	if err != nil {
		return fmt.Errorf("the invitation was not used: %w", err)
	}
	defer draft.Discard()
	guest, err := client.ParseLink(string(link))
	if err != nil {
		return err
	}
	return members.WithJoinID(guest, c.Out+".joining", func(id string, first bool) error {
		named := func(t *ringcohort.Txn) { t.RequestID, t.FirstSending = id, first }
		app, err := ringcohort.Join(ctx, string(link), ringcohort.JoinWith(named), ringcohort.Timeout(c.Timeout), ringcohort.Via(c.Via...))
		if failure, ok := errors.AsType[*ringcohort.Error](err); ok && failure.Retryable() {
			return txnjson.Errorf(failure.Code, "%s; %s", failure.Message, joinAgain) // the id is a secret, and has been kept
		} else if err != nil {
			return err
		}
		if err = json.NewEncoder(draft).Encode(app); err == nil {
			err = draft.Commit()
		}
		if err != nil {
			return txnjson.Errorf(client.CodeOutcomeUnknown, "the invitation is used up, but the file was not saved: %v; %s", err, joinAgain)
		}
		fmt.Printf("joined %q with the address %s: %s\n", app.Name, app.Grant.Device.Member, c.Out)
		return nil
	})
}

const joinAgain = "run this again within the hour, with the same --out"
