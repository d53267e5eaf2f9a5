package members

import (
	"cmp"
	"context"
	"strings"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// OpenTill enrols a member that is a till, or changes its price, and gives its group. Nobody gets its pass, unless it is reset.
func (a *App) OpenTill(ctx context.Context, name, currency string, price int64) (group string, err error) {
	if err := cmp.Or(checkCurrency(currency), checkAmount("a price", price)); err != nil {
		return "", err
	}
	if strings.ContainsAny(currency, "{}") {
		return "", client.Errorf(client.CodeInvalid, "a till's currency is part of its keys' tag, and so can have no braces")
	}
	open := false
	err = a.change(ctx, name, func(e *entry) error {
		if e.Address == 0 && !e.lost {
			e.Address, e.Pass, e.Till = a.drawID(), a.drawID(), true
			if err := a.save(ctx, e, nil); err != nil {
				return err
			}
		}
		if !e.Till {
			return client.Errorf(client.CodeInvalid, "%q is a member, whose private notes buyers could open: give the till a name of its own", name)
		}
		_, open = e.account(currency)
		group = client.AccountGroup(e.Address, currency)
		return nil
	})
	if err == nil && !open {
		err = a.OpenAccount(ctx, name, Account{Currency: currency})
	}
	if err == nil {
		_, err = a.run(ctx, nil, client.Op{Kind: client.OpDelete, Key: group}, client.Op{Kind: client.OpAdd, Key: group, Amount: price})
	}
	if err != nil {
		return "", err
	}
	return group, nil
}

// checkTill refuses a right in an account's group, unless that has a price and is another's.
func (a *App) checkTill(ctx context.Context, buyer *entry, group string) error {
	holder, _, account := client.ParseAccount(group)
	if !account {
		return nil
	}
	price, err := a.run(ctx, nil, client.Op{Kind: client.OpGet, Key: group})
	if err == nil && (!price[0].Found || holder == buyer.Address) {
		err = client.Errorf(client.CodeInvalid, "%q is no till, or is this member's own account", group)
	}
	return err
}

// checkNoBuyers keeps a till's secrets for as long as any grant has them.
func (a *App) checkNoBuyers(ctx context.Context, till *entry, group string) error {
	return a.eachPage(ctx, group, txn.RecordGrant, func(page []client.Entry, _ []wire.ShortID) error {
		for _, grant := range page {
			if grant.Key != grantKey(group, till.Address) {
				return &client.Error{Code: client.CodeCheckFailed, Message: "members still have rights to the till: remove those first", Cause: errFinal}
			}
		}
		return nil
	})
}
