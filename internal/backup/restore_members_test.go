package backup

import (
	"context"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/txn"
)

// meddled is a client whose writes go through a function.
type meddled struct {
	*ringcohort.Client
	before func(ringcohort.Txn) error
}

func (m meddled) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	if t.Writes() {
		if err := m.before(t); err != nil {
			return ringcohort.Reply{}, err
		}
	}
	return m.Client.Do(ctx, t)
}

func touches(t ringcohort.Txn, kind ringcohort.OpKind, part string) bool {
	return slices.ContainsFunc(t.Ops, func(op ringcohort.Op) bool { return op.Kind == kind && strings.Contains(op.Key, part) })
}

func (b timeBank) text(t *testing.T) string {
	text, err := io.ReadAll(b.export(t, ""))
	require.NoError(t, err)
	return plain(string(text))
}

// sum counts the accounts that exist.
func (b timeBank) sum(t *testing.T) (sum int64) {
	for _, address := range b.addresses {
		account, err := b.Balance(t.Context(), address, "hours")
		if !errors.Is(err, ringcohort.ErrNotFound) {
			require.NoError(t, err)
		}
		sum += account.Balance
	}
	return sum
}

func (b timeBank) phone(t *testing.T, name string) *ringcohort.Client {
	invited, err := b.ResetMember(t.Context(), name, 0)
	require.NoError(t, err)
	pass, err := ringcohort.Join(t.Context(), invited.Link, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	phone, err := ringcohort.Connect(pass, ringcohort.Remember(""), ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	t.Cleanup(func() { phone.Close() })
	return phone
}

func (b timeBank) pay(t *testing.T, from, to int, amount int64) {
	_, err := b.Pay(t.Context(), b.addresses[to], amount, "hours", ringcohort.From(b.addresses[from]))
	assert.NoError(t, err)
}

func TestBalancesSumToZeroWhereverARestoreStops(t *testing.T) {
	t.Parallel()
	b := newTimeBank(t, 35) // more than one transaction takes
	for i := range b.addresses[1:] {
		b.pay(t, 0, i+1, int64(1+i))
	}
	saved := b.text(t)
	errKilled := errors.New("killed")
	for allowed, err := 1, errKilled; err != nil; allowed++ {
		left := allowed
		_, err = Import{Replace: true, Progress: quiet, Client: meddled{b.backups, func(sent ringcohort.Txn) error {
			if touches(sent, ringcohort.OpAdd, "/funds/") || touches(sent, ringcohort.OpDelete, "/funds/") {
				if left--; left < 0 {
					return errKilled
				}
			}
			return nil
		}}}.Run(t.Context(), strings.NewReader(saved))
		if err != nil {
			require.ErrorIs(t, err, errKilled)
		}
		require.Zero(t, b.sum(t), "after %d writes of funds", allowed)
		_, resumed := Import{Client: b.backups, Progress: quiet}.Run(t.Context(), strings.NewReader(saved))
		require.NoError(t, resumed)
		require.Equal(t, saved, b.text(t))
	}
}

func TestAKilledRestoresLateFundsMakeNoMoney(t *testing.T) {
	t.Parallel()
	b := newTimeBank(t, 2)
	saved := b.text(t)
	var late ringcohort.Txn
	_, err := Import{Replace: true, Progress: quiet, Client: meddled{b.backups, func(sent ringcohort.Txn) error {
		if touches(sent, ringcohort.OpAdd, "/funds/") {
			late = sent
			return ringcohort.ErrOutcomeUnknown
		}
		return nil
	}}}.Run(t.Context(), strings.NewReader(saved))
	require.ErrorIs(t, err, ringcohort.ErrOutcomeUnknown)

	var mu sync.Mutex
	payments := 0
	_, err = Import{Replace: true, Progress: quiet, Client: meddled{b.backups, func(sent ringcohort.Txn) error {
		mu.Lock()
		defer mu.Unlock()
		if assert.Zero(t, b.sum(t)); touches(sent, ringcohort.OpDelete, "/funds/") && payments < 3 {
			payments++
			_, _ = b.Pay(t.Context(), "m1", 7, "hours", ringcohort.From("m0")) // it fails while an account is gone
		}
		return nil
	}}, Phases: onceChecked(func() {
		_, err := b.backups.Do(t.Context(), late)
		require.ErrorContains(t, err, txn.TakenOver)
		_, err = b.backups.Do(t.Context(), client.AsRun(late, 0)) // as if it had had its votes before
		require.NoError(t, err)
		b.pay(t, 0, 1, 5)
	})}.Run(t.Context(), strings.NewReader(saved))
	require.NoError(t, err)
	require.Equal(t, saved, b.text(t))
}

func TestARestoreGivesBackNoAccountOrCredit(t *testing.T) {
	t.Parallel()
	b, ctx := newTimeBank(t, 4), t.Context()
	closed, lowered, unused := b.phone(t, "m0"), b.phone(t, "m1"), b.phone(t, "m2")
	b.pay(t, 1, 0, 5)
	file := b.export(t, "")
	b.pay(t, 0, 1, 5)
	require.NoError(t, b.CloseAccount(ctx, "m0", "hours"))
	require.NoError(t, b.CloseAccount(ctx, "m2", "hours"))
	require.NoError(t, b.OpenAccount(ctx, "m1", ringcohort.Account{Currency: "hours", CreditLimit: 2}))
	for range 2 {
		report, err := Import{Client: b.backups, Replace: true, Progress: quiet}.Run(ctx, file)
		require.NoError(t, err)
		assert.NotZero(t, report.Withheld)
		assert.Empty(t, report.Others)
		for phone, refusal := range map[*ringcohort.Client]error{closed: ringcohort.ErrDenied, lowered: ringcohort.ErrCheckFailed, unused: ringcohort.ErrDenied} {
			_, err = phone.Pay(ctx, b.addresses[3], 1, "hours")
			require.ErrorIs(t, err, refusal)
		}
		closed = b.phone(t, "m0")
	}
	_, err := b.Balance(ctx, "m2", "hours")
	require.ErrorIs(t, err, ringcohort.ErrNotFound)
	require.Equal(t, []int64{5, -5}, []int64{b.balanceOf(t, 0), b.balanceOf(t, 1)})

	require.NoError(t, b.OpenAccount(ctx, "m0", ringcohort.Account{Currency: "hours"}))
	require.NoError(t, b.OpenAccount(ctx, "m2", ringcohort.Account{Currency: "hours"}))
	_, err = closed.Pay(ctx, b.addresses[2], 5, "hours")
	require.NoError(t, err)
}

func TestARestoreUndoesNothingThatIsTakenAwayWhileItRuns(t *testing.T) {
	t.Parallel()
	b, ctx := newTimeBank(t, 3), t.Context()
	require.NoError(t, b.Grant(ctx, "m1", ringcohort.Grant{Group: "board", Right: "read"}))
	removed, leaving := b.phone(t, "m0"), b.phone(t, "m1")
	_, err := Import{Client: b.backups, Replace: true, Progress: quiet, Phases: onceChecked(func() {
		require.NoError(t, b.RemoveMember(ctx, "m0", ""))
		require.NoError(t, b.OpenAccount(ctx, "m2", ringcohort.Account{Currency: "hours", CreditLimit: 2}))
		// This removal stops once the grant has gone, while the roster still lists it.
		cut := *members.Of(b.Client)
		cut.Do = meddled{b.Client, func(sent ringcohort.Txn) error {
			if touches(sent, ringcohort.OpPut, "/secrets/") {
				return ringcohort.ErrUnavailable
			}
			return nil
		}}.Do
		require.ErrorIs(t, cut.Remove(ctx, "m1", "board"), ringcohort.ErrOutcomeUnknown)
	})}.Run(ctx, b.export(t, ""))
	require.NoError(t, err)
	_, err = removed.Pay(ctx, b.addresses[1], 1, "hours")
	assert.ErrorIs(t, err, ringcohort.ErrDenied)
	_, err = leaving.Get(ctx, "{board}k")
	assert.ErrorIs(t, err, ringcohort.ErrDenied)
	account, err := b.Balance(ctx, "m2", "hours")
	require.NoError(t, err)
	assert.Equal(t, ringcohort.Balance{Address: b.addresses[2], CreditLimit: 2}, account)
}

func TestNoImportWritesAGrantThatTheRosterDoesNotBearOut(t *testing.T) {
	t.Parallel()
	b, ctx := newTimeBank(t, 1), t.Context()
	removed := b.phone(t, "m0")
	grant := regexp.MustCompile(`.*/grant/.*\n`).FindString(b.text(t))
	require.NoError(t, b.RemoveMember(ctx, "m0", ""))
	report, err := Import{Client: b.backups, Progress: quiet}.Run(ctx, strings.NewReader(grant+b.text(t))) // as an export in mid-removal is
	require.NoError(t, err)
	assert.Equal(t, 1, report.Withheld)
	_, err = removed.Balance(ctx, "", "hours")
	require.ErrorIs(t, err, ringcohort.ErrDenied)
}

func TestATrimmedHistoryIsNotCalledAlreadyThere(t *testing.T) {
	t.Parallel()
	b, ctx := newTimeBank(t, 2), t.Context()
	b.pay(t, 0, 1, 5)
	file := b.export(t, "")
	history, err := b.History(ctx, "m0", "hours", 0, 0)
	require.NoError(t, err)
	require.NoError(t, b.TrimHistory(ctx, "m0", "hours", history.Entries[0].ID))
	_, err = Import{Client: b.backups, Overwrite: true, Progress: quiet}.Run(ctx, file)
	require.ErrorContains(t, err, "/history/")
	_, err = Import{Client: b.backups, Replace: true, Progress: quiet}.Run(ctx, file)
	require.NoError(t, err)
	report, err := Import{Client: b.backups, Progress: quiet}.Run(ctx, file)
	require.NoError(t, err)
	require.Zero(t, report.Written)
}

func TestAnOlderBackupClosesNoAccountAgainstANewerOne(t *testing.T) {
	t.Parallel()
	b, ctx := newTimeBank(t, 2), t.Context()
	older := b.export(t, "")
	for _, name := range []string{"m0", "m1"} {
		require.NoError(t, b.OpenAccount(ctx, name, ringcohort.Account{Currency: "eur", CreditLimit: 9}))
	}
	for payer, payee := range map[string]string{"m0": "m1", "m1": "m0"} {
		_, err := b.Pay(ctx, payee, 5, "eur", ringcohort.From(payer))
		require.NoError(t, err)
	}
	newer := b.text(t)
	for _, file := range []io.ReadSeeker{older, older, strings.NewReader(newer)} {
		for _, replace := range []bool{true, false} {
			report, err := Import{Client: b.backups, Replace: replace, Progress: quiet}.Run(ctx, file)
			require.NoError(t, err)
			require.Zero(t, report.Withheld)
		}
	}
	require.Equal(t, newer, b.text(t))

	replace := Import{Client: b.backups, Replace: true, Progress: quiet}
	_, err := replace.Run(ctx, older)
	require.NoError(t, err)
	require.NoError(t, b.CloseAccount(ctx, "m0", "eur"))
	_, err = replace.Run(ctx, strings.NewReader(newer))
	require.NoError(t, err)
	_, err = b.Balance(ctx, "m0", "eur")
	require.ErrorIs(t, err, ringcohort.ErrNotFound, "the owner's closing counts")
}

func TestAnImportCountsMembersRecordsAsArcsDo(t *testing.T) {
	t.Parallel()
	b, ctx := newTimeBank(t, 2), t.Context()
	for range 40 {
		b.pay(t, 0, 1, 1)
	}
	require.NoError(t, b.Grant(ctx, "m1", ringcohort.Grant{Group: "board", Right: "write"}))
	phone := b.phone(t, "m1")
	_, err := phone.Do(ctx, ringcohort.Txn{Ops: []ringcohort.Op{
		{Kind: ringcohort.OpPay, To: b.addresses[0], Currency: "hours", Amount: 1, Value: []byte("a note")},
		{Kind: ringcohort.OpPut, Key: "{board}value", Value: []byte("v")},
		{Kind: ringcohort.OpAppend, Key: "{board}list"},
	}})
	require.NoError(t, err)
	requireExactFootprint(t, b.backups, b.text(t), 44) // the phone joined under an id with no date
}

func TestABackupOfAnUnfinishedRestoreGivesNobodyAFalseBalance(t *testing.T) {
	t.Parallel()
	b := newTimeBank(t, 3)
	b.pay(t, 0, 1, 5)
	key := func(kind string, member int) string {
		return ".ringcohort/" + kind + "/.ringcohort/account/" + b.addresses[member] + "/hours"
	}
	_, err := b.backups.Do(t.Context(), ringcohort.Txn{Ops: []ringcohort.Op{ // as a restore's first step
		{Kind: ringcohort.OpDelete, Key: key("funds", 1)}, {Kind: ringcohort.OpDelete, Key: key("limit", 1)}, add(key("limit", 2), -5),
	}})
	require.NoError(t, err)
	_, err = Import{Client: b.backups, Replace: true, Edited: true, Progress: quiet}.Run(t.Context(), b.export(t, ""))
	require.NoError(t, err)
	b.addresses[1] = Suspense.String()
	require.Equal(t, []int64{-5, 5, 0}, []int64{b.balanceOf(t, 0), b.balanceOf(t, 1), b.balanceOf(t, 2)})
}

// restoredAtAnotherAddress gives the phone that m0 had before.
func restoredAtAnotherAddress(t *testing.T) (timeBank, *ringcohort.Client, Imported) {
	b := newTimeBank(t, 1)
	phone := b.phone(t, "m0")
	file := strings.ReplaceAll(b.text(t), b.addresses[0], "0123456789abcdef")
	report, err := Import{Client: b.backups, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
	require.NoError(t, err)
	return b, phone, report
}

func TestARestoreNamesTheMembersWhoseAddressesItChanges(t *testing.T) {
	t.Parallel()
	b, _, report := restoredAtAnotherAddress(t)
	require.Equal(t, []string{"m0"}, report.ToReset)
	_, err := b.phone(t, "m0").Balance(t.Context(), "", "hours")
	require.NoError(t, err)
}

func TestAPassOutlastsARestoreThatChangesItsMembersAddress(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "FF2", "this pass has no right to the group") {
		return
	}
	_, phone, _ := restoredAtAnotherAddress(t)
	_, err := phone.Balance(t.Context(), "", "hours")
	require.NoError(t, err)
}

func TestTheRosterShowsAnAccountThatARestoreLeavesUnusable(t *testing.T) {
	t.Parallel()
	b, ctx := newTimeBank(t, 2), t.Context()
	b.pay(t, 1, 0, 5)
	require.NoError(t, b.RemoveMember(ctx, "m0", ""))
	file := b.export(t, "")
	_, err := b.Invite(ctx, "m0", 0, ringcohort.Returning())
	require.NoError(t, err)
	phone := b.phone(t, "m0")
	_, err = Import{Client: b.backups, Replace: true, Progress: quiet}.Run(ctx, file)
	require.NoError(t, err)
	_, err = phone.Pay(ctx, b.addresses[1], 1, "hours")
	require.ErrorIs(t, err, ringcohort.ErrDenied)
	roster, err := b.Members(ctx)
	require.NoError(t, err)
	require.Zero(t, roster[0].Accounts[0].BudgetBytes)

	require.NoError(t, b.OpenAccount(ctx, "m0", roster[0].Accounts[0]))
	_, err = phone.Pay(ctx, b.addresses[1], 1, "hours")
	require.NoError(t, err)
	require.EqualValues(t, 4, b.balanceOf(t, 0))
}

func TestAccountsAndGrantsComeBackFewAtATimeWhereManyNeedTooMuchRoom(t *testing.T) {
	t.Parallel()
	b, fresh := newTimeBank(t, 3), newTimeBank(t, 0)
	b.pay(t, 0, 2, 5)
	for _, group := range []string{"a", "b"} {
		require.NoError(t, b.Grant(t.Context(), "m0", ringcohort.Grant{Group: group, Right: "read"}))
	}
	fresh.addresses = b.addresses
	tight := meddled{fresh.backups, func(sent ringcohort.Txn) error {
		growing := slices.DeleteFunc(slices.Clone(sent.Ops), func(op ringcohort.Op) bool {
			return (op.Kind != ringcohort.OpAdd || !strings.Contains(op.Key, "/funds/")) && (op.Kind != ringcohort.OpPut || !strings.Contains(op.Key, "/grant/"))
		})
		if len(growing) > 1 {
			return ringcohort.ErrFull
		}
		if touches(sent, ringcohort.OpAdd, "/funds/") {
			assert.Zero(t, fresh.sum(t))
		}
		return nil
	}}
	_, err := Import{Client: tight, Progress: quiet}.Run(t.Context(), b.export(t, ""))
	require.NoError(t, err)
	require.Equal(t, b.text(t), fresh.text(t))
}
