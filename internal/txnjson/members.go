package txnjson

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternfield/ringcohort"
)

type memberCall func(context.Context, *ringcohort.Client, []byte) (any, error)

// taking reads a call's arguments strictly.
func taking[A any](call func(context.Context, *ringcohort.Client, A) (any, error)) memberCall {
	return func(ctx context.Context, db *ringcohort.Client, data []byte) (any, error) {
		var arguments A
		if err := screen(data); err != nil {
			return nil, err
		}
		if err := Unmarshal(data, &arguments); err != nil {
			return nil, err
		}
		return call(ctx, db, arguments)
	}
}

type (
	resetArguments struct {
		Name    string `json:"name"`
		Expires *Int   `json:"expires_ms"`
	}
	inviteArguments struct {
		resetArguments
		Returning bool `json:"returning"`
	}
	grantArguments struct {
		Name   string           `json:"name"`
		Group  string           `json:"group"`
		Right  ringcohort.Right `json:"right"`
		Budget *Int             `json:"budget_bytes"`
	}
	removeArguments struct {
		Name  string  `json:"name"`
		Group *string `json:"group"`
	}
	closeArguments struct {
		Name     string `json:"name"`
		Currency string `json:"currency"`
	}
	openArguments struct {
		Name string `json:"name"`
		accountArguments
	}
	trimArguments struct {
		closeArguments
		Item Serial `json:"item"`
	}
	balanceArguments struct {
		Member   string `json:"member"`
		Currency string `json:"currency"`
	}
	historyArguments struct {
		balanceArguments
		Last   *Int   `json:"last"`
		Before Serial `json:"before"`
	}
	reserveArguments struct {
		Role     string             `json:"role"`
		Count    *Int               `json:"count"`
		Grants   []ringcohort.Grant `json:"grants"`
		Accounts []accountArguments `json:"accounts"`
		Expires  *Int               `json:"expires_ms"`
	}
	accountArguments struct {
		Currency    string `json:"currency"`
		CreditLimit Int    `json:"credit_limit"`
		Budget      *Int   `json:"budget_bytes"`
	}
	tillArguments struct {
		closeArguments
		Price *Int `json:"price"`
	}
	admitArguments struct {
		Role string `json:"role"`
		Name string `json:"name"`
	}
	suspendArguments struct {
		Member string `json:"member"`
	}
	statementArguments struct {
		balanceArguments
		From *string `json:"from"`
		To   *string `json:"to"`
	}
	reportArguments struct {
		Currency string  `json:"currency"`
		At       *string `json:"at"`
	}
	// nothing is the answer of a call that only changes something.
	nothing struct{}
)

func (a resetArguments) life() (life time.Duration, err error) {
	if a.Expires != nil {
		if life, err = TTLOf(int64(*a.Expires)); err != nil {
			return 0, Invalid("expires_ms must be from 1 ms to 10 years")
		}
	}
	return life, nil
}

func (a accountArguments) terms() ringcohort.Account {
	return ringcohort.Account{Currency: a.Currency, CreditLimit: int64(a.CreditLimit), BudgetBytes: int64(orZero(neverZero(a.Budget)))}
}

// ParseDate reads a time in RFC 3339, or a day, which begins at midnight in UTC. It gives the zero time for nil.
func ParseDate(text *string) (date time.Time, err error) {
	if text == nil {
		return date, nil
	}
	if date, err = time.Parse(time.DateOnly, *text); err != nil {
		date, err = time.Parse(time.RFC3339, *text)
	}
	if err != nil || date.IsZero() {
		return date, Invalid("%.40q is not a date, such as 2027-01-31 or 2027-01-31T18:00:00+01:00", *text)
	}
	return date, nil
}

// neverZero has a 0 that is given refused, and not taken for the default.
func neverZero(n *Int) *Int {
	if n != nil && *n == 0 {
		return new(Int(-1))
	}
	return n
}

var memberCalls = map[string]memberCall{
	"invite": taking(func(ctx context.Context, db *ringcohort.Client, a inviteArguments) (any, error) {
		life, err := a.life()
		switch {
		case err != nil:
			return nil, err
		case a.Returning:
			return db.Invite(ctx, a.Name, life, ringcohort.Returning())
		}
		return db.Invite(ctx, a.Name, life)
	}),
	"reset_member": taking(func(ctx context.Context, db *ringcohort.Client, a resetArguments) (any, error) {
		life, err := a.life()
		if err != nil {
			return nil, err
		}
		return db.ResetMember(ctx, a.Name, life)
	}),
	"grant": taking(func(ctx context.Context, db *ringcohort.Client, a grantArguments) (any, error) {
		return nothing{}, db.Grant(ctx, a.Name, ringcohort.Grant{Group: a.Group, Right: a.Right, BudgetBytes: int64(orZero(neverZero(a.Budget)))})
	}),
	"remove_member": taking(func(ctx context.Context, db *ringcohort.Client, a removeArguments) (any, error) {
		if a.Group != nil && *a.Group == "" {
			return nil, Invalid("a group's name cannot be empty")
		}
		return nothing{}, db.RemoveMember(ctx, a.Name, orZero(a.Group))
	}),
	"reserve": taking(func(ctx context.Context, db *ringcohort.Client, a reserveArguments) (any, error) {
		life, err := resetArguments{Expires: a.Expires}.life()
		if err != nil {
			return nil, err
		}
		role := ringcohort.Role{Name: a.Role, Grants: a.Grants}
		for _, account := range a.Accounts {
			role.Accounts = append(role.Accounts, account.terms())
		}
		names, err := db.Reserve(ctx, role, countOf(a.Count), life)
		return Reserved{names}, err
	}),
	"admit": taking(func(ctx context.Context, db *ringcohort.Client, a admitArguments) (any, error) {
		return db.Admit(ctx, a.Role, a.Name)
	}),
	"suspend": taking(func(ctx context.Context, db *ringcohort.Client, a suspendArguments) (any, error) {
		return nothing{}, db.Suspend(ctx, a.Member)
	}),
	"spare": taking(func(ctx context.Context, db *ringcohort.Client, _ nothing) (any, error) {
		file, err := textOf(db.Spare(ctx))
		return struct {
			File string `json:"file"`
		}{file}, err
	}),
	"take_over": taking(func(ctx context.Context, db *ringcohort.Client, _ nothing) (any, error) {
		return nothing{}, db.TakeOver(ctx)
	}),
	"members": taking(func(ctx context.Context, db *ringcohort.Client, _ nothing) (any, error) {
		all, err := db.Members(ctx)
		return Members{all}, err
	}),
	"open_account": taking(func(ctx context.Context, db *ringcohort.Client, a openArguments) (any, error) {
		return nothing{}, db.OpenAccount(ctx, a.Name, a.terms())
	}),
	"open_till": taking(func(ctx context.Context, db *ringcohort.Client, a tillArguments) (any, error) {
		if a.Price == nil {
			return nil, Invalid("a till needs a price")
		}
		group, err := db.OpenTill(ctx, a.Name, a.Currency, int64(*a.Price))
		return Till{group}, err
	}),
	"close_account": taking(func(ctx context.Context, db *ringcohort.Client, a closeArguments) (any, error) {
		return nothing{}, db.CloseAccount(ctx, a.Name, a.Currency)
	}),
	"trim_history": taking(func(ctx context.Context, db *ringcohort.Client, a trimArguments) (any, error) {
		return nothing{}, db.TrimHistory(ctx, a.Name, a.Currency, uint64(a.Item))
	}),
	"balance": taking(func(ctx context.Context, db *ringcohort.Client, a balanceArguments) (any, error) {
		return db.Balance(ctx, a.Member, a.Currency)
	}),
	"history": taking(func(ctx context.Context, db *ringcohort.Client, a historyArguments) (any, error) {
		return db.History(ctx, a.Member, a.Currency, countOf(neverZero(a.Last)), uint64(a.Before))
	}),
	"statement": taking(func(ctx context.Context, db *ringcohort.Client, a statementArguments) (any, error) {
		from, early := ParseDate(a.From)
		to, late := ParseDate(a.To)
		if err := cmp.Or(early, late); err != nil {
			return nil, err
		}
		return db.Statement(ctx, a.Member, a.Currency, from, to)
	}),
	"report": taking(func(ctx context.Context, db *ringcohort.Client, a reportArguments) (any, error) {
		at, err := ParseDate(a.At)
		if err != nil {
			return nil, err
		}
		return db.Report(ctx, a.Currency, at)
	}),
}

// Members is an app's roster.
type Members struct {
	Members []ringcohort.Member `json:"members"`
}

// Till names a till's group.
type Till struct {
	Group string `json:"group"`
}

// Reserved has the names of some places.
type Reserved struct {
	Names []string `json:"names"`
}

// CallMembers makes one of the calls on members and accounts, which is named as in Go but in snake case. Its arguments are a JSON object.
func CallMembers(ctx context.Context, db *ringcohort.Client, name string, arguments []byte) (any, error) {
	if memberCalls[name] == nil {
		return nil, Invalid("unknown call %.40q: use one of %s", name, strings.Join(slices.Sorted(maps.Keys(memberCalls)), ", "))
	}
	return memberCalls[name](ctx, db, arguments)
}

// Join uses an invitation up, and gives the text of the member's file.
func Join(ctx context.Context, invitation string, options ...ringcohort.Option) (string, error) {
	return textOf(ringcohort.Join(ctx, invitation, options...))
}

func textOf(app *ringcohort.App, err error) (string, error) {
	if err != nil {
		return "", err
	}
	file, err := app.MarshalJSON()
	return string(file), err
}
