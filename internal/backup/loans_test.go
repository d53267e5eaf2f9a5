package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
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
