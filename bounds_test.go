package ringcohort_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/peer/peertest"
)

// Capping the payee and refusing the option are both right.
func TestMaxOnATransferIsHonouredOrRefused(t *testing.T) {
	db, err := ringcohort.Open(peertest.Start(t, peertest.Config{}).AppFile, ringcohort.Timeout(30*time.Second))
	require.NoError(t, err)
	defer db.Close()
	for key, balance := range map[string]int64{"ada": 50, "bo": 95} {
		_, err := db.Add(t.Context(), key, balance)
		require.NoError(t, err)
	}
	_, _ = db.Transfer(t.Context(), "ada", "bo", 30, ringcohort.Max(100))
	bo, err := db.Get(t.Context(), "bo")
	require.NoError(t, err)
	require.LessOrEqual(t, bo.Number, int64(100))
}
