package redis

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort"
)

// slowAdds puts 120 calls in one line. Each computes for 25 ms, as a script over a long list does, so about 60 fit in the timeout.
func slowAdds(t *testing.T, ring *distant) (applied int) {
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
		calls.Go(func() { replies[i] = s.runInLine(ctx, []string{"n"}, []call{slow}) })
	}
	calls.Wait()
	for _, reply := range replies {
		if _, failed := reply.(error); !failed {
			applied++
		}
	}
	return applied
}

func TestASharedDraftCommitsWhatItHadTimeFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring := &distant{trip: 10 * time.Millisecond}
		applied := slowAdds(t, ring)
		require.Greater(t, applied, 45)
		require.EqualValues(t, applied, ring.Keys()["n"].Number)
	})
}

func TestASharedDraftGetsOnBesideAnotherWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring := &distant{trip: 10 * time.Millisecond}
		var other sync.WaitGroup
		other.Go(func() {
			for range 4 {
				time.Sleep(500 * time.Millisecond)
				_, _ = ring.Apply(ringcohort.Txn{Ops: []ringcohort.Op{{Kind: ringcohort.OpAdd, Key: "n", Amount: 1}}})
			}
		})
		applied := slowAdds(t, ring)
		other.Wait()
		require.Greater(t, applied, 25)
	})
}
