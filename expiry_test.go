package ringcohort_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
	"github.com/lanternfield/ringcohort/internal/whole/wholetest"
)

func TestAnUpdateKeepsAnExpiryAndAWatchSeesIt(t *testing.T) {
	db := wholetest.Ring(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	first, err := db.Put(ctx, "k", nil, ringcohort.TTL(time.Hour))
	require.NoError(t, err)
	for _, ttl := range []time.Duration{0, -time.Second, time.Microsecond, ringcohort.MaxTTL + 1} {
		_, err = db.Put(ctx, "k", nil, ringcohort.TTL(ttl))
		require.ErrorIs(t, err, ringcohort.ErrInvalid)
		_, err = db.Expire(ctx, "k", ttl)
		require.ErrorContains(t, err, "from 1 ms to 10 years")
	}
	updated, err := db.Update(ctx, "k", func(ringcohort.Result) ([]byte, error) { return []byte("v"), nil })
	require.NoError(t, err)
	require.NotZero(t, updated.ExpiresAt)
	require.Equal(t, first.ExpiresAt, updated.ExpiresAt)

	for got, err := range db.Watch(ctx, "k") {
		require.NoError(t, err)
		if !got.Found {
			return
		}
		_, err = db.Expire(ctx, "k", time.Millisecond, ringcohort.RequestID("once"))
		require.NoError(t, err)
	}
	t.Fatal("the watch never saw the key go")
}
