package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
	"github.com/lanternfield/ringcohort/internal/ring"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// metered lets a write through if a real arc has room for a key of the same name, by the test's own time.
type metered struct {
	*wholetest.Memory
	mu     sync.Mutex
	arc    *txntest.Arc
	began  time.Time
	serial int
}

func (m *metered) Do(ctx context.Context, t ringcohort.Txn) (ringcohort.Reply, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if a := m.arc; t.Writes() {
		a.Pass(time.Since(m.began) - time.Duration(a.Time-txntest.Epoch)*time.Millisecond)
		m.serial++
		var name wire.ID
		copy(name[:], t.Ops[0].Key)
		result := a.Commit(a.Vote(wire.Txn{
			App: a.Grant.Card.App, ID: txntest.ID(m.serial), Born: a.Time, Deadline: a.Time.Add(time.Second),
			Ops: []wire.Op{{Kind: wire.OpAdd, Name: wire.Name{Group: name, Key: name}, Amount: 1}},
		}))[0].Results[0].Result
		if result.Verdict != wire.VerdictCommitted {
			require.Equal(a.T, wire.VerdictFull, result.Verdict)
			return ringcohort.Reply{}, fmt.Errorf("%w: %s", ringcohort.ErrFull, result.Detail)
		}
	}
	return m.Memory.Do(ctx, t)
}

func TestSmallKeysThatFillAQuotaAreRestoredUnderIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // as synctest needs under the race detector
	const keys, keyBytes = 2000, 96
	synctest.Test(t, func(t *testing.T) {
		arc := txntest.NewRing(t).NewArc(ring.Arc{})
		for i := range 4 { // as much as 48,000 more keys would leave to remember
			name := arc.NameIn(ring.Arc{}, 0)
			arc.Commit(arc.Vote(wire.Txn{App: arc.Grant.Card.App, ID: txntest.ID(-i), Born: arc.Time, Deadline: arc.Time, Ops: []wire.Op{
				{Kind: wire.OpPut, Name: name, Value: make([]byte, 1_026_000)}, {Kind: wire.OpGet, Name: name}, {Kind: wire.OpDelete, Name: name},
			}}))
		}
		arc.Become(arc.Grant.Card.App, keys*keyBytes)
		client := &metered{Memory: &wholetest.Memory{}, arc: arc, began: time.Now()}
		report, err := Import{Client: client, Progress: quiet}.Run(t.Context(), strings.NewReader(accounts(keys)))
		require.NoError(t, err)
		require.Equal(t, keys, report.Written)
		require.Greater(t, time.Since(client.began), txn.Memory, "the requests fitted too, so this shows nothing")

		began := time.Now()
		_, err = Import{Client: client, Progress: quiet}.Run(t.Context(), strings.NewReader(`{"key":"one more","number":1}`+"\n"))
		require.ErrorIs(t, err, ringcohort.ErrFull)
		require.Zero(t, time.Since(began), "waiting cannot help")
	})
}

func TestARestoreShrinksLaterKeysToMakeRoomForEarlierOnes(t *testing.T) {
	app, err := peertest.Start(t, peertest.Config{Depth: new(uint8(0))}).Steward.InviteApp(rand.Reader, "app", 1_000_000)
	require.NoError(t, err)
	db, err := ringcohort.Connect(app, ringcohort.Timeout(time.Minute))
	require.NoError(t, err)
	defer db.Close()
	large := strings.Repeat("x", 900_000)
	backup := `{"key":"a","value":"` + large + `"}` + "\n" + accounts(100) + `{"key":"z","value":"small"}` + "\n"
	_, err = db.Put(t.Context(), "z", []byte(large))
	require.NoError(t, err)
	report, err := Import{Client: db, Replace: true, Progress: quiet}.Run(t.Context(), strings.NewReader(backup))
	require.NoError(t, err)
	require.Equal(t, 102, report.Written+report.Unchanged)
	require.True(t, backup == exportRing(t, db))
}
