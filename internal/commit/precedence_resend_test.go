package commit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lanternfield/ringcohort/internal/txn/txntest"
	"github.com/lanternfield/ringcohort/internal/wire"
)

// guardedAdd adds to the value of an unsuitedRing, if its absent key exists or if it does not.
type guardedAdd struct {
	*world
	keys    []wire.Name
	drivers []*Driver
	check   wire.CheckKind
	heard   []Code
}

func newGuardedAdd(t *testing.T, seed uint64, check wire.CheckKind) *guardedAdd {
	g := &guardedAdd{check: check}
	g.world, g.keys = unsuitedRing(t, seed)
	for i := range 3 {
		g.drivers = append(g.drivers, g.newDriver())
		require.Equal(t, Committed, g.await(g.drivers[i], txntest.ID(i), timeout, get(g.keys[0]), get(g.keys[1]), add(g.keys[2], 0), add(g.keys[3], 0)).Code)
	}
	g.pass(time.Second)
	return g
}

func (g *guardedAdd) send(driver int) {
	checks := []wire.Check{{Kind: g.check, Name: g.keys[0]}}
	g.drivers[driver].Run(txntest.ID(99), checks, []wire.Op{add(g.keys[1], 1)}, timeout, func(o Outcome) { g.heard = append(g.heard, o.Code) })
}

// requireOneOutcome resends the request to a healthy ring. Each sending has got that outcome, or none.
func (g *guardedAdd) requireOneOutcome(t *testing.T, about ...any) {
	t.Helper()
	for _, a := range g.arcs {
		a.out = false
	}
	g.pass(2 * timeout)
	g.send(2)
	g.pass(timeout)
	last := g.heard[len(g.heard)-1]
	require.Contains(t, []Code{CheckFailed, Invalid}, last, about)
	require.False(t, slices.ContainsFunc(g.heard, func(c Code) bool { return c != last && c != Unknown && c != Unavailable }), "%v: %v", about, g.heard)
	require.Zero(t, g.intents())
}

func TestAResendAgreesThoughTheCheckedKeyWasLocked(t *testing.T) {
	for seed := range uint64(10) {
		g := newGuardedAdd(t, seed, wire.CheckExists)
		g.arcs[3].out = true
		g.drivers[1].Run(txntest.ID(50), nil, []wire.Op{{Kind: wire.OpDelete, Name: g.keys[0]}, add(g.keys[3], 1)}, timeout, func(Outcome) {})
		g.pass(time.Second)
		g.send(0)
		g.pass(2 * timeout)
		g.requireOneOutcome(t, seed)
	}
}

// The check passes at first, and fails by the time of the resend. Its arc falls silent before, during or after its vote.
func TestAResendAgreesThoughTheChecksArcFellSilent(t *testing.T) {
	for after := time.Duration(0); after < 400*time.Millisecond; after += 10 * time.Millisecond {
		g := newGuardedAdd(t, 1, wire.CheckVersion)
		g.After(after, func() { g.arcs[0].out = true })
		g.send(0)
		g.pass(3 * timeout)
		g.arcs[0].out = false
		require.Equal(t, Committed, g.await(g.drivers[1], txntest.ID(50), timeout, add(g.keys[0], 1)).Code)
		g.requireOneOutcome(t, after)
	}
}

func TestOverlappingSendingsAgreeThoughAnArcIsSilentForAWhile(t *testing.T) {
	for silent := range 2 {
		for second := time.Duration(0); second < 5*time.Second; second += 750 * time.Millisecond {
			for back := second; back < 8*time.Second; back += 750 * time.Millisecond {
				g := newGuardedAdd(t, 1, wire.CheckExists)
				g.arcs[silent].out = true
				g.After(back, func() { g.arcs[silent].out = false })
				g.After(second, func() { g.send(1) })
				g.send(0)
				g.pass(2 * timeout)
				g.requireOneOutcome(t, silent, second, back)
			}
		}
	}
}
