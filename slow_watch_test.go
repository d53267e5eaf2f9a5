package ringcohort_test

import (
	"crypto/rand"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASlowWatcherIsNotGivenAStateThatItHasOverwritten(t *testing.T) {
	db, key := open(t, appFile), rand.Text()
	watch := func() func() int64 {
		next, stop := iter.Pull2(db.Watch(t.Context(), key))
		t.Cleanup(stop)
		return func() int64 {
			got, err, _ := next()
			require.NoError(t, err)
			return got.Number
		}
	}
	add := func() {
		_, err := db.Add(t.Context(), key, 1)
		require.NoError(t, err)
	}
	slow, quick := watch(), watch()
	require.Zero(t, slow()+quick())
	add()
	require.EqualValues(t, 1, quick())
	add()
	require.EqualValues(t, 2, slow())
}
