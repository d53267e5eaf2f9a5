package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

const day = 24 * time.Hour

// The clocks are a year ahead for a while, and then a month. The outage comes once they are right again.
func TestReadsDoNotFillAnAppsRoomInAnOutageAfterTwoFalseLeaps(t *testing.T) {
	t.Parallel()
	readThroughLeaps(t, falseTime{365 * day, 200}, falseTime{30 * day, 200}, falseTime{8 * time.Hour, 10_600})
}

func TestReadsDoNotFillAnAppsRoomAfterMoreFalseLeapsThanThereAreSpans(t *testing.T) {
	t.Parallel()
	readThroughLeaps(t, falseTime{365 * day, 200}, falseTime{200 * day, 200}, falseTime{100 * day, 200}, falseTime{30 * day, 200}, falseTime{8 * time.Hour, 600})
}

type falseTime struct {
	by      time.Duration
	seconds int
}

func readThroughLeaps(t *testing.T, leaps ...falseTime) {
	a, b, x, _ := twoArcs(t)
	b.Become(b.Grant.Card.App, 1000)
	ops := []wire.Op{get(x)}
	for i := range 100 {
		ops = append(ops, get(b.NameIn(b.Context.Arc, i)))
	}
	right := b.Time
	for _, leap := range leaps {
		for i := range leap.seconds {
			b.Time = right.Add(leap.by + time.Duration(i)*time.Second)
			if i > 600 && i < 9000 && i%20 != 0 {
				b.Commit()
			} else {
				require.Equal(t, wire.VerdictCommitted, readAcross(b, a, b.request(ops...)), "%d s after a leap of %v", i, leap.by)
			}
		}
		b.Time = right
		b.Commit()
	}
}
