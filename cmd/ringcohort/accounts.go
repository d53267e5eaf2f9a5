package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/txnjson"
)

type currencyFlag struct {
	Currency verbatim `required:"" placeholder:"C" help:"The currency's name."`
}

type accountOpenCommand struct {
	memberFlags
	currencyFlag
	CreditLimit decimal `default:"0" placeholder:"N" help:"How far below 0 it may go. Without this, the limit becomes 0."`
	budgetFlag
}

func (c *accountOpenCommand) Run(ctx context.Context) error {
	return c.change(func(db *ringcohort.Client, name string) error {
		return db.OpenAccount(ctx, name, ringcohort.Account{Currency: string(c.Currency), CreditLimit: int64(c.CreditLimit), BudgetBytes: c.bytes()})
	})
}

type accountTillCommand struct {
	memberFlags
	currencyFlag
	Price decimal `required:"" placeholder:"N" help:"What a buyer pays for each new key, and for each unit of a counter."`
}

func (c *accountTillCommand) Run(ctx context.Context) error {
	return c.withClient(func(db *ringcohort.Client) error {
		group, err := db.OpenTill(ctx, string(c.Name), string(c.Currency), int64(c.Price))
		if err == nil {
			c.showDone(txnjson.Till{Group: group}, group)
		}
		return err
	})
}

type accountCloseCommand struct {
	memberFlags
	currencyFlag
}

func (c *accountCloseCommand) Run(ctx context.Context) error {
	return c.change(func(db *ringcohort.Client, name string) error { return db.CloseAccount(ctx, name, string(c.Currency)) })
}

type accountTrimCommand struct {
	memberFlags
	currencyFlag
	Item positive `required:"" placeholder:"ID" help:"Drop the payments up to and including this one."`
}

func (c *accountTrimCommand) Run(ctx context.Context) error {
	return c.change(func(db *ringcohort.Client, name string) error {
		return db.TrimHistory(ctx, name, string(c.Currency), uint64(c.Item))
	})
}

type accountFlags struct {
	currencyFlag
	Member verbatim `placeholder:"NAME" help:"Whose account to use. Only the owner gives this."`
}

type payCommand struct {
	To     verbatim `arg:"" help:"The payee's address. The owner may give a name."`
	Amount decimal  `arg:"" help:"A positive amount."`
	accountFlags
	Note verbatim `placeholder:"TEXT" help:"Up to 1 KiB, which only the two members and the owner can read."`
	writeFlags
}

func (c *payCommand) Run(ctx context.Context) error {
	return c.commit(ctx, func() (ringcohort.Txn, error) {
		return ringcohort.Txn{Ops: []ringcohort.Op{{
			Kind: ringcohort.OpPay, Currency: string(c.Currency), From: string(c.Member), To: string(c.To), Amount: int64(c.Amount), Value: []byte(c.Note),
		}}}, nil
	})
}

type balanceCommand struct {
	accountFlags
	appFlags
}

func (c *balanceCommand) Run(ctx context.Context) error {
	return c.withClient(func(db *ringcohort.Client) error {
		account, err := db.Balance(ctx, string(c.Member), string(c.Currency))
		if err != nil {
			return err
		}
		return c.show(account, "%d\n", account.Balance)
	})
}

type historyCommand struct {
	accountFlags
	Last   positive `placeholder:"N" help:"Print the newest 1 to 1000 payments. By default, 100."`
	Before positive `placeholder:"ID" help:"Print the newest of those before this one."`
	appFlags
}

func (c *historyCommand) Run(ctx context.Context) error {
	return c.withClient(func(db *ringcohort.Client) error {
		history, err := db.History(ctx, string(c.Member), string(c.Currency), c.Last.count(), uint64(c.Before))
		if err != nil {
			return err
		}
		if history.More && len(history.Entries) > 0 && !c.JSON {
			defer fmt.Fprintf(os.Stderr, "for older payments, add --before=%d\n", history.Entries[0].ID)
		}
		return c.show(history, "%s", linesOf(history.Entries))
	})
}

func linesOf(payments []ringcohort.Payment) string {
	var text strings.Builder
	for _, p := range payments {
		fmt.Fprintf(&text, "%d  %s  %s paid %s %d", p.ID, p.Time.Format(time.RFC3339), p.From, p.To, p.Amount)
		if p.Unreadable {
			text.WriteString("  (its note cannot be read)")
		} else if p.Note != "" {
			fmt.Fprintf(&text, "  %q", p.Note)
		}
		text.WriteByte('\n')
	}
	return text.String()
}

var trimmedRemark = map[bool]string{true: "  (counts later payments too, which have been trimmed)"}

type statementCommand struct {
	accountFlags
	From *string `placeholder:"DATE" help:"When the period begins: a day in UTC, such as 2027-01-01, or a time in RFC 3339."`
	To   *string `placeholder:"DATE" help:"When the next one begins."`
	appFlags
}

func (c *statementCommand) Run(ctx context.Context) error {
	from, early := txnjson.ParseDate(c.From)
	to, late := txnjson.ParseDate(c.To)
	if err := cmp.Or(early, late); err != nil {
		return err
	}
	return c.withClient(func(db *ringcohort.Client) error {
		s, err := db.Statement(ctx, string(c.Member), string(c.Currency), from, to)
		if err != nil {
			return err
		}
		return c.show(s, "opening balance %d%s\n%sclosing balance %d\n", s.Opening, trimmedRemark[s.Trimmed], linesOf(s.Entries), s.Closing)
	})
}

type reportCommand struct {
	currencyFlag
	At *string `placeholder:"DATE" help:"Count only the payments before this day in UTC, or time in RFC 3339."`
	appFlags
}

func (c *reportCommand) Run(ctx context.Context) error {
	at, err := txnjson.ParseDate(c.At)
	if err != nil {
		return err
	}
	return c.withClient(func(db *ringcohort.Client) error {
		report, err := db.Report(ctx, string(c.Currency), at)
		if err != nil {
			return err
		}
		var text strings.Builder
		for _, account := range report.Accounts {
			fmt.Fprintf(&text, "%s  %12d  %s%s\n", account.Address, account.Balance, account.Name, trimmedRemark[account.Trimmed])
		}
		return c.show(report, "%s%-16s  %12d\n", &text, "sum", report.Sum)
	})
}
