package txn_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// fromEarlierRules gives a test two arcs on each of them in turn, which it upgrades itself.
func fromEarlierRules(t *testing.T, test func(t *testing.T, a, b testArc, x, y wire.Name)) {
	for _, rules := range []uint32{3, 4, 5, 6, 7} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			a, b, x, y := twoArcs(t)
			a.Rules, b.Rules = rules, rules
			test(t, a, b, x, y)
		})
	}
}

func TestIntentsOfEarlierRulesEndAfterTheUpgrade(t *testing.T) {
	fromEarlierRules(t, func(t *testing.T, a, b testArc, x, y wire.Name) {
		a.do(add(x, 10))
		commits, aborts := a.request(take(x, 5), add(y, 5)), a.request(take(x, 5), take(y, 6))
		yes := a.expect(wire.VerdictYes, commits)
		a.expect(wire.VerdictYes, aborts)
		a.Upgrade()
		b.Upgrade()

		a.expect(wire.VerdictWait, a.request(take(x, 1)))
		a.resolve(commits, b.expect(wire.VerdictCommitted, commits, yes))
		a.resolve(aborts, b.expect(wire.VerdictCheckFailed, aborts))
		a.expect(wire.VerdictDuplicate, resend(commits))
		a.expect(wire.VerdictCheckFailed, resend(aborts))
		require.EqualValues(t, 5, a.read(get(x)).Number)
		require.EqualValues(t, 5, b.read(get(y)).Number)
		stored := 0
		for _, within := range txn.Ranges(a.Context.Arc) {
			a.State.Scan(within, func(key, value []byte) bool { stored += len(key) + len(value); return true })
		}
		require.EqualValues(t, stored, a.Tally.Bytes)
	})
}

func TestKeysOfEarlierRulesCountOnceAgainstTheQuota(t *testing.T) {
	fromEarlierRules(t, func(t *testing.T, a, _ testArc, x, _ wire.Name) {
		a.Become(a.Grant.Card.App, 5<<19)
		a.do(put(x, megabyte))
		a.Upgrade()
		a.do(put(a.NameIn(a.Context.Arc, 1), megabyte))
		third := put(a.NameIn(a.Context.Arc, 2), megabyte)
		a.expect(wire.VerdictFull, a.request(third))
		a.do(remove(x))
		a.do(third)
	})
}
