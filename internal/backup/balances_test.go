package backup

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// timeBank is an app whose members each have an account of hours.
type timeBank struct {
	*ringcohort.Client
	backups   *ringcohort.Client
	app       *ringcohort.App
	addresses []string
}

func newTimeBank(t *testing.T, members int) timeBank {
	return newTimeBankIn(t, peertest.Start(t, peertest.Config{}), members)
}

func newTimeBankIn(t *testing.T, ring *peertest.Ring, members int) (b timeBank) {
	var err error
	b.app, err = ringcohort.LoadApp(ring.OwnerFile(t))
	require.NoError(t, err)
	b.Client, err = ringcohort.Connect(b.app, ringcohort.Remember(""), ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	t.Cleanup(func() { b.Close() })
	b.app = new(*b.app)
	client.WithRecords(b.app)
	b.backups, err = ringcohort.Connect(b.app, ringcohort.Remember(""), ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	t.Cleanup(func() { b.backups.Close() })
	for i := range members {
		name := fmt.Sprint("m", i)
		invited, err := b.Invite(t.Context(), name, 0)
		require.NoError(t, err)
		require.NoError(t, b.OpenAccount(t.Context(), name, ringcohort.Account{Currency: "hours", CreditLimit: 1_000_000}))
		b.addresses = append(b.addresses, invited.Address)
	}
	return b
}

func (b timeBank) export(t *testing.T, group string) io.ReadSeeker {
	spool, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer spool.Close()
	var out strings.Builder
	_, err = Export{Client: b.backups, App: b.app, Group: group, Spool: spool, Progress: quiet}.Run(t.Context(), &out)
	require.NoError(t, err)
	return strings.NewReader(out.String())
}

func (b timeBank) balanceOf(t *testing.T, member int) int64 {
	account, err := b.Balance(t.Context(), b.addresses[member], "hours")
	require.NoError(t, err)
	return account.Balance
}

func TestBalancesSumToZeroAfterAnImportDuringPayments(t *testing.T) {
	t.Parallel()
	b := newTimeBank(t, 6)
	var payers sync.WaitGroup
	defer payers.Wait()
	paying, stop := context.WithCancel(t.Context())
	defer stop()
	for i, from := range b.addresses {
		payers.Go(func() {
			for ; paying.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_, _ = b.Pay(t.Context(), b.addresses[(i+1)%len(b.addresses)], int64(1+i), "hours", ringcohort.From(from)) // it fails while an account is gone
			}
		})
	}
	for range 3 {
		file := b.export(t, "")
		require.Eventually(t, func() bool { // a key that keeps changing stops a run
			_, err := Import{Client: b.backups, Replace: true, Progress: quiet}.Run(t.Context(), file)
			return err == nil
		}, 2*time.Minute, 100*time.Millisecond)
	}
	stop()
	payers.Wait()
	var sum int64
	for i := range b.addresses {
		sum += b.balanceOf(t, i)
	}
	require.Zero(t, sum)
}

// onceChecked acts when an import has checked the app's records against its file, and has yet to change anything.
func onceChecked(act func()) Phases {
	once := sync.OnceFunc(act)
	return func(verb string) {
		if verb == "compared" {
			once()
		}
	}
}

func TestOverwriteUndoesNoPaymentOrRemovalMadeMeanwhile(t *testing.T) {
	t.Parallel()
	b, ctx := newTimeBank(t, 3), t.Context()
	require.NoError(t, b.Grant(ctx, "m2", ringcohort.Grant{Group: "board", Right: "read"}))
	invited, err := b.ResetMember(ctx, "m2", 0)
	require.NoError(t, err)
	pass, err := ringcohort.Join(ctx, invited.Link, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)

	_, err = Import{Client: b.backups, Overwrite: true, Progress: quiet, Phases: onceChecked(func() {
		_, err := b.Pay(ctx, "m1", 5, "hours", ringcohort.From("m0"))
		require.NoError(t, err)
		require.NoError(t, b.RemoveMember(ctx, "m2", ""))
	})}.Run(ctx, b.export(t, ""))
	require.NoError(t, err)

	removed, err := ringcohort.Connect(pass, ringcohort.Remember(""), ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer removed.Close()
	_, err = removed.Get(ctx, "{board}k")
	assert.ErrorIs(t, err, ringcohort.ErrDenied)
	assert.Equal(t, []int64{-5, 5}, []int64{b.balanceOf(t, 0), b.balanceOf(t, 1)})
}

func TestOneGroupOfAnAppWithMembersCanBeImportedAgain(t *testing.T) {
	t.Parallel()
	b, ctx := newTimeBank(t, 1), t.Context()
	require.NoError(t, b.Grant(ctx, "m0", ringcohort.Grant{Group: "board", Right: "read"}))
	_, err := b.Put(ctx, "{board}k", []byte("v"))
	require.NoError(t, err)
	file := b.export(t, "board")
	_, err = b.Delete(ctx, "{board}k")
	require.NoError(t, err)
	report, err := Import{Client: b.backups, Progress: quiet}.Run(ctx, file)
	require.NoError(t, err)
	require.Equal(t, 1, report.Written)
}
