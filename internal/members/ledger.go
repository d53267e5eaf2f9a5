package members

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// A restore takes a currency's accounts away, so that nobody pays while their histories are written, and then puts the backup's in.
// Each of those transactions leaves the sum as it was, so no interruption, late write or second restore can make or destroy money.
//
// If the accounts take several transactions, one of them goes last and comes back first, and its limit carries what the others
// sum to. That gives nobody anything to spend, since only funds can be spent.

// Counters are an account's two. One without funds does not exist.
type Counters struct{ Funds, Limit int64 }

// Balance is what it has.
func (c Counters) Balance() int64 { return c.Funds - c.Limit }

// Ledger is a currency's accounts.
type Ledger map[wire.ShortID]Counters

// posting is one transaction on a currency's accounts.
type posting struct {
	*App
	currency string
	checks   []client.Check
	ops      []client.Op
	// net is what it would add to the sum.
	net int64
}

func (p *posting) keyOf(kind txn.RecordKind, account wire.ShortID) string {
	return key(kind, client.AccountGroup(account, p.currency))
}

// clear reads some accounts, and deletes their counters provided that those stay as they are. It gives the ones that have funds.
func (p *posting) clear(ctx context.Context, accounts []wire.ShortID) (funded []wire.ShortID, err error) {
	var gets []client.Op
	for _, account := range accounts {
		gets = append(gets, client.Op{Kind: client.OpGet, Key: p.keyOf(txn.RecordFunds, account)}, client.Op{Kind: client.OpGet, Key: p.keyOf(txn.RecordLimit, account)})
	}
	have, err := p.run(ctx, nil, gets...)
	for i := range have {
		p.checks = append(p.checks, client.AtVersion(gets[i], have[i].Version))
		if have[i].Found {
			p.ops = append(p.ops, client.Op{Kind: client.OpDelete, Key: gets[i].Key})
		}
		if have[i].Found && i%2 == 0 {
			funded, p.net = append(funded, accounts[i/2]), p.net-Counters{have[i].Number, have[i+1].Number}.Balance()
		}
	}
	return funded, err
}

// post has the carrier's limit make up the difference.
func (p *posting) post(ctx context.Context, carrier wire.ShortID, carrierIsNew bool) error {
	if p.net != 0 {
		p.ops = append(p.ops, client.Op{Kind: client.OpAdd, Key: p.keyOf(txn.RecordLimit, carrier), Amount: p.net})
	}
	if funds := p.keyOf(txn.RecordFunds, carrier); p.net != 0 && !carrierIsNew {
		if have, err := p.run(ctx, nil, client.Op{Kind: client.OpGet, Key: funds}); err != nil || !have[0].Found {
			return cmp.Or(err, ErrOverlapped)
		}
		p.checks = append(p.checks, client.Check{Key: funds, Exists: new(true)})
	}
	if len(p.ops) == 0 {
		return nil
	}
	_, err := p.run(ctx, p.checks, p.ops...)
	return err
}

// Defund deletes the counters of all of a currency's accounts. The first is the carrier, and has funds if any has.
// If a balance is left on that at the end, others must confirm that the currency has no other account: its sum was wrong before.
func (a *App) Defund(ctx context.Context, currency string, accounts []wire.ShortID, others func() (bool, error)) error {
	carrier, size := accounts[0], recordsAtOnce
	step := func() error {
		p, from := &posting{App: a, currency: currency}, max(len(accounts)-size, 0)
		if _, err := p.clear(ctx, accounts[from:]); err != nil {
			return err
		}
		if from == 0 && p.net != 0 {
			if len(accounts) > 1 {
				size = len(accounts) - 1
				return nil
			}
			if found, err := others(); err != nil || found {
				return cmp.Or(err, ErrOverlapped)
			}
			p.net = 0
		}
		err := p.post(ctx, carrier, false)
		if err == nil {
			accounts, size = accounts[:from], min(2*size, recordsAtOnce)
		} else if size = max((len(accounts)-from)/2, 1); from > 0 { // busy ones wait until those who pay them have gone
			accounts = slices.Concat(accounts[:1], accounts[from:], accounts[1:from])
		}
		return err
	}
	for len(accounts) > 0 {
		if err := untilFirst(step); err != nil {
			return err
		}
	}
	return nil
}

// Fund makes a ledger's accounts, but for those that are to be skipped. Each has the credit limit that the roster gives it then.
// names are the members' by address.
func (a *App) Fund(ctx context.Context, currency string, ledger Ledger, names map[wire.ShortID]string, skip func(wire.ShortID) bool) error {
	accounts := slices.Sorted(maps.Keys(ledger))
	// The carrier has money, so it is never left closed, and a resumed import picks the same.
	first := max(slices.IndexFunc(accounts, func(account wire.ShortID) bool { return ledger[account].Balance() != 0 }), 0)
	accounts[0], accounts[first] = accounts[first], accounts[0]
	carrier := accounts[0]
	return inBatches(slices.DeleteFunc(accounts, skip), func(batch []wire.ShortID) error {
		return untilFirst(func() error {
			p := &posting{App: a, currency: currency}
			if funded, err := p.clear(ctx, batch); err != nil || len(funded) > 0 {
				return cmp.Or(err, ErrOverlapped)
			}
			if err := p.open(ctx, batch, ledger, names); err != nil {
				return err
			}
			return p.post(ctx, carrier, batch[0] == carrier)
		})
	})
}

func (p *posting) open(ctx context.Context, accounts []wire.ShortID, ledger Ledger, names map[wire.ShortID]string) (err error) {
	var gets []client.Op
	for _, account := range accounts {
		if names[account] != "" {
			gets = append(gets, client.Op{Kind: client.OpGet, Key: key(txn.RecordMember, names[account])})
		}
	}
	var entries []client.Result
	if len(gets) > 0 {
		if entries, err = p.run(ctx, nil, gets...); err != nil {
			return err
		}
	}
	for _, account := range accounts {
		balance, limit := ledger[account].Balance(), ledger[account].Limit
		if names[account] != "" {
			e := entry{key: key(txn.RecordMember, names[account]), version: entries[0].Version}
			_ = json.Unmarshal(entries[0].Value, &e) // it then has no account
			terms, open := e.account(p.currency)
			if !open || e.Address != account {
				return ErrOverlapped
			}
			limit, p.checks, entries = terms.CreditLimit, append(p.checks, e.unchanged()), entries[1:]
		}
		p.net, p.ops = p.net+balance, append(p.ops,
			client.Op{Kind: client.OpAdd, Key: p.keyOf(txn.RecordFunds, account), Amount: balance + limit},
			client.Op{Kind: client.OpAdd, Key: p.keyOf(txn.RecordLimit, account), Amount: limit})
	}
	return nil
}
