package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lab/openbug"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// The clocks are a year ahead for a while, and then a month. The outage comes once they are right again.
func TestReadsWorkAgainSomeHoursAfterAnOutageThatFollowsTwoFalseLeaps(t *testing.T) {
	t.Parallel()
	a, b, x, _ := twoArcs(t)
	b.Become(b.Grant.Card.App, 1000)
	ops := []wire.Op{get(x)}
	for i := range 100 {
		ops = append(ops, get(b.NameIn(b.Context.Arc, i)))
	}
	const day = 24 * time.Hour
	right := b.Time
	for _, leap := range []struct {
		by      time.Duration
		seconds int
	}{{365 * day, 200}, {30 * day, 200}, {8 * time.Hour, 10_600}} {
		for i := range leap.seconds {
			b.Time = right.Add(leap.by + time.Duration(i)*time.Second)
			settling := leap.by < day && i < 10_000
			if i > 600 && i < 9000 && i%20 != 0 {
				b.Commit()
			} else if verdict := readAcross(b, a, b.request(ops...)); !settling || verdict != wire.VerdictFull {
				require.Equal(t, wire.VerdictCommitted, verdict, "%d s after a leap of %v", i, leap.by)
			}
		}
		b.Time = right
		b.Commit()
	}
}

func TestReadsDoNotFillAnAppsRoomInAnOutageAfterTwoFalseLeaps(t *testing.T) {
	t.Parallel()
	if openbug.Fails(t, "R536") {
		return
	}
	a, b, x, _ := twoArcs(t)
	b.Become(b.Grant.Card.App, 1000)
	ops := []wire.Op{get(x)}
	for i := range 100 {
		ops = append(ops, get(b.NameIn(b.Context.Arc, i)))
	}
	const day = 24 * time.Hour
	right := b.Time
	for _, leap := range []struct {
		by      time.Duration
		seconds int
	}{{365 * day, 200}, {30 * day, 200}, {8 * time.Hour, 600}} {
		for i := range leap.seconds {
			b.Time = right.Add(leap.by + time.Duration(i)*time.Second)
			require.Equal(t, wire.VerdictCommitted, readAcross(b, a, b.request(ops...)), "%d s after a leap of %v", i, leap.by)
		}
		b.Time = right
		b.Commit()
	}
}
