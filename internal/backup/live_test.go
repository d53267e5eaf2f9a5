package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// liveApp is an app in use, whose pages take as long as on a calm ring. A scan of a map has one
// page, so the time for all of them passes first. Other requests take no time.
type liveApp struct {
	*wholetest.Memory
	rows int
	// work is done once in each gap.
	work      func()
	gap, owed time.Duration
}

const pageTime = 160 * time.Millisecond // two round trips of 80 ms

func (a *liveApp) Scan(ctx context.Context, cursor string, limit int) (ringcohort.Page, error) {
	if limit == 0 {
		limit = 100
	}
	for a.owed += time.Duration(a.rows/min(limit, 1000)+1) * pageTime; a.owed >= a.gap; a.owed -= a.gap {
		a.work()
	}
	return a.Memory.Scan(ctx, cursor, limit)
}

func liveAccounts(t *testing.T, rows int) *liveApp {
	a := &liveApp{Memory: &wholetest.Memory{}, rows: rows}
	for i := range rows {
		a.apply(t, ringcohort.Op{Kind: ringcohort.OpAdd, Key: fmt.Sprint("account/", i), Amount: 100})
	}
	return a
}

func (a *liveApp) apply(t *testing.T, ops ...ringcohort.Op) {
	_, err := a.Apply(ringcohort.Txn{Ops: ops})
	require.NoError(t, err)
}

func (a *liveApp) export(t *testing.T) {
	spool, err := os.Create(filepath.Join(t.TempDir(), "spool"))
	require.NoError(t, err)
	defer spool.Close()
	var out strings.Builder
	_, err = Export{Client: a, App: &ringcohort.App{}, Spool: spool, Progress: quiet}.Run(t.Context(), &out)
	require.NoError(t, err)
	require.EqualValues(t, 100*a.rows, money(t, out.String()))
}

func TestALiveLedgerCanBeExported(t *testing.T) {
	if openbug.Fails(t, "T13") {
		return
	}
	for _, c := range []struct {
		rows int
		gap  time.Duration
	}{{50_000, time.Second / 3}, {50_000, 10 * time.Second}, {5_000, time.Second}} {
		t.Run(fmt.Sprintf("%d accounts and a payment every %v", c.rows, c.gap.Round(time.Millisecond)), func(t *testing.T) {
			a, random := liveAccounts(t, c.rows), rand.New(rand.NewPCG(1, 2))
			a.gap, a.work = c.gap, func() {
				a.apply(t,
					ringcohort.Op{Kind: ringcohort.OpAdd, Key: fmt.Sprint("account/", random.IntN(c.rows)), Amount: -1},
					ringcohort.Op{Kind: ringcohort.OpAdd, Key: fmt.Sprint("account/", random.IntN(c.rows)), Amount: 1})
			}
			a.export(t)
		})
	}
}

func TestAnAppThatDeletesKeysCanBeExported(t *testing.T) {
	if openbug.Fails(t, "T13") {
		return
	}
	a, session := liveAccounts(t, 5_000), 0
	a.gap, a.work = 5*time.Second, func() {
		session++
		a.apply(t, ringcohort.Op{Kind: ringcohort.OpPut, Key: fmt.Sprint("session/", session), Value: []byte("x")})
		a.apply(t, ringcohort.Op{Kind: ringcohort.OpDelete, Key: fmt.Sprint("session/", session)})
	}
	a.export(t)
}
