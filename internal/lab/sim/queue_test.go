package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACalendarKeepsAHeapsOrder(t *testing.T) {
	var (
		got    calendar
		want   heap
		now    time.Duration
		random = rand.New(rand.NewPCG(1, 1))
	)
	for order := range uint64(200_000) {
		if crowded := order/10_000%2 == 0; len(want) == 0 || (random.IntN(3) == 0) != crowded {
			wait := time.Duration(random.Int64N(1<<random.IntN(35))) &^ 0xfff
			e := event{at: now + wait, order: order, host: &Host{}, call: &call{}}
			got.push(e)
			want.push(e)
			continue
		}
		require.Equal(t, want.next(), got.next())
		now = want.next()
		require.Equal(t, want.pop().order, got.pop().order)
	}
}
