package ringcohort

import (
	"context"
	"crypto/rand"
	"iter"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/snapshot"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// These are for an app that was made with members, whose voters enforce each one's rights.
type (
	// Invitation lets one device become a member's.
	//
	//	Link       string  for Join; it works once
	//	Address    string  the member's, which it keeps for good
	//	RightsLost bool    a lost app file had sealed its entry, so it has a new address and no rights
	Invitation = members.Invitation
	// InviteOption is a choice about an invitation.
	InviteOption = members.InviteOption
	// Right is what a member may do in a group.
	Right = client.Right
	// Grant is a member's right to a group.
	//
	//	Group       string
	//	Right       Right
	//	BudgetBytes int64  what it may store there; 0 keeps the budget, or gives 10 MB
	Grant = members.Grant
	// Account is the terms of a member's account.
	//
	//	Currency    string
	//	CreditLimit int64  how far below 0 it may go
	//	BudgetBytes int64  for the history of its own payments, as in a Grant
	Account = members.Account
	// Member has a Name, an Address, its Grants and Accounts, and whether it was Removed. One whose entry a lost app file sealed is only Unreadable.
	//
	//	Role                string  of a place that was reserved
	//	Waiting             bool    nobody has joined in it yet
	//	KnownAs, AdmittedBy string  the name that an officer gave, and her address
	//	Struck, Suspended   bool    a pass has been shut out, or all have; they keep its secrets until it is reset
	Member = members.Member
	// Role has a Name, and the Grants and Accounts that its newcomers begin with.
	Role = members.Role
	// Balance is an account's Address, Balance and CreditLimit.
	Balance = members.Balance
	// History has some Entries, oldest first, and whether there are More before them.
	History = members.History
	// Payment is an entry of a history. Voters vouch for all but its note.
	//
	//	ID          uint64     its place in this history
	//	Transaction string     begins its receipt's, and is the same in both histories
	//	From, To    string     addresses
	//	Amount      int64
	//	Time        time.Time  the same in both histories
	//	Pass        string     begins the key that signed it, or is empty if the owner did
	//	Note        string
	//	Unreadable  bool       it had a note that cannot be unsealed
	Payment = members.Payment
	// Statement is an account's payments in a period.
	//
	//	Address          string
	//	Opening, Closing int64      the balances at its ends
	//	Entries          []Payment  by date
	//	Trimmed          bool       some payments may be missing, and count in Opening instead
	Statement = members.Statement
	// AccountNews is an account's Balance, the Entries that have arrived since a cursor, whether there are More, and the next Cursor.
	AccountNews = members.AccountNews
	// Report has a currency's Accounts, each with a Name, an Address, a Balance and Trimmed as in a Statement, and their Sum.
	// That is 0, unless payments since that time have been trimmed, or deleted with a closed account.
	Report = members.Report
)

// The rights.
const (
	// RightRead may get, list, check and watch.
	RightRead = client.RightRead
	// RightPost may also make values, add to lists and collections that exist, and change or remove what it wrote.
	RightPost = client.RightPost
	// RightBuy is RightPost in a till. Each new key, and each unit that it takes from a counter, must come with a payment of the price.
	RightBuy = client.RightBuy
	// RightWrite may do anything to the group's keys.
	RightWrite = client.RightWrite
)

// Officers is a group. Whoever has RightWrite there is an officer.
const Officers = members.Officers

// OpPay moves an Op's Amount of its Currency to the account of To. Its Value is the note. The owner gives From too.
const OpPay = client.OpPay

func (c *Client) membersOf(file *App) *members.App {
	records := func(ctx context.Context, group string, kind txn.RecordKind, cursor string) (Page, error) {
		return call(ctx, c, func(timeout time.Duration, done func(Page, error)) func() {
			return c.core.Records(group, kind, cursor, timeout, done)
		})
	}
	view := func(ctx context.Context, read func(members.Gets) error) error {
		return snapshot.ViewByGets(ctx, c, read)
	}
	return &members.App{File: file, Do: c.Do, Records: records, View: view, Now: time.Now, Random: rand.Reader}
}

// Address is the member's whose file this is, or empty. Others pay to it, and see it as an Author.
func (c *Client) Address() string {
	if pass := c.members.File.Grant.Acting(); pass != nil {
		return pass.Member.String()
	}
	return ""
}

// Invite adds a member, with no rights yet. The invitation expires after so long, or with 0, after a week.
// The name of one who was removed is ErrInvalid, unless she is Returning.
func (c *Client) Invite(ctx context.Context, name string, expires time.Duration, options ...InviteOption) (Invitation, error) {
	return c.members.Invite(ctx, name, expires, options...)
}

// Returning invites the very person who was removed under that name. She gets her address back, and with it
// her balances, the notes in her histories and what she wrote. It is ErrNotFound if nobody was.
func Returning() InviteOption { return members.Returning }

// Grant gives a member a right to a group, in place of any that it has.
func (c *Client) Grant(ctx context.Context, name string, grant Grant) error {
	return c.members.Grant(ctx, name, grant)
}

// RemoveMember takes away a member's right to a group, or if that is empty, its pass and all its rights. Those
// groups get new secrets. Its balances stay. After ErrOutcomeUnknown, call it again.
func (c *Client) RemoveMember(ctx context.Context, name, group string) error {
	return c.members.Remove(ctx, name, group)
}

// ResetMember is for a lost phone or invitation. It shuts the old pass out, as RemoveMember does, and invites the member again with the same rights.
func (c *Client) ResetMember(ctx context.Context, name string, expires time.Duration) (Invitation, error) {
	return c.members.Reset(ctx, name, expires)
}

// Reserve enrols some members in a role, for officers to admit, and gives the names that it drew. Their invitations expire
// after so long, or with 0, after a year. Removing or resetting an officer removes all those who have not joined.
func (c *Client) Reserve(ctx context.Context, role Role, count int, expires time.Duration) ([]string, error) {
	return c.members.Reserve(ctx, role, count, expires)
}

// Admit has an officer take one of a role's invitations for a newcomer. For a week, the same name gives the same one.
func (c *Client) Admit(ctx context.Context, role, name string) (Invitation, error) {
	return c.members.Admit(ctx, role, name)
}

// Suspend has an officer shut out all the passes of the member at an address, until the owner resets it. After ErrOutcomeUnknown, call it again.
func (c *Client) Suspend(ctx context.Context, member string) error {
	return c.members.Suspend(ctx, member)
}

// Spare makes another file with this member's rights, for a second device or a safe place. It is senior to this one, and junior to earlier spares.
func (c *Client) Spare(ctx context.Context) (*App, error) { return c.members.Spare(ctx) }

// TakeOver is for a lost phone. It shuts out every pass that is junior to this one. After ErrOutcomeUnknown, call it again.
func (c *Client) TakeOver(ctx context.Context) error { return c.members.TakeOver(ctx) }

// Author has the owner write a value as a member's, who can then still change it. Give it the Author that the value had.
func Author(address string) WriteOption { return func(t *Txn) { t.Ops[0].Author = address } }

// Members lists the app's members by name, for its owner.
func (c *Client) Members(ctx context.Context) ([]Member, error) { return c.members.Members(ctx) }

// OpenAccount opens a member's account at 0, or changes its terms.
func (c *Client) OpenAccount(ctx context.Context, name string, terms Account) error {
	return c.members.OpenAccount(ctx, name, terms)
}

// OpenTill enrols a till under a member's name, or changes its price, and gives the name of its group. That also serves as its address.
// A buyer's transaction has its puts and draws in the group, and an OpPay to it.
func (c *Client) OpenTill(ctx context.Context, name, currency string, price int64) (group string, err error) {
	return c.members.OpenTill(ctx, name, currency, price)
}

// CloseAccount deletes an account and its history. It fails its check unless the balance is 0.
func (c *Client) CloseAccount(ctx context.Context, name, currency string) error {
	return c.members.CloseAccount(ctx, name, currency)
}

// Note gives a payment up to 1 KiB of text, which only its two members and the owner can read.
func Note(text string) WriteOption { return func(t *Txn) { t.Ops[0].Value = []byte(text) } }

// From names the member for whom the owner pays.
func From(member string) WriteOption { return func(t *Txn) { t.Ops[0].From = member } }

// Pay moves a positive amount to the account at an address. The owner may give a name. It fails its check if the
// payer would pass its credit limit, or the payee has no account.
func (c *Client) Pay(ctx context.Context, to string, amount int64, currency string, options ...WriteOption) (Written, error) {
	return c.write(ctx, Txn{Ops: []Op{{Kind: OpPay, To: to, Amount: amount, Currency: currency}}}, options)
}

// addressPayments looks up the names that a detached transaction's payments give.
func (c *Client) addressPayments(ctx context.Context, ops []Op) error {
	for i := range ops {
		for _, party := range []*string{&ops[i].From, &ops[i].To} {
			if ops[i].Kind == OpPay && *party != "" {
				address, err := c.members.AddressOf(ctx, *party)
				if err != nil {
					return err
				}
				*party = address.String()
			}
		}
	}
	return nil
}

// Balance reads an account. A member leaves member empty, and the owner gives a name or an address.
func (c *Client) Balance(ctx context.Context, member, currency string) (Balance, error) {
	return c.members.Balance(ctx, member, currency)
}

// History reads an account's newest 1 to 1,000 payments, or 100 if last is 0. Unless before is 0, they precede that id.
func (c *Client) History(ctx context.Context, member, currency string, last int, before uint64) (History, error) {
	return c.members.History(ctx, member, currency, last, before)
}

// Statement reads an account's payments that are dated from one time until before another. A zero time leaves that end open.
func (c *Client) Statement(ctx context.Context, member, currency string, from, to time.Time) (Statement, error) {
	return c.members.Statement(ctx, member, currency, from, to)
}

// Report reads what all of a currency's accounts held at a time, or if that is zero, now. It holds the app's writes
// back for a moment, as an export does, and so needs the app's file or a device that may export.
func (c *Client) Report(ctx context.Context, currency string, at time.Time) (Report, error) {
	return c.members.Report(ctx, currency, at)
}

// WatchAccount yields an account at once, and again after it changes. It misses no payment after a cursor, which is
// an entry's ID or an earlier Cursor. With 0 it begins from now. In all else it is like Watch.
func (c *Client) WatchAccount(ctx context.Context, member, currency string, cursor uint64) iter.Seq2[AccountNews, error] {
	watch := func(key string) iter.Seq2[Result, error] {
		return follow(ctx, c, unshared, func(tell func(Result, error)) *client.Watcher { return c.core.WatchRecord(key, c.timeout, tell) })
	}
	return c.members.WatchAccount(ctx, member, currency, cursor, watch)
}

// TrimHistory has the owner drop an account's payments up to and including an id, which frees its budget.
func (c *Client) TrimHistory(ctx context.Context, member, currency string, id uint64) error {
	return c.members.TrimHistory(ctx, member, currency, id)
}
