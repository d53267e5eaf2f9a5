package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/lineage"
	"github.com/lanternfield/ringcohort/internal/txn"
	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// addUnderEarlierRules is a guardedAdd whose arcs have never run the live rules.
func addUnderEarlierRules(t *testing.T, seed uint64, rules uint32, check wire.CheckKind) *guardedAdd {
	g := &guardedAdd{world: worldOf(t, seed, 2), check: check}
	for i, a := range g.arcs {
		a.Rules = rules
		g.keys, g.drivers = append(g.keys, g.NameIn(a.Context.Arc, 0)), append(g.drivers, g.newDriver())
		op := add(g.NameIn(a.Context.Arc, 1), 1)
		if i == 1 {
			op = wire.Op{Kind: wire.OpPut, Name: g.keys[1], Value: []byte("no counter")}
		}
		require.Equal(t, Committed, g.await(g.drivers[i], txntest.ID(i), timeout, op).Code)
	}
	return g
}

// voteAlone has some arcs judge a request, and none hear from another, as the clients of version 0.2 could leave it.
func (g *guardedAdd) voteAlone(checks []wire.Check, ops []wire.Op, arcs ...int) {
	now := wire.TimeOf(g.Now())
	entry := g.Vote(wire.Txn{App: g.Grant.Card.App, ID: txntest.ID(99), Born: now, Deadline: now.Add(timeout), Checks: checks, Ops: ops})
	for _, i := range arcs {
		g.tick(g.arcs[i])
		g.arcs[i].Commit(entry)
	}
	g.pass(2 * timeout)
}

func (g *guardedAdd) upgrade() {
	for _, a := range g.arcs {
		a.Upgrade()
	}
}

func (g *guardedAdd) resend() Code {
	g.send(2)
	g.pass(2 * timeout)
	return g.heard[len(g.heard)-1]
}

// The check passes at first, and fails by the time of the resend.
func TestAResendAgreesThoughEarlierRulesJudgedItFirst(t *testing.T) {
	for _, rules := range []uint32{3, 4, 5} {
		for seed := range uint64(5) {
			g := addUnderEarlierRules(t, seed, rules, wire.CheckVersion)
			g.send(0)
			g.pass(3 * timeout)
			g.upgrade()
			require.Equal(t, Committed, g.await(g.drivers[1], txntest.ID(50), timeout, add(g.keys[0], 1)).Code)
			g.send(0)
			g.send(1)
			g.requireOneOutcome(t, rules, seed)
			require.Equal(t, []Code{Invalid, Invalid, Invalid, Invalid}, g.heard)
		}
	}
}

func TestAResendIsLeftOpenWhileTheArcThatRefusedItBeforeTheUpgradeIsOut(t *testing.T) {
	for _, rules := range []uint32{3, 4, 5} {
		g := addUnderEarlierRules(t, 1, rules, wire.CheckExists)
		g.voteAlone([]wire.Check{{Kind: g.check, Name: g.keys[0]}}, []wire.Op{add(g.keys[1], 1)}, 1)
		g.upgrade()
		require.Equal(t, Committed, g.await(g.drivers[2], txntest.ID(50), timeout, get(g.keys[0]), get(g.keys[1]), add(g.keys[2], 1)).Code)
		g.pass(time.Second)
		g.arcs[1].out = true
		require.Equal(t, Unknown, g.resend(), rules)
		g.arcs[1].out = false
		require.Equal(t, Invalid, g.resend(), rules)
	}
}

// Its client may have reported either.
func TestAResendIsLeftOpenIfEarlierRulesStoredTwoFailures(t *testing.T) {
	for seed := range uint64(6) {
		g := addUnderEarlierRules(t, seed, 3+uint32(seed%3), wire.CheckExists)
		g.voteAlone([]wire.Check{{Kind: g.check, Name: g.keys[0]}}, []wire.Op{add(g.keys[1], 1)}, 0, 1)
		g.upgrade()
		require.Equal(t, []Code{Unknown, Unknown}, []Code{g.resend(), g.resend()})
	}
}

func TestAResendOfWhatFailedBeforeTheUpgradeIsNotToldFull(t *testing.T) {
	for seed := range uint64(6) {
		g := addUnderEarlierRules(t, seed, 3+uint32(seed%3), 0)
		ops := []wire.Op{appendTo(g.keys[0], 5000), add(g.keys[1], 1)}
		g.voteAlone(nil, ops, 1)
		g.upgrade()
		g.arcs[0].Full = true
		require.Equal(t, Invalid, g.await(g.drivers[2], txntest.ID(99), timeout, ops...).Code)
		require.Equal(t, Full, g.await(g.drivers[2], txntest.ID(100), timeout, ops[0], add(g.keys[2], 1)).Code)
	}
}

func TestRefusalsAreInDoubtOnlyWhileAResendFromBeforeTheUpgradeMayCome(t *testing.T) {
	g := addUnderEarlierRules(t, 1, 5, 0)
	g.upgrade()
	require.Equal(t, CheckFailed, g.await(g.drivers[2], txntest.ID(99), timeout, transfer(g.keys[0], g.keys[2], 5)...).Code)
	a := g.arcs[0]
	for i, doubted := range []bool{true, false} {
		a.Pass(txn.Memory + txn.MaxLead)
		unfunded := wire.Txn{App: g.Grant.Card.App, ID: txntest.ID(200 + i), Deadline: a.Time.Add(timeout), Ops: transfer(g.keys[0], g.keys[2], 5)}
		require.Equal(t, doubted, txn.InDoubt(&a.Commit(g.Vote(unfunded))[0].Results[0].Result))
	}
}

// The check's arc was upgraded two hours before the other, which meanwhile refused a client of version 0.2.
func TestAResendAgreesThoughOneArcWasUpgradedLongBefore(t *testing.T) {
	for seed := range uint64(5) {
		g := addUnderEarlierRules(t, seed, 4, wire.CheckExists)
		g.arcs[0].Upgrade()
		for minute := range 120 {
			require.Equal(t, Committed, g.await(g.drivers[0], txntest.ID(100+minute), timeout, add(g.NameIn(g.arcs[0].Context.Arc, 1), 1)).Code, "set-up")
			g.pass(time.Minute)
		}
		g.voteAlone([]wire.Check{{Kind: g.check, Name: g.keys[0]}}, []wire.Op{add(g.keys[1], 1)}, 1)
		g.arcs[1].Upgrade()
		require.Contains(t, []Code{Invalid, Unknown}, g.resend())
	}
}

// That arc cannot tell that it was upgraded.
func TestAResendAgreesThoughOneArcHadStoredNothing(t *testing.T) {
	for seed := range uint64(5) {
		g := &guardedAdd{world: worldOf(t, seed, 2), check: wire.CheckExists}
		for _, a := range g.arcs {
			a.Rules = 4
			g.keys, g.drivers = append(g.keys, g.NameIn(a.Context.Arc, 0)), append(g.drivers, g.newDriver())
		}
		require.Equal(t, Committed, g.await(g.drivers[1], txntest.ID(1), timeout, wire.Op{Kind: wire.OpPut, Name: g.keys[1], Value: []byte("no counter")}).Code)
		g.voteAlone([]wire.Check{{Kind: g.check, Name: g.keys[0]}}, []wire.Op{add(g.keys[1], 1)}, 1)
		g.upgrade()
		require.Equal(t, Invalid, g.resend())
	}
}

func TestAnArcThatWasUpgradedLongAgoLeavesAFailedCheckCertainOnceItAnswers(t *testing.T) {
	g := addUnderEarlierRules(t, 1, 4, wire.CheckExists)
	g.upgrade()
	for minute := range 120 {
		require.Equal(t, Committed, g.await(g.drivers[0], txntest.ID(100+minute), timeout, add(g.NameIn(g.arcs[0].Context.Arc, 1), 1)).Code)
		g.pass(time.Minute)
	}
	require.Equal(t, Committed, g.await(g.drivers[2], txntest.ID(50), timeout, get(g.keys[0]), get(g.keys[1]), add(g.keys[2], 1)).Code)
	g.pass(time.Second)
	g.arcs[1].out = true
	require.Equal(t, Unknown, g.resend())
	g.arcs[1].out = false
	require.Equal(t, CheckFailed, g.resend())
}

func TestWhichLineagesInheritNothing(t *testing.T) {
	now := txntest.Epoch
	cohort := func(epoch uint64, rules uint32, age time.Duration) wire.Cohort {
		return wire.Cohort{Epoch: epoch, Rules: rules, Start: wire.Start{Time: now.Add(-age)}}
	}
	from := func(past ...wire.Cohort) *lineage.Proved {
		p := &lineage.Proved{Cohort: &lineage.Cohort{Cohort: cohort(9, lineage.Rules, time.Second)}}
		for _, c := range past {
			p.Links = append(p.Links, wire.Link{Cohort: c})
		}
		return p
	}
	require.True(t, inheritsNothing(from(cohort(0, lineage.Rules, time.Minute)), now), "a young ring")
	require.True(t, inheritsNothing(from(cohort(0, 4, 9*time.Hour), cohort(1, lineage.Rules, 2*time.Hour)), now), "an old upgrade")
	require.False(t, inheritsNothing(from(cohort(0, 4, 9*time.Hour), cohort(1, lineage.Rules, time.Hour)), now), "a recent one")
	require.False(t, inheritsNothing(from(cohort(1, lineage.Rules, time.Hour)), now), "one that a checkpoint has cut off")
	require.False(t, inheritsNothing(nil, now))
}
