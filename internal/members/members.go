// Package members is an owner's work on its app's members, rights and accounts, and a member's on its own.
//
// All of it is transactions on records, which the client seals and voters enforce. The roster lists a grant for as long
// as that may exist, so whatever is interrupted can be run again. See docs/apps/members.md.
package members

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/identity"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

const (
	// DefaultBudget is for a grant or an account that is given none.
	DefaultBudget = 10_000_000
	maxNameBytes  = 256
	// maxTries bounds how often a change starts again because another got in first.
	maxTries = 32
)

// App is one client of an app with members. Its functions must be safe for concurrent use.
type App struct {
	File    *client.App
	Do      func(context.Context, client.Txn) (client.Reply, error)
	Records func(ctx context.Context, group string, kind txn.RecordKind, cursor string) (client.Page, error)
	// View calls read with the app's state at one instant.
	View   func(ctx context.Context, read func(Gets) error) error
	Now    func() time.Time
	Random io.Reader
	// Scheme is nil for the ring's own.
	Scheme identity.Scheme
}

// Holder is embedded by the Go client, so that an import can reach its App. That adds nothing to its public API.
type Holder struct{ app *App }

// Hold makes one.
func Hold(a *App) Holder { return Holder{a} }

func (h Holder) held() *App { return h.app }

// Of gives a Go client's App.
func Of(db interface{ held() *App }) *App { return db.held() }

// Behind is Of for any client. It is nil unless that is a Go client.
func Behind(db any) *App {
	if h, ok := db.(interface{ held() *App }); ok {
		return h.held()
	}
	return nil
}

// Grant is a member's right to a group.
type Grant struct {
	Group       string       `json:"group"`
	Right       client.Right `json:"right"`
	BudgetBytes int64        `json:"budget_bytes"`
}

// Account is the terms of a member's account.
type Account struct {
	Currency    string `json:"currency"`
	CreditLimit int64  `json:"credit_limit"`
	BudgetBytes int64  `json:"budget_bytes"`
}

// Member is one line of an app's roster.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Removed bool   `json:"removed,omitzero"`
	// Unreadable is all that is known of one whose entry a lost file sealed.
	Unreadable bool      `json:"unreadable,omitzero"`
	Grants     []Grant   `json:"grants"`
	Accounts   []Account `json:"accounts"`
	// Role is that of a reserved place, which is Waiting until somebody has joined. KnownAs and AdmittedBy are officers' words.
	Role       string `json:"role,omitzero"`
	Waiting    bool   `json:"waiting,omitzero"`
	KnownAs    string `json:"known_as,omitzero"`
	AdmittedBy string `json:"admitted_by,omitzero"`
	// Struck is whether a pass has been shut out, and Suspended whether all have. They keep its secrets until it is reset.
	Struck    bool `json:"struck,omitzero"`
	Suspended bool `json:"suspended,omitzero"`
}

// entry is a member's record. It outlasts a removal, so that authors and accounts keep their names.
type entry struct {
	Address wire.ShortID `json:"address"`
	// Pass is 0 once the member is removed, which takes no more room.
	Pass     wire.ShortID `json:"pass"`
	Grants   []Grant      `json:"grants"`
	Accounts []Account    `json:"accounts"`
	// Shelved are accounts that nobody has closed, but that the last restore lacked. A later one may bring them back.
	Shelved []Account `json:"shelved,omitempty"`
	// Till is whether it was enrolled as one. Buyers then share its accounts' secrets.
	Till bool `json:"till,omitzero"`
	// Role is that of a place which was reserved, and Reserved whether it still has the pass that officers could hand out.
	Role     string `json:"role,omitzero"`
	Reserved bool   `json:"reserved,omitzero"`

	standing standing
	key      string
	version  uint64
	// lost is set if a lost file sealed the stored one. This one is then empty.
	lost bool
}

func (e *entry) unchanged() client.Check { return client.Check{Key: e.key, Version: new(e.version)} }

// allGrants includes those of the accounts.
func (e *entry) allGrants() (all []Grant) {
	for _, account := range e.Accounts {
		all = append(all, e.grantOf(account))
	}
	return append(all, e.Grants...)
}

func (e *entry) grantOf(account Account) Grant {
	return Grant{client.AccountGroup(e.Address, account.Currency), client.RightAccount, account.BudgetBytes}
}

func grantKey(group string, member wire.ShortID) string {
	return client.Record{Kind: txn.RecordGrant, Of: group, Member: member}.Key()
}

func (e *entry) account(currency string) (terms Account, open bool) {
	if i := slices.IndexFunc(e.Accounts, func(held Account) bool { return held.Currency == currency }); i >= 0 {
		return e.Accounts[i], true
	}
	return terms, false
}

// give deletes a grant that is listed with no budget: that is being removed, or its account has been closed.
func (e *entry) give(g Grant) client.Op {
	if e.Pass == 0 || g.BudgetBytes == 0 {
		return revoke(g.Group, e.Address)
	}
	return put(grantKey(g.Group, e.Address), client.GrantRecord{Right: g.Right, Pass: e.Pass, BudgetBytes: g.BudgetBytes})
}

func revoke(group string, member wire.ShortID) client.Op {
	return client.Op{Kind: client.OpDelete, Key: grantKey(group, member)}
}

func key(kind txn.RecordKind, of string) string { return client.Record{Kind: kind, Of: of}.Key() }

func put(key string, record any) client.Op {
	value, _ := json.Marshal(record) // its texts have been checked
	return client.Op{Kind: client.OpPut, Key: key, Value: value}
}

func (a *App) run(ctx context.Context, checks []client.Check, ops ...client.Op) ([]client.Result, error) {
	reply, err := a.Do(ctx, client.OnRecords(client.Txn{Checks: checks, Ops: ops}))
	return reply.Results, err
}

// read leaves into alone, and gives version 0, if there is no such record.
func (a *App) read(ctx context.Context, key string, into any) (version uint64, err error) {
	results, err := a.run(ctx, nil, client.Op{Kind: client.OpGet, Key: key})
	if err != nil || !results[0].Found {
		return 0, err
	}
	return results[0].Version, json.Unmarshal(results[0].Value, into)
}

// save writes an entry along with some ops, unless it has changed since it was read.
func (a *App) save(ctx context.Context, e *entry, checks []client.Check, ops ...client.Op) error {
	own := []client.Op{put(e.key, e)}
	grant := e.rosterGrant()
	if e.standing.granted && (grant.Value == nil || !bytes.Equal(grant.Value, e.standing.written)) {
		own = append(own, grant)
	}
	results, err := a.run(ctx, append(checks, e.unchanged()), append(own, ops...)...)
	if err == nil {
		e.version, e.standing.written = results[0].Version, grant.Value
	}
	return err
}

// errFinal, as an Error's Cause, marks a failed check that no further try would pass.
var errFinal = errors.New("nothing was changed")

func overtaken(err error) bool {
	return errors.Is(err, &client.Error{Code: client.CodeCheckFailed}) && !errors.Is(err, errFinal)
}

func untilFirst(change func() error) error {
	for range maxTries {
		if err := change(); !overtaken(err) {
			return err
		}
	}
	return client.Errorf(client.CodeUnavailable, "others keep changing the same member or group; run this again")
}

func checkText(what, text string) error {
	if text == "" || len(text) > maxNameBytes || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return client.Errorf(client.CodeInvalid, "%s is 1 to %d bytes of printable text, and not %.100q", what, maxNameBytes, text)
	}
	return nil
}

func checkName(name string) error {
	if _, address := client.ParseAddress(name); address {
		return client.Errorf(client.CodeInvalid, "%q is an address: give the member's name", name)
	}
	return checkText("a member's name", name)
}

func checkAmount(what string, amount int64) error {
	if amount < 0 || amount > client.MaxAmount {
		return client.Errorf(client.CodeInvalid, "%s must be positive and below 2^52", what)
	}
	return nil
}

func (a *App) entryOf(ctx context.Context, name string) (e *entry, err error) {
	e = &entry{key: key(txn.RecordMember, name)}
	if err = checkName(name); err == nil {
		e.version, err = a.read(ctx, e.key, e)
	}
	if version, unreadable := client.UnreadableVersion(err); unreadable && a.File.Loss.From != 0 {
		e.version, e.lost, err = version, true, nil
	}
	return e, err
}

func errNoSuchMember(name string) error {
	return client.Errorf(client.CodeNotFound, "no such member: %q", name)
}

// change reads a member's entry afresh for each try. It is nobody's if its Address is 0.
func (a *App) change(ctx context.Context, name string, try func(*entry) error) error {
	if err := client.MayManage(a.File); err != nil {
		return err
	}
	return untilFirst(func() error {
		e, err := a.entryOf(ctx, name)
		if err == nil {
			err = a.readStanding(ctx, e)
		}
		if err != nil {
			return err
		}
		return try(e)
	})
}

// normalize checks a grant, and takes the braces off its group.
func (g *Grant) normalize() (err error) {
	if g.Group, err = client.GroupNamed(g.Group); err != nil {
		return err
	}
	if !slices.Contains(groupRights, g.Right) {
		return client.Errorf(client.CodeInvalid, "a right is read, post, buy or write, and not %.40q", g.Right)
	}
	if _, _, till := client.ParseAccount(g.Group); till && g.Right == client.RightPost || !till && g.Right == client.RightBuy {
		return client.Errorf(client.CodeInvalid, "a till has the right buy in place of post, and no other group has it")
	}
	if g.Group == Officers && g.Right != client.RightWrite {
		return client.Errorf(client.CodeInvalid, "%q is for officers, whose right there is write", Officers)
	}
	return cmp.Or(checkText("a granted group's name", g.Group), checkAmount("a budget", g.BudgetBytes))
}

// Grant gives a member a right to a group, in place of any that it has.
func (a *App) Grant(ctx context.Context, name string, g Grant) error {
	if err := g.normalize(); err != nil {
		return err
	}
	return a.change(ctx, name, func(e *entry) error {
		if e.Pass == 0 {
			return errNoSuchMember(name)
		}
		if err := a.checkTill(ctx, e, g.Group); err != nil {
			return err
		}
		if g.Group == Officers && e.awaitsNewcomer() {
			return client.Errorf(client.CodeInvalid, "nobody has joined as %q, so any officer could: appoint her once she has", name)
		}
		held := slot(&e.Grants, func(held Grant) bool { return held.Group == g.Group })
		if err := a.prepareFor(ctx, g.Group, e.Address, held.Group != ""); err != nil {
			return err
		}
		*held = Grant{g.Group, g.Right, cmp.Or(g.BudgetBytes, held.BudgetBytes, DefaultBudget)}
		if err := a.saveGrants(ctx, e, nil, e.give(*held)); err != nil || !appoints(g) {
			return err
		}
		return a.shareKey(ctx, e)
	})
}

// slot finds an element, or adds an empty one.
func slot[T any](list *[]T, matches func(T) bool) *T {
	i := slices.IndexFunc(*list, matches)
	if i < 0 {
		i, *list = len(*list), append(*list, *new(T))
	}
	return &(*list)[i]
}

// eachPage visits a group's records of one kind. Only a file that knows of a lost one passes over those that it cannot read, and gets their ids.
func (a *App) eachPage(ctx context.Context, group string, kind txn.RecordKind, visit func(page []client.Entry, lost []wire.ShortID) error) error {
	for cursor, more := "", true; more; more = cursor != "" {
		page, err := a.Records(ctx, group, kind, cursor)
		if err != nil {
			return err
		}
		var lost []wire.ShortID
		for _, u := range page.Unreadable {
			if a.File.Loss.From == 0 {
				return client.Errorf(client.CodeDenied, "a record of the members cannot be read: %v", u.Err)
			}
			if is, id := client.BlindedRecord(u.Blinded); is == kind {
				lost = append(lost, id)
			}
		}
		cursor = page.Next
		if err := visit(slices.DeleteFunc(page.Entries, func(listed client.Entry) bool {
			record, _ := client.ParseRecord(listed.Key)
			return record.Kind != kind
		}), lost); err != nil {
			return err
		}
	}
	return nil
}

// Members lists the roster by name, those who have been removed included.
func (a *App) Members(ctx context.Context) (all []Member, err error) {
	if err := client.MayManage(a.File); err != nil {
		return nil, err
	}
	if all, err = a.roster(ctx); err == nil {
		err = a.describe(ctx, all)
	}
	return all, err
}

// roster has only the owner's own entries, so all that have a reserved pass seem to be Waiting.
func (a *App) roster(ctx context.Context) (all []Member, err error) {
	err = a.eachPage(ctx, client.Roster, txn.RecordMember, func(page []client.Entry, lost []wire.ShortID) error {
		all = append(all, slices.Repeat([]Member{{Unreadable: true}}, len(lost))...)
		for _, listed := range page {
			var e entry
			if err := json.Unmarshal(listed.Value, &e); err != nil {
				return err
			}
			record, _ := client.ParseRecord(listed.Key)
			all = append(all, Member{Name: record.Of, Address: e.Address.String(), Removed: e.Pass == 0, Grants: e.Grants, Accounts: e.Accounts, Role: e.Role, Waiting: e.Reserved})
		}
		return nil
	})
	slices.SortFunc(all, func(x, y Member) int { return strings.Compare(x.Name, y.Name) })
	return all, err
}
