package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/client"
	"github.com/lanternfield/ringcohort/internal/members"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

// slowLoans ends so many writes as one does whose loans are still coming.
type slowLoans struct {
	*wholetest.Memory
	times int
}

func (s *slowLoans) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	if t.Writes() && s.times > 0 {
		s.times--
		return ringcohort.Reply{}, fmt.Errorf("%w: %s", ringcohort.ErrUnavailable, txn.StillBorrowing)
	}
	return s.Memory.Do(ctx, t)
}

func TestAnImportOutlastsSlowLoans(t *testing.T) {
	for times, want := range map[int]error{3: nil, loanTries: ringcohort.ErrUnavailable} {
		_, err := Import{Client: &slowLoans{&wholetest.Memory{}, times}, Progress: quiet}.Run(t.Context(), strings.NewReader(accounts(1)))
		require.ErrorIs(t, err, want)
	}
}

// The second app's quota is a hundredth smaller, which is more than loans can differ by.
func TestAnAppThatWasFullIsImportedWhole(t *testing.T) {
	ring := peertest.Start(t, peertest.Config{Depth: new(uint8(1))})
	open := func(name string, quota uint64) *ringcohort.Client {
		app, err := ring.Steward.InviteApp(rand.Reader, name, quota)
		require.NoError(t, err)
		db, err := ringcohort.Connect(app, ringcohort.Timeout(time.Minute))
		require.NoError(t, err)
		t.Cleanup(func() { db.Close() })
		return db
	}
	lost, fresh := open("lost", 400_000), open("fresh", 396_000)
	keys := 0
	for ; ; keys++ {
		_, err := lost.Put(t.Context(), fmt.Sprint("photo", keys), make([]byte, 3_000))
		if errors.Is(err, ringcohort.ErrFull) {
			break
		}
		require.NoError(t, err)
	}
	report, err := Import{Client: fresh, Progress: quiet}.Run(t.Context(), strings.NewReader(exportRing(t, lost)))
	require.NoError(t, err)
	require.Equal(t, keys, report.Written)
}

// smallerQuota tells the check of a quota that is less than the app's own.
type smallerQuota struct {
	refusing
	quota uint64
}

func (s smallerQuota) Usage(ctx context.Context) (ringcohort.Usage, error) {
	usage, err := s.refusing.Usage(ctx)
	usage.QuotaBytes = s.quota
	return usage, err
}

func TestARestoreThatOnlyJustFittedIsResumed(t *testing.T) {
	t.Parallel()
	db := appHolding(t, peertest.Start(t, peertest.Config{Depth: new(uint8(1))}), 200_000, valueLines("today", 4, 5000))
	file, errKilled := listLine("ledger", 120, 1100), errors.New("killed")
	run := func(quota uint64, batches int64) error {
		var sent atomic.Int64
		killed := refusing{db, func(write ringcohort.Txn) error {
			if touches(write, ringcohort.OpAppend, "") && sent.Add(1) > batches {
				return errKilled
			}
			return nil
		}}
		_, err := Import{Client: smallerQuota{killed, quota}, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(file))
		return err
	}
	_, bytes := client.Footprint(members.Behind(db).File, "ledger", ringcohort.Result{Items: slices.Repeat([]ringcohort.Item{{Value: make([]byte, 1100)}}, 120)})
	quota := bytes
	for range 10 { // the least that passes, with the sixteenth that the other arc keeps
		quota = bytes + 2*loanBytes + txn.KeptFromRestores(quota/2)
	}
	require.ErrorContains(t, run(uint64(quota-1), 0), "may not fit")
	require.ErrorIs(t, run(uint64(quota), 1), errKilled)
	require.NoError(t, run(uint64(quota), 2))
	require.True(t, file == exportRing(t, db), "the app has other keys")
}
