package redis

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Each call computes for 25 ms, as a script over a long list does, so about 60 fit in the timeout.
func TestASharedDraftCommitsWhatItHadTimeFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring := &distant{trip: 10 * time.Millisecond}
		s := &session{Server: New(ring, "secret", shortTimeout), authorised: true}
		slow, _ := s.parse([][]byte{[]byte("INCR"), []byte("n")})
		quick := slow.run
		slow.run = func(d *draft, args []string) any {
			time.Sleep(25 * time.Millisecond)
			return quick(d, args)
		}
		ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
		defer cancel()
		replies := make([]any, 120)
		var calls sync.WaitGroup
		for i := range replies {
			calls.Go(func() { replies[i] = s.runInLine(ctx, "n", []call{slow}) })
		}
		calls.Wait()
		applied := 0
		for _, reply := range replies {
			if _, failed := reply.(error); !failed {
				applied++
			}
		}
		require.Greater(t, applied, 45)
		require.EqualValues(t, applied, ring.Keys()["n"].Number)
	})
}
