package members

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// Balance is an account at one instant.
type Balance struct {
	Address     string `json:"address"`
	Balance     int64  `json:"balance"`
	CreditLimit int64  `json:"credit_limit"`
}

// Payment is an entry of an account's history.
type Payment struct {
	ID uint64 `json:"id,string"`
	// Transaction and Time are the same in both histories.
	Transaction string    `json:"transaction,omitzero"`
	From        string    `json:"from"`
	To          string    `json:"to"`
	Amount      int64     `json:"amount"`
	Time        time.Time `json:"time"`
	// Pass begins the key that signed it. It is empty if the owner did.
	Pass string `json:"pass,omitzero"`
	Note string `json:"note,omitzero"`
	// Unreadable is whether it had a note that cannot be unsealed.
	Unreadable bool `json:"unreadable,omitzero"`
}

// History is some of an account's payments, oldest first.
type History struct {
	Entries []Payment `json:"entries"`
	// More is whether there are older ones.
	More bool `json:"more,omitzero"`
}

func checkCurrency(currency string) error { return checkText("a currency", currency) }

func (a Account) check() error {
	return cmp.Or(checkCurrency(a.Currency), checkAmount("a credit limit", a.CreditLimit), checkAmount("a budget", a.BudgetBytes))
}

// OpenAccount opens a member's account at 0, or changes its terms.
func (a *App) OpenAccount(ctx context.Context, name string, terms Account) error {
	if err := terms.check(); err != nil {
		return err
	}
	return a.change(ctx, name, func(e *entry) error {
		if e.Pass == 0 {
			return errNoSuchMember(name)
		}
		group := client.AccountGroup(e.Address, terms.Currency)
		if err := a.Prepare(ctx, group); err != nil {
			return err
		}
		e.Shelved = slices.DeleteFunc(e.Shelved, func(old Account) bool { return old.Currency == terms.Currency })
		held := slot(&e.Accounts, func(held Account) bool { return held.Currency == terms.Currency })
		opens, raise := held.Currency == "", terms.CreditLimit-held.CreditLimit
		*held = Account{terms.Currency, terms.CreditLimit, cmp.Or(terms.BudgetBytes, held.BudgetBytes, DefaultBudget)}
		var checks []client.Check
		ops := []client.Op{
			e.give(e.grantOf(*held)),
			{Kind: client.OpAdd, Key: key(txn.RecordFunds, group), Amount: raise},
			{Kind: client.OpAdd, Key: key(txn.RecordLimit, group), Amount: raise},
		}
		if history := key(txn.RecordHistory, group); opens { // no payment could give it a name
			checks = []client.Check{{Key: history, Exists: new(false)}}
			ops = append(ops, client.Op{Kind: client.OpInsert, Key: history}, client.Op{Kind: client.OpTrim, Key: history, Item: math.MaxUint64})
		}
		return a.saveGrants(ctx, e, checks, ops...)
	})
}

func errNoAccount(currency string) error {
	return client.Errorf(client.CodeNotFound, "the member has no account in %q", currency)
}

// CloseAccount deletes an account that is at 0, and its history.
func (a *App) CloseAccount(ctx context.Context, name, currency string) error {
	return a.change(ctx, name, func(e *entry) error {
		if e.Address == 0 {
			return errNoSuchMember(name)
		}
		if i := slices.IndexFunc(e.Shelved, func(old Account) bool { return old.Currency == currency }); i >= 0 {
			e.Shelved = slices.Delete(e.Shelved, i, i+1)
			return a.save(ctx, e, nil)
		}
		now, err := a.Balance(ctx, e.Address.String(), currency)
		if err != nil {
			return err
		}
		if now.Balance != 0 {
			return &client.Error{Code: client.CodeCheckFailed, Message: fmt.Sprintf("the account has %d, and must be at 0 to close", now.Balance), Cause: errFinal}
		}
		group := client.AccountGroup(e.Address, currency)
		ops := []client.Op{revoke(group, e.Address), dropList(group, e.Address)}
		if e.Till {
			if err := a.checkNoBuyers(ctx, e, group); err != nil {
				return err
			}
			ops = append(ops, client.Op{Kind: client.OpDelete, Key: group})
		}
		for _, kind := range []txn.RecordKind{txn.RecordFunds, txn.RecordLimit} {
			ops = append(ops, client.Op{Kind: client.OpAdd, Key: key(kind, group), Min: &now.CreditLimit, Max: &now.CreditLimit})
		}
		for _, kind := range []txn.RecordKind{txn.RecordFunds, txn.RecordLimit, txn.RecordHistory, txn.RecordSecrets} {
			ops = append(ops, client.Op{Kind: client.OpDelete, Key: key(kind, group)})
		}
		e.Accounts = slices.DeleteFunc(e.Accounts, func(held Account) bool { return held.Currency == currency })
		return a.save(ctx, e, nil, ops...)
	})
}

// AddressOf takes an address as it is, or a till's group. The owner may give a name instead, and a member nothing, for its own.
func (a *App) AddressOf(ctx context.Context, member string) (wire.ShortID, error) {
	address, given := client.ParseAddress(member)
	if !given {
		address, _, given = client.ParseAccount(member)
	}
	switch pass := a.File.Grant.Acting(); {
	case !a.File.Members:
		return 0, client.MayManage(a.File)
	case given:
		return address, nil
	case pass != nil && member == "":
		return pass.Member, nil
	case pass != nil:
		return 0, client.Errorf(client.CodeInvalid, "%.100q is not an address, which has 16 hexadecimal digits: only the owner knows members' names", member)
	case member == "":
		return 0, client.Errorf(client.CodeInvalid, "the owner has no account: say which member's")
	}
	e, err := a.entryOf(ctx, member)
	if err == nil && e.Address == 0 {
		err = errNoSuchMember(member)
	}
	return e.Address, err
}

// onHistory runs an op on an account's history.
func (a *App) onHistory(ctx context.Context, member, currency string, op client.Op) (client.Result, error) {
	b, err := a.bookOf(ctx, member, currency)
	if err != nil {
		return client.Result{}, err
	}
	op.Key = b.key(txn.RecordHistory)
	results, err := a.run(ctx, nil, op)
	if err == nil && !results[0].Found {
		err = errNoAccount(currency)
	}
	if err != nil {
		return client.Result{}, err
	}
	return results[0], nil
}

// Balance reads an account.
func (a *App) Balance(ctx context.Context, member, currency string) (Balance, error) {
	b, err := a.bookOf(ctx, member, currency)
	if err != nil {
		return Balance{}, err
	}
	balance, _, err := b.balanceWith(ctx)
	return balance, err
}

// History reads an account's newest payments, or the newest of those before an id.
func (a *App) History(ctx context.Context, member, currency string, last int, before uint64) (History, error) {
	page := client.Op{Kind: client.OpGet, Last: cmp.Or(last, txn.DefaultPage), Before: before}
	got, err := a.onHistory(ctx, member, currency, page)
	if err != nil {
		return History{}, err
	}
	entries, err := paymentsOf(got.Items)
	return History{entries, got.More}, err
}

func paymentsOf(items []client.Item) (entries []Payment, err error) {
	for _, item := range items {
		var p client.PaymentRecord
		if err := json.Unmarshal(item.Value, &p); err != nil {
			return nil, err
		}
		if p.From == 0 && p.Amount == 0 { // it stands for those that were trimmed
			continue
		}
		entry := Payment{
			ID: item.ID, From: p.From.String(), To: p.To.String(), Amount: p.Amount, Time: time.UnixMilli(int64(p.Time)).UTC(),
			Note: strings.ToValidUTF8(string(p.Note), "\uFFFD"), Unreadable: p.Unreadable,
		}
		if p.Pass != 0 {
			entry.Pass = p.Pass.String()
		}
		if p.Transaction != (wire.ID{}) {
			entry.Transaction = p.Transaction.String()
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// TrimHistory drops an account's payments up to and including an id, which frees its holder's budget.
func (a *App) TrimHistory(ctx context.Context, member, currency string, id uint64) error {
	if err := client.MayManage(a.File); err != nil {
		return err
	}
	_, err := a.onHistory(ctx, member, currency, client.Op{Kind: client.OpTrim, Item: id})
	return err
}
