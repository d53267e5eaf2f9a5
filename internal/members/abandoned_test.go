package members_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/wire"
)

// The ring finishes such a payment by itself, at a moment that no reader can foresee.
func TestTheBooksBalanceWhileAbandonedPaymentsAreFinished(t *testing.T) {
	t.Parallel()
	c := spreadClub(t)
	eve, payment := c.rogue(c.eve.File), c.draft(c.eve, pay(c.bo, 1))
	for paid := range int64(10) {
		result, _ := eve.submit(c.accountOf(c.eve), eve.sign(eve.own(payment)))
		require.Equal(t, wire.VerdictYes, result.Verdict)
		for end := c.Elapsed() + time.Minute; c.balancesOf(c.bo)[0] != 8+paid; {
			require.Less(t, c.Elapsed(), end, "nobody finished it")
		}
		require.Equal(t, []int64{-7, 8 + paid, -1 - paid}, c.books())
	}
}
